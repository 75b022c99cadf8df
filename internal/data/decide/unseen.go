package decide

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A version 1 client's put or delete does not say what its writer saw. It applies, but what it replaces is kept as a conflict
// unless the device is known to have had it: by its request's cursors, or because its own edits made it of a record that it had.
// Only the leader's memory tells the second. Forgetting it costs a needless conflict, if the device has not downloaded since.

const (
	ownResultsBytes = 4 << 20 // some 25,000 records
	// A cursor that is more log than this behind shows nothing, since all of the shard's regions wait for the search.
	searchedLogBytes = 4 << 20
)

// holding is what a device has of a table.
type holding struct {
	needs   []record.Range // in order and apart; none for the whole table
	cursors map[record.GroupID]record.Version
}

func holdingsByType(all *pb.Holdings) (held map[string]holding) {
	for _, t := range all.GetTables() {
		h := holding{cursors: map[record.GroupID]record.Version{}}
		for _, need := range t.Needs {
			h.needs = append(h.needs, record.RangeOf(need))
		}
		for _, c := range t.Cursors {
			h.cursors[record.GroupID(c.Group)] = record.Version(c.Version)
		}
		h.needs = record.Union(h.needs)
		put(&held, t.Type, h)
	}
	return held
}

// shows reports whether the app can read a key. A group may reach past the needs.
func (h holding) shows(key record.Key) bool {
	at := sort.Search(len(h.needs), func(i int) bool { return h.needs[i].EndsAfter(key) })
	return len(h.needs) == 0 || at < len(h.needs) && h.needs[at].Contains(key)
}

// KnowsAllOf reports whether the groups that the upload's device holds of a table have had no update of an id since its cursors.
func (u *Upload) KnowsAllOf(shard *store.Shard, typ, id string) (bool, error) {
	t, _, err := shard.Table(record.Table{Region: u.Upload.Region, Type: typ})
	if err != nil {
		return false, err
	}
	for group, since := range u.held[typ].cursors {
		g := t.Group(group)
		if g == nil || g.Closed() {
			return false, nil
		}
		unchanged, err := shard.Unchanged(t, g, since, id, searchedLogBytes)
		if !unchanged {
			return false, unlessUntold(err)
		}
	}
	return true, nil
}

// unlessUntold drops an error which only says that the log cannot tell.
func unlessUntold(err error) error {
	if errors.Is(err, store.ErrGone) || errors.Is(err, store.ErrLogTooLong) {
		return nil
	}
	return err
}

// guardUnseen returns an edit's result with the conflict for what it destroys unseen, if it was made for version 1.
// The edit has not failed, and draft is its record's, if that has one.
func (r *run) guardUnseen(t *tableDraft, draft *recordDraft, i int, current recordState, result record.Result, after store.Current) (record.Result, error) {
	e := r.u.edits[i]
	if r.u.Holdings == nil || len(r.u.calls) > 0 || e.Import != nil || after.Hash == current.Hash {
		return result, nil
	}
	overwrites := (e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE) && e.SeenHash == nil && e.RequireHash == nil
	if overwrites && !current.Exists() && r.u.prepared[i].sawRecord && !r.changing(draft) {
		// Without a tombstone a restore has lost the record, or its create has failed.
		deleted, err := r.tombstonesOf(t.Name, e.Id)
		if err != nil || deleted[e.Id] != nil {
			c := &pb.Conflict{Code: record.ConflictDeleted, Lost: fieldsOf(r.u.whole(i), r.u.prepared[i].body), LostPlace: e.Place}
			return record.Result{Conflicts: []*pb.Conflict{c}}, err
		}
	}
	h, made := r.u.held[t.Name.Type], &r.u.prepared[i]
	then, own := r.leader.ownResults.GetIfPresent(r.u.resultKey(t.Name, current.Hash))
	// A download since the device's own edit may have shown another state, from which a rival has brought the record back.
	had := !current.Exists() || own && (!made.sawRecord || !h.hasPassed(then, t.Table, current.Key))
	if !had && draft == nil && made.sawRecord && (own || !made.heldBack) {
		var err error
		had, err = r.heldAsItIs(t, current.Key)
		if err != nil {
			return result, err
		}
	}
	if after.Exists() && (had || e.Op == pb.Edit_PUT) {
		_, now := h.line(t.Table, after.Key)
		r.leader.ownResults.Set(r.u.resultKey(t.Name, after.Hash), now)
	}
	if overwrites && !had {
		result.Conflicts = append(result.Conflicts, overwritten(current.Record, after.Record))
	}
	return result, nil
}

// resultKey names a state of a record together with the upload's device.
func (u *Upload) resultKey(table record.Table, hash uint64) uint64 {
	key := binary.LittleEndian.AppendUint64(nil, hash)
	for _, name := range [...]string{u.machine(), table.Region, table.Type} {
		key = record.AppendBytes(key, name)
	}
	return xxhash.Sum64(key)
}

// heldAsItIs reports whether the upload's cursors prove that its device shows the stored record at this key.
func (r *run) heldAsItIs(t *tableDraft, key record.Key) (bool, error) {
	h := r.u.held[t.Name.Type]
	line, held := h.line(t.Table, key)
	for _, g := range line {
		since := g.Start
		if g.ID == held.group {
			since = held.version
		}
		unchanged, err := r.Shard.Unchanged(t.Table, g, since, key.ID(), searchedLogBytes)
		if err != nil {
			delete(h.cursors, held.group) // so that later edits do not search in vain
		}
		if !unchanged {
			return false, unlessUntold(err)
		}
	}
	return line != nil, nil
}

// cursor is a version of a group that a device holds.
type cursor struct {
	group   record.GroupID
	version record.Version
}

// line returns the groups that have held a key, back to the device's, and its cursor there. It returns none unless the app can read the key.
func (h holding) line(t *store.Table, key record.Key) (line []*store.Group, _ cursor) {
	if !h.shows(key) {
		return nil, cursor{}
	}
	for g := t.GroupAt(key); g != nil; g = parentAt(t, g, key) {
		line = append(line, g)
		if version, holds := h.cursors[g.ID]; holds {
			return line, cursor{g.ID, version}
		}
	}
	return nil, cursor{}
}

// hasPassed reports whether the device may have downloaded a key's group since it had this cursor for it.
func (h holding) hasPassed(then cursor, t *store.Table, key record.Key) bool {
	_, now := h.line(t, key)
	return h.shows(key) && now != then
}

// parentAt returns the group that held a key before g, or nil if there was none or it has been forgotten.
func parentAt(t *store.Table, g *store.Group, key record.Key) *store.Group {
	for _, id := range g.Parents {
		if parent := t.Group(id); parent != nil && parent.Range.Contains(key) {
			return parent
		}
	}
	return nil
}

// overwritten returns the conflict whose values undo a put or a delete.
func overwritten(before, after record.Record) *pb.Conflict {
	c := &pb.Conflict{Code: record.ConflictOverwrote}
	for f := range after.Body.Diff(before.Body).Fields() {
		c.Lost = append(c.Lost, &pb.Field{Name: string(f.Name), Value: slices.Clone(f.Value), Kind: f.Kind})
	}
	if before.Key != after.Key {
		c.LostPlace = new(before.Key.Place())
	}
	return c
}
