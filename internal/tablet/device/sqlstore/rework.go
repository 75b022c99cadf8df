package sqlstore

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit is made on top of the earlier edits of its record: a put leaves out the values that they gave, and every edit claims to
// have seen those. When one of them fails or is withdrawn, the later ones are reworked into what they would have been without it.
//
// The record is replayed with and without the removed edits. But the copy may have changed since the app read it, so a value of the
// replay counts as seen only where the edits' own claims prove that. Otherwise the old claim stays, and the server keeps a conflict.

// removal is an edit that has left the queue without being saved.
type removal struct {
	*editRow
	parked bool // another copy of the store may have saved it
}

// replay is the state of reworking one record's edits.
type replay struct {
	*verdicts
	with, without editing
	inStart       func(*editRow) bool // the record that the replay starts from has the edit in it: after a restore, even a later one
	reset         map[string]bool     // the fields that the replay has set since
	changed       map[string]cover    // the fields whose values come from removed edits
	placed        bool                // so does the place
	placeBefore   *string
	deleted       bool // a removed edit has deleted the record
	unproven      bool // the app may not have seen what that delete covered
	inDoubt       bool // a removed edit is parked
}

// cover says what the app would have seen of a field without the removed edits.
type cover struct {
	unproven bool    // perhaps not the replay's value
	seen     *uint64 // with unproven: its fingerprint, if that is known
	made     bool    // the first of them saw no such field
}

// rework brings the edits that follow the removed ones up to date.
func (v *verdicts) rework() {
	v.groundCreates()
	for _, name := range slices.SortedFunc(maps.Keys(v.removed), func(a, b device.RecordName) int {
		return cmp.Compare(v.removed[a][0].number, v.removed[b][0].number)
	}) {
		removed := v.removed[name]
		slices.SortFunc(removed, func(a, b removal) int { return cmp.Compare(a.number, b.number) })
		later := untilReplaced(v.laterEdits(name, removed[0].number))
		if len(later) == 0 {
			continue
		}
		copies := v.copies(name)
		r := &replay{verdicts: v, inStart: v.beneath(name, copies), reset: map[string]bool{}, changed: map[string]cover{}}
		before, _, _ := v.overlay(name, copies, removed[0].number)
		r.with.set(before)
		r.without.set(before)
		for _, e := range later {
			for ; len(removed) > 0 && removed[0].number < e.number; removed = removed[1:] {
				r.drop(removed[0])
			}
			r.keep(e)
		}
	}
	clear(v.removed)
}

// laterEdits returns a record's edits after a number, also those in the regions that it has left and that it is being moved to.
func (t *tx) laterEdits(name device.RecordName, after int64) []*editRow {
	const ofRecord = `number IN (SELECT number FROM edits INDEXED BY edits_by_id WHERE region = ?1 AND type = ?2 AND id = ?3 AND number > ?4
		UNION ALL SELECT number FROM edits INDEXED BY edits_going WHERE goes_to = ?1 AND type = ?2 AND id = ?3 AND number > ?4 AND op != ?5)`
	later := t.edits(ofRecord, name, after, int(pb.Edit_MOVE))
	at := slices.IndexFunc(later, func(e *editRow) bool { return e.Op == pb.Edit_MOVE })
	if at < 0 {
		return later
	}
	name.Region = later[at].MovedTo
	return append(later[:at+1], t.laterEdits(name, later[at].number)...)
}

// untilReplaced cuts a record's later edits off where another record with its id is moved in.
func untilReplaced(later []*editRow) []*editRow {
	for i, e := range later {
		if e.Op == opArrival && (i == 0 || later[i-1].call != e.call) {
			return later[:i]
		}
	}
	return later
}

// groundCreates keeps a create from following a redirect if an earlier delete of its type and id has been removed.
// The app meant a new record, and the redirect may lead to the one that it took for deleted.
func (v *verdicts) groundCreates() {
	deleted := map[[2]string]removal{}
	for _, removed := range v.removed {
		for _, e := range removed {
			id := [2]string{e.Type, e.Id}
			if first, found := deleted[id]; e.Op == pb.Edit_DELETE && (!found || e.number < first.number) {
				deleted[id] = e
			}
		}
	}
	if len(deleted) == 0 {
		return
	}
	const creates = "SELECT region, type, id, number, call, span FROM edits INDEXED BY edits_unanswered WHERE position IS NULL AND upload IS NULL AND op = ?"
	spans := map[int64]int64{}
	for r := range v.rows(creates, int(pb.Edit_PUT)) {
		name := r.name(0)
		if e, found := deleted[[2]string{name.Type, name.ID}]; found && e.Region != name.Region && e.number < r.ColumnInt64(3) {
			spans[r.ColumnInt64(4)] = r.ColumnInt64(5)
		}
	}
	for call, span := range spans {
		v.exec("UPDATE edits SET hops = iif(hops > 0, ?, ?) WHERE number >= ? AND number < ?", maxHops, hopsOfGrounded, call, call+span)
	}
}

// drop notes what a removed edit had changed.
func (r *replay) drop(e removal) {
	r.inDoubt = r.inDoubt || e.parked
	switch e.Op {
	case pb.Edit_PATCH, pb.Edit_ADD, pb.Edit_APPEND:
		if !r.with.exists() { // the copy lacks it
			r.with.set(record.Record{Key: e.key})
		}
		if e.parked && e.accumulates() {
			break // the other copy may yet send it, on top of a put that had carried it
		}
		for _, f := range e.Fields {
			if e.asked != nil && r.with.fingerprint(f.Name) == (record.Field{Kind: f.Kind, Value: f.Value}).Fingerprint() {
				continue // the put has only carried it, with the claim of the edit that set it
			}
			c, changed := r.changed[f.Name]
			if !changed {
				c.made = record.SawNoField(e.Edit.Edit, f)
			}
			if !c.unproven {
				c.unproven, c.seen = e.Op == pb.Edit_PATCH && f.GetSeen() != r.with.fingerprint(f.Name), f.Seen
			}
			r.changed[f.Name] = c
		}
	case pb.Edit_PUT:
		fields := e.Fields
		if e.SeenHash == nil { // it overwrites
			fields = append(fieldsOf(r.with.record().Body), fields...)
		}
		proven := r.proves(e.overwritten)
		for _, f := range fields {
			c, changed := r.changed[f.Name]
			if !proven {
				c = cover{unproven: true}
			} else if !changed {
				c.made = r.with.fields().Get(f.Name).Kind == pb.Field_ABSENT
			}
			r.changed[f.Name] = c
		}
	case pb.Edit_DELETE:
		if e.parked || e.SeenHash != nil && *e.SeenHash == 0 {
			break
		}
		r.deleted, r.unproven = true, !r.proves(e.seenHash())
	default:
	}
	if (e.Place != nil || r.deleted) && !r.placed {
		r.placed, r.placeBefore = true, e.SeenPlace
	}
	r.with.lay(e.Edit.Edit)
}

// proves reports whether the writer of a delete, who saw a record with this hash, saw all that the replay holds.
func (r *replay) proves(hash *uint64) bool {
	for _, c := range r.changed {
		if c.unproven {
			return false
		}
	}
	samePlace := !r.placed || r.placeBefore != nil && *r.placeBefore == r.without.key().Place()
	return hash != nil && *hash == r.with.record().Hash() && samePlace && !r.unproven
}

// keep reworks an edit that stays in the queue, and replays it.
func (r *replay) keep(e *editRow) {
	made := proto.CloneOf(e.Edit.Edit)
	if e.upload == 0 && !e.saved {
		r.restate(e)
		if !proto.Equal(made, e.Edit.Edit) {
			r.rewrite(e)
			r.dirty[e.name()] = true
		}
	} else {
		r.reportLeftOut(e)
	}
	creates := e.Op == pb.Edit_PUT && !r.without.exists()
	r.with.lay(r.outstanding(e, made, &r.with))
	r.without.lay(r.outstanding(e, e.Edit.Edit, &r.without))
	for _, f := range e.Fields {
		r.reset[f.Name] = r.reset[f.Name] || !e.accumulates()
	}

	switch made.Op {
	case pb.Edit_PUT, pb.Edit_DELETE:
		clear(r.changed)
		r.deleted, r.unproven = false, false
	case pb.Edit_PATCH:
		for _, f := range e.Fields {
			delete(r.changed, f.Name)
		}
	default:
	}
	r.placed = r.placed && e.Place == nil && e.Op != pb.Edit_DELETE && !creates
	if e.moving != nil && !e.saved && e.Op != pb.Edit_DELETE && r.without.exists() {
		r.exec("UPDATE edit_values SET moving = ? WHERE number = ?", blob(r.without.record().Body), e.number)
		r.exec("UPDATE edits SET key = ? WHERE number = ?", r.without.key(), e.number)
		r.dirty[e.name()] = true
	}
}

// outstanding returns one form of an edit without the adds that a state has in it already.
func (r *replay) outstanding(e *editRow, form *pb.Edit, state *editing) *pb.Edit {
	if !e.accumulates() || !r.inStart(e) {
		return form
	}
	rest := proto.CloneOf(form)
	rest.Fields = slices.DeleteFunc(rest.Fields, func(f *pb.Field) bool {
		return !r.reset[f.Name] && state.fields().Get(f.Name).Kind != pb.Field_ABSENT
	})
	return rest
}

// restate makes of an edit that has not been sent what it would have been without the removed ones.
func (r *replay) restate(e *editRow) {
	switch {
	case r.recreates(e):
		r.putInPlace(e)
	case e.overwritten != nil && !r.inDoubt && r.without.exists() && r.proves(e.overwritten):
		r.noteOverwritten(e.number, r.without.record().Hash())
	case e.Op == pb.Edit_DELETE && !r.inDoubt && r.without.exists() && r.proves(e.SeenHash):
		e.SeenHash = new(r.without.record().Hash())
	case e.Op == pb.Edit_PATCH:
		for _, f := range e.Fields {
			if f.Seen != nil && !r.inDoubt {
				f.Seen = new(r.seen(f.Name, *f.Seen))
			}
		}
		e.Fields = append(e.Fields, r.leftOut(e)...)
	case e.Op == pb.Edit_ADD || e.Op == pb.Edit_APPEND:
		for _, f := range e.Fields { // nobody else has removed a field that only the removed edits had brought back
			if r.changed[f.Name].made && !r.inDoubt && r.without.fields().Get(f.Name).Kind == pb.Field_ABSENT {
				f.Existed = false
			}
		}
	}
	if r.placed && (e.Place != nil || e.SeenPlace != nil) && r.placeBefore != nil && !r.inDoubt {
		e.SeenPlace = r.placeBefore
	}
}

// seen returns the fingerprint that an edit would have claimed for a field, in place of the one that it does.
func (r *replay) seen(name string, claimed uint64) uint64 {
	switch c, changed := r.changed[name]; {
	case !changed || claimed != r.with.fingerprint(name):
		return claimed
	case !c.unproven:
		return r.without.fingerprint(name)
	case c.seen != nil:
		return *c.seen
	}
	return claimed
}

// leftOut returns the fields that a put has left to the removed edits.
func (r *replay) leftOut(e *editRow) []*pb.Field {
	if e.asked == nil {
		return nil
	}
	return slices.DeleteFunc(e.leftOut(slices.Collect(maps.Keys(r.changed))), func(f *pb.Field) bool {
		asked := record.Field{Kind: f.Kind, Value: f.Value}.Fingerprint()
		f.Seen = new(r.seen(f.Name, asked))
		return *f.Seen == asked && asked == r.without.fingerprint(f.Name) // the put would not have changed it
	})
}

// recreates reports whether an edit is a put that was sent as a create only because of a removed delete.
func (r *replay) recreates(e *editRow) bool {
	return r.deleted && r.without.exists() && e.Op == pb.Edit_PUT && e.SeenHash != nil && !record.HasPrecondition(e.Edit.Edit)
}

// putInPlace turns such a create, which would merge, into a patch that leaves exactly its fields.
// It stays a premise: the later calls were made for the new record, and must not land on the old one.
func (r *replay) putInPlace(e *editRow) {
	e.asked = proto.CloneOf(e.Edit.Edit)
	e.Op, e.SeenHash, e.Fields = pb.Edit_PATCH, nil, fieldsOf(r.without.record().Body.Diff(record.MakeBody(e.Fields)))
	r.without.noteSeen(e.Edit.Edit)
	if r.unproven {
		claimNothing(e.Edit.Edit)
	}
	r.exec("UPDATE edits SET op = ? WHERE number = ?", int(e.Op), e.number)
	r.exec("UPDATE edit_values SET asked = ? WHERE number = ?", e.asked, e.number)
}

// claimNothing makes a patch meet a conflict over each value that it replaces, and a delete over any record.
func claimNothing(e *pb.Edit) {
	switch {
	case e.Op == pb.Edit_PATCH:
		for _, f := range e.Fields {
			f.Seen = new(uint64(0))
		}
		e.SeenPlace = new("")
	case e.Op == pb.Edit_DELETE && e.SeenHash != nil:
		e.SeenHash = new(uint64(0))
	}
}

// reportLeftOut makes a problem of what a put lacks if it has been sent already: by an earlier release, or before a restore.
func (r *replay) reportLeftOut(e *editRow) {
	lost := r.leftOut(e)
	if r.recreates(e) {
		removals := fieldsOf(r.without.record().Body.Diff(record.MakeBody(e.Fields)))
		lost = slices.DeleteFunc(removals, func(f *pb.Field) bool { return f.Kind != pb.Field_ABSENT })
	}
	if len(lost) > 0 && !r.inDoubt {
		r.addProblem(e, &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictKeptServer, Lost: lost}}, false)
	}
	for _, f := range lost {
		delete(r.changed, f.Name)
	}
}

func (r *editing) fingerprint(field string) uint64 { return r.fields().Get(field).Fingerprint() }

// lay applies what an edit does, whatever it requires. A record that is moved stays, since the replay goes with it.
func (r *editing) lay(e *pb.Edit) {
	effect := &pb.Edit{Op: e.Op, Type: e.Type, Id: e.Id, Place: e.Place, Fields: e.Fields}
	switch e.Op {
	case pb.Edit_PUT:
		effect.SeenHash = e.SeenHash
	case pb.Edit_MOVE:
		effect.Op = pb.Edit_PATCH
	default:
	}
	if record.Validate(effect) == nil {
		r.apply(effect)
	}
}
