package exchange

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestFrozenNodeCostsUnderASecond(t *testing.T) {
	for _, after := range []time.Duration{0, 1001 * time.Millisecond, 1499 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, heartbeats)
			n.nodes["a:1"].frozen.Store(after == 0)
			time.AfterFunc(after, func() { n.nodes["a:1"].frozen.Store(true) })
			if late, from := follow(t, n.client(), time.Now().Add(after)); late > time.Second || from != "b:1" {
				t.Errorf("frozen after %v: next heard from %s, %v later", after, from, late)
			}
		})
	}
}

func TestSilentDropIsOverWithinASecondOfTheLinksReturn(t *testing.T) {
	for _, noRoute := range []bool{false, true} {
		for _, lasts := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second, 19 * time.Second, 21100 * time.Millisecond, 4 * time.Minute} {
			t.Run(fmt.Sprintf("%v,noRoute=%v", lasts, noRoute), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					n := newNetwork(t, heartbeats)
					const begins = 1100 * time.Millisecond
					time.AfterFunc(begins, func() {
						n.change(func() { n.down, n.noRoute = true, noRoute })
						time.Sleep(lasts)
						n.change(func() { n.down, n.noRoute, n.generation = false, false, 1 })
					})
					if late, _ := follow(t, n.client(), time.Now().Add(begins+lasts)); late > time.Second {
						t.Errorf("back %v after the link", late)
					}
				})
			})
		}
	}
}

func TestSlowLinkIsNoReasonToLeaveANode(t *testing.T) {
	for _, rate := range []int{300, 1000, 8000} {
		bubble.Test(t, func(t *testing.T) {
			reply := bytes.Repeat([]byte{1}, 100<<10)
			n := newNetwork(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(reply) })
			body, err := n.client().Do(t.Context(), Request{
				Method: http.MethodGet, Path: "/", Heartbeat: testHeartbeat,
				Connected: func(string) { n.change(func() { n.rate = rate }) },
			})
			if err != nil {
				t.Fatalf("at %d bytes a second: %v", rate, err)
			}
			defer body.Close()
			if got, err := io.ReadAll(body); err != nil || len(got) != len(reply) || n.nodes["b:1"].requests.Load() > 0 {
				t.Errorf("at %d bytes a second: got %d bytes, %v", rate, len(got), err)
			}
		})
	}
}

// persist retries as a sync does, and returns how long that took to end.
func persist(t *testing.T, c *Client, backoff Backoff) (time.Duration, error) {
	for began := time.Now(); ; {
		body, err := c.Do(t.Context(), Request{Method: http.MethodGet, Path: "/", Heartbeat: testHeartbeat, Patience: backoff.Left()})
		if err == nil {
			body.Close()
			return time.Since(began), nil
		}
		if err := backoff.Wait(t.Context(), err); err != nil {
			return time.Since(began), err
		}
	}
}

func TestPatienceIsKeptWhateverIsSilent(t *testing.T) {
	for name, spoil := range map[string]func(*network){
		"dials":      func(n *network) { n.down = true },
		"no route":   func(n *network) { n.noRoute = true },
		"handshakes": func(n *network) { n.nodes["a:1"].frozen.Store(true); n.nodes["b:1"].frozen.Store(true) },
		"replies":    func(*network) {},
	} {
		for _, patience := range []time.Duration{2 * time.Second, 45 * time.Second} {
			bubble.Test(t, func(t *testing.T) {
				n := newNetwork(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
				spoil(n)
				if took, err := persist(t, n.client(), Backoff{Patience: patience}); err == nil || took < patience || took > patience+time.Second {
					t.Errorf("%s: a patience of %v ended after %v: %v", name, patience, took, err)
				}
			})
		}
	}
}

func TestLoginPageIsRiddenOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, heartbeats)
		c, roots, login := n.client(), n.trusted.RootCAs, time.Now().Add(5*time.Second)
		n.trusted.InsecureSkipVerify = true
		n.trusted.VerifyConnection = func(state tls.ConnectionState) error {
			if time.Now().Before(login) {
				return &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
			}
			_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: roots})
			return err
		}
		if took, err := persist(t, c, Backoff{Patience: time.Minute}); !Distrusted(err) || took > time.Second {
			t.Errorf("an office command ended after %v with %v", took, err)
		}
		if _, err := persist(t, c, Backoff{Patience: time.Minute, Roaming: true}); err != nil {
			t.Error(err)
		}
	})
}

func TestWrongClockIsNamed(t *testing.T) {
	for _, off := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		bubble.Test(t, func(t *testing.T) {
			n := newNetwork(t, heartbeats)
			n.trusted.Time = func() time.Time { return time.Now().Add(off) }
			_, err := persist(t, n.client(), Backoff{Patience: time.Second, Roaming: true})
			if _, named := errors.AsType[*ClockError](err); !named || !strings.Contains(err.Error(), "clock says "+n.trusted.Time().UTC().Format(time.DateOnly)) {
				t.Errorf("a clock off by %v: %v", off, err)
			}
		})
	}
}

func TestProxysLimitOnSizeIsFinal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<html>", http.StatusRequestEntityTooLarge)
		})
		if took, err := persist(t, n.client(), Backoff{Patience: time.Minute}); took > 0 || wire.RefusalFor(err).Code != wire.CodeTooLarge {
			t.Errorf("ended after %v with %v", took, err)
		}
	})
}

func TestTunnelsThroughAProxy(t *testing.T) {
	node := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer node.Close()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != "example.com:7" || r.Header.Get("Proxy-Authorization") != "Basic YW5hOnNlY3JldA==" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := net.Dial("tcp", node.Listener.Addr().String())
		if err != nil {
			return
		}
		defer far.Close()
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	defer proxy.Close()
	for password, want := range map[string]string{"secret": "<nil>", "guess": "407"} {
		through := &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String(), User: url.UserPassword("ana", password)}
		c := New(Options{
			Addresses: []string{"example.com:7"}, Token: FixedToken("t"), Dial: dialThrough(http.ProxyURL(through)),
			TLS: node.Client().Transport.(*http.Transport).TLSClientConfig,
		})
		body, err := c.Do(t.Context(), Request{Method: http.MethodGet, Path: "/"})
		if err == nil {
			body.Close()
		}
		c.Close()
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with the password %q: %v", password, err)
		}
	}
}

func TestDropInTheMiddleOfAProbesHandshake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, heartbeats)
		c, dials, back := n.client(), 0, time.Now().Add(1750*time.Millisecond+700*time.Millisecond)
		time.AfterFunc(1100*time.Millisecond, func() { n.change(func() { n.generation = 1 }) })
		c.options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := n.dial(ctx, network, address)
			n.change(func() {
				dials++
				if dials == 2 {
					n.down = true
					time.AfterFunc(time.Until(back), func() { n.change(func() { n.down, n.generation = false, 2 }) })
				}
			})
			return conn, err
		}
		if late, _ := follow(t, c, back); late > time.Second {
			t.Errorf("back %v after the link", late)
		}
	})
}

func TestDropThatKillsAHandshakeAndItsSpare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, heartbeats)
		const dialTime = 800 * time.Millisecond // long enough for a second dial to start
		c, began := n.client(), time.Now()
		var dials atomic.Int64
		c.options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			number := dials.Add(1)
			if number > 1 {
				time.Sleep(dialTime)
			}
			conn, err := n.dial(ctx, network, address)
			if number == 2 || number == 3 { // the probe's handshake, and then its spare
				n.change(func() { n.down, n.generation = number == 3, n.generation+1 })
			}
			return conn, err
		}
		time.AfterFunc(1100*time.Millisecond, func() { n.change(func() { n.generation++ }) })
		time.AfterFunc(6*time.Second, func() { n.change(func() { n.down = false }) })
		if late, _ := follow(t, c, began.Add(6*time.Second)); late > time.Second {
			t.Errorf("back %v after the link", late)
		}
	})
}
