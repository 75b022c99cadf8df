package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/grouplog/grouplog/proto/pb"
)

// breach is a reply that broke a promise.
type breach struct {
	promise Promise
	error
}

func breachf(promise Promise, format string, args ...any) *breach {
	return &breach{promise, fmt.Errorf(format, args...)}
}

type heldGroup struct {
	span
	version, digest, position uint64
}

// tableCopy is a probe's copy of one table. It follows "Parts" in the protocol, and stages nothing between replies.
type tableCopy struct {
	table
	history *history
	device  string
	need    span

	rows         map[string]row // by key
	groups       map[uint64]heldGroup
	dictionaries []*s2.Dict

	// Of the table's reply that is being read:
	position uint64
	waiting  map[uint64]frame
}

func (t *tableCopy) forget() {
	t.rows, t.groups, t.dictionaries = map[string]row{}, map[uint64]heldGroup{}, nil
}

func (t *tableCopy) request() *pb.TableRequest {
	request := &pb.TableRequest{Region: t.region, Type: t.typ, Dictionaries: uint32(len(t.dictionaries))}
	if t.need != (span{}) {
		request.Needs = []*pb.Range{{Low: []byte(t.need.low), High: []byte(t.need.high)}}
	}
	for _, number := range slices.Sorted(maps.Keys(t.groups)) {
		request.Cursors = append(request.Cursors, &pb.Cursor{Group: number, Version: t.groups[number].version})
	}
	return request
}

// digest sums the records that are held.
func (t *tableCopy) digest() (sum uint64) {
	for _, g := range t.groups {
		sum += g.digest
	}
	return sum
}

// receive takes one of the table's frames.
func (t *tableCopy) receive(f frame) *breach {
	switch m := f.message.(type) {
	case *pb.TableStart:
		t.position, t.waiting = m.Position, map[uint64]frame{}
		for i, dictionary := range m.Dictionaries {
			if int(m.FirstDictionary)+i == len(t.dictionaries)+1 {
				t.dictionaries = append(t.dictionaries, s2.NewDict(dictionary))
			}
		}
	case *pb.Part:
		if m.Waits {
			t.waiting[m.Group] = f
			return nil
		}
		g, bad := t.apply(f, false)
		if bad != nil {
			return bad
		}
		return t.hold(map[uint64]heldGroup{m.Group: g}, nil)
	case *pb.Commit:
		return t.commit(m)
	case *pb.TableEnd:
		if m.Error == nil {
			return t.end()
		}
	}
	return nil
}

func (t *tableCopy) commit(commit *pb.Commit) *breach {
	t.history.count("regroupings followed", 1)
	kept := map[uint64]heldGroup{}
	for _, number := range commit.Apply {
		f, staged := t.waiting[number]
		if !staged {
			return breachf(Whole, "a commit names group %d, which had no part", number)
		}
		keep := slices.Contains(commit.Keep, number)
		g, bad := t.apply(f, !keep)
		if bad != nil {
			return bad
		}
		if keep {
			kept[number] = g
		}
	}
	return t.hold(kept, commit.Clear)
}

// hold replaces the groups in the cleared ranges by the kept ones.
func (t *tableCopy) hold(kept map[uint64]heldGroup, cleared []*pb.Range) *breach {
	for number, old := range t.groups {
		gone := slices.ContainsFunc(cleared, func(r *pb.Range) bool { return spanOf(r).overlaps(old.span) })
		for keptNumber, g := range kept {
			switch {
			case !g.overlaps(old.span):
			case g.version < old.version:
				return breachf(Order, "group %d at version %d replaces group %d at %d", keptNumber, g.version, number, old.version)
			case !gone && keptNumber != number:
				return breachf(Whole, "group %d overlaps group %d, which is still held", keptNumber, number)
			}
		}
		if gone {
			delete(t.groups, number)
		}
	}
	maps.Copy(t.groups, kept)
	if len(cleared) > 0 {
		t.dropUncovered()
	}
	return nil
}

func (t *tableCopy) dropUncovered() {
	groups := slices.Collect(maps.Values(t.groups))
	maps.DeleteFunc(t.rows, func(key string, _ row) bool {
		return !slices.ContainsFunc(groups, func(g heldGroup) bool { return g.holds(key) })
	})
}

// end notes that every needed group is now said to be current, and checks that they cover the need.
func (t *tableCopy) end() *breach {
	held := len(t.groups)
	maps.DeleteFunc(t.groups, func(_ uint64, g heldGroup) bool { return !g.overlaps(t.need) })
	if len(t.groups) < held {
		t.dropUncovered()
	}
	for number, g := range t.groups {
		if g.position != t.position {
			g.position = t.position
			t.groups[number] = g
			t.sight(sighting{groupID: groupID{t.table, number}, span: g.span, first: g.version, digests: []uint64{g.digest}})
		}
	}
	next := t.need.low
	for _, g := range slices.SortedFunc(maps.Values(t.groups), func(a, b heldGroup) int { return cmp.Compare(a.low, b.low) }) {
		if !g.holds(next) {
			break
		}
		next = g.high
		if next == "" || !t.need.holds(next) {
			return nil
		}
	}
	return breachf(Whole, "the table ended with no group for the keys from %q", next)
}

func (t *tableCopy) sight(s sighting) {
	s.device, s.position = t.device, t.position
	t.history.locked(func() { t.history.sightings = append(t.history.sightings, s) })
}

// apply applies a part to the rows, and records the digest of every version on the way.
func (t *tableCopy) apply(f frame, intermediate bool) (heldGroup, *breach) {
	part := f.message.(*pb.Part)
	id := groupID{t.table, part.Group}
	g, held := t.groups[part.Group]
	if !held {
		g = heldGroup{span: spanOf(part.Range), version: part.Version}
		if part.LogSize > 0 {
			g.version = part.LogFrom
		}
	}
	if held && part.Version == g.version && len(f.snapshot)+len(f.log) > 0 {
		t.history.violate(Thrift, "%s holds %v at version %d, and was sent it again", t.device, id, g.version)
	}
	if part.Snapshot != nil {
		if held {
			again := redownload{id, t.device, time.Now(), g.version, part.Snapshot.Version, g.position, len(f.snapshot)}
			t.history.locked(func() { t.history.redownloads = append(t.history.redownloads, again) })
		}
		if bad := t.replace(g.span, f.snapshot, part.Snapshot); bad != nil {
			return g, bad
		}
		g.version = part.Snapshot.Version
	}
	first := g.version
	digests, bad := t.replay(id, g, part, f.log)
	if bad != nil {
		return g, bad
	}
	g.version, g.digest, g.position = first+uint64(len(digests)-1), digests[len(digests)-1], t.position
	switch {
	case g.version != part.Version:
		return g, breachf(Order, "a part for version %d of group %d leads to version %d", part.Version, part.Group, g.version)
	case g.digest != part.Digest && part.Snapshot != nil:
		return g, breachf(Whole, "the snapshot at version %d of group %d and its log to %d miss their digest", first, part.Group, g.version)
	case g.digest != part.Digest:
		return g, breachf(Equal, "versions %d to %d of group %d miss their digest", first, g.version, part.Group)
	}
	t.sight(sighting{groupID: id, span: g.span, first: first, digests: digests, intermediate: intermediate})
	return g, nil
}

func (t *tableCopy) replace(within span, snapshot []byte, run *pb.SnapshotRun) *breach {
	t.history.count("snapshots", 1)
	rows, err := decodeSnapshot(snapshot)
	if err != nil || run.Offset != 0 || len(snapshot) > 0 && xxhash.Sum64(snapshot) != run.Sum {
		return breachf(Whole, "the snapshot {%v} is damaged (%v)", run, err)
	}
	maps.DeleteFunc(t.rows, func(key string, _ row) bool { return within.holds(key) })
	for _, r := range rows {
		if !within.holds(r.key) {
			return breachf(Whole, "a snapshot holds %q, outside its group", r.key)
		}
		t.rows[r.key] = r
	}
	return nil
}

// replay applies a log to g, and returns g's digest before it and after each version.
func (t *tableCopy) replay(id groupID, g heldGroup, part *pb.Part, log []byte) ([]uint64, *breach) {
	versions, err := decodeLog(log, t.dictionaries)
	if err != nil {
		return nil, breachf(Whole, "the log of group %d has %w", id.number, err)
	}
	if len(versions) > 0 && part.LogFrom > g.version {
		return nil, breachf(Order, "group %d is at version %d, and its log goes on from %d", id.number, g.version, part.LogFrom)
	}
	keys, digests := map[string]string{}, []uint64{0}
	for key, r := range t.rows {
		if g.holds(key) {
			keys[idOf(key)] = key
			digests[0] += r.hash
		}
	}
	for i, updates := range versions {
		version := part.LogFrom + uint64(i) + 1
		if version <= g.version || version > part.Version {
			continue
		}
		change, err := t.update(versionID{id, version}, g.span, keys, updates)
		if err != nil {
			return nil, breachf(Order, "version %d of group %d has %w", version, id.number, err)
		}
		digests = append(digests, digests[len(digests)-1]+change)
		t.history.locked(func() { t.history.updates[versionID{id, version}] = updates })
	}
	return digests, nil
}

// update applies one version's updates, and returns what they add to the digest.
func (t *tableCopy) update(version versionID, within span, keys map[string]string, updates []byte) (change uint64, _ error) {
	const put, patch, remove = 1, 2, 3
	r := newReader(updates)
	for r.more() {
		kind, name := r.take(1)[0], string(r.bytes())
		id := idOf(name)
		old, exists := t.rows[keys[id]]
		var now row
		switch {
		case kind == put && within.holds(name):
			now = newRow(name, r.body())
		case kind == patch && exists:
			changes := r.body()
			now = old.with(old.key, changes)
		case kind != remove || !exists:
			return 0, fmt.Errorf("an update of kind %d to %q, which is not in the group", kind, name)
		}
		delete(t.rows, old.key)
		keys[id] = now.key
		if kind != remove {
			t.rows[now.key] = now
		}
		change += now.hash - old.hash
	}
	return change, r.err()
}
