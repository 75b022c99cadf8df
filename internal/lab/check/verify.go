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
	h.verifyReached(acked)
	spans := h.verifySightings(m)
	for _, view := range h.localCopies {
		h.verifyLocalCopy(localCopy{view, m.table(view.table), spans})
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

// verifySightings checks that each group has one range and one history, and that this history is the model's. It returns the ranges.
func (h *history) verifySightings(m model) map[groupID]span {
	spans, digests := maps.Clone(h.ranges), map[versionID]uint64{}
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
	return spans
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

// keys lists those that the app saw, and those that the table has ever had.
func (view tabletView) keys(t *tableModel) []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(view.hashes)), maps.Keys(t.keys))
}

// verifyRedownload checks that a snapshot of a held group had a reason: the log was trimmed, or would not have been much less.
func (h *history) verifyRedownload(acked []*upload, again redownload) {
	var log []byte
	for version := again.held + 1; version <= again.landed; version++ {
		updates, seen := h.updates[versionID{again.groupID, version}]
		if !seen {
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
