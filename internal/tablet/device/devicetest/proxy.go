package devicetest

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// Proxy stands inside TLS between a tablet and a node, so that a test can see, cut or replace a reply's own bytes.
type Proxy struct {
	server *httptest.Server

	// Rewrite, if it is set before the first request, returns the body to send on in place of a request's own.
	Rewrite func(body []byte) []byte

	mu     sync.Mutex
	handle func(w http.ResponseWriter, forward func() []byte)
}

// NewProxy returns a proxy to the site's first node that passes every reply on.
func (s *Site) NewProxy() *Proxy {
	p, upstream := new(Proxy), &http.Transport{TLSClientConfig: s.TLS()}
	p.Pass()
	p.server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		abortOn(err)
		if p.Rewrite != nil {
			body = p.Rewrite(body)
		}
		p.mu.Lock()
		handle := p.handle
		p.mu.Unlock()
		handle(w, func() []byte {
			request, err := http.NewRequestWithContext(r.Context(), r.Method, "https://"+s.Addrs()[0]+r.URL.RequestURI(), bytes.NewReader(body))
			abortOn(err)
			request.Header = r.Header
			response, err := upstream.RoundTrip(request)
			abortOn(err)
			defer response.Body.Close()
			reply, err := io.ReadAll(response.Body)
			abortOn(err)
			w.WriteHeader(response.StatusCode)
			return reply
		})
	}))
	s.t.Cleanup(upstream.CloseIdleConnections)
	s.t.Cleanup(p.server.Close)
	return p
}

// NewFilter returns a proxy that answers a request with what refuse returns, and streams the node's reply if that is nil.
func (s *Site) NewFilter(refuse func(*http.Request) *wire.Refusal) *Proxy {
	upstream := &http.Transport{TLSClientConfig: s.TLS()}
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: s.Addrs()[0]})
	forward.Transport, forward.FlushInterval, forward.ErrorLog = upstream, -1, log.New(io.Discard, "", 0)
	p := &Proxy{server: httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		abortOn(err)
		if refusal := refuse(r); refusal != nil {
			refusal.Write(w)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	}))}
	s.t.Cleanup(upstream.CloseIdleConnections)
	s.t.Cleanup(p.server.Close)
	return p
}

func abortOn(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

// Handle sets what answers requests from now on. forward sends the request on, and returns the whole reply.
func (p *Proxy) Handle(handle func(w http.ResponseWriter, forward func() []byte)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.handle = handle
}

// Pass passes every reply on.
func (p *Proxy) Pass() {
	p.Handle(func(w http.ResponseWriter, forward func() []byte) { _, _ = w.Write(forward()) })
}

// Cut sends the start of a reply and breaks the connection.
func Cut(w http.ResponseWriter, start []byte) {
	_, _ = w.Write(start)
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

// Dial is a tablet's dial hook. It reaches the proxy whatever the address.
func (p *Proxy) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", p.Addr())
}

// Addr is where the proxy listens.
func (p *Proxy) Addr() string { return p.server.Listener.Addr().String() }

// TLS trusts the proxy.
func (p *Proxy) TLS() *tls.Config {
	return p.server.Client().Transport.(*http.Transport).TLSClientConfig
}
