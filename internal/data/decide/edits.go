package decide

import (
	"cmp"

	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A record of at least this size gets an editor when a call comes to it a second time.
const editorBytes = 16 << 10

// openingCost is the work that an editor takes for each byte, in a record of many small fields.
const openingCost = 8

// tableSettings is what the operator has set for a table, as of the start of a batch.
type tableSettings struct {
	keepServer   record.KeepServer
	keepPrevious bool
	rules        *rules.Set // nil if there are none
}

func (l *Leader) settings(name record.Table) tableSettings {
	s := tableSettings{keepServer: l.keepServer(name), keepPrevious: l.KeepPrevious != nil && l.KeepPrevious(name)}
	if l.Rules != nil {
		s.rules = l.Rules(name)
	}
	return s
}

// touch is a record that a call has changed, and how it was before.
type touch struct {
	table       *tableDraft
	now         *recordDraft
	before      recordState
	tracked     bool         // it had a draft before
	edit        int          // the first that changed it
	speculation *speculation // of that edit
}

// apply evaluates one edit, and changes its record's draft. If the edit fails it returns why, and nothing has changed.
func (r *run) apply(i int) (failure record.Result, err error) {
	e := r.u.edits[i]
	if r.u.erased[i] {
		r.tellErased(i)
	}
	if rejection := r.u.rejections[i]; r.repeated[i] || r.call.kept[i] || rejection == skipped {
		return failure, nil
	} else if rejection != nil {
		return record.Result{Rejection: rejection}, nil
	}
	r.held += r.u.markBytes(i)
	margin := r.u.margin
	if r.held > maxEffectBytes-margin || !r.receiptHasRoom() || r.readBytes > maxReadBytes-margin || r.work > maxWorkBytes-int64(margin) {
		return failure, errOverLimit
	}
	t, err := r.table(record.Table{Region: r.u.Upload.Region, Type: e.Type})
	if err != nil {
		return failure, err
	}
	strayed, err := r.strayed(t.Name, e)
	if strayed || err != nil {
		return r.movedAway(e, e.Followed.Origin, nil), err
	}
	if stranger, err := r.metStranger(t, i); stranger || err != nil {
		return r.withoutRecord(i), err
	}
	draft := t.records[e.Id]
	r.endSeries(draft)
	checksEach := t.rules != nil && len(r.u.calls) == 0
	if r.changing(draft) && draft.Size >= editorBytes && record.EditsFields(e) && !checksEach {
		failure = r.applyInEditor(t, draft, i)
	} else {
		r.settle(t, draft)
		failure, err = r.applyWhole(t, draft, i)
	}
	// The records as they were take as much again.
	if err == nil && !r.u.records.cover(2*(r.u.heldBefore+r.held)) {
		err = errNoMemory
	}
	return failure, err
}

// changing reports whether the call under way has changed the record of this draft, which may be nil.
func (r *run) changing(draft *recordDraft) bool {
	return draft != nil && draft.position == r.Entry.Position
}

// read returns the record that an edit names, and the edit's speculation if that still holds.
func (r *run) read(t *tableDraft, draft *recordDraft, i int) (current recordState, _ *speculation, err error) {
	if draft != nil {
		return draft.recordState, nil, nil
	}
	speculated := r.u.prepared[i].speculation
	current.group = r.confirm(t, r.u.edits[i].Id, speculated)
	if current.group != nil {
		current.Current = speculated.before
		return current, speculated, nil
	}
	var where *store.Location
	if r.located != nil {
		where = r.located[i]
	}
	current, err = r.find(t, r.u, i, where)
	return current, nil, err
}

func (r *run) applyWhole(t *tableDraft, draft *recordDraft, i int) (failure record.Result, _ error) {
	e := r.u.edits[i]
	current, speculated, err := r.read(t, draft, i)
	if err != nil {
		return failure, err
	}
	if current.movedTo != "" && r.u.step == nil && e.Import == nil {
		return r.movedAway(r.u.whole(i), current.movedTo, r.u.prepared[i].body), nil
	}
	r.readBytes += len(current.Body)
	r.work += int64(len(current.Body))
	if len(current.Body) >= editorBytes {
		r.work += int64(record.ComparisonCost(current.Body, r.u.whole(i)))
	}
	result, after := r.outcome(i, current, t.keepServer, speculated)
	if result.Failed() {
		return result, nil
	}
	if r.inCompany && !current.Exists() && !r.changing(draft) && presumesRecord(e) {
		return record.Result{Conflicts: []*pb.Conflict{{Code: record.ConflictDeleted}}}, nil
	}
	if e.Op == pb.Edit_MOVE {
		r.beginMove(r.u.whole(i), current.Key, t.keepServer)
		return failure, nil
	}
	if c := r.u.unseen(i, current.Record); c != nil && after.Hash != current.Hash {
		return record.Result{Conflicts: []*pb.Conflict{c}}, nil
	}
	if len(r.u.calls) == 0 && after.Hash != current.Hash {
		failure.Rejection = r.checkRules(t, current.Record, after.Record)
		if failure.Rejection != nil {
			return failure, nil
		}
	}
	r.meet(i, result.Conflicts)

	next := recordState{ID: e.Id, Current: after, group: current.group}
	switch {
	case !next.Exists():
		next.group, next.movedTo = nil, cmp.Or(current.movedTo, e.MovedTo)
	case next.Key != current.Key:
		next.group = r.group(t, t.GroupAt(next.Key))
	}
	// A blind writer's edit counts against the limits whether or not the record had its values already.
	if next.Hash == current.Hash && next.movedTo == current.movedTo && !(next.Exists() && r.u.blind(e.Type)) {
		return failure, nil
	}
	if r.changing(draft) {
		r.held -= current.Size
	} else {
		tracked := draft != nil
		if !tracked {
			draft = r.draft(t, e.Id, len(r.u.edits)-i)
		}
		r.touched = append(r.touched, touch{t, draft, current, tracked, i, speculated})
		if t.keepPrevious {
			r.held += current.Size
		} else {
			r.held += max(current.Size-next.Size, 0)
		}
	}
	r.held += next.Size
	*draft = recordDraft{next, r.Entry.Position}
	return failure, nil
}

// presumesRecord reports whether an edit is a delete whose writer has not said that there was no record.
// Alone it has nothing to do if the record is gone, but a call's other edits may rest on it.
func presumesRecord(e *pb.Edit) bool {
	return e.Op == pb.Edit_DELETE && e.RequireHash == nil && (e.SeenHash == nil || *e.SeenHash != 0)
}

// movedAway is the failure of an edit whose record has moved. body is a put's, if that was prepared. A call's writer has its edits,
// and may send them to the new region, so the server keeps nothing of them.
func (r *run) movedAway(e *pb.Edit, to string, body record.Body) record.Result {
	c := &pb.Conflict{Code: record.ConflictMoved, MovedTo: to}
	if len(r.u.calls) == 0 {
		creates := e.RequireHash != nil && *e.RequireHash == 0
		c.Lost, c.LostPlace, c.Replaces = fieldsOf(e, body), e.Place, replaces(e) && !creates
	}
	return record.Result{Conflicts: []*pb.Conflict{c}}
}

// fieldsOf returns an edit's fields, which decoding may have made into a body.
func fieldsOf(e *pb.Edit, body record.Body) []*pb.Field {
	fields := e.Fields
	for f := range body.Fields() {
		fields = append(fields, f.Proto())
	}
	return fields
}

func (r *run) applyInEditor(t *tableDraft, draft *recordDraft, i int) (failure record.Result) {
	e, editor := r.u.whole(i), r.editors[draft]
	if editor == nil {
		editor = record.NewEditor(draft.Record)
		put(&r.editors, draft, editor)
		r.readBytes += draft.Size
		r.work += openingCost * int64(draft.Size)
	}
	r.work += int64(editor.ComparisonCost(e))
	before := editor.Size()
	result := editor.Apply(e, r.policy(i, t.keepServer))
	if result.Failed() {
		return result
	}
	r.meet(i, result.Conflicts)
	r.held += editor.Size() - before
	return failure
}

// settle brings a draft up to date with its editor, if it has one.
func (r *run) settle(t *tableDraft, draft *recordDraft) {
	if editor := r.editors[draft]; editor != nil {
		delete(r.editors, draft)
		draft.Current = store.CurrentOf(editor.Record())
		draft.group = r.group(t, t.GroupAt(draft.Key))
	}
}

func (r *run) settleAll() {
	for i := 0; i < len(r.touched) && len(r.editors) > 0; i++ {
		r.settle(r.touched[i].table, r.touched[i].now)
	}
}

// logChanges adds a version to each group that the call has changed.
func (r *run) logChanges(call uint32) {
	creating := r.beginCreates(call)
	for i := range r.touched {
		t, before, after := r.touched[i].table, &r.touched[i].before, r.touched[i].now
		if before.Key != after.Key || before.movedTo != after.movedTo {
			r.Entry.SetLocation(t.Name, after.ID, store.Location{Exists: after.Exists(), Place: after.Key.Place(), MovedTo: after.movedTo})
		}
		if before.Hash == after.Hash {
			continue
		}
		if !after.Exists() && after.movedTo == "" {
			r.setTombstone(t.Name, after.ID)
		}
		if !before.Exists() {
			r.noteCreated(t.Name, r.u.edits[r.touched[i].edit])
		}
		r.receipt.Changed++
		var update record.Update
		if after.Exists() {
			update = r.touched[i].update()
		}
		r.noteInHistory(&r.touched[i], call, appendedAt(before.Body, update))
		r.number(&r.touched[i], creating && update.Op == record.Put)
		if before.Exists() {
			before.group.head.Remove(before.Current)
			r.noteDropped(t.Name, after.ID, before.Body, after.Body)
			if before.group != after.group {
				r.emit(before.group, record.Update{Op: record.Delete, ID: after.ID})
			}
		}
		if after.Exists() {
			after.group.head.Add(after.Current)
			r.emit(after.group, update)
			if before.Exists() && before.group != after.group {
				before.group.crossed, after.group.crossed = before.group.nextVersion(), after.group.nextVersion()
			}
		}
	}
	for _, g := range r.logged {
		version := store.Logged{Type: g.table.Name.Type, Group: g.stored.ID, Version: g.nextVersion(), Call: call}
		g.ends = append(g.ends, len(g.updates))
		r.applied.Versions = append(r.applied.Versions, version)
	}
}

func (r *run) emit(g *groupDraft, update record.Update) {
	if g.position != r.Entry.Position {
		g.position, r.logged = r.Entry.Position, append(r.logged, g)
	}
	r.unpacked += update.Size()
	g.updates = append(g.updates, update)
}

// noteInHistory keeps what the feed tells of a change and the group's log does not.
func (r *run) noteInHistory(t *touch, call uint32, appendedAt map[string]uint32) {
	before, after := &t.before, t.now
	if !t.table.keepPrevious && after.movedTo == "" && r.u.step == nil && appendedAt == nil {
		return
	}
	note := &pb.History_Record{Call: call, Type: t.table.Name.Type, Id: after.ID, MovedTo: after.movedTo, AppendedAt: appendedAt}
	if step := r.u.step; step != nil {
		note.MovedFrom, note.Revision, note.Departure = step.from, step.revision, step.departure
		r.Entry.LogBytes += uint64(len(step.departure)) // so that the log's limit bounds these too
	}
	if t.table.keepPrevious {
		note.Created = !before.Exists()
		if before.Exists() {
			note.Previous = append([]byte{}, after.Body.Diff(before.Body)...)
		}
		if before.Exists() && before.Key != after.Key {
			note.PreviousPlace = new(before.Key.Place())
		}
	}
	r.applied.Records = append(r.applied.Records, note)
}

// outcome returns what an edit makes of a record, from its speculation if there is one.
func (r *run) outcome(edit int, current recordState, keep record.KeepServer, speculated *speculation) (result record.Result, _ store.Current) {
	switch {
	case r.u.edits[edit].Import != nil:
		result = r.importRow(edit, current)
		if e := r.u.edits[edit]; r.u.blind(e.Type) && current.Exists() {
			size := result.Record.Size()
			if result.Rejection.GetCode() == record.CodeTooLarge {
				size = record.MaxSize + 1
			}
			result.Rejection = cmp.Or(r.u.policy(e, nil).CheckSize(size), result.Rejection)
		}
	case r.counted[edit] != nil:
		result = r.policy(edit, keep).Evaluate(current.Record, r.u.whole(edit))
	case speculated != nil && speculated.evaluated:
		return record.Result{Record: speculated.after.Record}, speculated.after
	default:
		result = r.u.evaluate(edit, current.Record, keep)
	}
	if result.Failed() {
		return result, store.Current{}
	}
	return result, store.CurrentOf(result.Record)
}

func (t *touch) update() record.Update {
	if t.speculation != nil && t.speculation.evaluated && t.speculation.after.Hash == t.now.Hash {
		return t.speculation.update
	}
	return shortestUpdate(t.before.Record, t.now.Record, nil)
}
