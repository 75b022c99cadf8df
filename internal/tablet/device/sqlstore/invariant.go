package sqlstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Receipts, downloads, purges and restores each add and hide rows by rules of their own. All of them must keep one invariant:
//
//	A waiting edit lies on exactly one shown record, unless its scope is lost.
//
// Its scope is lost once the store has no row of its record: others have deleted that, or taken it beyond the needs or the token.
// A record that the store's own edits delete counts as shown.

// CheckEveryTransaction has a transaction fail if it would break the invariant. It is for tests, which set it before they open a store.
var CheckEveryTransaction bool

var errInvariant = errors.New("the store's invariant is broken")

// mostChecked bounds the queues that are checked, since each check works out the whole overlay.
const mostChecked = 100

func (t *tx) checkInvariant() {
	opening := t.needs == nil
	if !CheckEveryTransaction || opening || len(t.undrawn) > 0 || t.number("SELECT 1 FROM edits WHERE NOT settled LIMIT 1 OFFSET ?", mostChecked) == 1 {
		return
	}
	explained := map[device.RecordName]bool{}
	for _, name := range t.names("SELECT DISTINCT region, type, id FROM edits WHERE "+isUnanswered+" AND type != ?", request.Type) {
		h := t.history(name)
		o := h.overlay(nil)
		lags := h.isBetweenReceipts()
		for region, v := range o.views {
			if lags {
				explained[in(name, region)] = true
			} else if v.layer == layerPending && v.exists() {
				explained[in(name, region)] = true
				t.checkShown(in(name, region), v)
			}
		}
		for _, p := range o.placed {
			h.checkScope(p, o)
		}
	}
	const pending = `SELECT region, type, id FROM stored INDEXED BY stored_tangled WHERE tangled AND layer = ?
		AND NOT EXISTS (SELECT 1 FROM ` + shownRequests + ` AND NOT saved AND (requested.type, requested.id) = (stored.type, stored.id))
		EXCEPT SELECT region, type, id FROM requested`
	for _, name := range t.names(pending, layerPending) {
		if !explained[name] {
			t.broken(name, "it shows as pending, and no waiting edit lies on it")
		}
	}
}

// isBetweenReceipts reports whether a record may still be drawn as it was before a receipt; see verdicts.finish. That has all of its waiting edits too.
func (h *history) isBetweenReceipts() bool {
	return slices.ContainsFunc(h.rows, func(e *editRow) bool { return e.saved && e.Op != opDeparture }) &&
		slices.ContainsFunc(h.rows, func(e *editRow) bool { return !e.saved && e.upload != 0 })
}

// checkShown requires reads to have a record as its waiting edits leave it.
func (t *tx) checkShown(name device.RecordName, v *view) {
	if t.number("SELECT 1 FROM requested WHERE "+ofRecord, name) == 0 && !sameRecord(t.shown(name), v.record()) {
		t.broken(name, "it does not show as its waiting edits leave it")
	}
}

// checkScope requires an edit that lies on no record to have lost its scope. It has not if an edit that was made on top of it still has a row.
func (h *history) checkScope(p placement, o overlay) {
	if p.onRecord || !p.isUnderWay() {
		return
	}
	for _, later := range o.placed {
		if later.number <= p.number || !later.onRecord || later.SeenPlace == nil || !later.view.here || later.view == p.view {
			continue
		}
		if b := h.loadBase(later.base); b != nil && b.includes(p.editRow) && !slices.ContainsFunc(o.placed, func(q placement) bool { return q.Op == pb.Edit_MOVE }) {
			h.broken(p.name(), fmt.Sprintf("edit %d lies on no record, though edit %d was made on it and does", p.number, later.number))
		}
	}
}

func (t *tx) broken(name device.RecordName, how string) {
	t.fail(fmt.Errorf("%w at %s/%s: %s", errInvariant, name.Table, name.ID, how))
}
