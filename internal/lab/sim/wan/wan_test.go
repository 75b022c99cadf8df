package wan

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// Servers 0 and 1 are at site a, 2 and 3 at b, and 4 at c. A wire carries 1 MB a second.
var sites = scenario.Sites{
	Zones:     map[string][]int{"a": {0, 1}, "b": {2, 3}, "c": {4}},
	RTTMillis: map[string]float64{"a-b": 18, "a-c": 40, "b-c": 30}, Mbit: 8,
}

// open returns both ends of a connection that is ready for use.
func open(n *Network, from, to int) (dialer, acceptor net.Conn) {
	dialer, near := net.Pipe()
	far, acceptor := net.Pipe()
	n.running.Go(func() { n.join(near, from, to, func(context.Context) (net.Conn, error) { return far, nil }) })
	time.Sleep(time.Second)
	return dialer, acceptor
}

func timeToCross(from, to net.Conn, bytes int) time.Duration {
	began := time.Now()
	go func() { _, _ = from.Write(make([]byte, bytes)) }()
	_, _ = io.CopyN(io.Discard, to, int64(bytes))
	return time.Since(began).Round(100 * time.Microsecond)
}

func TestAByteTakesHalfOfTheRoundTripInForce(t *testing.T) {
	delay := scenario.Event{Kind: scenario.SiteDelay, Sites: []string{"c"}, RTTMillis: 200}
	for _, c := range []struct {
		from, to int
		faults   []scenario.Event
		millis   time.Duration
	}{{0, 1, nil, 0}, {0, 2, nil, 9}, {4, 1, nil, 20}, {4, 1, []scenario.Event{delay}, 100}, {0, 2, []scenario.Event{delay}, 9}} {
		bubble.Test(t, func(t *testing.T) {
			n := New(sites, 5, nil)
			defer n.Close()
			n.Impose(c.faults)
			a, b := open(n, c.from, c.to)
			if forth, back := timeToCross(a, b, 1), timeToCross(b, a, 1); forth != c.millis*time.Millisecond || back != forth {
				t.Errorf("%+v: %v forth and %v back", c, forth, back)
			}
		})
	}
}

func TestTwoSitesShareOneRateEachWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := New(sites, 5, nil)
		defer n.Close()
		a0, b2 := open(n, 0, 2)
		b3, a1 := open(n, 3, 1)
		same, near := open(n, 0, 1)
		took := make(chan time.Duration, 2)
		go func() { took <- timeToCross(a0, b2, 1e6) }()
		go func() { took <- timeToCross(a1, b3, 1e6) }()
		if back, within := timeToCross(b2, a0, 1e6), timeToCross(same, near, 1e6); back != 1009*time.Millisecond || within != 0 {
			t.Errorf("a megabyte took %v the other way, and %v within a site", back, within)
		}
		if first, last := <-took, <-took; first < 1900*time.Millisecond || last != 2009*time.Millisecond {
			t.Errorf("two megabytes took %v and %v", first, last)
		}
		synctest.Wait()
		if got := n.BetweenSites(); got != 3e6 {
			t.Errorf("%d bytes passed between sites", got)
		}
	})
}

func TestACutHoldsBytesBackUntilItEnds(t *testing.T) {
	dark := scenario.Event{Kind: scenario.DarkSite, Sites: []string{"a"}, Servers: []int{0, 1}}
	cut := scenario.Event{Kind: scenario.CutSites, Sites: []string{"a", "c"}, Servers: []int{0, 1, 4}}
	for _, c := range []struct {
		fault    scenario.Event
		from, to int
		held     bool
	}{{dark, 2, 0, true}, {dark, 0, 1, true}, {dark, 2, 4, false}, {cut, 1, 4, true}, {cut, 0, 1, false}, {cut, 0, 2, false}} {
		bubble.Test(t, func(t *testing.T) {
			n := New(sites, 5, nil)
			defer n.Close()
			a, b := open(n, c.from, c.to)
			n.Impose([]scenario.Event{c.fault})
			defer time.AfterFunc(time.Minute, func() { n.Impose(nil) }).Stop()
			if took := timeToCross(a, b, 1); (took == time.Minute) != c.held {
				t.Errorf("%+v: a byte took %v", c, took)
			}
		})
	}
}

type exhaustedListener struct{ net.Listener }

func (exhaustedListener) Accept() (net.Conn, error) { return nil, syscall.EMFILE }
func (exhaustedListener) Close() error              { return nil }

func TestALinkThatCannotBeCarriedBreaksTheRun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		broken := make(chan error)
		n := New(sites, 5, func(err error) { broken <- err })
		defer n.Close()
		n.Carry(exhaustedListener{}, 0, 2, "")
		if err := <-broken; !errors.Is(err, syscall.EMFILE) || !strings.Contains(err.Error(), "from server 0 to server 2") {
			t.Errorf("an accept that fails gives %v", err)
		}
		near, _ := net.Pipe()
		go n.join(near, 0, 4, func(context.Context) (net.Conn, error) { return nil, syscall.EADDRNOTAVAIL })
		if err := <-broken; !errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.Errorf("a dial that finds no port gives %v", err)
		}
	})
}
