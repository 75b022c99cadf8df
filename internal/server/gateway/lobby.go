package gateway

import (
	"net"
	"net/http"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// maxHeaderLines keeps a request's headers within what it is charged. Each line costs over a hundred bytes, however short.
const maxHeaderLines = 128

// ThroughLobby refuses a request with too many headers, and puts a connection back in the lobby once its request has been answered.
// The requests must have come through Gather.
func ThroughLobby(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer socketOf(r).visitor.Enter()
		lines := 0
		for _, values := range r.Header {
			lines += len(values)
		}
		if lines > maxHeaderLines {
			w.Header().Set("Connection", "close")
			wire.Refuse(wire.CodeTooLarge, "a request may have at most %d header lines", maxHeaderLines).Write(w)
			return
		}
		routes.ServeHTTP(w, r)
	})
}

// OnIdle is called when net/http has let go of a request. One that was refused has never left the lobby, and is still charged for.
func OnIdle(conn net.Conn) { socketBeneath(conn).visitor.Forget() }

// LeaveLobby is called once a request's credential has proved good. Its connection is then not closed to make room.
func LeaveLobby(r *http.Request) {
	if s, ok := r.Context().Value(socketKey{}).(*socket); ok {
		s.visitor.Leave()
	}
}

// leaveLobbyIfRoom is LeaveLobby for a request that is not an operator's.
func leaveLobbyIfRoom(r *http.Request) error {
	if s, ok := r.Context().Value(socketKey{}).(*socket); ok {
		if err := s.budgets.SpareConnections(); err != nil {
			_ = s.SetReadDeadline(clock.Now().Add(lingerTime)) // or net/http would wait for the body; it fails only once closed
			return err
		}
	}
	LeaveLobby(r)
	return nil
}
