package device

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// finish purges the tables that are no longer needed, and the edits that no restore can want any more.
func (r *run) finish(ctx context.Context) error {
	if r.surrender || r.waitsForOutage() {
		return nil
	}
	needed := make(map[record.Table]bool, len(r.wanted))
	for _, n := range r.wanted {
		needed[n.Table] = true
	}
	for _, name := range slices.Collect(maps.Keys(r.device.tables)) {
		if !needed[name] {
			if err := r.device.purge(ctx, name, false, nil); err != nil {
				return err
			}
		}
	}
	if err := cmp.Or(r.device.endOffers(), r.device.store.CaughtUp()); err != nil {
		return err
	}
	if err := cmp.Or(r.endRequests(), r.endErasures()); err != nil {
		return err
	}
	r.device.cutModels, r.forked = 0, false
	clear(r.wholeValues)
	r.finished = time.Now()
	var serverTime time.Time
	if r.serverTime != 0 {
		serverTime = time.Unix(r.serverTime, 0).Add(time.Since(r.heardAt))
	}
	return r.device.store.Expire(r.device.config.Retain, time.Now(), serverTime)
}

// endRequests tells the store which tables may still lack its applied requests. One that is forbidden has no rows left.
func (r *run) endRequests() error {
	if len(r.own) == 0 {
		return nil
	}
	var behind []record.Table
	for table, cause := range r.refused {
		if wire.RefusalFor(cause).Code != wire.CodeForbidden {
			behind = append(behind, table)
		}
	}
	return r.device.store.EndRequests(behind, time.Now())
}

// refusals returns all that the run has had to leave undone.
func (r *run) refusals() error {
	var all []error
	for _, n := range r.wanted {
		// On a shared tablet, a user who may make no requests goes without the others' verdicts. So does any while their shard is unavailable.
		if err := r.refused[n.Table]; err != nil && (!slices.ContainsFunc(r.own, n.sameTable) || wire.RefusalFor(err).Code != wire.CodeForbidden && (r.live || !exchange.Retryable(err))) {
			all = append(all, &TableError{n.Table, err})
		}
	}
	if r.transfers.failure != nil {
		all = append(all, r.transfers.failure)
	} else if r.unsaved && !r.live {
		all = append(all, ErrEditsWait)
	}
	return errors.Join(all...)
}
