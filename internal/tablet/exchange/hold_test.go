package exchange

import (
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// holdUntil has both nodes hold every client until then, and counts the ClientHellos.
func (n *network) holdUntil(end time.Time) *atomic.Int64 {
	hellos := new(atomic.Int64)
	n.change(func() {
		n.onHello = func(hello *tls.ClientHelloInfo) {
			hellos.Add(1)
			for err := error(nil); err == nil && time.Now().Before(end); time.Sleep(min(wire.HoldPeriod, time.Until(end))) {
				_, err = hello.Conn.Write(wire.HoldNotice[:])
			}
		}
	})
	return hellos
}

func TestAHeldClientWaitsForItsTurnOnOneConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, turn := newNetwork(t, heartbeats), time.Now().Add(time.Minute)
		hellos := n.holdUntil(turn)
		if late, from := follow(t, n.client(), turn); late > 0 || from != "a:1" || hellos.Load() != 1 {
			t.Errorf("heard from %s, %v after its turn and %d handshakes", from, late, hellos.Load())
		}
	})
}

func TestAHeldClientKeepsItsSeniorityThroughADropAndLeavesAFrozenNode(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			n, turn := newNetwork(t, heartbeats), time.Now().Add(20*time.Second)
			n.holdUntil(turn)
			time.AfterFunc(10*time.Second, func() {
				n.nodes["a:1"].frozen.Store(frozen)
				n.change(func() { n.generation++ })
			})
			c := n.client()
			if late, from := follow(t, c, turn); late > 0 || (from == "b:1") != frozen || c.claimed() < 20*time.Second {
				t.Errorf("frozen=%v: heard from %s, %v after its turn, and claims %v", frozen, from, late, c.claimed())
			}
		})
	}
}

func TestPatienceEndsAHold(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, began := newNetwork(t, heartbeats), time.Now()
		n.holdUntil(began.Add(time.Minute))
		_, err := n.client().Do(t.Context(), Request{Method: http.MethodGet, Path: "/", Patience: 40 * time.Second})
		if wire.RefusalFor(err).Code != wire.CodeOverloaded || time.Since(began) != 40*time.Second {
			t.Errorf("%v, after %v", err, time.Since(began))
		}
	})
}
