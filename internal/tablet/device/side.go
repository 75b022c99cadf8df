package device

import (
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// This is the side reply of bulk.go: which tables it follows, and how they pass between the two replies.

const (
	// bulkPerSideByte bounds what side replies add to a download: handshakes, cursors, and changes that come twice.
	bulkPerSideByte = 16
	handshakeBytes  = 5 << 10
	// sideRound is the link's time that a side reply may take for a round. A table that needs more is bulk itself.
	sideRound = 2 * time.Second
	// sidePatience bounds how long the bulk waits for a side reply's connection.
	sidePatience = 5 * time.Second
)

var errBulkOnSide = errors.New("the side reply has met a large table")

// chooseSide has the side reply follow the tables that are current, most wanted first, as far as the bulk pays for them.
func (x *reading) chooseSide() error {
	r, b := x.run, &x.bulk
	if time.Since(b.chosen) < time.Second+b.pause {
		return nil
	}
	b.chosen = time.Now()
	amends := b.side != nil && b.side.reply.Amendable()
	needs, spent, followed := b.needs, b.spent, map[*Table]bool{x.table.Table: true}
	if !amends {
		needs, spent = nil, spent+handshakeBytes
	}
	for _, n := range needs {
		followed[r.device.tables[n.Table]] = true
	}
	for _, n := range r.wanted {
		if t := r.device.tables[n.Table]; t != nil && !followed[t] && spent+x.cursorBytes(n, t) <= x.sideAllowance() && x.suitsSide(n, t) {
			needs, spent = append(needs, n), spent+x.cursorBytes(n, t)
		}
	}
	// It comes last, so that the side has glimpsed any large table before this one can turn out too busy.
	if own := x.table; x.mayFollowOwn() && !slices.ContainsFunc(needs, own.need.sameTable) {
		if bytes := x.cursorBytes(own.need, &Table{Groups: r.destined(own)}); spent+bytes <= x.sideAllowance() {
			needs, spent = append(needs, own.need), spent+bytes
		}
	}
	if len(needs) <= len(b.needs) {
		return nil
	}
	if o, err := r.outbox(); err != nil || len(o.reoffering) > 0 {
		return err
	}
	if amends {
		b.needs, b.spent = needs, spent
		return x.afterSide(b.side.takeTurn(needs))
	}
	b.closeSide()
	b.needs, b.spent = needs, spent
	b.side = &reading{run: r, serves: x, makePlan: func() (*plan, error) { return r.planTables(needs, true) }}
	err := b.side.open(x.ctx, sidePatience)
	if err == nil {
		err = b.side.round()
	}
	return x.afterSide(err)
}

func (x *reading) sideAllowance() int64 { return x.bulkSize() / bulkPerSideByte }

// cursorBytes estimates what it takes to ask for a table on the side, and under Live to hand it back.
func (x *reading) cursorBytes(n Need, t *Table) int64 {
	bytes := int64(60 + 12*len(t.Groups) + 24*len(n.Ranges))
	if x.run.live {
		return 2 * bytes
	}
	return bytes
}

// suitsSide reports whether a table is up to date, or was at the last sync and stands behind a large one.
func (x *reading) suitsSide(n Need, t *Table) bool {
	r, b := x.run, &x.bulk
	_, done := r.done[n.Table]
	_, levelling := r.levelling[n.Table]
	if levelling || r.large[n.Table] || r.busy[n.Table] || r.refused[n.Table] != nil || len(t.Stages)+len(t.toSummarize) > 0 {
		return false
	}
	return done || !b.onlyDone && x.table.download.left() > leastBulk && t.Groups.Whole() && t.Groups.Ready(n)
}

// handOver gives the side reply a table that is about to come on it, unless that is too large.
func (x *reading) handOver(name record.Table, size int64) error {
	b := &x.bulk
	_, done := x.run.done[name]
	large := b.side.bulk.bytes+size > b.perRound() || name == x.table.Name
	if large || !done && size > 0 && b.spent+size > x.sideAllowance() {
		x.run.large[name], x.run.busy[name], b.onlyDone = large && !done, large && done, b.onlyDone || !large
		b.spent += min(size, leastBulk/2) // that much may be on its way
		return errBulkOnSide
	}
	if !done {
		b.spent += size
	}
	x.skipLater(name)
	return nil
}

// skipLater has the reply pass over a table from its next start on, until it has been asked for again.
func (x *reading) skipLater(name record.Table) {
	if x.handedOver == nil {
		x.handedOver = map[record.Table]bool{}
	}
	x.handedOver[name], x.revision = true, noRevision
}

// perRound is what the link has carried in a sideRound.
func (b *bulk) perRound() int64 {
	return max(leastBulk, int64(float64(b.bytes)*sideRound.Seconds()/time.Since(b.began).Seconds()))
}

// skipTable reads up to a table's end.
func (x *reading) skipTable() error {
	for {
		kind, payload, err := x.reply.Next()
		if err == nil && kind == wire.Part && !x.message.HeadsOnly {
			err = handle(payload, x.skipPart)
		}
		if err != nil || kind == wire.TableEnd {
			return err
		}
	}
}

func (x *reading) skipPart(part *pb.Part) error {
	for left := bytesAfter(part); left > 0; {
		data, err := x.reply.Some(left)
		if err != nil {
			return err
		}
		left -= uint64(len(data))
	}
	return nil
}

func (x *reading) readSide() error {
	if side := x.bulk.side; side != nil {
		select {
		case <-side.readable():
			return x.afterSide(side.round())
		default:
		}
	}
	return nil
}

// afterSide closes a side reply that has failed, and returns the error if it concerns the first reply too.
func (x *reading) afterSide(err error) error {
	if err == nil {
		return nil
	}
	b, side := &x.bulk, x.bulk.side
	b.closeSide()
	unanswered := len(side.uploads) > 0 && (side.transient != nil || slices.Contains(side.answered, false))
	switch large := errors.Is(err, errBulkOnSide); {
	case large && unanswered:
		return errOutdated
	case large:
		b.chosen = time.Time{}
		return nil
	case exchange.Retryable(err) && !unanswered:
		b.pause = max(2*b.pause, time.Second, wire.RefusalFor(err).RetryAfter())
		return nil
	}
	return err
}

func (b *bulk) closeSide() {
	if b.side != nil && b.side.reply != nil {
		b.side.reply.Close()
	}
	b.side, b.needs = nil, nil
}
