package sockets

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A worker makes its system calls without telling Go's scheduler. Each of the usual kind wakes the runtime's monitor thread, which then
// polls for a while, and that costs more than a small batch's writes.

func raw(trap uintptr, fd int, p unsafe.Pointer, size int) (int, error) {
	for {
		switch n, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(p), uintptr(size), 0, 0, 0); errno {
		case 0:
			return int(n), nil
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}

func rawRead(fd int, p []byte) (int, error) {
	return raw(unix.SYS_READ, fd, unsafe.Pointer(&p[0]), len(p))
}

func rawWrite(fd int, p []byte) (int, error) {
	return raw(unix.SYS_WRITE, fd, unsafe.Pointer(&p[0]), len(p))
}

// rawPoll does not wait.
func rawPoll(poller int, events []unix.EpollEvent) (int, error) {
	return raw(unix.SYS_EPOLL_PWAIT, poller, unsafe.Pointer(&events[0]), len(events))
}

// rawReceive also returns the descriptors that have come with the bytes. rights is scratch space.
func rawReceive(fd int, p, rights []byte) (n int, fds []int, err error) {
	vector := unix.Iovec{Base: &p[0]}
	vector.SetLen(len(p))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: &rights[0]}
	message.SetControllen(len(rights))
	n, err = raw(unix.SYS_RECVMSG, fd, unsafe.Pointer(&message), 0)
	if message.Flags&unix.MSG_CTRUNC != 0 {
		return 0, nil, unix.EMFILE
	}
	if err != nil || message.Controllen == 0 {
		return n, nil, err
	}
	header, body, _, err := unix.ParseOneSocketControlMessage(rights[:message.Controllen])
	if err == nil {
		fds, err = unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: body})
	}
	return n, fds, err
}
