package peer_test

import (
	"context"
	"crypto/sha512"
	"encoding/binary"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// A message goes straight to the kernel, or in part, or joins the backlog. TLS would end the connection if one overtook another.
func TestMessagesKeepTheirOrderWhileARealSocketFillsAndDrains(t *testing.T) {
	nodes := pairOnTCP(t)
	var next atomic.Uint64
	turns := make(chan struct{}, 1000)
	nodes[1].HandleMessage("count", func(_ peer.NodeID, msg []byte) {
		<-turns
		if n := binary.LittleEndian.Uint64(msg); !next.CompareAndSwap(n, n+1) {
			t.Errorf("got message %d, want %d", n, next.Load())
		}
	})
	defer close(turns)
	if _, err := nodes[0].Call(t.Context(), 2, "echo", nil); err != nil {
		t.Fatal(err)
	}
	const count, ahead = 600, 200
	msg := make([]byte, 100<<10)
	for i := range uint64(count + ahead) {
		if i >= ahead {
			turns <- struct{}{}
		}
		binary.LittleEndian.PutUint64(msg, i)
		if i < count {
			if err := nodes[0].Send(2, "count", msg[:8+i*7919%uint64(len(msg)-8)]); err != nil {
				t.Fatal(err)
			}
		}
	}
	eventually(t, "all arrive", func() bool { return next.Load() == count })
}

func TestAStreamsLastBytesComeWithItsEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, a, b := pair(t)
		b.HandleStream("two", func(_ context.Context, _ peer.NodeID, _ []byte, w io.Writer) error {
			for range 2 {
				if _, err := w.Write([]byte{1}); err != nil {
					return err
				}
				time.Sleep(time.Minute)
				peer.Ending(w)
			}
			return nil
		})
		for range 2 { // the second on the same connection
			began := time.Now()
			r, err := a.Stream(t.Context(), 2, "two", nil)
			if err != nil {
				t.Fatal(err)
			}
			for i, want := range []time.Duration{0, 2 * time.Minute, 2 * time.Minute} {
				n, err := r.Read(make([]byte, 2))
				if at := time.Since(began).Round(time.Minute); at != want || n == 0 != (i == 2) || n == 0 && err != io.EOF {
					t.Errorf("read %d gave %d bytes after %v: %v", i, n, at, err)
				}
			}
		}
	})
}

// crowd keeps hundreds of goroutines ready, as a saturated server does. It counts their turns.
func crowd(t testing.TB) *atomic.Int64 {
	var turns atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for range 60 * runtime.GOMAXPROCS(0) {
		running.Go(func() {
			for work := make([]byte, 256<<10); t.Context().Err() == nil; runtime.Gosched() {
				sha512.Sum512(work)
				turns.Add(1)
			}
		})
	}
	return &turns
}

func BenchmarkCallInACrowd(b *testing.B) {
	from, req := pairOnTCP(b)[0], make([]byte, 4<<10)
	if _, err := from.Call(b.Context(), 2, "echo", req); err != nil {
		b.Fatal(err)
	}
	turns := crowd(b)
	time.Sleep(time.Second)
	before := turns.Load()
	for b.Loop() {
		if _, err := from.Call(b.Context(), 2, "echo", req); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(turns.Load()-before)/float64(b.N), "turns/op")
}
