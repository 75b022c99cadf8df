package sockets

import (
	"errors"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const supported = true

// startWorker runs the very build that the node is, even if an upgrade has replaced its file.
func startWorker(args []string) (*worker, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	link, theirs := os.NewFile(uintptr(pair[0]), "worker"), os.NewFile(uintptr(pair[1]), "node")
	defer func() { _ = theirs.Close() }() // it has been copied
	if err := unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_SNDTIMEO, new(unix.NsecToTimeval(int64(patience)))); err != nil {
		return nil, errors.Join(err, link.Close())
	}
	process := exec.Command("/proc/self/exe", args...)
	process.Args[0], process.Stdin, process.Stderr = os.Args[0], theirs, os.Stderr
	if err := process.Start(); err != nil {
		return nil, errors.Join(err, link.Close())
	}
	return newWorker(process, link), nil
}

func writeWithFiles(link *os.File, p []byte, fds []int) error {
	for deadline := clock.Now().Add(patience); ; {
		switch err := unix.Sendmsg(int(link.Fd()), p, unix.UnixRights(fds...), nil, unix.MSG_NOSIGNAL); {
		case err == unix.EINTR: // a socket with a timeout does not restart after a signal
		case err == unix.ETOOMANYREFS && !passed(deadline): // this user has as many descriptors under way as a process may open
			time.Sleep(gatherTime)
		default:
			return os.NewSyscallError("sendmsg", err)
		}
	}
}

func closeWrite(link *os.File) error { return unix.Shutdown(int(link.Fd()), unix.SHUT_WR) }

// duplicate returns a second descriptor for a socket, or -1.
func duplicate(fd uintptr) int {
	second, _ := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	return second
}
