package route_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
)

func TestANodeShortOfCPUGivesUpItsLeadersAndStillAnswers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const slow = 1
	dir := t.TempDir()
	busyFile := func(node int) string { return filepath.Join(dir, fmt.Sprint(node)) }
	s := newSite(t, localcluster.Options{
		Shards: 6, Binary: localcluster.Binary(t, "testhooks"),
		Node: func(i int) localcluster.NodeOptions {
			return localcluster.NodeOptions{Env: []string{fmt.Sprintf(`%s={"BusyFile": %q}`, hooks.SettingsVariable, busyFile(i))}}
		},
	})
	// Only leaders that have work are moved.
	ctx, stop := context.WithCancel(s.Ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for i := range 16 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if _, err := s.TryWrite(fmt.Sprint("region", i), devicetest.Noise("photo", "a", "", 16<<10)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	s.put(orders, "a")
	s.fresh(orders, slow)

	must(t, os.WriteFile(busyFile(slow), []byte("1"), 0o600))
	s.Eventually("it leads no region", func() bool {
		status, err := s.Status(s.Ctx)
		must(t, err)
		for _, shard := range status.Shards[2:] {
			if shard.Leader == s.Name(slow) {
				return false
			}
		}
		return true
	})
	for i := range 20 {
		store := device.NewLight()
		store.Enqueue(orders.Region, devicetest.Noise(orders.Type, fmt.Sprint(i), "", 20<<10))
		got, err := s.sync(s.Ctx, s.tablet(store, orders, slow), orders)
		if want := s.fresh(orders, 0); err != nil || got != want {
			t.Fatalf("through the busy node a device holds %s, through another %s: %v", got, want, err)
		}
	}

	// With a peer that hangs, it answers for itself.
	stop()
	writers.Wait()
	for _, table := range []record.Table{orders, {Region: "region0", Type: "photo"}} {
		want := s.fresh(table, 0)
		must(t, s.Pause(2))
		if got := s.fresh(table, slow); got != want {
			t.Errorf("a device holds %s, and should %s", got, want)
		}
		must(t, s.Resume(2))
	}
}
