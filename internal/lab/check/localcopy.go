package check

import (
	"slices"

	"github.com/grouplog/grouplog/proto/pb"
)

// localCopy is what an app read between two syncs, perhaps after a kill or a cut, with all that is needed to judge it.
type localCopy struct {
	tabletView
	model *tableModel
	spans map[groupID]span
}

// verifyLocalCopy checks that the app saw each group as exactly the version that its library claimed.
func (h *history) verifyLocalCopy(c localCopy) {
	for _, cursor := range c.cursors {
		h.count("tablet groups compared", 1)
		group := groupID{c.table, cursor.Group}
		if !slices.ContainsFunc(c.claimed(cursor), func(position uint64) bool { return c.shows(c.spans[group], position) }) {
			h.violate(Whole, "%s claimed version %d of %v, and showed other records", c.device, cursor.Version, group)
		}
	}
}

// claimed returns the positions at which a group came to be as a cursor says, if it still was so at the last complete sync or later.
func (c localCopy) claimed(cursor *pb.Cursor) []uint64 {
	id := versionID{groupID{c.table, cursor.Group}, cursor.Version}
	at := slices.IndexFunc(c.sent, func(part sentPart) bool { return part.versionID == id })
	if at < 0 {
		return nil
	}
	return c.positionsOf(c.sent[at], c.since)
}

// positionsOf returns those at which a part's range came to have its digest, leaving out states that had ended by since.
func (c localCopy) positionsOf(part sentPart, since uint64) (positions []uint64) {
	line := c.model.timeline(c.spans[part.groupID])
	for i := line.index(since); i < len(line) && line[i].position <= part.position; i++ {
		if line[i].hash == part.digest {
			positions = append(positions, line[i].position)
		}
	}
	return positions
}

// shows reports whether the app saw the needed keys of a range as they were at a position, but for records that are between groups.
func (c localCopy) shows(group span, position uint64) bool {
	for _, key := range c.keys(c.model) {
		got, want := c.hashes[key], c.model.keys[key].at(position)
		switch {
		case got == want || !group.holds(key) || !c.holds(key) || c.isEdited(idOf(key)):
		case got == 0 && c.movedOn(idOf(key), group, position):
		case want == 0 && c.departed(key, position):
		default:
			return false
		}
	}
	return true
}

func (c localCopy) isEdited(id string) bool {
	return slices.ContainsFunc(c.edited, func(key string) bool { return idOf(key) == id })
}

// departed reports whether the record that the app saw at a key had left it by a position, but only since the last complete sync.
// The library keeps such a record in view, as it last had it, until the table is whole.
func (c localCopy) departed(key string, position uint64) bool {
	line := c.model.keys[key]
	if len(line) == 0 {
		return false
	}
	for i := line.index(c.since); i < line.index(position); i++ {
		if line[i].hash == c.hashes[key] && c.hasHad(key, line[i]) {
			return true
		}
	}
	return false
}

// movedOn reports whether the library has had a record in another group, as it was after a position. An id is shown once,
// so the app must then see it in that state, unless that is outside the need.
func (c localCopy) movedOn(id string, from span, position uint64) bool {
	for place := range places {
		key := keyOf(placeName(place), id)
		later := func(st state) bool {
			return st.position > position && st.hash != 0 && (st.hash == c.hashes[key] || !c.holds(key)) && c.hasHad(key, st)
		}
		if !from.holds(key) && slices.ContainsFunc(c.model.keys[key], later) {
			return true
		}
	}
	return false
}

// hasHad reports whether the library can have held a key in this state: it was sent a version that has it, and claims no earlier one.
func (c localCopy) hasHad(key string, st state) bool {
	line := c.model.keys[key]
	covers := func(group groupID) bool { return group.table == c.table && c.spans[group].holds(key) }
	has := func(position uint64) bool { return line[line.index(position)] == st }
	brought := func(part sentPart) bool {
		return part.position >= st.position && covers(part.groupID) && slices.ContainsFunc(c.positionsOf(part, st.position), has)
	}
	earlier := func(cursor *pb.Cursor) bool {
		return covers(groupID{c.table, cursor.Group}) && !slices.ContainsFunc(c.claimed(cursor), func(position uint64) bool { return position >= st.position })
	}
	return slices.ContainsFunc(c.sent, brought) && !slices.ContainsFunc(c.cursors, earlier)
}
