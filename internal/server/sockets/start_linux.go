package sockets

import (
	"errors"
	"net"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

const supported = true

// startWorker runs the very build that the node is, even if an upgrade has replaced its file.
func startWorker(args []string) (*worker, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "worker"), os.NewFile(uintptr(pair[1]), "node")
	defer func() { _, _ = ours.Close(), theirs.Close() }() // both have been copied
	link, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	process := exec.Command("/proc/self/exe", args...)
	process.Args[0], process.Stdin, process.Stderr = os.Args[0], theirs, os.Stderr
	if err := process.Start(); err != nil {
		return nil, errors.Join(err, link.Close())
	}
	return newWorker(process, link.(*net.UnixConn)), nil
}

// duplicate returns a second descriptor for a socket, or -1.
func duplicate(fd uintptr) int {
	second, _ := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	return second
}
