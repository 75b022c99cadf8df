package device

import (
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A table that keeps failing its digest, or does not fit on the disk, is given up for the rest of a sync.
// A live sync tries it again after a pause that doubles, so that one bad release cannot keep a fleet downloading.
const firstRetry, lastRetry = time.Minute, 6 * time.Hour

type givenUp struct {
	cause error
	pause time.Duration
	until time.Time
}

func (r *run) giveUp(table record.Table, cause error) {
	if r.givenUp == nil {
		r.givenUp = map[record.Table]givenUp{}
	}
	pause := min(max(2*r.givenUp[table].pause, firstRetry), lastRetry)
	r.givenUp[table], r.refused[table] = givenUp{cause, pause, time.Now().Add(pause)}, cause
}

// A live sync also puts off a table that keeps meeting transient faults while others work, so that one unavailable region holds up no other.
// Any sync does that with the verdicts on its requests, which are none of the app's needs.
const firstOutageRetry, lastOutageRetry = 2 * time.Second, 16 * time.Second

// outage is a table's transient faults since it last arrived.
type outage struct {
	givenUp
	faults int
	fresh  bool // the latest request met one
}

func (r *run) noteOutage(table record.Table, cause error) {
	o := r.outages[table]
	o.cause, o.faults, o.fresh = cause, o.faults+1, true
	r.outages[table] = o
}

// putOffOutages is called after each request, and reports whether it has put off a table.
// While no table works, the fault may be the node's, and there is nothing to go on with.
func (r *run) putOffOutages() (found bool) {
	for table, o := range r.outages {
		if (r.live || slices.ContainsFunc(r.own, Need{Table: table}.sameTable)) && o.fresh && o.faults >= stalledAfter && len(r.done) > 0 {
			o.pause = min(max(2*o.pause, firstOutageRetry), lastOutageRetry)
			o.until, r.refused[table], found = time.Now().Add(o.pause), o.cause, true
		}
		o.fresh = false
		r.outages[table] = o
	}
	return found
}

// awaited is the refusal of a table that no node can answer, and that the live reply is to bring once one can.
type awaited struct{ error }

func (a awaited) Unwrap() error { return a.error }

// await goes on without a table. Asking again, here or elsewhere, would only have the whole fleet dial.
func (x *reading) await(table record.Table, cause error) {
	delete(x.run.done, table)
	delete(x.run.outages, table)
	x.run.refused[table], x.run.progressed = awaited{cause}, true
}

func (r *run) awaits(table record.Table) bool {
	_, is := errors.AsType[awaited](r.refused[table])
	return is
}

// waitsForOutage reports whether a needed table is put off or awaited, so that the device is not up to date.
func (r *run) waitsForOutage() bool {
	return slices.ContainsFunc(r.wanted, func(n Need) bool {
		return r.awaits(n.Table) || r.outages[n.Table].until.After(r.began) && r.refused[n.Table] != nil
	})
}

// retryFullDisk takes up again the tables that did not fit, now that others have been purged. It reports whether there are any.
func (r *run) retryFullDisk() (found bool) {
	for table, g := range r.givenUp {
		if errors.Is(g.cause, ErrDiskFull) {
			delete(r.givenUp, table)
			delete(r.refused, table)
			found = true
		}
	}
	return found
}

// nextRetry returns how long it is until a live sync should try a table or a stalled upload again, if it has put any off.
func (r *run) nextRetry() (wait time.Duration, postponed bool) {
	consider := func(at time.Time) {
		if !postponed || time.Until(at) < wait {
			wait, postponed = time.Until(at), true
		}
	}
	for table, g := range r.givenUp {
		if r.refused[table] != nil && g.until.After(r.began) {
			consider(g.until)
		}
	}
	for table, o := range r.outages {
		if r.refused[table] != nil && o.until.After(r.began) {
			consider(o.until)
		}
	}
	if r.transfers.failure != nil {
		consider(r.transfers.retryAt)
	}
	if r.stalledUntil.After(r.began) {
		consider(r.stalledUntil)
	}
	return wait, postponed
}
