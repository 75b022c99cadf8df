package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/proto/pb"
)

// verify checks all that needs hindsight. Nothing else may be using the history.
func (h *history) verify(actors []actor) {
	acked := slices.DeleteFunc(slices.Collect(maps.Values(h.uploads)), func(u *upload) bool { return u.receipt == nil })
	slices.SortFunc(acked, func(a, b *upload) int {
		return cmp.Or(cmp.Compare(a.region, b.region), cmp.Compare(a.receipt.Position, b.receipt.Position), a.sent.Compare(b.sent))
	})
	m := h.replay(acked)
	spans, digests := h.verifySightings(m)
	for _, view := range h.localCopies {
		h.verifyLocalCopy(m.table(view.table), view, spans, digests)
		h.verifyEveryRecordShows(m.table(view.table), view)
		h.verifyNoRecordGoesBack(m.table(view.table), view)
	}
	h.count("tablet copies compared", len(h.views))
	for _, view := range h.views {
		h.verifyView(m.table(view.table), view)
		h.verifyEveryRecordShows(m.table(view.table), view)
	}
	for _, again := range h.redownloads {
		h.verifyRedownload(acked, again)
	}
	for _, a := range actors {
		a.verify(m, acked)
	}
}

// verifySightings checks that each group has one range and one history, and that this history is the model's.
func (h *history) verifySightings(m model) (map[groupID]span, map[versionID]uint64) {
	spans, digests := map[groupID]span{}, map[versionID]uint64{}
	for _, s := range h.sightings {
		if known, seen := spans[s.groupID]; seen && known != s.span {
			h.violate(Order, "%v has two ranges, %q and %q", s.groupID, known, s.span)
		}
		spans[s.groupID] = s.span
		for i, digest := range s.digests {
			id := versionID{s.groupID, s.first + uint64(i)}
			if known, seen := digests[id]; seen && known != digest {
				h.violate(Order, "%v has two states at version %d", s.groupID, id.version)
			}
			digests[id] = digest
		}
		h.count("versions compared", len(s.digests))
		h.verifySighting(m.table(s.table).timeline(s.span), s)
	}
	return spans, digests
}

func (h *history) verifySighting(line timeline, s sighting) {
	end, last := line.index(s.position), len(s.digests)-1
	endsAt := func(i int) bool {
		return i >= last && slices.EqualFunc(line[i-last:i+1], s.digests, func(st state, digest uint64) bool { return st.hash == digest })
	}
	for i := end; i == end || s.intermediate && i >= 0; i-- {
		if endsAt(i) {
			return
		}
	}
	version := s.first + uint64(last)
	switch stale := slices.IndexFunc(line, func(st state) bool { return st.hash == s.digests[last] }); {
	case stale < 0:
		h.violate(Equal, "%s got %v at version %d, position %d, in a state that the acknowledged uploads never give", s.device, s.groupID, version, s.position)
	case line[end].hash != s.digests[last] && !s.intermediate:
		h.violate(Equal, "%s got %v at version %d as of position %d, but that is its state at position %d", s.device, s.groupID, version, s.position, line[stale].position)
	default:
		h.violate(Order, "versions %d to %d of %v, as %s got them, are not one for each call that changed it", s.first, version, s.groupID, s.device)
	}
}

// verifyView checks that each needed key is as it was in one of the sync's replies. Most syncs have just one.
func (h *history) verifyView(t *tableModel, view tabletView) {
	for _, key := range view.keys(t) {
		matches := func(position uint64) bool { return t.keys[key].at(position) == view.hashes[key] }
		if view.holds(key) && !slices.ContainsFunc(view.positions, matches) {
			h.violate(Equal, "after a sync at the positions %v, %s has %q of %v wrong (hash %x)", view.positions, view.device, key, view.table, view.hashes[key])
			return
		}
	}
}

// verifyLocalCopy checks that each group that an app could read in full was exactly the version that its library claimed.
func (h *history) verifyLocalCopy(t *tableModel, view tabletView, spans map[groupID]span, digests map[versionID]uint64) {
	// claims reports whether a key may have been in this state in one of the versions that the library claimed, or have departed from it.
	claims := func(key string, st state) bool {
		if st.position <= view.until && view.mayHaveDropped(key, spans) {
			return true
		}
		return slices.ContainsFunc(view.cursors, func(cursor *pb.Cursor) bool {
			id := versionID{groupID{view.table, cursor.Group}, cursor.Version}
			digest, seen := digests[id]
			matches := func(at state) bool {
				return at.hash == digest && (t.keys[key][t.keys[key].index(at.position)] == st || at.position > st.position && t.keys[key].at(at.position) == 0)
			}
			return spans[id.groupID].holds(key) && (!seen || slices.ContainsFunc(t.timeline(spans[id.groupID]), matches))
		})
	}
	for _, cursor := range view.cursors {
		id := versionID{groupID{view.table, cursor.Group}, cursor.Version}
		want, seen := digests[id]
		group := spans[id.groupID]
		inNeed := view.holds(group.low) && (view.high == "" || group.high != "" && group.high <= view.high)
		if !seen || !inNeed || slices.ContainsFunc(view.edited, group.holds) {
			continue
		}
		h.count("tablet groups compared", 1)
		shows := func(st state) bool { return st.hash == want && view.shows(t, group, st.position, claims) }
		if !slices.ContainsFunc(t.timeline(group), shows) {
			h.violate(Whole, "%s claimed version %d of %v, and showed other records", view.device, id.version, id.groupID)
		}
	}
}

// shows reports whether the app saw a range as it was at a position. An id is shown once, so a record may be missing
// if the library has had it in another group at a later position. The app must then see it there, unless that is outside the need.
// A record that has left the range may still show as it was, until its table is whole: verifyView judges that moment.
func (view tabletView) shows(t *tableModel, group span, position uint64, claims func(key string, st state) bool) bool {
	movedOn := func(key string) bool {
		for place := range places {
			other := keyOf(placeName(place), idOf(key))
			later := func(st state) bool {
				return st.position > position && st.hash != 0 && (st.hash == view.hashes[other] || !view.holds(other) && claims(other, st))
			}
			if !group.holds(other) && slices.ContainsFunc(t.keys[other], later) {
				return true
			}
		}
		return false
	}
	for _, key := range view.keys(t) {
		got, want := view.hashes[key], t.keys[key].at(position)
		if !group.holds(key) || got == want {
			continue
		}
		departed := want == 0 && slices.ContainsFunc(t.keys[key], func(st state) bool { return st.hash == got && st.position < position })
		if !departed && (got != 0 || !movedOn(key)) {
			return false
		}
	}
	return true
}

// keys lists those that the app saw, and those that the table has ever had.
func (view tabletView) keys(t *tableModel) []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(view.hashes)), maps.Keys(t.keys))
}

// verifyRedownload checks that a snapshot of a held group had a reason: the log was trimmed, would not have been much less,
// or has no form that the device reads.
func (h *history) verifyRedownload(acked []*upload, again redownload) {
	var log []byte
	for version := again.held + 1; version <= again.landed; version++ {
		updates, seen := h.updates[versionID{again.groupID, version}]
		if !seen || again.released && h.appends[versionID{again.groupID, version}] {
			return
		}
		log = appendString(log, string(updates))
	}
	// These versions are measured by themselves. Amid others, in a long log that another device was sent, they may cost far less.
	logBytes := min(len(log), zstdSize(log))
	if 2*logBytes >= again.size {
		return
	}
	mayBeTrimmed := func(u *upload) bool {
		later := func(c commit) bool { return c.region == again.region && c.position > again.heldPosition }
		return slices.ContainsFunc(u.commits, later) && h.mayHaveTrimmed(u.sent, again.at)
	}
	if !slices.ContainsFunc(acked, mayBeTrimmed) {
		h.violate(Thrift, "%s held %v at version %d, and got a snapshot of %d bytes for %d, though the log had %d bytes and was not trimmed",
			again.device, again.groupID, again.held, again.size, again.landed, logBytes)
	}
}

// mayHaveTrimmed reports whether at some moment the log might lack an upload. No server can have dated that before it was sent.
func (h *history) mayHaveTrimmed(sent, at time.Time) bool {
	dated := sent.Add(-clockSlack)
	return h.maxAge > 0 && at.Sub(dated) > h.maxAge ||
		slices.ContainsFunc(h.trims, func(t trim) bool { return t.asked.Before(at) && dated.Before(t.before) })
}

// clockSlack allows for servers on other machines, whose clocks differ a little from the checker's.
const clockSlack = time.Second

// appliedTags counts how often each tag was appended by an acknowledged upload.
func (h *history) appliedTags() map[string]int {
	applied := map[string]int{}
	for _, u := range h.uploads {
		for i, edit := range u.edits {
			if u.receipt != nil && edit.Op == pb.Edit_APPEND && u.outcome(i) == nil {
				applied[string(edit.Fields[0].Value)]++
			}
		}
	}
	return applied
}

// wonClaims lists the statuses that acknowledged uploads have given to the claimed anchor.
func (h *history) wonClaims() map[string]bool {
	won := map[string]bool{}
	for _, u := range h.uploads {
		for i, edit := range u.edits {
			if u.receipt != nil && edit.Op == pb.Edit_PATCH && edit.Id == claimed && u.outcome(i).GetRejection() == nil {
				won[string(edit.Fields[0].Value)] = true
			}
		}
	}
	return won
}
