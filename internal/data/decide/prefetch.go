package decide

import (
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// All of a shard's regions wait for its decider. So the callers, side by side, read ahead the records that their edits need, and work out
// what each edit would do. The decider takes such a speculation only if its record has not changed since, so one that is missing or late
// costs only time.

// prefetchBytes bounds the records that one call reads ahead.
const prefetchBytes = 4 << 20

// severalEdits is how many make it worth prefetching a table's model.
const severalEdits = 4

// manyEdits is how many make it likely that some are of the same record.
const manyEdits = 64

// speculation is what an edit makes of its record as of one version of a group, without a conflict or a rejection.
type speculation struct {
	group         record.GroupID
	version       record.Version
	before, after store.Current
	update        record.Update
}

// Prefetch reads the records of the uploads' edits, and evaluates those edits.
func (d *Decider) Prefetch(uploads []*Upload) {
	var tables []*store.Table
	room := prefetchBytes
	for _, u := range uploads {
		var speculations []speculation
		var read map[recordName]bool // a later edit of a record starts from the earlier one's result
		for i, e := range u.edits {
			if u.rejections[i] != nil || e.Op == pb.Edit_PUT && u.prepared[i].hint == "" {
				continue
			}
			if read[nameOf(e)] {
				continue
			}
			if len(u.edits) >= manyEdits {
				put(&read, nameOf(e), true)
			}
			t := d.tableAmong(&tables, record.Table{Region: u.Upload.Region, Type: e.Type}, len(u.edits) >= severalEdits)
			if t == nil || room <= 0 {
				return
			}
			key := d.probableKey(t.Name, e, &u.prepared[i])
			if key == "" {
				continue
			}
			g := t.GroupAt(key)
			if g.HasLargeRecords() {
				continue // any number of callers may be here at once, and the decider reads one record at a time
			}
			found, err := d.shard.Find(t, g, key, u.arena)
			room -= found.Size()
			if err != nil || !found.Exists() || room < 0 {
				continue
			}
			if !u.records.cover(2 * (prefetchBytes - room)) {
				return
			}
			result := u.evaluate(i, found, d.leader.keepServer(t.Name))
			if result.Rejection != nil || result.Conflicts != nil {
				continue
			}
			if len(speculations) == cap(speculations) {
				speculations = make([]speculation, 0, min(len(u.edits)-i, 256))
			}
			f := speculation{group: g.ID, version: g.Version, before: store.CurrentOf(found), after: store.CurrentOf(result.Record)}
			if f.after.Exists() {
				f.update = shortestUpdate(found, result.Record, u.arena)
			}
			speculations = append(speculations, f)
			u.prepared[i].speculation = &speculations[len(speculations)-1]
		}
	}
}

// tableAmong returns a table from those lately used, or else reads it. It returns nil if that fails.
func (d *Decider) tableAmong(tables *[]*store.Table, name record.Table, several bool) *store.Table {
	const remembered = 8
	for _, t := range (*tables)[max(len(*tables)-remembered, 0):] {
		if t.Name == name {
			return t
		}
	}
	t, _, err := d.shard.Table(name)
	if err != nil {
		return nil
	}
	if several {
		t = t.Prefetched()
	} else {
		t = t.ForOneReader()
	}
	*tables = append(*tables, t)
	return t
}

// probableKey returns where an edit's record seems to be, and leaves that as the edit's hint.
func (d *Decider) probableKey(name record.Table, e *pb.Edit, prepared *preparedEdit) record.Key {
	if prepared.hint == "" {
		if where, err := d.shard.Locate(name, e.Id); err == nil && where.Exists {
			prepared.hint = record.MakeKey(where.Place, e.Id)
		}
	}
	return prepared.hint
}

// confirm returns the group of a speculation's record, if the record is still as the speculation saw it but for this batch's own changes.
func (b *Batch) confirm(t *tableDraft, id string, f *speculation) *groupDraft {
	if f == nil {
		return nil
	}
	stored := t.Group(f.group)
	if stored == nil || stored.Closed() || b.Shard.Changed(t.Table, stored, f.version, id) {
		return nil
	}
	return b.group(t, stored)
}
