package decide

import (
	"time"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/codec"
	"github.com/grouplog/grouplog/internal/format/record"
)

// Batch is one entry being decided: the shard as last applied, and the changes made so far. Dropping it undoes nothing, since nothing
// outside it changes before it has committed.
type Batch struct {
	Shard *store.Shard
	Entry *store.Entry
	Now   time.Time

	leader  *Leader
	tables  map[record.Table]*tableDraft
	groups  []*groupDraft
	writers map[store.Writer]*writerDraft
	history store.Changes

	revisions revisionsDraft

	unpacked int           // bytes of the groups' updates
	records  int           // how many have drafts
	blank    []recordDraft // to be handed out

	// The last upload's table and writer are likely to be the next one's.
	lastTable  *tableDraft
	lastWriter *writerDraft

	editing
}

type tableDraft struct {
	*store.Table
	number  int // in the batch
	groups  map[record.GroupID]*groupDraft
	records map[string]*recordDraft // by id: those that the batch has changed
	model   uint32                  // that its blocks get
	coder   *codec.Model
	usage   usage
	tableSettings
}

// recordState is a record, or where it went.
type recordState struct {
	ID string
	store.Current
	group   *groupDraft // that holds it
	movedTo string
}

type recordDraft struct {
	recordState
	position record.Position // of the last upload that changed it
}

type groupDraft struct {
	table  *tableDraft
	stored *store.Group
	head   store.Head

	crossed record.Version // see store.Group

	updates  []record.Update
	ends     []int           // in updates, of each version that the batch adds
	position record.Position // of the last upload that added one
}

// nextVersion is the one that the call under way adds, if it changes the group.
func (g *groupDraft) nextVersion() record.Version {
	return g.stored.Version + record.Version(len(g.ends)) + 1
}

func newBatch(leader *Leader, shard *store.Shard, now time.Time) *Batch {
	return &Batch{
		Shard: shard, Entry: shard.NewEntry(), Now: now, leader: leader,
		tables: map[record.Table]*tableDraft{}, writers: map[store.Writer]*writerDraft{},
	}
}

// Full reports whether the entry is large enough that further work should wait for the next.
func (b *Batch) Full() bool { return b.size() >= maxBatchBytes || b.heldBytes >= sliceEffectBytes }

func (b *Batch) size() int { return b.Entry.Size() + b.unpacked }

func (b *Batch) table(name record.Table) (*tableDraft, error) {
	if t := b.lastTable; t != nil && t.Name == name {
		return t, nil
	}
	if t := b.tables[name]; t != nil {
		b.lastTable = t
		return t, nil
	}
	stored, _, err := b.Shard.Table(name)
	if err != nil {
		return nil, err
	}
	t := &tableDraft{Table: stored, number: len(b.tables), groups: map[record.GroupID]*groupDraft{}, records: map[string]*recordDraft{}}
	t.tableSettings = b.leader.settings(name)
	b.tables[name] = t
	return t, nil
}

func (b *Batch) group(t *tableDraft, stored *store.Group) *groupDraft {
	g := t.groups[stored.ID]
	if g == nil {
		g = &groupDraft{table: t, stored: stored, head: stored.Head, crossed: stored.Crossed}
		t.groups[stored.ID], b.groups = g, append(b.groups, g)
	}
	return g
}

// find returns the stored record that an edit names. where is its location, if that has been read.
func (b *Batch) find(t *tableDraft, u *Upload, edit int, where *store.Location) (recordState, error) {
	e := u.edits[edit]
	// The record is nearly always where its writer saw it, and that group is about to be changed anyway.
	if hint := u.prepared[edit].hint; hint != "" {
		if r, err := b.findAt(t, hint); err != nil || r.Exists() {
			return r, err
		}
	}
	if where == nil {
		stored, err := b.Shard.Locate(t.Name, e.Id)
		where = &stored
		if err != nil {
			return recordState{}, err
		}
	}
	if !where.Exists {
		return recordState{movedTo: where.MovedTo}, nil
	}
	r, err := b.findAt(t, record.MakeKey(where.Place, e.Id))
	if err == nil && !r.Exists() {
		err = ErrOvertaken // another leader's entry has been applied since the table was read
	}
	return r, err
}

func (b *Batch) findAt(t *tableDraft, key record.Key) (recordState, error) {
	g := b.group(t, t.GroupAt(key))
	found, err := b.Shard.Find(t.Table, g.stored, key, nil)
	return recordState{Current: store.CurrentOf(found), group: g}, err
}

// draft starts to track a record. Drafts are made many at a time, and at least enough for the rest of the upload.
func (b *Batch) draft(t *tableDraft, id string, editsLeft int) *recordDraft {
	if len(b.blank) == 0 {
		b.blank = make([]recordDraft, min(max(editsLeft, b.records), 256))
	}
	r := &b.blank[0]
	t.records[id], b.blank, b.records = r, b.blank[1:], b.records+1
	return r
}

// finish writes what is written once per entry, however many uploads touched it.
func (b *Batch) finish() ([]byte, error) {
	if err := b.packVersions(); err != nil {
		return nil, err
	}
	for _, g := range b.groups {
		if g.head != g.stored.Head {
			b.Entry.SetHead(g.table.Name, g.stored.ID, g.head, g.crossed)
		}
	}
	b.finishRevisions()
	if err := b.finishSuccessors(); err != nil {
		return nil, err
	}
	if err := b.forgetArrivals(); err != nil {
		return nil, err
	}
	if err := b.finishUploads(); err != nil {
		return nil, err
	}
	return b.Entry.Encode()
}
