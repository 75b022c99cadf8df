package gateway

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/sockets"
)

// Gather returns a listener whose connections can join TLS records into one system call. crypto/tls makes one for each record,
// which for a reconnect costs more than encrypting them. The HTTP server must have SocketContext as its ConnContext.
// It accepts no more than the budget of connections, and each starts in the lobby.
func Gather(listener net.Listener, budgets *admission.Control) net.Listener {
	open, end := context.WithCancel(context.Background())
	return gatheringListener{listener, budgets, open, end}
}

type gatheringListener struct {
	net.Listener
	budgets *admission.Control
	open    context.Context
	end     context.CancelFunc
}

func (l gatheringListener) Accept() (net.Conn, error) {
	release, err := l.budgets.TakeConnection(l.open)
	if err != nil {
		return nil, net.ErrClosed
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		release()
		return nil, err
	}
	s := &socket{Conn: &sockets.Conn{Accepted: conn}, budgets: l.budgets, release: release}
	s.visitor = l.budgets.Lobby.Visitor(s.hangUp)
	s.visitor.Enter()
	return s, nil
}

func (l gatheringListener) Close() error {
	l.end()
	return l.Listener.Close()
}

type socketKey struct{}

// SocketContext tells a connection's requests of the socket beneath its TLS.
func SocketContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, socketBeneath(conn))
}

func socketBeneath(conn net.Conn) *socket { return conn.(*tls.Conn).NetConn().(*socket) }

// WatchLink has admission control watch the link of a request that came through Gather, and cut it off if that stalls.
func WatchLink(r *http.Request, ticket *admission.Ticket) {
	if s, ok := r.Context().Value(socketKey{}).(*socket); ok {
		r.Body = watchedBody{r.Body, s}
		ticket.Watch(s)
	}
}

// A watchedBody tells its reads from the one with which net/http waits for the connection to close.
type watchedBody struct {
	io.ReadCloser
	socket *socket
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.socket.reading.Add(1)
	defer b.socket.reading.Add(-1)
	return b.ReadCloser.Read(p)
}
