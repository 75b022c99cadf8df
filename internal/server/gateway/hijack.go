package gateway

import (
	"net"
	"net/http"
	"strconv"
)

// hijacked is the rest of a response whose connection has been taken from net/http, which would keep two goroutines, three
// buffers and the request for it. It is an http.ResponseWriter whose headers have gone.
type hijacked struct {
	conn    net.Conn
	chunked bool
}

// hijack also returns what net/http has read beyond the request.
func hijack(r *http.Request, control *http.ResponseController) (_ hijacked, early []byte, _ error) {
	conn, buffer, err := control.Hijack()
	if err == nil {
		socketOf(r).visitor.Close() // or the handler's return would put it back in the lobby
		early, _ = buffer.Peek(buffer.Reader.Buffered())
	}
	return hijacked{conn, !endsByClosing(r)}, append([]byte(nil), early...), err
}

func (hijacked) Header() http.Header { return http.Header{} }
func (hijacked) WriteHeader(int)     {}
func (hijacked) Flush()              {}

// Write sends a chunk in one piece, since TLS makes a record of each.
func (h hijacked) Write(p []byte) (int, error) {
	if !h.chunked || len(p) == 0 {
		return h.conn.Write(p)
	}
	chunk := gatherBuffers.Get().(*[]byte)
	defer gatherBuffers.Put(chunk)
	*chunk = append(strconv.AppendInt((*chunk)[:0], int64(len(p)), 16), "\r\n"...)
	*chunk = append(append(*chunk, p...), "\r\n"...)
	if _, err := h.conn.Write(*chunk); err != nil {
		return 0, err
	}
	return len(p), nil
}

// OnClose has closed called when a connection that came through Gather is closed. net/http says nothing more of one that has been hijacked.
// Call it from the hook that reports that.
func OnClose(conn net.Conn, closed func()) { socketBeneath(conn).onClose.Store(&closed) }
