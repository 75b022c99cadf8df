package exchange

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"syscall"
	"testing"
)

func TestAnIdleConnectionSendsNoKeepAliveProbes(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	address := server.Listener.Addr().String()
	for _, proxy := range []*url.URL{nil, {Scheme: "http", Host: address}} {
		conn, err := dialThrough(http.ProxyURL(proxy))(t.Context(), "tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		raw, err := conn.(*net.TCPConn).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		var on int
		failure := raw.Control(func(fd uintptr) { on, err = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_KEEPALIVE) })
		if err := errors.Join(failure, err, conn.Close()); on != 0 || err != nil {
			t.Errorf("with proxy %v, SO_KEEPALIVE is %d: %v", proxy, on, err)
		}
	}
}
