package peer_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
)

func start(t testing.TB, cfg peer.Config) *peer.Transport {
	tr := peer.New(cfg)
	tr.Handle("echo", func(_ context.Context, _ peer.NodeID, req []byte) ([]byte, error) { return req, nil })
	tr.HandleStream("echo", func(_ context.Context, _ peer.NodeID, req []byte, w io.Writer) error {
		_, err := w.Write(req)
		return err
	})
	tr.Start()
	t.Cleanup(func() { _ = tr.Close() })
	return tr
}

func pair(t testing.TB) (network *peertest.Network, a, b *peer.Transport) {
	network = peertest.NewNetwork()
	return network, start(t, network.Config(t, 1)), start(t, network.Config(t, 2))
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting until", what)
		}
	}
}

func readStream(ctx context.Context, tr *peer.Transport, to peer.NodeID, method string, req []byte) ([]byte, error) {
	r, err := tr.Stream(ctx, to, method, req)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(r)
	return data, errors.Join(err, r.Close())
}

func TestCallsAndStreamsCarryAnySizeWhenBothEndsDialAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		var wg sync.WaitGroup
		for _, size := range []int{0, 1, 16<<10 - 18, 16 << 10, 300 << 10, 9 << 20} {
			req := make([]byte, size)
			_, _ = rand.Read(req)
			for _, route := range [][2]*peer.Transport{{a, b}, {b, a}, {a, a}} {
				wg.Go(func() {
					if got, err := route[0].Call(t.Context(), route[1].Self(), "echo", req); err != nil || !bytes.Equal(got, req) {
						t.Errorf("call of %d bytes: got %d, %v", size, len(got), err)
					}
					if got, err := readStream(t.Context(), route[0], route[1].Self(), "echo", req); err != nil || !bytes.Equal(got, req) {
						t.Errorf("stream of %d bytes: got %d, %v", size, len(got), err)
					}
				})
			}
		}
		wg.Wait()
		if _, err := a.Call(t.Context(), 2, "echo", make([]byte, peer.MaxMessage+1)); !errors.Is(err, peer.ErrTooLarge) {
			t.Errorf("oversized call: %v", err)
		}
	})
}

func TestHandlerErrorsReachTheCaller(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		b.HandleStream("half", func(_ context.Context, _ peer.NodeID, _ []byte, w io.Writer) error {
			_, _ = w.Write([]byte("part"))
			return io.EOF
		})
		var remote *peer.RemoteError
		for _, from := range []*peer.Transport{a, b} {
			if _, err := from.Call(t.Context(), 2, "missing", nil); !errors.As(err, &remote) {
				t.Errorf("unknown method: %v", err)
			}
			if got, err := readStream(t.Context(), from, 2, "half", nil); string(got) != "part" || !errors.As(err, &remote) {
				t.Errorf("failed stream: %q, %v", got, err)
			}
		}
	})
}

func TestMessagesKeepTheirOrderBehindASlowReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		const count = 300
		var next atomic.Uint64
		release := make(chan struct{})
		b.HandleMessage("count", func(_ peer.NodeID, msg []byte) {
			<-release
			if n := binary.LittleEndian.Uint64(msg); !next.CompareAndSwap(n, n+1) {
				t.Errorf("got message %d, want %d", n, next.Load())
			}
		})
		if _, err := b.Call(t.Context(), 1, "echo", nil); err != nil {
			t.Fatal(err)
		}
		msg := make([]byte, 40<<10)
		for i := range uint64(count) {
			binary.LittleEndian.PutUint64(msg, i)
			if err := a.Send(2, "count", msg); err != nil {
				t.Fatal(err)
			}
		}
		close(release)
		eventually(t, "all arrive", func() bool { return next.Load() == count })
	})
}

func TestABusyReaderDoesNotBlameItsPeer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := peertest.NewNetwork()
		b := peer.New(network.Config(t, 2))
		var lost atomic.Bool
		b.Watch(func(_ peer.NodeID, up bool) { lost.Store(lost.Load() || !up) })
		b.HandleMessage("slow", func(peer.NodeID, []byte) { time.Sleep(3 * time.Second) })
		b.Handle("ping", func(context.Context, peer.NodeID, []byte) ([]byte, error) { return nil, nil })
		b.Start()
		t.Cleanup(func() { _ = b.Close() })
		a := start(t, network.Config(t, 1))
		for range 2 {
			if _, err := a.Call(t.Context(), 2, "ping", nil); err != nil || lost.Load() {
				t.Fatal("the connection was dropped:", err)
			}
			if err := a.Send(2, "slow", nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestCallsAndStreamsFailWhenThePeerIsLost(t *testing.T) {
	faults := map[string]func(*peertest.Network, *peer.Transport){
		"closed":  func(_ *peertest.Network, b *peer.Transport) { _ = b.Close() },
		"silent":  func(n *peertest.Network, _ *peer.Transport) { n.Cut(1, 2) },
		"one way": func(n *peertest.Network, _ *peer.Transport) { n.CutOneWay(2, 1) },
	}
	for name, fault := range faults {
		runVirtual(t, name, func(t *testing.T) {
			network, a, b := pair(t)
			var running sync.WaitGroup
			running.Add(2)
			hang := func(ctx context.Context) {
				running.Done()
				<-ctx.Done()
				time.Sleep(100 * time.Millisecond)
			}
			b.Handle("hang", func(ctx context.Context, _ peer.NodeID, _ []byte) ([]byte, error) { hang(ctx); return nil, nil })
			b.HandleStream("hang", func(ctx context.Context, _ peer.NodeID, _ []byte, _ io.Writer) error { hang(ctx); return ctx.Err() })
			errs := make(chan error, 2)
			go func() { _, err := a.Call(t.Context(), 2, "hang", nil); errs <- err }()
			go func() { _, err := readStream(t.Context(), a, 2, "hang", nil); errs <- err }()
			running.Wait()
			fault(network, b)
			for range 2 {
				if err := <-errs; !errors.Is(err, peer.ErrBroken) || errors.Is(err, io.EOF) {
					t.Errorf("got %v, want ErrBroken", err)
				}
			}
			eventually(t, "the peer counts as dead", func() bool { return !a.Alive(2) })
			if _, err := a.Call(t.Context(), 2, "echo", nil); !errors.Is(err, peer.ErrUnreachable) {
				t.Errorf("got %v, want ErrUnreachable", err)
			}

			_ = b.Close()
			network.Heal()
			start(t, network.Config(t, 2))
			eventually(t, "the peer is back", func() bool { return a.Alive(2) })
		})
	}
}

func TestLeavingCancelsTheHandler(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		started, ended := make(chan struct{}), make(chan struct{})
		hang := func(ctx context.Context) error {
			started <- struct{}{}
			<-ctx.Done()
			ended <- struct{}{}
			return ctx.Err()
		}
		b.Handle("hang", func(ctx context.Context, _ peer.NodeID, _ []byte) ([]byte, error) { return nil, hang(ctx) })
		b.HandleStream("hang", func(ctx context.Context, _ peer.NodeID, _ []byte, _ io.Writer) error { return hang(ctx) })

		ctx, cancel := context.WithCancel(t.Context())
		go func() { <-started; cancel() }()
		if _, err := a.Call(ctx, 2, "hang", nil); !errors.Is(err, context.Canceled) {
			t.Errorf("cancelled call: %v", err)
		}
		<-ended

		r, err := a.Stream(t.Context(), 2, "hang", nil)
		if err != nil {
			t.Fatal(err)
		}
		<-started
		_ = r.Close()
		<-ended
	})
}

func TestStreamsReuseTheirConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := peertest.NewNetwork()
		cfg := network.Config(t, 1)
		var dials atomic.Int32
		dial := cfg.Dial
		cfg.Dial = func(ctx context.Context, to peer.NodeID, address string) (net.Conn, error) {
			dials.Add(1)
			return dial(ctx, to, address)
		}
		start(t, network.Config(t, 2))
		a := start(t, cfg)
		var first int32
		for i := range 20 {
			want := fmt.Sprint("stream ", i)
			if got, err := readStream(t.Context(), a, 2, "echo", []byte(want)); err != nil || string(got) != want {
				t.Fatalf("got %q, %v", got, err)
			}
			if i == 0 {
				first = dials.Load()
			}
		}
		if more := dials.Load() - first; more != 0 {
			t.Errorf("%d more dials after the first stream", more)
		}
	})
}

func TestANodeThatDialedInNeedsNoAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := peertest.NewNetwork()
		cfg := network.Config(t, 2)
		cfg.Address = func(peer.NodeID) string { return "" }
		a, b := start(t, network.Config(t, 1)), start(t, cfg)
		a.Connect(2)
		eventually(t, "connected", func() bool { return b.Alive(1) })
		if got, err := readStream(t.Context(), b, 1, "echo", []byte("x")); err != nil || string(got) != "x" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestForgetEndsTheConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		a.Connect(2)
		eventually(t, "connected", func() bool { return a.Alive(2) && b.Alive(1) })
		a.Forget(2)
		eventually(t, "disconnected", func() bool { return !a.Alive(2) && !b.Alive(1) })
	})
}

func TestStrangersAreRefused(t *testing.T) {
	cases := map[string]struct {
		change func(dialer, listener *peer.Config)
		want   string
	}{
		"another cluster's certificate": {func(d, l *peer.Config) {
			d.TLS = peertest.TLS("other")
			d.TLS.RootCAs = l.TLS.RootCAs
		}, ""},
		"no certificate": {func(d, _ *peer.Config) {
			d.TLS = d.TLS.Clone()
			d.TLS.Certificates = nil
		}, ""},
		"another node's id": {func(_, l *peer.Config) {
			l.Verify = func(peer.NodeID, tls.ConnectionState) error { return errors.New("wrong name") }
		}, "wrong name"},
		"another node at the address": {func(_, l *peer.Config) { l.Self = 3 }, "reached node 3"},
	}
	for name, c := range cases {
		runVirtual(t, name, func(t *testing.T) {
			network := peertest.NewNetwork()
			dialer, listener := network.Config(t, 1), network.Config(t, 2)
			c.change(&dialer, &listener)
			b := start(t, listener)
			_, err := start(t, dialer).Call(t.Context(), 2, "echo", nil)
			if !errors.Is(err, peer.ErrUnreachable) || b.Alive(1) || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// runVirtual is t.Run in virtual time.
func runVirtual(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { bubble.Test(t, test) })
}

// pairOnTCP joins two transports by the loopback interface.
func pairOnTCP(t testing.TB) (pair [2]*peer.Transport) {
	var listeners [2]net.Listener
	for i := range listeners {
		var err error
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
	}
	for i := range pair {
		pair[i] = start(t, peer.Config{
			Self: peer.NodeID(i + 1), TLS: peertest.TLS("secret"), Listener: listeners[i],
			Address: func(node peer.NodeID) string { return listeners[node-1].Addr().String() },
		})
	}
	return pair
}

func TestRealSocketsCarryMoreThanTheirBuffers(t *testing.T) {
	from, req := pairOnTCP(t)[0], make([]byte, 9<<20)
	_, _ = rand.Read(req)
	if got, err := from.Call(t.Context(), 2, "echo", req); err != nil || !bytes.Equal(got, req) {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
}

func BenchmarkCall(b *testing.B) {
	from, req := pairOnTCP(b)[0], make([]byte, 4<<10)
	for b.Loop() {
		if _, err := from.Call(b.Context(), 2, "echo", req); err != nil {
			b.Fatal(err)
		}
	}
}
