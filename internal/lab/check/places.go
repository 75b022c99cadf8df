package check

import (
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// These checks follow a record from place to place, which those of single keys and groups cannot.

// verifyEveryRecordShows checks that an app saw each record that was within its need all the while, wherever it went.
func (h *history) verifyEveryRecordShows(t *tableModel, view tabletView) {
	if view.since == 0 {
		return
	}
	shown, needed := view.keysByID(), map[string][]timeline{}
	for key, line := range t.keys {
		if id := idOf(key); view.holds(key) && shown[id] == "" {
			needed[id] = append(needed[id], line)
		}
	}
	for id, lines := range needed {
		absent := func(position uint64) bool {
			return !slices.ContainsFunc(lines, func(line timeline) bool { return line.at(position) != 0 })
		}
		leaves := func(st state) bool {
			return st.position > view.since && st.position <= view.until && absent(st.position)
		}
		if !absent(view.since) && !slices.ContainsFunc(slices.Concat(lines...), leaves) {
			h.violate(Whole, "%s lacks the record %s of %v, which it has needed from position %d on", view.device, id, view.table, view.since)
			return
		}
	}
}

// verifyNoRecordGoesBack checks that no record is in a state that had ended before the one that the app saw last began.
func (h *history) verifyNoRecordGoesBack(t *tableModel, view tabletView) {
	if view.earlier == nil {
		return
	}
	was := view.earlier.keysByID()
	for id, key := range view.keysByID() {
		if was[id] == "" || slices.Contains(view.edited, key) || slices.Contains(view.earlier.edited, was[id]) {
			continue
		}
		first := slices.IndexFunc(t.keys[was[id]], func(st state) bool { return st.hash == view.earlier.hashes[was[id]] })
		if first < 0 {
			continue // verifyLocalCopy reports it
		}
		line, began := t.keys[key], t.keys[was[id]][first].position
		same := func(st state) bool { return st.hash == view.hashes[key] }
		if slices.ContainsFunc(line, same) && !slices.ContainsFunc(line[line.index(began):], same) {
			h.violate(Order, "%s shows the record %s of %v as it was before position %d, which it had shown", view.device, id, view.table, began)
			return
		}
	}
}

func (view tabletView) keysByID() map[string]string {
	keys := make(map[string]string, len(view.hashes))
	for key := range view.hashes {
		keys[idOf(key)] = key
	}
	return keys
}

// mayHaveDropped reports whether a key is in no group that the library claims, but was in one that reached into the need.
func (view tabletView) mayHaveDropped(key string, spans map[groupID]span) (may bool) {
	for id, keys := range spans {
		if id.table != view.table || !keys.holds(key) {
			continue
		}
		if slices.ContainsFunc(view.cursors, func(c *pb.Cursor) bool { return id == groupID{view.table, c.Group} }) {
			return false
		}
		may = may || keys.holds(view.low) || view.holds(keys.low)
	}
	return may
}
