//go:build !linux

package node

func birthTime(string) int64 { return 0 }
