package shard

import (
	"grouplog/internal/record"
	"grouplog/internal/store"
	"grouplog/proto/pb"
)

// All of a shard's regions wait while its decider reads. So the slow reads are made ahead, by the callers and side by side, into
// the lookups that the decider will use. It checks what it finds there, so a read that fails or comes too late costs only time.

type lookups map[store.GroupKey]*store.Lookup

type sizedLookup struct {
	*store.Lookup
	size int
}

func (l *Leader) keep(at store.GroupKey, lookup *store.Lookup) {
	l.lookups.Set(at, sizedLookup{lookup, lookup.Size()})
}

func (l *Leader) reweigh(at store.GroupKey, cached sizedLookup) {
	if size := cached.Size(); size != cached.size {
		l.lookups.Set(at, sizedLookup{cached.Lookup, size})
	}
}

// Lend is for the lookups of new groups, which read from their parents'.
func (l *Leader) Lend(at store.GroupKey, use func(*store.Lookup)) {
	if cached, ok := l.lookups.GetIfPresent(at); ok {
		use(cached.Lookup)
		l.reweigh(at, cached)
	}
}

// forgetClosed drops the lookups that no child needs any more. The cache would keep them long, since they were in much demand.
func (d *Decider) forgetClosed() {
	for ; len(d.closed) > 0; d.closed = d.closed[1:] {
		at := d.closed[0]
		if t, _, err := d.shard.Table(at.Table); err == nil && t.Awaited(at.Group) {
			return
		}
		d.leader.lookups.Invalidate(at)
	}
}

// Warm reads the records whose fields the uploads' edits need.
func (d *Decider) Warm(uploads []*Upload) {
	var (
		wanted map[store.GroupKey][]record.Key
		t      *store.Table
	)
	for _, u := range uploads {
		for i, e := range u.edits {
			if u.rejections[i] != nil || !record.NeedsBody(e) {
				continue
			}
			if name := (record.Table{Region: u.Upload.Region, Type: e.Type}); t == nil || t.Name != name {
				if t, _, _ = d.shard.Table(name); t == nil {
					return
				}
			}
			if key := d.probableKey(t.Name, e, &u.prepared[i]); key != "" {
				if wanted == nil {
					wanted = map[store.GroupKey][]record.Key{}
				}
				at := store.GroupKey{Table: t.Name, Group: t.GroupAt(key).ID}
				wanted[at] = append(wanted[at], key)
			}
		}
	}
	if wanted == nil {
		return
	}
	warmed := make(lookups, len(wanted))
	for at, keys := range wanted {
		warmed[at] = d.warmGroup(at, keys)
	}
	for _, u := range uploads {
		u.warmed = warmed
	}
}

// probableKey returns where an edit's record seems to be, and leaves that as the edit's hint.
func (d *Decider) probableKey(name record.Table, e *pb.Edit, prepared *preparedEdit) record.Key {
	if prepared.hint == "" {
		if where, err := d.shard.Whereabouts(name, e.Id); err == nil && where.Exists {
			prepared.hint = record.MakeKey(where.Place, e.Id)
		}
	}
	return prepared.hint
}

func (d *Decider) warmGroup(at store.GroupKey, keys []record.Key) *store.Lookup {
	t, _, err := d.shard.Table(at.Table)
	if err != nil {
		return nil
	}
	g := t.Group(at.Group)
	if g == nil || g.Closed() || g.Records == 0 {
		return nil
	}
	cached, ok := d.leader.lookups.GetIfPresent(at)
	if !ok {
		cached, _ = d.leader.lookups.SetIfAbsent(at, sizedLookup{Lookup: d.shard.NewLookup(d.leader)})
	}
	if cached.Warm(t, g, keys) == nil {
		d.leader.reweigh(at, cached)
	}
	return cached.Lookup
}

// Offer gives the decider a lookup that was made to choose where to split a large group. Splitting it then reads only the log since.
func (d *Decider) Offer(t *store.Table, g *store.Group, lookup *store.Lookup) {
	if g.Records >= recordsPerCore {
		d.leader.lookups.SetIfAbsent(store.GroupKey{Table: t.Name, Group: g.ID}, sizedLookup{lookup, lookup.Size()})
	}
}
