package wakeups

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func connected(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	near, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err = listener.Accept()
	if err := errors.Join(err, listener.Close()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestASocketReadsEverythingWhetherItPollsOrWaits(t *testing.T) {
	near, far := connected(t)
	reader, writer := NewSocket(near), NewSocket(far)
	go func() {
		for i, letter := range []byte("abcdefgh") {
			reader.Poll(time.Duration(i/2%2) * time.Millisecond)
			time.Sleep(5 * time.Millisecond)
			writer.TryWrite([]byte{letter})
		}
		_ = far.Close()
	}()
	if got, err := io.ReadAll(reader); err != nil || string(got) != "abcdefgh" {
		t.Errorf("read %q: %v", got, err)
	}
}

func TestClosingEndsARead(t *testing.T) {
	for _, poll := range []time.Duration{0, time.Millisecond} {
		near, _ := connected(t)
		s := NewSocket(near)
		s.Poll(poll)
		time.AfterFunc(10*time.Millisecond, func() { _ = near.Close() })
		if _, err := s.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("polling every %v, it ends with %v", poll, err)
		}
	}
}
