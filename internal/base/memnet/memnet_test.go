package memnet_test

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"github.com/grouplog/grouplog/internal/base/memnet"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func connect(t *testing.T, from, to *memnet.Host) (near, far net.Conn) {
	listener, err := to.Listen("b:1")
	if err == nil {
		near, err = from.Dial(t.Context(), "b:1")
	}
	if err == nil {
		far, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return near, far
}

func TestConnectionsKeepTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), _ error) {
		n := memnet.New(0)
		a, b := n.Host("a"), n.Host("b")
		near, far = connect(t, a, b)
		return near, far, func() { a.Close(); b.Close() }, nil
	})
}

func TestACutHoldsUpBytesAndTheEndOfAProcessUntilItHeals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := memnet.New(time.Millisecond)
		a, b := n.Host("a"), n.Host("b")
		near, far := connect(t, a, b)
		n.Cut("a", "b")
		if _, err := near.Write([]byte("late")); err != nil {
			t.Fatal(err)
		}
		a.Close()
		began := time.Now()
		time.AfterFunc(time.Hour, n.Heal)
		if got, err := io.ReadAll(far); string(got) != "late" || err != nil || time.Since(began) != time.Hour {
			t.Errorf("read %q after %v: %v", got, time.Since(began), err)
		}
		if _, err := a.Dial(t.Context(), "b:1"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a process that has ended could dial: %v", err)
		}
	})
}
