package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// front is a node's listener and handshakes, with nothing behind them.
type front struct {
	*httptest.Server
	budgets    *admission.Control
	handshakes atomic.Int64
	waited     atomic.Value // the latest request's header
	onHello    atomic.Value // a func() to call at each ClientHello
	idle       chan struct{}
	late       sync.Mutex // while it is held, no connection is served
}

func openFront(t *testing.T) *front {
	d := &front{budgets: admission.New(64 << 20), idle: make(chan struct{}, 100)}
	d.Server = httptest.NewUnstartedServer(ThroughLobby(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		d.waited.Store(r.Header.Get(wire.WaitedHeader))
		drain(r)
	})))
	d.Listener, d.Config.ConnContext, d.Config.ErrorLog = Gather(d.Listener, d.budgets), SocketContext, log.New(io.Discard, "", 0)
	d.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			OnIdle(conn)
			d.idle <- struct{}{}
		}
		d.late.Lock()
		defer d.late.Unlock()
	}
	d.TLS = PaceHandshakes(&tls.Config{VerifyConnection: func(tls.ConnectionState) error { d.handshakes.Add(1); return nil }}, d.budgets, NewMetrics(nil), func() bool {
		if onHello, ok := d.onHello.Load().(func()); ok {
			onHello()
		}
		return true
	})
	d.StartTLS()
	t.Cleanup(d.Close)
	return d
}

func (d *front) fill(t *testing.T) {
	for device := 0; d.budgets.ShedEarly(0, true) == nil; device++ {
		if _, err := d.budgets.Admit(strconv.Itoa(device)); err != nil {
			t.Fatal(err)
		}
	}
}

func clientOf(t *testing.T, fronts ...*front) func() error {
	options := exchange.Options{TLS: fronts[0].Client().Transport.(*http.Transport).TLSClientConfig, Token: exchange.FixedToken("t")}
	for _, d := range fronts {
		options.Addresses = append(options.Addresses, d.Listener.Addr().String())
	}
	client := exchange.New(options)
	t.Cleanup(client.Close)
	return func() error {
		body, err := client.Do(t.Context(), exchange.Request{Method: http.MethodGet, Path: "/"})
		if err == nil {
			body.Close()
		}
		return err
	}
}

func TestAFullNodeSendsANewcomerOnBeforeTheHandshake(t *testing.T) {
	full, free := openFront(t), openFront(t)
	full.fill(t)
	try := clientOf(t, full, free)
	// On a loaded machine, the first try may already have gone on to the second node.
	if err := try(); err != nil {
		if refusal, ok := errors.AsType[*wire.Refusal](err); !ok || refusal.Code != wire.CodeOverloaded || refusal.RetryAfter() != time.Millisecond {
			t.Fatalf("the full node answered %v", err)
		}
		if err := try(); err != nil || free.waited.Load() == "" {
			t.Errorf("the next try ended with %v, having waited %q", err, free.waited.Load())
		}
	}
	if full.handshakes.Load() != 0 || free.handshakes.Load() != 1 {
		t.Errorf("%d handshakes at the full node, and %d at the other", full.handshakes.Load(), free.handshakes.Load())
	}
}

// leaving is a client that sends its ClientHello and hangs up. It still reads, to show what it is sent.
type leaving struct {
	*net.TCPConn
	left     func()
	answered bool
}

func (l *leaving) Read(p []byte) (int, error) {
	_ = l.CloseWrite()
	l.left()
	n, err := l.TCPConn.Read(p)
	const handshakeRecord = 22
	l.answered = n > 0 && p[0] == handshakeRecord
	return 0, cmp.Or(err, io.EOF)
}

func TestALateNodeSpendsNoHandshakeOnAClientThatHasLeft(t *testing.T) {
	d := openFront(t)
	d.late.Lock()
	conn, err := net.Dial("tcp", d.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	client := &leaving{TCPConn: conn.(*net.TCPConn), left: sync.OnceFunc(d.late.Unlock)}
	if tls.Client(client, &tls.Config{ServerName: "example.com"}).Handshake() == nil || client.answered {
		t.Error("the node answered the handshake")
	}
}

func TestAClientWithoutAHintIsNeverSentANotice(t *testing.T) {
	full := openFront(t)
	full.fill(t)
	response, err := full.Client().Get(full.URL)
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	if full.handshakes.Load() != 1 {
		t.Errorf("%d handshakes", full.handshakes.Load())
	}
}

func TestAHandshakeThatCannotStartInTimeIsTurnedAway(t *testing.T) {
	d := openFront(t)
	for range 4 * runtime.GOMAXPROCS(0) {
		if _, err := d.budgets.Handshakes.Take(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	}
	if err := clientOf(t, d)(); wire.RefusalFor(err).Code != wire.CodeOverloaded || d.handshakes.Load() != 0 {
		t.Errorf("%v, after %d handshakes", err, d.handshakes.Load())
	}
}

func TestALateHandshakeIsNotGivenUpForARivalsNotice(t *testing.T) {
	late, full := openFront(t), openFront(t)
	full.fill(t)
	// The late node goes on only once the client has sent its hint to the other, and has had time to be turned away.
	onHello := make(chan struct{})
	full.onHello.Store(sync.OnceFunc(func() { time.AfterFunc(50*time.Millisecond, func() { close(onHello) }) }))
	late.onHello.Store(func() { <-onHello })
	if err := clientOf(t, late, full)(); err != nil || late.handshakes.Load() != 1 {
		t.Errorf("%v, after %d handshakes", err, late.handshakes.Load())
	}
}

// deaf is the link of a client that sends its ClientHello, or the start of it, and reads nothing.
type deaf struct {
	net.Conn
	withheld int
}

func (d deaf) Write(p []byte) (int, error) {
	_, err := d.Conn.Write(p[:max(len(p)-d.withheld, 0)])
	return len(p), err
}

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

func TestOddAndAbandonedHandshakesKeepNobodyOut(t *testing.T) {
	d := openFront(t)
	for _, protocols := range [][]string{
		{wire.AdmissionHint(0)},
		{"http/1.1", wire.AdmissionHint(0), wire.AdmissionHint(time.Hour)},
		{"http/1.1", "grouplog-knock/1/"},
		{"http/1.1", "grouplog-knock/1/-1"},
		{"http/1.1", "grouplog-knock/1/4294967295"},
		{"http/1.1", "grouplog-knock/1/99999999999999999999"},
		{"http/1.1", "grouplog-knock/2/5"},
	} {
		for i := range 6 {
			link, err := net.Dial("tcp", d.Listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer link.Close() //nolint:errcheck // it stays open until the end, and carries nothing more
			config := &tls.Config{ServerName: "node", NextProtos: protocols, MaxVersion: tls.VersionTLS13 - uint16(i%2)}
			if tls.Client(deaf{link, i % 3 / 2 * 20}, config).Handshake() == nil {
				t.Fatal("shook hands without an answer")
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var releases []func()
	for range 4 * runtime.GOMAXPROCS(0) {
		release, err := d.budgets.Handshakes.Take(ctx, 1)
		if err != nil {
			t.Fatalf("only %d places for handshakes are left", len(releases))
		}
		releases = append(releases, release)
	}
	for _, release := range releases {
		release()
	}
	for get := clientOf(t, d); get() != nil; time.Sleep(10 * time.Millisecond) { // the last of them may still be queued
		if ctx.Err() != nil {
			t.Fatal("a sound client does not get in")
		}
	}
}

func TestAnIdleConnectionIsNotChargedForARequestThatWasRefused(t *testing.T) {
	d := openFront(t)
	response, err := d.Client().Post(d.URL, wire.ContentType, bytes.NewReader(make([]byte, 20_000)))
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
	<-d.idle
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(d.budgets.Collector())
	page := httptest.NewRecorder()
	promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/", nil))
	if !strings.Contains(page.Body.String(), `grouplog_budget_used{budget="lobby"} 57344`+"\n") {
		t.Error(page.Body)
	}
}
