package exchange

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"math/big"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const testHeartbeat = 500 * time.Millisecond

// network is nodes and a tablet's link, in virtual time.
type network struct {
	t       *testing.T
	trusted *tls.Config
	nodes   map[string]*testNode

	mu         sync.Mutex
	down       bool // packets vanish
	noRoute    bool // dials fail at once
	generation int  // connections of earlier ones are dead, as after a change of address
	rate       int  // bytes a second to the tablet, over all connections; 0 is no limit
	free       time.Time
	onHello    func(*tls.ClientHelloInfo)
}

type testNode struct {
	accepted chan net.Conn
	closed   chan struct{}
	frozen   atomic.Bool
	requests atomic.Int64
}

func (n *testNode) Accept() (net.Conn, error) {
	select {
	case c := <-n.accepted:
		return c, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

func (n *testNode) Close() error   { close(n.closed); return nil }
func (n *testNode) Addr() net.Addr { return &net.TCPAddr{} }

// heartbeats answers with a byte at each heartbeat, for ever.
func heartbeats(w http.ResponseWriter, r *http.Request) {
	for r.Context().Err() == nil {
		_, _ = w.Write([]byte{0})
		_ = http.NewResponseController(w).Flush()
		select {
		case <-time.After(testHeartbeat):
		case <-r.Context().Done():
		}
	}
}

func newNetwork(t *testing.T, handler http.HandlerFunc) *network {
	public, private, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"a", "b"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		t.Fatal(err)
	}
	leaf, _ := x509.ParseCertificate(der)
	n := &network{t: t, trusted: &tls.Config{RootCAs: x509.NewCertPool()}, nodes: map[string]*testNode{}}
	n.trusted.RootCAs.AddCert(leaf)
	for _, address := range []string{"a:1", "b:1"} {
		node := &testNode{accepted: make(chan net.Conn), closed: make(chan struct{})}
		server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			node.requests.Add(1)
			handler(w, r)
		})}
		n.nodes[address] = node
		config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}}
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			var onHello func(*tls.ClientHelloInfo)
			n.change(func() { onHello = n.onHello })
			if onHello != nil {
				onHello(hello)
			}
			return config, nil
		}
		go func() { _ = server.Serve(tls.NewListener(node, config)) }()
		t.Cleanup(func() {
			time.Sleep(time.Minute) // for the bytes that are still on their way
			_ = server.Close()
		})
	}
	return n
}

func (n *network) change(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *network) client() *Client {
	c := New(Options{Addresses: []string{"a:1", "b:1"}, TLS: n.trusted, Dial: n.dial, Token: FixedToken("t"), Stall: 2 * time.Second})
	n.t.Cleanup(c.Close)
	return c
}

func (n *network) dial(ctx context.Context, _, address string) (net.Conn, error) {
	n.mu.Lock()
	down, noRoute, generation := n.down, n.noRoute, n.generation
	n.mu.Unlock()
	if noRoute {
		return nil, syscall.ENETUNREACH
	}
	if down {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	node := n.nodes[address]
	tablet, near := net.Pipe()
	far, server := net.Pipe()
	carry := func(to, from net.Conn, paced bool) {
		defer func() { _, _ = to.Close(), from.Close() }()
		for packet := make([]byte, 1400); ; {
			size, err := from.Read(packet)
			if err != nil {
				return
			}
			n.mu.Lock()
			lost := n.down || n.generation != generation || node.frozen.Load()
			var wait time.Duration
			if paced && n.rate > 0 {
				wait = max(time.Until(n.free), 0) + time.Duration(size)*time.Second/time.Duration(n.rate)
				n.free = time.Now().Add(wait)
			}
			n.mu.Unlock()
			time.Sleep(wait)
			if !lost {
				_, _ = to.Write(packet[:size])
			}
		}
	}
	go carry(far, near, false)
	go carry(near, far, true)
	node.accepted <- server
	return tablet, nil
}

// follow reads heartbeats as a tablet would, through any failure, and returns when it first hears one at or after a moment.
func follow(t *testing.T, c *Client, moment time.Time) (late time.Duration, from string) {
	t.Helper()
	for backoff := (Backoff{First: 100 * time.Millisecond, Longest: 30 * time.Second}); ; {
		body, err := c.Do(t.Context(), Request{Method: http.MethodGet, Path: "/", Heartbeat: testHeartbeat})
		for err == nil {
			_, err = body.Read(make([]byte, 1))
			if err == nil && !time.Now().Before(moment) {
				body.Close()
				return time.Since(moment), body.Address()
			} else if err != nil {
				body.Close()
			}
		}
		if link, ok := err.(*LinkError); ok && link.Replaced { //nolint:errorlint // Do does not wrap it
			continue
		}
		if err := backoff.Wait(t.Context(), err); err != nil {
			t.Fatal(err)
		}
	}
}
