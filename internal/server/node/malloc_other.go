//go:build !cgo || !linux

package node

func returnLargeBlocks() {}
