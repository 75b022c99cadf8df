package link

import (
	"errors"
	"slices"
	"syscall"
)

// Exhausted reports whether an error says that this process or machine is out of files, ports or buffers. That is no fault of the other end.
func Exhausted(err error) bool {
	return slices.ContainsFunc([]error{syscall.EMFILE, syscall.ENFILE, syscall.EADDRNOTAVAIL, syscall.ENOBUFS, syscall.ENOMEM},
		func(shortage error) bool { return errors.Is(err, shortage) })
}
