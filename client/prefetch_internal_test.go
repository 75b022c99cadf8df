package client

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/tablet/device"
)

func TestRecordsGetOnlyAHeadStartOnFiles(t *testing.T) {
	const never = 1000
	for name, c := range map[string]struct {
		status  device.Status
		seconds int
	}{
		"up to date":       {device.Status{Phase: device.UpToDate}, 0},
		"small edits":      {device.Status{Phase: device.Uploading, Result: device.Result{UploadTotal: 100}}, 1},
		"a shard is down":  {device.Status{Phase: device.Waiting}, 1},
		"a large download": {device.Status{Phase: device.Downloading, Result: device.Result{PartEstimate: 1 << 30}}, 30},
		"offline":          {device.Status{Phase: device.NoLink}, never},
	} {
		var start headStart
		seconds := 0
		for seconds < never && !start.due(c.status, time.Unix(int64(seconds), 0)) {
			seconds++
		}
		if seconds != c.seconds {
			t.Errorf("%s: files wait for %d s, not %d", name, seconds, c.seconds)
		}
	}
}

// The files are too large for the policy, so no server is needed. Looking at a record allocates, which counts the work.
func TestSyncOfFilesCostsWhatHasChanged(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	photo := func(id, number int) Edit {
		return Put(Ref{"north", "pole", fmt.Sprint(id)}, Fields{"photo": File{Hash: fmt.Sprintf("%064x", number), Size: 100}})
	}
	work := func(records int) map[string]uint64 {
		c, err := Open(filepath.Join(t.TempDir(), "tablet.db"), Config{})
		check(err)
		defer c.Close()
		check(c.SetPrefetch(Prefetch{Need{Region: "north", Type: "pole"}, 1}))
		var edits []Edit
		for i := range records {
			edits = append(edits, photo(i, i))
		}
		check(c.Apply(edits...))
		round := func() uint64 {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := c.syncFiles(t.Context(), c.current.Load(), false, func(string) bool { return false })
			runtime.ReadMemStats(&after)
			check(err)
			return after.Mallocs - before.Mallocs
		}
		round()
		costs := map[string]uint64{}
		for name, change := range map[string]func(i int) error{
			"nothing new": func(int) error { return nil },
			"a start":     func(int) error { return errors.Join(c.Suspend(), c.Resume()) },
			"a new photo": func(i int) error { return c.Apply(photo(0, records+i)) },
		} {
			costs[name] = math.MaxUint64
			for i := range 5 { // the least, since other goroutines allocate too
				check(change(i))
				costs[name] = min(costs[name], round())
			}
		}
		return costs
	}
	const many = 1000
	few := work(1)
	for name, cost := range work(many) {
		if cost > few[name]+many/2 {
			t.Errorf("%s: %d allocations with one record, and %d with %d", name, few[name], cost, many)
		}
	}
}
