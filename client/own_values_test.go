package client_test

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

// holdsWithoutSnapshot checks that the app has a value, and needed no group anew since before.
func (a *app) holdsWithoutSnapshot(ref client.Ref, field string, value []byte, before client.Status) {
	a.t.Helper()
	r, err := a.Get(a.t.Context(), ref)
	must(a.t, err)
	if got, _ := r.Fields[field].([]byte); !bytes.Equal(got, value) {
		a.t.Errorf("the value has %d bytes, not %d", len(got), len(value))
	}
	if now := a.status(); now.Repairs > 0 || now.Snapshots > before.Snapshots {
		a.t.Errorf("%d repairs and %d snapshots", now.Repairs, now.Snapshots-before.Snapshots)
	}
}

// siteWithLargeGroups has orders at the places a and z, so many that a log of one large value is less than a snapshot.
func siteWithLargeGroups(t *testing.T) *devicetest.Site {
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Noise("order", "first", "a", 300_000), devicetest.Noise("order", "last", "z", 300_000))
	site.Split(record.Table{Region: "north", Type: "order"}, "z")
	return site
}

// hasReceipt reports whether a reply begins with a receipt.
func hasReceipt(reply []byte) bool {
	for frames := bufio.NewReader(bytes.NewReader(reply)); ; {
		kind, _, err := wire.ReadFrame(frames)
		if err != nil || kind != wire.Hello && kind != wire.Heartbeat {
			return err == nil && kind == wire.Receipt
		}
	}
}

// loseReceiptAt syncs until the server has decided an upload, and loses that reply.
func (a *app) loseReceiptAt(proxy *devicetest.Proxy) {
	a.t.Helper()
	ctx, cancel := context.WithCancel(a.t.Context())
	defer cancel()
	defer proxy.Pass()
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		if hasReceipt(reply) {
			cancel()
			devicetest.Cut(w, nil)
		}
		_, _ = w.Write(reply)
	})
	if a.Sync(ctx) == nil {
		a.t.Fatal("it synced without its receipt")
	}
}

// The first group's commit must not let go of the value, since the second group's log leaves it out too.
func TestOwnLargeValueCostsNoRepairWhenItsRecordChangesGroups(t *testing.T) {
	t.Parallel()
	site, sketch := siteWithLargeGroups(t), noise(70_000)
	proxy, config := site.NewProxy(), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	ana := newApp(t, config, north).sync().apply(client.Put(seventeen, client.Fields{"sketch": sketch}).At("a"))
	ana.loseReceiptAt(proxy)
	newApp(t, configFor(site, "office"), north).sync().apply(client.Patch(seventeen, client.Fields{"status": "assigned"}).At("z")).sync()
	before := ana.status()
	ana.sync().holdsWithoutSnapshot(seventeen, "sketch", sketch, before)
	if got := ana.status().Downloaded - before.Downloaded; got > 10_000 {
		t.Errorf("the writer downloaded %d bytes", got)
	}
}

// The edit is rejected, and another device writes the same value. A log that leaves it out is staged when the app resolves the problem.
func TestOwnLargeValueCostsNoRepairWhenItsProblemIsResolved(t *testing.T) {
	t.Parallel()
	site, sketch := siteWithLargeGroups(t), noise(70_000)
	proxy, config := site.NewProxy(), configFor(site, "ana")
	config.Dial, config.TLS = proxy.Dial, proxy.TLS()
	office := newApp(t, configFor(site, "office"), north).apply(client.Put(seventeen, client.Fields{"status": "open"}).At("a")).sync()
	ana := newApp(t, config, north).sync()
	ana.apply(client.Patch(seventeen, client.Fields{"sketch": sketch}).If(client.Fields{"status": "open"}))
	office.apply(client.Patch(seventeen, client.Fields{"status": "done"})).sync()
	ana.loseReceiptAt(proxy)
	office.apply(client.Patch(seventeen, client.Fields{"sketch": sketch})).sync()
	office.apply(client.Patch(seventeen, client.Fields{"photo": noise(50_000)})).sync()

	before := ana.status()
	proxy.Handle(func(w http.ResponseWriter, forward func() []byte) {
		reply := forward()
		if problems, err := ana.Problems(); err == nil && len(problems) == 1 {
			if err := ana.Resolve(problems[0].ID); err != nil {
				t.Error(err)
			}
			proxy.Pass()
		} else if len(reply) > 30_000 {
			devicetest.Cut(w, reply[:10_000])
		}
		_, _ = w.Write(reply)
	})
	ana.sync().holdsWithoutSnapshot(seventeen, "sketch", sketch, before)
	ana.wantProblems()
}
