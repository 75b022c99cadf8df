package decide

import (
	"cmp"
	"slices"
	"strings"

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

// speculation is an edit's record as of one version of a group.
type speculation struct {
	group   record.GroupID
	version record.Version
	before  store.Current
	// evaluated says that the edit met neither a conflict nor a rejection, and that the rest is what it made of the record.
	evaluated bool
	after     store.Current
	update    record.Update
}

// prefetcher reads ahead for one call.
type prefetcher struct {
	*Decider
	tables []*store.Table // lately used
	room   int            // for more records
}

// Prefetch reads the records of the uploads' edits, and evaluates those edits.
func (d *Decider) Prefetch(uploads []*Upload) {
	p := prefetcher{Decider: d, room: prefetchBytes}
	for _, u := range uploads {
		if !p.upload(u) {
			return
		}
	}
}

// firstEdits appends the first edit of each record that may exist; a later one starts from its result. They are in the order of
// their keys, so that records of one model and one chunk are read together.
func (p *prefetcher) firstEdits(edits []int, u *Upload) []int {
	for i, e := range u.edits {
		if u.rejections[i] != nil || e.Op == pb.Edit_PUT && u.prepared[i].hint == "" {
			continue
		}
		if p.probableKey(record.Table{Region: u.Upload.Region, Type: e.Type}, e, &u.prepared[i]) != "" {
			edits = append(edits, i)
		}
	}
	byRecord := func(i, j int) int {
		if a, b := u.edits[i].Type, u.edits[j].Type; a != b {
			return strings.Compare(a, b)
		}
		return strings.Compare(string(u.prepared[i].hint), string(u.prepared[j].hint))
	}
	slices.SortFunc(edits, func(i, j int) int { return cmp.Or(byRecord(i, j), i-j) })
	first := edits[:0]
	for _, i := range edits {
		if n := len(first); n > 0 && byRecord(first[n-1], i) == 0 {
			u.prepared[i].follows = &u.prepared[first[n-1]]
		} else {
			first = append(first, i)
		}
	}
	return first
}

// upload reports whether there is room to go on.
func (p *prefetcher) upload(u *Upload) bool {
	var (
		t            *store.Table
		g            *store.Group
		keep         record.KeepServer
		speculations []speculation
	)
	edits := p.firstEdits(make([]int, 0, 64), u)
	for n, i := range edits {
		key := u.prepared[i].hint
		if typ := u.edits[i].Type; t == nil || t.Name.Type != typ {
			t = p.table(record.Table{Region: u.Upload.Region, Type: typ}, len(u.edits) >= severalEdits)
			if t == nil {
				return false
			}
			g, keep = nil, p.leader.keepServer(t.Name)
		}
		if g == nil || !g.Range.EndsAfter(key) {
			g = t.GroupAt(key)
		}
		if g.HasLargeRecords() {
			continue // any number of callers may be here at once, and the decider reads one record at a time
		}
		found, err := p.shard.Find(t, g, key, u.arena)
		if err != nil || !found.Exists() {
			u.prepared[i].hint = "" // or the decider would look there again, before it asks where the record is
			continue
		}
		p.room -= found.Size()
		if p.room < 0 || !u.records.cover(2*(prefetchBytes-p.room)) {
			return false
		}
		if len(speculations) == cap(speculations) {
			speculations = make([]speculation, 0, min(len(edits)-n, 256))
		}
		f := speculation{group: g.ID, version: g.Version, before: store.CurrentOf(found)}
		if result := u.evaluate(i, found, keep); result.Rejection == nil && result.Conflicts == nil {
			f.evaluated, f.after = true, store.CurrentOf(result.Record)
		}
		if f.after.Exists() {
			f.update = shortestUpdate(found, f.after.Record, u.arena)
		}
		speculations = append(speculations, f)
		u.prepared[i].speculation = &speculations[len(speculations)-1]
	}
	return true
}

// table returns a table from those lately used, or else reads it. It returns nil if that fails.
func (p *prefetcher) table(name record.Table, several bool) *store.Table {
	const remembered = 8
	for _, t := range p.tables[max(len(p.tables)-remembered, 0):] {
		if t.Name == name {
			return t
		}
	}
	t, _, err := p.shard.Table(name)
	if err != nil {
		return nil
	}
	if several {
		t = t.Prefetched()
	} else {
		t = t.ForOneReader()
	}
	p.tables = append(p.tables, t)
	return t
}

// found reports whether Prefetch has found the edit's record.
func (e *preparedEdit) found() bool { return cmp.Or(e.follows, e).speculation != nil }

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
