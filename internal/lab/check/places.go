package check

import "slices"

// These checks follow a record from place to place, which those of single keys and groups cannot.

// verifyEveryRecordShows checks that an app saw each record that has been within its need, wherever it went,
// since its last complete sync or since it last saw the record.
func (h *history) verifyEveryRecordShows(t *tableModel, view tabletView) {
	was := view.earlier.beginnings(t)
	shown, needed := view.keysByID(), map[string][]timeline{}
	for key, line := range t.keys {
		if id := idOf(key); view.holds(key) && shown[id] == "" {
			needed[id] = append(needed[id], line)
		}
	}
	for id, lines := range needed {
		since := max(view.since, was[id])
		absent := func(position uint64) bool {
			return !slices.ContainsFunc(lines, func(line timeline) bool { return line.at(position) != 0 })
		}
		leaves := func(st state) bool {
			return st.position > since && st.position <= view.until && absent(st.position)
		}
		if !absent(since) && !slices.ContainsFunc(slices.Concat(lines...), leaves) {
			h.violate(Whole, "%s lacks the record %s of %v, which it has needed from position %d on", view.device, id, view.table, since)
			return
		}
	}
}

// verifyNoRecordGoesBack checks that no record is in a state that had ended before the one that the app saw last began.
func (h *history) verifyNoRecordGoesBack(t *tableModel, view tabletView) {
	was := view.earlier.beginnings(t)
	for id, key := range view.keysByID() {
		line, began := t.keys[key], was[id]
		if began == 0 || slices.Contains(view.edited, key) {
			continue
		}
		same := func(st state) bool { return st.hash == view.hashes[key] }
		if slices.ContainsFunc(line, same) && !slices.ContainsFunc(line[line.index(began):], same) {
			h.violate(Order, "%s shows the record %s of %v as it was before position %d, which it had shown", view.device, id, view.table, began)
			return
		}
	}
}

// beginnings returns, by id, the position at which each record first was as the app saw it. It leaves out those with pending edits.
func (view *tabletView) beginnings(t *tableModel) map[string]uint64 {
	if view == nil {
		return nil
	}
	began := map[string]uint64{}
	for key, hash := range view.hashes {
		first := slices.IndexFunc(t.keys[key], func(st state) bool { return st.hash == hash })
		if first >= 0 && !slices.Contains(view.edited, key) { // verifyLocalCopy reports a state that never was
			began[idOf(key)] = t.keys[key][first].position
		}
	}
	return began
}

func (view tabletView) keysByID() map[string]string {
	keys := make(map[string]string, len(view.hashes))
	for key := range view.hashes {
		keys[idOf(key)] = key
	}
	return keys
}
