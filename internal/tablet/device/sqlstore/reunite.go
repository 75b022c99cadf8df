package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// When others move a record again before the tablet has caught up, its edits know different regions for it, and so choose different rows,
// or none. If that leaves no row with all of them, they are brought together. Positions rise with each move, so they tell which row is
// the latest, and which saved edits it lacks.

// kin is the edits of one record, and the regions that they have known it in.
type kin struct {
	edits    []*editRow
	regions  []string
	waits    bool // some have no receipt
	reunited bool
}

// kindred sorts a history's edits by record. It returns none if the store's own creates, deletes or moves, or a restore, bear on that.
func (h *history) kindred(o overlay) (all []kin) {
	if len(h.rows) == 0 || len(h.regions) == 1 && h.rows[0].Op != opDeparture {
		return nil
	}
	var epoch uint64 // of the rows. Until one comes from a restored cluster, the positions of before still order them
	for _, v := range o.views {
		if len(v.copies) == 0 {
			continue
		}
		epoch = cmp.Or(epoch, v.copies[0].group.Epoch)
		if epoch != v.copies[0].group.Epoch {
			return nil
		}
	}
	var ended int64
	if epoch == 0 || epoch == h.epoch() {
		ended = h.lastOfEnded()
	}
	for _, e := range h.rows {
		// A retry that has counted already is saved even where its record has left, so its position tells nothing.
		if e.Op == opDeparture || e.saved && e.Repeats != 0 && e.accumulates() {
			continue
		}
		if e.number <= ended || e.heldIn != 0 && epoch != h.epoch() || !e.keepsItsRecord() {
			return nil
		}
		own := kin{regions: o.knownIn(e), waits: !e.saved}
		all = slices.DeleteFunc(all, func(k kin) bool {
			same := slices.ContainsFunc(own.regions, func(region string) bool { return slices.Contains(k.regions, region) })
			if same {
				own = k.with(own)
			}
			return same
		})
		own.edits = append(own.edits, e)
		all = append(all, own)
	}
	return all
}

func (k kin) with(other kin) kin {
	k.edits, k.waits = append(k.edits, other.edits...), k.waits || other.waits
	for _, region := range other.regions {
		if !slices.Contains(k.regions, region) {
			k.regions = append(k.regions, region)
		}
	}
	return k
}

func (e *editRow) keepsItsRecord() bool {
	follows := e.SeenPlace != nil && e.hops != hopsOfArrivedMove && e.hops != hopsOfGrounded
	return follows && (e.Op == pb.Edit_PATCH || e.Op == pb.Edit_PUT || e.accumulates())
}

// knownIn returns the regions in which an edit has known its record.
func (o overlay) knownIn(e *editRow) []string {
	regions := []string{e.home()}
	ended := !e.saved && e.goesTo == e.home() // if it is not back it has been deleted, and a row elsewhere may be another record's
	for _, region := range []string{e.Region, e.goesTo} {
		if v := o.views[region]; v != nil && (!ended || len(v.copies) > 0 && v.copies[0].departed) {
			regions = append(regions, region)
		}
	}
	return regions
}

// reunite returns, by number, the regions for the edits of the records that no row shows whole.
func (o overlay) reunite() map[int64]string {
	regions := map[int64]string{}
	for i, k := range o.kindred {
		if o.haveLeft(k.edits) || slices.ContainsFunc(k.regions, func(region string) bool { return o.showsAll(o.views[region], k.edits) }) {
			continue
		}
		common, latest := o.commonRow(k), o.latest(k.regions)
		for _, e := range k.edits {
			v := common
			if v == nil && !e.saved && o.liesOn[e.number].exists() {
				v = o.liesOn[e.number]
			}
			if v := cmp.Or(v, latest); v != nil {
				regions[e.number], o.kindred[i].reunited = v.region, true
			}
		}
	}
	return regions
}

// haveLeft reports whether all of these edits were saved before their record left their regions. The edit that told of that has then
// settled or failed, so no row has to stand in for the new one.
func (o overlay) haveLeft(edits []*editRow) bool {
	return !slices.ContainsFunc(edits, func(e *editRow) bool { return !e.saved || !o.views[e.Region].left.Holds(e.epoch, e.position) })
}

// commonRow returns a view in which all of a record's waiting edits have known it: the one that the last lies on, or else the latest.
func (o overlay) commonRow(k kin) *view {
	common := slices.Clone(k.regions)
	var last *view
	for _, e := range k.edits {
		if !e.saved {
			known := o.knownIn(e)
			common, last = slices.DeleteFunc(common, func(region string) bool { return !slices.Contains(known, region) }), o.liesOn[e.number]
		}
	}
	if last != nil && last.exists() && slices.Contains(common, last.region) {
		return last
	}
	return o.latest(common)
}

func (o overlay) showsAll(v *view, edits []*editRow) bool {
	return v.exists() && !slices.ContainsFunc(edits, func(e *editRow) bool { return !v.hasReached(e) && (o.liesOn[e.number] != v || v.holds(e)) })
}

// hasReached is holds by the positions alone. A row in another region may be older than the one that has been noted to hold the edit.
func (v *view) hasReached(e *editRow) bool { return e.saved && v.group.Holds(e.epoch, e.position) }

func (o overlay) latest(regions []string) (latest *view) {
	for _, region := range regions {
		if v := o.views[region]; len(v.copies) > 0 && (latest == nil || v.succeeds(latest)) {
			latest = v
		}
	}
	return latest
}

// needs reports whether a saved edit must not settle, as its record's other edits go by it, or may yet lie on a row that lacks it.
func (k kin) needs(saved *editRow, views map[string]*view) bool {
	older := func(region string) bool { return len(views[region].copies) > 0 && !views[region].hasReached(saved) }
	return slices.Contains(k.regions, saved.Region) && (k.reunited || k.waits && slices.ContainsFunc(k.regions, older))
}
