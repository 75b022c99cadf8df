//go:build !linux

package sockets

import "errors"

const supported = false

func startWorker([]string) (*worker, error) { return nil, errors.ErrUnsupported }

func duplicate(uintptr) int { return -1 }

// Serve fails, since workers need Linux.
func Serve() error { return errors.ErrUnsupported }
