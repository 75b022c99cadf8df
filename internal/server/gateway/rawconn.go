package gateway

import (
	"net/http"
	"syscall"
)

// RawConn returns the system's socket beneath a request that came through Gather, or nil if it has none.
func RawConn(r *http.Request) syscall.RawConn {
	if s, ok := r.Context().Value(socketKey{}).(*socket); ok {
		return s.raw()
	}
	return nil
}

func (s *socket) raw() syscall.RawConn {
	if conn, ok := s.Conn.(syscall.Conn); ok {
		raw, _ := conn.SyscallConn() // nil once it is closed
		return raw
	}
	return nil
}
