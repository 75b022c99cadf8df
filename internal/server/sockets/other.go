//go:build !linux

package sockets

import (
	"errors"
	"os"
)

const supported = false

func startWorker([]string) (*worker, error) { return nil, errors.ErrUnsupported }

func writeWithFiles(*os.File, []byte, []int) error { return errors.ErrUnsupported }

func closeWrite(*os.File) error { return errors.ErrUnsupported }

func duplicate(uintptr) int { return -1 }

// Serve fails, since workers need Linux.
func Serve() error { return errors.ErrUnsupported }
