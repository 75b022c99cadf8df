package replica

import (
	"math"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

const (
	// batchSlack is room for record headers and padding.
	batchSlack = 16 << 10
	// commitDelay is how long a commit waits for a batch that is written anyway. Raft could learn it again, but after a fork it is
	// all that tells acknowledged entries from those that may be dropped.
	commitDelay = 100 * time.Millisecond
)

// writer gathers every shard's changes into one batch, and so one fsync, at a time.
type writer struct {
	wake chan struct{}

	// durable and gathering are batch numbers. A batch between them is being written.
	durable, gathering uint64
	// booted is the batch that records the present boot. Nothing is sent before it is durable.
	booted uint64

	changes []logChange
	bytes   int  // of the entries in changes
	needed  bool // something waits for the gathering batch
	// waiters run under the lock once their batch is durable, in order.
	waiters []waiter
	// dropBefore is a segment whose elders may go once the gathering batch is durable.
	dropBefore uint64
	// seal has the gathering batch start a segment that shares no file with those before it. sealedAt is when it was last set.
	seal     bool
	sealedAt time.Time
	// commitAt is when the gathering batch was first given a commit to record, or zero.
	commitAt time.Time

	since    time.Time     // when the write in progress began, or zero
	syncTime time.Duration // a decaying maximum of recent writes
	syncs    uint64

	buf    []byte // these two belong to the writing goroutine
	placed []placement
}

type waiter struct {
	batch uint64
	run   func()
}

func (w *writer) init(last uint64) {
	w.wake = make(chan struct{}, 1)
	w.durable, w.gathering, w.sealedAt = last, last+1, clock.Now()
}

// need makes sure that the gathering batch gets written, and returns its number.
func (w *writer) need() uint64 {
	w.needed = true
	return w.gathering
}

func (w *writer) tick(now time.Time) {
	if !w.commitAt.IsZero() && now.Sub(w.commitAt) >= commitDelay {
		w.need()
	}
}

func (w *writer) add(c logChange) {
	w.changes = append(w.changes, c)
	for _, s := range c.slots {
		w.bytes += int(s.size)
	}
}

// after runs f once batch is durable, which may be now.
func (w *writer) after(batch uint64, f func()) {
	if batch <= w.durable {
		f()
	} else {
		w.waiters = append(w.waiters, waiter{batch, f})
	}
}

// synced returns a channel that is closed once batch is durable.
func (w *writer) synced(batch uint64) <-chan struct{} {
	done := make(chan struct{})
	w.after(batch, func() { close(done) })
	return done
}

// age returns how long the write in progress has taken, or zero.
func (w *writer) age(now time.Time) time.Duration {
	if w.since.IsZero() {
		return 0
	}
	return now.Sub(w.since)
}

// overflowing reports whether a slow write has let so many entries gather that no more should be taken. Leaders send them again.
func (h *Host) overflowing() bool {
	return int64(h.writer.bytes) > h.cfg.BufferBytes/2 && h.writer.age(h.now) > 2*overdueWrite
}

func (h *Host) runWriter() {
	for {
		select {
		case <-h.ctx.Done():
			return
		case <-h.writer.wake:
		case <-h.groupCommit.timer.C:
		}
		if err := h.write(); err != nil {
			h.fail(err)
		}
	}
}

// write makes the gathering batch durable, if anything needs it, and releases what waited for it.
func (h *Host) write() error {
	w := &h.writer
	rolling := h.wal.Rolling()
	var changes []logChange
	var states []byte
	var at logPosition
	var dropBefore uint64
	var size int
	var seal bool
	err := h.locked(func() {
		if !h.beginBatch() {
			return
		}
		seal, rolling, w.seal = w.seal, rolling || w.seal, false
		changes, states, at, dropBefore = w.changes, h.stateRecords(rolling), logPosition{h.identity.boot, w.gathering}, w.dropBefore
		size = w.bytes
		w.changes, w.bytes, w.needed, w.dropBefore, w.since = nil, 0, false, 0, h.now
		w.gathering++
		w.commitAt = time.Time{}
	})
	if err != nil || at.batch == 0 {
		return err
	}

	if seal {
		if err := h.wal.Seal(); err != nil {
			return err
		}
	}
	w.buf = slices.Grow(w.buf[:0], size+size/16+len(states)+batchSlack)
	batch, placed := append(w.buf, make([]byte, wal.HeaderSize)...), w.placed[:0]
	for _, c := range changes {
		batch, placed = c.append(batch, placed)
	}
	batch = append(batch, states...)
	w.buf, w.placed = batch, placed
	if int64(cap(batch)) > h.cfg.BufferBytes/2 {
		w.buf = nil
	}
	location, err := h.wal.Append(batch)
	if err != nil {
		return err
	}
	if err := h.updateMark(at); err != nil {
		return err
	}
	if err := h.locked(func() { h.written(location, placed, rolling) }); err != nil {
		return err
	}
	return h.wal.DropBefore(dropBefore)
}

// stateRecords encodes what has changed besides entries, or all of it for the first batch of a segment.
func (h *Host) stateRecords(all bool) []byte {
	b := make([]byte, 0, 1024)
	if all || h.writer.booted == h.writer.gathering {
		b = h.identity.append(append(b, recordIdentity))
	}
	for _, r := range h.peers {
		if all || r.unsaved {
			b = r.remembered.append(appendUints(b, recordPeer, uint64(r.node)))
			r.unsaved = false
		}
	}
	for _, g := range h.ordered {
		if all || g.unsaved {
			b = appendStateRecord(b, g.shard, &g.state)
			g.unsaved = false
		}
		// Until the first run, the last release may have to read this log.
		if (all || g.lineageUnsaved) && (g.log.past.hasRuns() || g.restoringLineage.hasRuns()) {
			b = g.restoringLineage.append(g.log.past.append(appendUints(b, recordLineage, uint64(g.shard))))
		}
		g.lineageUnsaved = false
		if all || g.departuresUnsaved {
			b, g.departuresUnsaved = g.awaited().append(appendUints(b, recordDepartures, uint64(g.shard))), false
		}
	}
	for shard, t := range h.tombstones {
		if all || t.batch == h.writer.gathering {
			b = appendStateRecord(b, shard, &state{id: tombstoneID(h.self), members: t.members})
		}
	}
	return b
}

func (h *Host) written(at wal.Location, placed []placement, rolled bool) {
	w := &h.writer
	for _, p := range placed {
		p.slot.at, p.slot.sum = wal.Location{Segment: at.Segment, Offset: at.Offset + int64(p.offset)}, p.sum
	}
	clear(placed)
	w.syncTime = max(h.now.Sub(w.since), w.syncTime-w.syncTime/8)
	w.since = time.Time{}
	w.durable++
	w.syncs++
	h.updates++
	h.groupCommit.flush = true

	waiters := w.waiters
	w.waiters = nil
	for _, waiter := range waiters {
		w.after(waiter.batch, waiter.run)
	}
	h.advance()
	h.trimCache()
	if rolled {
		h.startCompaction()
	}
}

func (h *Host) trimCache() {
	var cached int64
	for _, g := range h.ordered {
		cached += g.log.cached
	}
	for _, g := range h.ordered {
		if cached <= h.cfg.BufferBytes {
			return
		}
		cached -= g.log.cached
		g.log.evictThrough(math.MaxUint64)
		cached += g.log.cached
	}
}
