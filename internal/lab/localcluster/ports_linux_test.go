package localcluster

import (
	"net"
	"net/netip"
	"testing"
)

func TestAReservedPortIsLeftToItsServer(t *testing.T) {
	var ports, others Ports
	defer ports.Release()
	address, err := ports.Pick()
	if err != nil {
		t.Fatal(err)
	}
	elsewhere, err := net.Listen("tcp", loopback(0))
	if err != nil {
		t.Fatal(err)
	}
	defer elsewhere.Close()
	outgoing := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))}
	for range 2 { // before the server's first start, and while it is down
		if conn, err := outgoing.Dial("tcp", elsewhere.Addr().String()); err == nil {
			_ = conn.Close()
			t.Fatal("an outgoing connection took the port")
		}
		if others.Reserve(address) == nil {
			t.Fatal("another cluster took the port")
		}
		server, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		_ = server.Close()
	}
}
