package gateway

import (
	"net/http"
	"syscall"
)

// RawConn returns the system's socket beneath a request that came through Gather, or nil if it has none.
func RawConn(r *http.Request) syscall.RawConn {
	if s, ok := r.Context().Value(socketKey{}).(*socket); ok {
		return s.Raw()
	}
	return nil
}
