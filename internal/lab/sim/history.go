package sim

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const (
	roundRecords = 2_000_000
	mostRounds   = 12
	writesAtOnce = 50_000 // of one region
)

// history writes everything that comes before time 0.
type history struct {
	*part
	office *backOffice
}

// loadRecords loads the regions in rounds. Until it is trimmed, a loaded record is on disk twice, in the log and in a
// snapshot, and loading outruns trimming. So each round waits for the trim of the one before the last.
func (h history) loadRecords(ctx context.Context) error {
	h.logf("loading the starting records of %d regions", len(h.regions))
	rounds := int(min(1+h.w.Data.Records/roundRecords, mostRounds))
	var trimming errgroup.Group
	ctx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); _ = trimming.Wait() }() // only a failed load leaves one running
	for round := range rounds {
		regions := h.regions[round*len(h.regions)/rounds : (round+1)*len(h.regions)/rounds]
		err := forEach(ctx, 2*runtime.GOMAXPROCS(0), regions, func(ctx context.Context, region int) error {
			return inBatches(h.w.Starting(region), func(writes []workload.Write) error {
				return h.office.send(ctx, h.office.large(writes), nil)
			})
		})
		if err := h.thenMeet(ctx, cmp.Or(err, trimming.Wait())); err != nil {
			return err
		}
		if h.leads() && round < rounds-1 {
			h.logf("loaded round %d of %d", round+1, rounds)
			trimming.Go(func() error { return h.operator.trim(ctx, time.Now()) })
		}
	}
	return nil
}

func inBatches(writes iter.Seq[workload.Write], send func([]workload.Write) error) error {
	var batch []workload.Write
	for write := range writes {
		batch = append(batch, write)
		if len(batch) == writesAtOnce {
			if err := send(batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	return send(batch)
}

// leftAt is the moment of a tablet's last sync. One whose log will be gone ends up with snapshots whatever the minute,
// so it leaves on the hour before, which saves most of the stops in a long history.
func (h history) leftAt(t *workload.Tablet) time.Duration {
	if h.w.PastRetention(t) {
		return -min((t.Offline + time.Hour - 1).Truncate(time.Hour), h.w.History())
	}
	return -t.Offline
}

// play writes the history, and stops at each moment at which a tablet last synced.
func (h history) play(ctx context.Context) error {
	horizon := -h.w.Retention()
	leaving := map[time.Duration][]*workload.Tablet{0: nil}
	if h.w.Retention() < h.w.History() {
		leaving[horizon] = nil
	}
	firstRead := time.Duration(0) // no tablet will be sent the log from before this
	for i := range h.w.Tablets {
		if t := &h.w.Tablets[i]; t.Synced {
			at := h.leftAt(t)
			// Every part makes every stop, even without a tablet of its own there.
			own := leaving[at]
			if h.share.Has(i) {
				own = append(own, t)
			}
			leaving[at] = own
			if !h.w.PastRetention(t) {
				firstRead = min(firstRead, at)
			}
		}
	}
	if err := h.fillFullCopies(ctx); err != nil {
		return err
	}

	h.logf("writing %v of history, with %d stops", h.w.History(), len(leaving))
	feeds := map[int]*workload.Feed{}
	for _, region := range h.regions {
		feeds[region] = h.w.HistoryFeed(region)
	}
	var trimBefore time.Time
	told := time.Now()
	var writing, syncing time.Duration
	h.left.HistoryCPU = -h.serverCPU()
	defer func() {
		h.left.HistoryCPU, h.left.HistoryWrites = h.left.HistoryCPU+h.serverCPU(), h.office.saved.Load()
	}()
	for stop, moment := range slices.Sorted(maps.Keys(leaving)) {
		if time.Since(told) > time.Minute {
			told = time.Now()
			h.logf("at stop %d of %d, after %.0f s of writing and %.0f s of syncing", stop+1, len(leaving), writing.Seconds(), syncing.Seconds())
		}
		began := time.Now()
		if err := h.thenMeet(ctx, h.advance(ctx, feeds, moment, moment <= horizon, moment <= firstRead)); err != nil {
			return err
		}
		written := time.Now()
		if moment == horizon {
			// The pauses keep the servers' time stamps on either side apart, whatever their clocks' error.
			link.SleepUntil(ctx, time.Now().Add(clockError))
			trimBefore = time.Now()
			link.SleepUntil(ctx, trimBefore.Add(clockError))
		}
		beforeSyncs := h.serverCPU()
		if err := h.thenMeet(ctx, h.leave(ctx, leaving[moment], h.syncsAtOnce())); err != nil {
			return err
		}
		h.left.HistoryCPU -= h.serverCPU() - beforeSyncs
		writing, syncing = writing+written.Sub(began), syncing+time.Since(written)
	}
	if !h.leads() {
		return nil
	}
	if trimBefore.IsZero() {
		// This trims nothing. It has the leaders finish the upkeep, such as training, for which a real history leaves hours.
		return h.operator.trim(ctx, h.began.Add(-time.Hour))
	}
	h.logf("trimming the logs to %v", h.w.Retention())
	return h.operator.trim(ctx, trimBefore)
}

// advance writes the history up to a moment, each write as an upload. Where no tablet will read the log, the uploads
// are large. Where the log will be trimmed, only each record's last write is sent.
func (h history) advance(ctx context.Context, feeds map[int]*workload.Feed, moment time.Duration, trimmed, unread bool) error {
	cut, atOnce := single, h.shareOf(regionsAtOnce)
	if unread {
		cut, atOnce = h.office.large, h.shareOf(largeRegionsAtOnce)
	}
	return forEach(ctx, atOnce, h.regions, func(ctx context.Context, region int) error {
		return inBatches(feeds[region].Until(moment), func(writes []workload.Write) error {
			if trimmed {
				writes = lastOfEach(writes)
			}
			return h.office.send(ctx, cut(writes), nil)
		})
	})
}

// lastOfEach returns one write for each record, with the effect of all of its writes.
func lastOfEach(writes []workload.Write) (last []workload.Write) {
	at := map[workload.Key]int{}
	for _, write := range writes {
		i, again := at[write.Key]
		if !again {
			at[write.Key], last = len(last), append(last, write)
			continue
		}
		write.Seen = last[i].Seen
		if write.Op == workload.PatchFields && last[i].Op != workload.PatchFields {
			write.Op = workload.Update
		}
		last[i] = write
	}
	return last
}

// fillFullCopies gives the SQLite tablets their first sync all together, so that no stop in the history waits for one.
func (h history) fillFullCopies(ctx context.Context) error {
	full := slices.DeleteFunc(slices.Clone(h.tablets), func(t *workload.Tablet) bool { return !t.Synced || !h.hasFullCopy(t) })
	h.logf("filling %d full copies", len(full))
	return h.thenMeet(ctx, h.leave(ctx, full, 2*runtime.GOMAXPROCS(0)))
}
