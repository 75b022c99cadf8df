package device

import (
	"cmp"
	"slices"
	"time"
)

// Nothing can overtake a long download on its own connection, since the node's socket may already hold megabytes of it.
// So while a round is bulk, the device opens a side reply: a live one for its tables, which also takes its edits.
// It serves that between two pieces of the bulk, so the engine still does one thing at a time. The first reply's frames for those tables are skipped.

const (
	// A round is bulk once it has lasted bulkAfter, and looks set to bring leastBulk bytes and to last bulkFor.
	bulkAfter, bulkFor = time.Second, 4 * time.Second
	leastBulk          = 32 << 10
)

// bulk is a round's download, and what goes on beside it.
type bulk struct {
	asked   time.Time     // zero in a live reply's later rounds
	waited  time.Duration // from then until its first bytes
	began   time.Time     // its first bytes
	bytes   int64
	slow    bool
	served  time.Time // until then the bulk has the device to itself
	ranked  int       // the revision of the needs whose order it has been checked against
	uploads bool      // the outbox may not be empty
	edited  bool      // the app has made an edit meanwhile

	side     *reading
	needs    []Need // the side's
	chosen   time.Time
	pause    time.Duration // between choices, beyond a second
	spent    int64
	onlyDone bool // the tables that the round has yet to bring are kept from the side
}

// giveWay is called after each piece of a table, and does what is urgent if the round is bulk.
func (x *reading) giveWay(received int) error {
	b, now := &x.bulk, time.Now()
	b.bytes += int64(received)
	if b.began.IsZero() {
		b.began, b.waited = now, now.Sub(cmp.Or(b.asked, now))
	}
	if !b.slow {
		lasted, size := now.Sub(b.began), x.bulkSize()
		if x.serves != nil || lasted < bulkAfter || size < leastBulk || lasted.Seconds()*float64(size) < bulkFor.Seconds()*float64(b.bytes) {
			return nil
		}
		b.slow, b.ranked = true, x.run.seen
		x.run.device.Edited()
	}
	if now.Before(b.served) {
		return nil
	}
	x.run.bulkLeft, x.run.downloading = x.table.download.left(), x.table
	defer func() { b.served, x.run.bulkLeft, x.run.downloading = time.Now().Add(time.Since(now)), 0, nil }()
	for _, step := range []func() error{x.checkRank, x.uploadUrgent, x.readSide, x.chooseSide, x.fetchChanged} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (x *reading) bulkSize() int64 { return x.bulk.bytes + x.table.download.left() }

// checkRank ends the reply if a sync waits for its first needs, or the app has since ranked a need that it lacks above the table.
func (x *reading) checkRank() error {
	d := x.run.device
	if d.impatient.Load() > 0 {
		return errPreempted
	}
	d.mu.Lock()
	needs, revision := d.needs, d.revision
	d.mu.Unlock()
	if revision == x.bulk.ranked {
		return nil
	}
	x.bulk.ranked = revision
	rank := slices.IndexFunc(needs, x.table.need.sameTable)
	if rank < 0 || slices.ContainsFunc(needs[:rank], func(n Need) bool { return !d.Ready(n) && x.run.refused[n.Table] == nil }) {
		return errOutdated
	}
	return nil
}

// uploadUrgent sends the newest edits. A failure ends the first reply too, which might bring them before their receipts.
func (x *reading) uploadUrgent() error {
	r, b := x.run, &x.bulk
	if r.device.takeEdited() {
		b.uploads = true
		before := r.lastEdit
		if added, err := r.takeUpEdits(x.ctx); err != nil {
			return err
		} else if !added && r.live {
			r.current = false
			return errOutdated
		}
		b.edited = b.edited || r.lastEdit != before
	}
	// A busy node's receipts may come behind the bulk. Their uploads would go again, which only a new edit is worth.
	if !b.uploads || x.owed > 0 && !b.edited {
		return nil
	}
	o, err := r.outboxAndTransfers(x.ctx)
	switch {
	case err != nil || o.empty() || !r.ordinary(o):
		b.uploads = false
		return err
	case b.side == nil || !b.side.reply.Amendable():
		return x.uploadApart(x.ctx)
	}
	return x.afterSide(b.side.takeTurn(b.needs))
}

// endBulk is called at the end of each round.
func (x *reading) endBulk() {
	if x.bulk.slow {
		x.bulk.closeSide()
		x.awaitEchoes(echoPatience)
	}
	x.bulk = bulk{}
}
