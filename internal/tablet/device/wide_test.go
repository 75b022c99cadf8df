package device_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

const revisits = 40

// queueRevisits queues about 40 kB, in which each add to the tally follows one that fails.
func (tab *tablet) queueRevisits() {
	for i := range revisits {
		_, err := tab.store.Enqueue(orders.Region,
			edit(pb.Edit_ADD, orders.Type, tally, "", "text", "1"), edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1"),
			devicetest.Noise(orders.Type, fmt.Sprint("scan", i), "p", 1000))
		must(tab.t, err)
	}
}

func TestAQueueThatRevisitsItsRecordsTakesOneRequestAndGetsThroughAPoorLink(t *testing.T) {
	t.Parallel()
	for _, betweenDrops := range []int{0, 24 << 10} {
		site := siteWithTally(t, 1)
		site.Write(orders.Region, edit(pb.Edit_PATCH, orders.Type, tally, "", "text", `"a"`))
		link := &devicetest.Link{Allow: func(string) (int, int, error) { return 0, betweenDrops, nil }}
		config := site.Config("ana")
		config.Dial = link.Dial
		tab := newTablet(t, config, orders)
		tab.sync(site.Ctx)
		tab.queueRevisits()
		ctx, cancel := context.WithTimeout(site.Ctx, time.Minute)
		defer cancel()
		result := tab.sync(ctx)
		if got := tab.field(orders, tally, "n"); got != fmt.Sprint(revisits) || len(tab.problems()) != revisits || betweenDrops == 0 && result.Requests != 1 {
			t.Errorf("with %d bytes between drops the tally is %s, after %+v with %d problems", betweenDrops, got, result, len(tab.problems()))
		}
		tab.sameAsFresh(site, orders)
	}
}

// timedConn ends its sync once so many bytes have been sent, as a time limit on a slow link would.
type timedConn struct {
	net.Conn
	left *atomic.Int64
	end  func()
}

func (c timedConn) Write(p []byte) (int, error) {
	if c.left.Add(-int64(len(p))) < 0 {
		time.AfterFunc(time.Second, c.end)
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAWideUploadGetsThroughSyncsThatAreAllCutShort(t *testing.T) {
	t.Parallel()
	for _, reopens := range []bool{false, true} {
		site := siteWithTally(t, 1)
		var current atomic.Pointer[timedConn]
		config := site.Config("ana")
		config.Dial = func(ctx context.Context, address string) (_ net.Conn, err error) {
			c := *current.Load()
			c.Conn, err = new(net.Dialer).DialContext(ctx, "tcp", address)
			return c, err
		}
		tab := newTablet(t, config, orders)
		tab.queueRevisits()
		for syncs := 1; ; syncs++ {
			ctx, cancel := context.WithCancel(site.Ctx)
			current.Store(&timedConn{left: new(atomic.Int64), end: cancel})
			current.Load().left.Store(30 << 10)
			_, err := tab.Sync(ctx)
			cancel()
			if err == nil {
				break
			}
			if syncs == 10 {
				t.Fatalf("reopening %v: %v", reopens, err)
			}
			if reopens {
				must(t, tab.store.Close())
				tab = open(t, tab.path, config)
			}
		}
		if got := tab.field(orders, tally, "n"); got != fmt.Sprint(revisits) {
			t.Errorf("reopening %v: the tally is %s", reopens, got)
		}
	}
}
