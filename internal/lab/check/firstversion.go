package check

import (
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/proto/pb"
)

// knowledge is what tells whether a version 1 device had a record that its put or delete replaces.
type knowledge struct {
	*history
	versions map[versionID]sighting // each with a position at which it held
	own      map[ownResult]bool
	named    map[tableRecord]time.Time // when all uploads so far that name a record had been answered
	applied  map[string][]*upload      // so far, by region
}

type ownResult struct {
	device string
	table
	hash uint64
}

type tableRecord struct {
	region string
	recordName
}

func (h *history) newKnowledge() *knowledge {
	k := &knowledge{h, map[versionID]sighting{}, map[ownResult]bool{}, map[tableRecord]time.Time{}, map[string][]*upload{}}
	for _, s := range h.sightings {
		if !s.intermediate {
			k.versions[versionID{s.groupID, s.first + uint64(len(s.digests)) - 1}] = s
		}
	}
	return k
}

func (k *knowledge) played(u *upload) {
	k.applied[u.region] = append(k.applied[u.region], u)
	for _, edit := range u.edits {
		if name := (tableRecord{u.region, nameOf(edit)}); u.answered.After(k.named[name]) {
			k.named[name] = u.answered
		}
	}
}

// heldThrough returns the position as of which a request says that its device shows a key, or 0 if it does not show it.
func (k *knowledge) heldThrough(request *pb.SyncRequest, t table, key string) (position uint64, known bool) {
	for _, held := range request.Tables {
		needed := len(held.Needs) == 0 || slices.ContainsFunc(held.Needs, func(r *pb.Range) bool { return spanOf(r).holds(key) })
		if (table{held.Region, held.Type}) != t || !needed {
			continue
		}
		for _, cursor := range held.Cursors {
			s, seen := k.versions[versionID{groupID{t, cursor.Group}, cursor.Version}]
			if !seen {
				return 0, false
			} else if s.holds(key) {
				position = s.position
			}
		}
	}
	return position, true
}

// mayHaveTrimmedAfter reports whether the log after a position might have been gone when an upload was decided.
func (k *knowledge) mayHaveTrimmedAfter(position uint64, u *upload) bool {
	for _, earlier := range slices.Backward(k.applied[u.region]) {
		if earlier.receipt.Position <= position {
			break
		}
		if k.mayHaveTrimmed(earlier.sent, u.answered) {
			return true
		}
	}
	return false
}

// overwritesUnseen reports whether an edit that replaces a record must meet a conflict. It takes the receipt's word only where the
// answer depends on what no client can know: which request counted, what had been trimmed, or what the leader remembered.
func (d *draft) overwritesUnseen(old row, edit *pb.Edit, told bool) bool {
	u, t, at := d.of, table{d.region, edit.Type}, slices.Index(d.of.edits, edit)
	if u.early || d.known.own[ownResult{u.device, t, old.hash}] {
		return told
	}
	if edit.SeenPlace == nil {
		return true
	}
	line := d.table(t).ids[edit.Id]
	if len(line) == 0 || slices.ContainsFunc(u.edits[:at], func(e *pb.Edit) bool { return nameOf(e) == nameOf(edit) }) {
		return told
	}
	// The leader does not ask the log about a record that an upload in flight has named.
	busy := d.known.named[tableRecord{d.region, nameOf(edit)}].After(u.sent)
	mayConflict, mayPass := busy, false
	for _, request := range u.requests {
		position, known := d.known.heldThrough(request, t, old.key)
		had := position >= line[len(line)-1].position
		mayPass = mayPass || had || !known
		mayConflict = mayConflict || !had || d.known.mayHaveTrimmedAfter(position, u)
	}
	if mayPass && mayConflict {
		return told
	}
	d.known.count("version 1 overwrites judged by cursors", 1)
	return mayConflict
}

// unseenByFirstVersion returns the verdict of a put or a delete by version 1, which keeps what it destroys unseen.
func (d *draft) unseenByFirstVersion(old row, edit *pb.Edit, plain verdict) verdict {
	if plain.failed || edit.Op != pb.Edit_PUT && edit.Op != pb.Edit_DELETE || edit.SeenHash != nil || edit.RequireHash != nil {
		return plain
	}
	switch code := d.of.outcome(slices.Index(d.of.edits, edit)).GetConflict().GetCode(); {
	case code == "deleted" && old.key == "" && edit.Op == pb.Edit_PUT && edit.SeenPlace != nil:
		return verdict{old, code + describeLost(edit), true}
	case old.key == "" || old.hash == plain.after.hash || !d.overwritesUnseen(old, edit, code == "overwrote"):
		return plain
	}
	var lost []*pb.Field
	names := slices.Concat(slices.Collect(maps.Keys(old.fields)), slices.Collect(maps.Keys(plain.after.fields)))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if was := old.fields[name]; was != plain.after.fields[name] {
			lost = append(lost, jsonField(name, was.text))
		}
	}
	plain.outcome = "overwrote" + describeFields(lost)
	if old.key != plain.after.key && !d.of.mixed {
		plain.outcome += " at " + placeOf(old.key)
	}
	return plain
}
