package audit

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// hasher computes a record's term in a digest. It follows docs/protocol.md and shares no code with the server.
type hasher struct{ buffer []byte }

// Kinds of value.
const (
	jsonValue = 0
	rawValue  = 1
)

func (h *hasher) hash(key record.Key, kind uint64, fields ...records.Field) uint64 {
	b := append(append(h.buffer[:0], key...), 0)
	for _, f := range fields {
		b = append(binary.AppendUvarint(b, uint64(len(f.Name))), f.Name...)
		b = append(binary.AppendUvarint(b, uint64(len(f.Value))*4+kind), f.Value...)
	}
	h.buffer = b
	return xxhash.Sum64(b)
}

// model is one region at one position. It cuts each table into slots at every boundary that any group had, and keeps
// the digest of each slot.
type model struct {
	hasher
	w        *workload.Workload
	tables   map[int]*table
	written  map[workload.Key]state // of the records that are no longer as they were loaded
	failed   map[ownRecord]failedPatches
	aborted  map[ownRecord]bool // the tablet's last edit of the record was in a call of several that failed
	value    []byte
	versions int
}

// state is a record's last write.
type state struct {
	hash    uint64 // 0 if the record is deleted
	version records.Version
}

type table struct {
	starts  []record.Key // each slot's lowest key
	digests []uint64
	over    [][]*lifeline // the groups that cover each slot
	groups  map[uint64]*lifeline
}

// lifeline follows one group.
type lifeline struct {
	record.Range
	from, to    int    // its slots
	changes     uint64 // uploads that have changed its range since time 0
	lastVersion int
	firstSeen   *sighting
	base        uint64 // its version less changes, as first seen
}

// newModel returns a region as the history left it. Without sightings it has no digests, which take most of the time.
func newModel(w *workload.Workload, region int, sightings []*sighting) *model {
	m := &model{w: w, tables: map[int]*table{}, written: map[workload.Key]state{}, aborted: map[ownRecord]bool{}}
	for _, t := range w.TypesIn(region) {
		m.tables[t] = &table{groups: map[uint64]*lifeline{}}
	}
	for _, s := range sightings {
		for _, g := range s.Groups {
			if groups := m.tables[s.Type].groups; groups[g.ID] == nil {
				groups[g.ID] = &lifeline{Range: g.Range}
			}
		}
	}
	for _, t := range m.tables {
		t.cut()
	}

	newest := map[workload.Key]workload.Write{}
	for write := range w.HistoryFeed(region).Until(0) {
		newest[write.Key] = write
	}
	for write := range w.Starting(region) {
		if sightings == nil {
			break
		}
		if _, replaced := newest[write.Key]; !replaced {
			m.add(write.Key, m.stateAfter(write).hash)
		}
	}
	for key, write := range newest {
		m.written[key] = m.stateAfter(write)
		m.add(key, m.written[key].hash)
	}
	return m
}

func (t *table) cut() {
	t.starts = []record.Key{""}
	for _, g := range t.groups {
		t.starts = append(t.starts, g.Low, g.High)
	}
	slices.Sort(t.starts)
	t.starts = slices.Compact(t.starts)
	t.digests, t.over = make([]uint64, len(t.starts)), make([][]*lifeline, len(t.starts))
	for _, g := range t.groups {
		g.from, g.to = t.slot(g.Low), t.slot(g.High)
		if g.High == "" {
			g.to = len(t.starts)
		}
		for slot := g.from; slot < g.to; slot++ {
			t.over[slot] = append(t.over[slot], g)
		}
	}
}

func (t *table) slot(key record.Key) int {
	slot, starts := slices.BinarySearch(t.starts, key)
	if starts {
		return slot
	}
	return slot - 1
}

func (t *table) digest(g *lifeline) (sum uint64) {
	for slot := g.from; slot < g.to; slot++ {
		sum += t.digests[slot]
	}
	return sum
}

func (m *model) stateAfter(write workload.Write) state {
	switch key := mapping.Key(m.w, write.Key); {
	case write.Op == workload.Delete:
		return state{}
	case !m.w.IsRaw(write.Key):
		return state{m.hash(key, jsonValue, m.w.Record(write)...), write.Version}
	default:
		m.value = m.w.AppendValue(m.value[:0], write)
		return state{hash: m.hash(key, rawValue, records.Field{Name: mapping.Field, Value: m.value})}
	}
}

func (m *model) stateOf(key workload.Key) state {
	s, written := m.written[key]
	if original, loaded := m.w.Original(key); !written && loaded {
		return m.stateAfter(original)
	}
	return s
}

// add adds to the digest of a record's slot, and returns the groups that cover it.
func (m *model) add(key workload.Key, term uint64) []*lifeline {
	t := m.tables[int(key.Type)]
	slot := t.slot(mapping.Key(m.w, key))
	t.digests[slot] += term
	return t.over[slot]
}

// outcome is what an upload has to meet.
type outcome struct {
	conflicts, aborted int
	// doubtful counts patches whose writer had seen an aborted edit of its own. Whether they overwrite anything depends
	// on whether it had heard of the failure, and on its store.
	doubtful int
	changed  []int // the writes that altered their records
}

// applyUpload plays an upload. Each of its calls makes a version of its own.
func (m *model) applyUpload(u *upload) (o outcome) {
	for i := 0; i < len(u.writes); {
		end := len(u.writes)
		if u.tablet != nobody {
			first, next := m.w.Tablets[u.tablet].CallOf(u.Edits[i])
			end = min(end, i+next-first)
		}
		if call := u.writes[i:end]; len(call) > 1 && u.tablet != nobody && m.lacksARecord(call) {
			o.conflicts, o.aborted = o.conflicts+1, o.aborted+len(call)-1
			for _, write := range call {
				m.aborted[ownRecord{u.tablet, write.Key}] = true
			}
		} else {
			m.apply(u, i, end, &o)
		}
		i = end
	}
	return o
}

// lacksARecord reports whether a patch or a delete finds none, which fails a call of several edits.
// A delete of what the call has deleted itself does not: nobody else has changed anything.
func (m *model) lacksARecord(call []workload.Write) bool {
	exists := map[workload.Key]bool{}
	for _, write := range call {
		there, known := exists[write.Key]
		if needs := write.Op == workload.PatchFields || write.Op == workload.Delete && !known; needs && !there && (known || m.stateOf(write.Key).hash == 0) {
			return true
		}
		exists[write.Key] = write.Op != workload.Delete
	}
	return false
}

// apply plays those of an upload's writes that make one version.
func (m *model) apply(u *upload, first, end int, o *outcome) {
	m.versions++
	before := map[workload.Key]uint64{}
	for _, write := range u.writes[first:end] {
		if u.restates {
			write = m.restated(u, write)
		}
		old, own := m.stateOf(write.Key), ownRecord{u.tablet, write.Key}
		if _, seen := before[write.Key]; !seen {
			before[write.Key] = old.hash
		}
		switch {
		case write.Op != workload.PatchFields:
		case old.hash == 0:
			o.conflicts++
			continue
		case m.aborted[own]:
			o.doubtful++
		case m.overwrites(write, old.version):
			o.conflicts++
		}
		delete(m.aborted, own)
		m.written[write.Key] = m.stateAfter(write)
	}
	for i := first; i < end; i++ {
		if key := u.writes[i].Key; m.written[key].hash != before[key] {
			o.changed = append(o.changed, i)
		}
	}
	for key, old := range before {
		now := m.written[key].hash
		if now == old {
			continue
		}
		for _, g := range m.add(key, now-old) {
			if g.lastVersion != m.versions {
				g.lastVersion = m.versions
				g.changes++
			}
		}
	}
}

// overwrites reports whether a patch replaces a value that its writer has not seen.
func (m *model) overwrites(patch workload.Write, current records.Version) bool {
	if patch.Seen == current {
		return false
	}
	seen, sent := m.w.Changing(patch.Key, patch.Seen), m.w.Fields(patch)
	for i, held := range m.w.Changing(patch.Key, current) {
		if !bytes.Equal(held.Value, seen[i].Value) && !bytes.Equal(held.Value, sent[i].Value) {
			return true
		}
	}
	return false
}
