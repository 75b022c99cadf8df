package gateway

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/server/admission"
)

func TestAnEvictedConnectionStillDeliversItsReply(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	budgets := admission.New(64 << 20)
	listener := Gather(plain, budgets)
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
	}}
	device, err := dialer.Dial("tcp", plain.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	served, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer served.Close()
	const size = 32 << 10 // the kernel takes it all, and the device has room for a part
	if _, err := served.Write(make([]byte, size)); err != nil {
		t.Fatal(err)
	}
	for range 1000 {
		budgets.Lobby.Visitor(func() {}).Enter()
	}
	_ = device.SetReadDeadline(time.Now().Add(time.Minute))
	if got, err := io.ReadAll(device); len(got) != size || err != nil {
		t.Errorf("%d of %d bytes arrived: %v", len(got), size, err)
	}
}
