package device_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// copyOpen copies a store that stays open, with its write-ahead log, and returns the copy's path.
func (tab *tablet) copyOpen() string {
	dir := filepath.Join(tab.t.TempDir(), "copy")
	must(tab.t, os.CopyFS(dir, os.DirFS(filepath.Dir(tab.path))))
	return filepath.Join(dir, filepath.Base(tab.path))
}

// The copy is made with an add of 10 queued. The tally's digits count how often each add applied.
func TestCopyOfAnOpenStoreDoublesNoEdit(t *testing.T) {
	// Not parallel, or its subtests would queue behind other tests while the site's time runs out.
	site := devicetest.NewSite(t, 1)
	for name, c := range map[string]struct {
		play          func(original, copied *tablet, table record.Table)
		tally, parked int // parked by the original
	}{
		"the copy is never used": {func(original, _ *tablet, table record.Table) { original.add(table, 100) }, 10111, 0},
		"the original is first": {func(original, copied *tablet, table record.Table) {
			original.add(table, 100)
			original.sync(site.Ctx)
			copied.sync(site.Ctx)
		}, 10111, 0},
		"both send the same upload": {func(_, copied *tablet, _ record.Table) { copied.sync(site.Ctx) }, 10011, 0},
		"the original has another edit": {func(original, copied *tablet, table record.Table) {
			copied.sync(site.Ctx)
			original.add(table, 100)
		}, 10011, 2},
		"the copy releases the receipt": {func(_, copied *tablet, table record.Table) {
			copied.sync(site.Ctx)
			copied.add(table, 1000)
			copied.sync(site.Ctx)
		}, 11011, 1},
		"a copy of the copy is first": {func(original, copied *tablet, table record.Table) {
			open(copied.t, copied.copyOpen(), site.Config("ana")).sync(site.Ctx)
			original.add(table, 100)
		}, 10011, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			table, config := record.Table{Region: name, Type: "order"}, site.Config("ana")
			site.Write(table.Region, edit(pb.Edit_PUT, table.Type, tally, "p", "n", "0"))
			original := newTablet(t, config, table)
			original.add(table, 1)
			original.sync(site.Ctx)
			original.add(table, 10)
			c.play(original, open(t, original.copyOpen(), config), table)
			original.sync(site.Ctx)
			original.add(table, 10000)
			original.sync(site.Ctx)
			original.wantTally(table, c.tally)
			if len(original.problems()) != c.parked {
				t.Errorf("%+v", original.problems())
			}
		})
	}
}

// An app that is killed every time sends a guard every time. The server allows a device only so many writers.
func TestGuardsShareOneWriter(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	config, writers := site.Config("ana"), map[uint64]bool{}
	config.Observer.Receipt = func(u *device.Upload, r *pb.Receipt) {
		writers[u.Writer] = true
		if r.Error != nil {
			t.Error(r.Error)
		}
	}
	tab := newTablet(t, config, orders)
	const kills = 30
	for range kills {
		tab.add(orders, 1)
		tab = open(t, tab.copyOpen(), config)
		tab.sync(site.Ctx)
	}
	tab.wantTally(orders, kills)
	if len(writers) != 2 {
		t.Errorf("%d writers", len(writers))
	}
}

func TestOnlyACopyPaysForAGuard(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	config, sent := site.Config("ana"), 0
	config.Observer.Receipt = func(*device.Upload, *pb.Receipt) { sent++ }
	tab := newTablet(t, config, orders)
	tab.add(orders, 1)
	copied := tab.copyOpen()
	must(t, tab.store.Close())
	open(t, tab.path, config).sync(site.Ctx)
	if sent != 1 {
		t.Errorf("the original sent %d uploads", sent)
	}
	open(t, copied, config).sync(site.Ctx)
	if sent != 3 {
		t.Errorf("the copy sent %d uploads", sent-1)
	}
}

// The reply that refuses the original's upload also holds the copy's, with the same edit.
func TestEditThatACopyHasSentNeverShowsTwice(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	var original *tablet
	config := site.Config("ana")
	config.Observer.Commit = func(*device.Commit) {
		if shown := original.field(orders, tally, "n"); strings.Contains(shown, "2") {
			t.Errorf("the tally shows %s", shown)
		}
	}
	original = newTablet(t, config, orders)
	original.sync(site.Ctx)
	original.add(orders, 10)
	open(t, original.copyOpen(), site.Config("ana")).sync(site.Ctx)
	original.add(orders, 100)
	original.sync(site.Ctx)
	original.wantTally(orders, 10)
}

// After a kill the first request carries only a guard, and its reply holds the edit that the copy has sent.
func TestEditBehindAGuardNeverShowsTwice(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	site.Write(orders.Region, edit(pb.Edit_PUT, orders.Type, "other", "p"))
	killed := newTablet(t, site.Config("ana"), orders)
	killed.sync(site.Ctx)
	_, err := killed.store.Enqueue(orders.Region, edit(pb.Edit_PATCH, orders.Type, "other", "", "n", "1"))
	must(t, err)
	var original *tablet
	config := site.Config("ana")
	config.Observer.Commit = func(*device.Commit) {
		if shown := original.field(orders, tally, "n"); shown != "10" {
			t.Errorf("the tally shows %s", shown)
		}
	}
	original = open(t, killed.copyOpen(), config)
	original.add(orders, 10)
	open(t, original.copyOpen(), site.Config("ana")).sync(site.Ctx)
	original.sync(site.Ctx)
	original.wantTally(orders, 10)
}

// The second call waits for the first one's outcome, so it is in no upload when that is parked.
// If the first has a condition, the second is parked with it. Otherwise it stays in the queue.
func TestParkingAnEditShowsNoLaterOneTwice(t *testing.T) {
	t.Parallel()
	for name, require := range map[string][]*pb.Field{"with a condition": {{Name: "n", Value: []byte("0")}}, "without": nil} {
		t.Run(name, func(t *testing.T) { parkFirstOfTwo(t, require) })
	}
}

func parkFirstOfTwo(t *testing.T, require []*pb.Field) {
	site := siteWithTally(t, 1)
	ctx, drop := context.WithCancel(site.Ctx)
	defer drop()
	config := site.Config("ana")
	var conn net.Conn
	config.Dial = func(ctx context.Context, address string) (_ net.Conn, err error) {
		conn, err = site.Dial(ctx, address)
		return conn, err
	}
	config.Observer.Request = func(_ string, _ *pb.SyncRequest, uploads []*device.Upload) {
		if len(uploads) > 0 && ctx.Err() == nil {
			drop()
			_ = conn.Close() // the context closes it in the background, and the reply could come first
		}
	}
	original := newTablet(t, config, orders)
	original.sync(site.Ctx)
	first := edit(pb.Edit_ADD, orders.Type, tally, "", "n", "1")
	first.Require = require
	_, err := original.store.Enqueue(orders.Region, first)
	must(t, err)
	if _, err := original.Sync(ctx); err == nil {
		t.Fatal("the sync was not cut")
	}
	original.add(orders, 10)
	backup := original.copyOpen()
	original.sync(site.Ctx)
	original.add(orders, 100)
	original.sync(site.Ctx)

	var restored *tablet
	config = site.Config("ana")
	config.Observer.Receipt = func(*device.Upload, *pb.Receipt) {
		if shown := restored.field(orders, tally, "n"); strings.Contains(shown, "2") {
			t.Errorf("the tally shows %s", shown)
		}
	}
	restored = open(t, backup, config)
	restored.sync(site.Ctx)
	restored.wantTally(orders, 111)
}

func TestCopyOfAnOpenStoreDoublesNoEditThatFollowsItsRecord(t *testing.T) {
	t.Parallel()
	site := siteWithTally(t, 1)
	config, south := site.Config("ana"), record.Table{Region: "south", Type: orders.Type}
	original := newTablet(t, config, orders, south)
	original.sync(site.Ctx)
	original.add(orders, 10)
	site.Write(orders.Region, &pb.Edit{Op: pb.Edit_MOVE, Type: orders.Type, Id: tally, MovedTo: south.Region})
	open(t, original.copyOpen(), config).sync(site.Ctx)
	_, err := original.store.Enqueue(south.Region, edit(pb.Edit_PUT, south.Type, "other", "p"))
	must(t, err)
	original.sync(site.Ctx)
	original.wantTally(south, 10)
}
