package stories

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/memnet"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// event is a moment of a sync at which a link can hold it.
type event string

const (
	request event = "request" // a request has left the tablet
	upload  event = "upload"  // the server has decided an upload
	reply   event = "reply"   // the server has answered a request, and the tablet has none of the answer
	receipt event = "receipt" // the tablet has a receipt
	group   event = "group"   // it has a group's part, or a commit of several
	whole   event = "table"   // it has the end of a table
)

var events = []event{request, upload, reply, receipt, group, whole}

// link is a proxy between a tablet and the cluster, which can hold a sync between any two frames. It tells the model nothing of what they say.
type link struct {
	stage  *stage
	host   *memnet.Host
	server *http.Server
	held   chan struct{} // gets a value when the sync is held

	mu       sync.Mutex
	until    event
	left     int           // how many more of those may pass
	gate     chan struct{} // not nil while the sync is held
	dropping int           // counts the drops, each of which ends the requests before it
	uploaded bool
}

const linkAddress = "link.invalid:1"

func newLink(s *stage) (*link, error) {
	l := &link{stage: s, host: memnet.New(time.Microsecond).Host("link.invalid"), held: make(chan struct{}, 1)}
	listener, err := l.host.Listen(linkAddress)
	if err != nil {
		return nil, err
	}
	l.server = &http.Server{Handler: l, ErrorLog: log.New(io.Discard, "", 0)} // cuts leave broken handshakes
	go l.server.Serve(tls.NewListener(listener, s.linkTLS))                   //nolint:errcheck // it ends with close
	return l, nil
}

func (l *link) close() {
	l.drop()
	_ = l.server.Close() // only the listener's error, and that is not used again
	l.host.Close()
}

func (l *link) dial(ctx context.Context, _ string) (net.Conn, error) {
	return l.host.Dial(ctx, linkAddress)
}

// open lets the sync go on until so many events of a kind have passed, or to its end if the kind is empty.
func (l *link) open(until event, count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.until, l.left = until, count
	select {
	case <-l.held:
	default:
	}
	if l.gate != nil {
		close(l.gate)
		l.gate = nil
	}
}

// drop breaks the connections of a sync that is held. New ones are held too.
func (l *link) drop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropping++
	if l.gate != nil {
		close(l.gate)
		l.gate = make(chan struct{})
	}
}

// tookUploads reports whether any upload has reached the server since it was last asked.
func (l *link) tookUploads() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	took := l.uploaded
	l.uploaded = false
	return took
}

// pass counts an event of a request, and returns once the sync may go on. A panic with ErrAbortHandler breaks the connection.
func (l *link) pass(ctx context.Context, dropping int, e event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gate == nil && l.dropping == dropping && e == l.until && e != "" {
		l.left--
		if l.left <= 0 {
			l.gate = make(chan struct{})
			l.held <- struct{}{}
		}
	}
	for l.gate != nil && l.dropping == dropping && ctx.Err() == nil {
		gate := l.gate
		l.mu.Unlock()
		select {
		case <-gate:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	if l.dropping != dropping || ctx.Err() != nil {
		panic(http.ErrAbortHandler)
	}
}

func (l *link) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	dropping := l.dropping
	l.mu.Unlock()
	pass := func(e event) { l.pass(r.Context(), dropping, e) }
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	pass("")
	pass(request)
	if r.URL.Path == wire.SyncPath {
		sent := 0
		for _, f := range frames(body) {
			sent += len(f.bytes)
			if f.kind != wire.Upload {
				continue
			}
			l.mu.Lock()
			last := l.until == upload && l.left == 1
			l.mu.Unlock()
			if last {
				l.forward(r, body[:sent]) // the link stalls here, and if it goes on these uploads are repeated
			}
			pass(upload)
		}
	}
	response, answer := l.forward(r, body)
	pass(reply)
	maps.Copy(w.Header(), response.Header)
	w.WriteHeader(response.StatusCode)
	pieces := []frame{{bytes: answer}}
	if response.Header.Get("Content-Type") == wire.ContentType {
		pieces = frames(answer)
	}
	for _, f := range pieces {
		_, err := w.Write(f.bytes)
		e := map[wire.Kind]event{wire.Receipt: receipt, wire.Part: group, wire.Commit: group, wire.TableEnd: whole}[f.kind]
		if e != "" && cmp.Or(err, http.NewResponseController(w).Flush()) == nil {
			pass(e)
		}
	}
}

// forward waits for the whole answer, so that the server is at rest whenever the sync is held.
func (l *link) forward(r *http.Request, body []byte) (*http.Response, []byte) {
	l.mu.Lock()
	l.uploaded = l.uploaded || r.URL.Path == wire.SyncPath && len(frames(body)) > 1
	l.mu.Unlock()
	header := r.Header.Clone()
	header.Del("Connection")
	response, answer, err := l.stage.request(r.Method, r.URL.RequestURI(), header, body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return response, answer
}

type frame struct {
	kind  wire.Kind
	bytes []byte
}

// frames divides a request or a reply. A part includes the bytes that follow it.
func frames(stream []byte) (all []frame) {
	for len(stream) > 0 {
		rest := bytes.NewReader(stream)
		buffered := bufio.NewReaderSize(rest, 16)
		kind, payload, err := wire.ReadFrame(buffered)
		size := len(stream) - rest.Len() - buffered.Buffered()
		if part := new(pb.Part); err == nil && kind == wire.Part && proto.Unmarshal(payload, part) == nil {
			size += int(part.GetSnapshot().GetSize() - part.GetSnapshot().GetOffset() + part.LogSize)
		}
		if err != nil || size > len(stream) {
			return append(all, frame{bytes: stream})
		}
		all, stream = append(all, frame{kind, stream[:size]}), stream[size:]
	}
	return all
}
