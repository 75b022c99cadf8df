package sqlstore

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// A download may change a record between the app's read and its edit. This file has package versions review each edit for that.

type scopeKey struct{}

// Within returns a context for a query that reads no more than a scope. With nil its results do not reach the app.
func Within(ctx context.Context, scope *versions.Scope) context.Context {
	return context.WithValue(ctx, scopeKey{}, scope)
}

// noteRead comes before a query takes its snapshot, and after.
func (s *Store) noteRead(ctx context.Context) {
	if scope, narrowed := ctx.Value(scopeKey{}).(*versions.Scope); !narrowed || scope != nil {
		s.reads.Note(*cmp.Or(scope, new(versions.Scope)))
	}
}

// Sources has the versions that edits name.
type Sources map[*pb.Edit]*versions.Version

// shownRecord is a versions.Shown.
type shownRecord struct{ *editing }

func (r shownRecord) Key() record.Key               { return r.key() }
func (r shownRecord) Get(field string) record.Field { return r.fields().Get(field) }
func (r shownRecord) Record() record.Record         { return r.record() }

// review returns the verdict on an edit of a record that shows like this. It keeps what a put may have meant, and does not set, in a problem.
func (w *writer) review(made Edit, now *editing) versions.Verdict {
	name, e := made.name(), w.rebased(made, now)
	author := w.authorOf(name)
	author.From = w.sources[made.Edit]
	if author.Call == nil {
		author.Start = now.record()
	}
	verdict := w.withSources(author.Author, name, now).Review(e.Edit, shownRecord{now})
	author.Call = append(author.Call, e.Edit)
	w.raise(e, verdict.Kept)
	w.raise(e, verdict.Replaced)
	if e.Op == pb.Edit_PUT && verdict.Edit == e.Edit && !verdict.SawNone { // the app knows the record now, as if it had read it
		w.reads.Note(versions.Scope(name))
		if author.Read.First == 0 { // its next put may be a form's, or may mean all its values again
			w.reads.Add(versions.Scope(name), versions.Onward(w.reads.Now()))
		}
	}
	return verdict
}

// raise stores a conflict, if there is one, that only the tablet has with an edit of the open call.
func (w *writer) raise(e Edit, c *pb.Conflict) {
	if c != nil {
		w.newVerdicts().addProblem(&editRow{Edit: e, call: cmp.Or(w.call, w.next), author: w.author}, &pb.Outcome{Conflict: c}, false)
	}
}

// recordAuthor is what a writer knows of the app for one record.
type recordAuthor struct {
	versions.Author
	source device.RecordName // that has the record's past
}

func (w *writer) authorOf(name device.RecordName) *recordAuthor {
	if known := w.authors[name]; known != nil {
		return known
	}
	// A record that the store is moving here has its past where it comes from, and edits along the way.
	source, before, regions := name, w.next, []string{name.Region}
	for {
		arrivals := w.edits(ofRecord+" AND "+mayReplace+" AND op = ? AND number < ?", source, int(opArrival), before)
		if rows := w.copies(source); len(arrivals) == 0 || len(rows) > 0 && arrivals[len(arrivals)-1].heldBy(rows[0].group) {
			break
		}
		last := arrivals[len(arrivals)-1]
		source, before = w.sourceOfArrival(last), last.number
		if !slices.Contains(regions, source.Region) {
			regions = append(regions, source.Region)
		}
	}
	downloaded := w.inCopy(source).record()
	author := versions.Author{Read: w.reads.Of(versions.Scope(name)), Past: w.past(source, downloaded.Key)}
	if w.author != Undecided {
		author.User = xxhash.Sum64String(w.lastingIDs()(w.author))
	}
	if downloaded.Exists() && w.hides(name, downloaded.Key) { // it may have left the needs behind a form
		author.Unneeded, author.Past = true, append(author.Past, versions.OfRemoved(w.reads.Now()+1)...)
	} else if !downloaded.Exists() {
		author.Unneeded = w.droppedAt(source) != 0
	}
	author.Resolves = len(w.resolved[name]) > 0
	if slices.Contains(w.resolved[name], record.ConflictOverwrote) { // its problem has shown the app the record as of its own edit
		author.Read = versions.Span{First: 1, Last: w.reads.Now()}
	}
	author.Queued = func() (_ record.Record, drafts []*pb.Edit) {
		for _, e := range w.historyIn(name, regions, isShown+" AND "+isMade).rows {
			if e.Op == pb.Edit_MOVE && e.MovedTo == name.Region { // it brings the record here
				drafts = append(drafts, &pb.Edit{Op: pb.Edit_PATCH, Place: e.Place})
			} else if rows := w.copies(e.name()); len(rows) == 0 || !e.heldBy(rows[0].group) {
				drafts = append(drafts, e.Edit.Edit)
			}
		}
		for _, e := range w.lackedBy(name, downloaded) {
			drafts = append(drafts, e.Edit)
		}
		return downloaded, drafts
	}
	w.authors[name] = &recordAuthor{author, source}
	return w.authors[name]
}

// rejectForStranger makes problems of an Apply's edits, and reports that, if one may have been made from an earlier holder of its id.
func (w *writer) rejectForStranger(edits []Edit) bool {
	met := map[device.RecordName]bool{}
	for _, e := range edits {
		if w.mayMeetStranger(e) {
			met[e.name()] = true
		}
	}
	if len(met) == 0 {
		return false
	}
	v := w.newVerdicts()
	w.beginCall()
	for _, e := range edits {
		outcome := &pb.Outcome{Rejection: &pb.Error{Code: record.CodeAborted}}
		if met[e.name()] {
			outcome = &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictDeleted, Lost: e.Fields, LostPlace: e.Place}}
		}
		row := &editRow{Edit: e, key: record.MakeKey(e.GetPlace(), e.Id)}
		w.fail(validate(e))
		w.insert(row) // so that no later call has its number
		w.deleteEdit(row)
		v.addProblem(row, outcome, false)
	}
	return true
}

func (w *writer) mayMeetStranger(e Edit) bool {
	author := w.authorOf(e.name()).Author
	author.From = w.sources[e.Edit]
	return !author.Resolves && author.MayMeetStranger(e.Edit, func() record.Record { return w.visible(e.name()) })
}

func (t *tx) visible(name device.RecordName) record.Record {
	if r := t.shown(name); r.Exists() && !t.hides(name, r.Key) {
		return r
	}
	return record.Record{}
}

// noteEdited tells the other users of a shared store what an Apply has done; see versions/users.go.
func (w *writer) noteEdited() {
	if !w.hasHadOtherUser(w.user) {
		return
	}
	for name, author := range w.authors {
		if author.Call != nil {
			w.changePast(author.source, func(past versions.Past) versions.Past { return author.Edited(past, w.shown(name), w.tick()) })
		}
	}
}

// withSources allows for a form that has shown the record in a region from which another writer has since moved it.
func (w *writer) withSources(author versions.Author, name device.RecordName, now *editing) versions.Author {
	if author.From != nil || !now.exists() {
		return author
	}
	for _, source := range w.removedNamesakes(name) {
		if read := w.reads.Of(versions.Scope(source)); read.First != 0 {
			author.Read, author.Past = author.Read.With(read), author.Past.Behind(w.past(source, ""))
		}
	}
	return author
}

// baseAsSeen returns a new base for an edit with this verdict, or nil if it has to be frozen.
func (w *writer) baseAsSeen(name device.RecordName, verdict versions.Verdict) *base {
	if !w.record(name).exists() {
		return &base{Record: verdict.Seen(record.Record{})}
	}
	b, _ := w.seen(name)
	if b == nil || !b.Exists() && verdict.Differs() {
		return nil
	}
	b = b.beneathAlso(w.edits("base = ?", b.number))
	b.Record = verdict.Seen(b.Record)
	return b
}

// noteUndone is for an edit that leaves the queue unsaved.
func (v *verdicts) noteUndone(e *editRow, parked bool) {
	if moved := (record.Record{Key: e.key, Body: e.moving}); e.Op == opArrival && v.answered.Upload != nil && v.inCopy(e.name()).key() == "" {
		// The server has refused the move, and a form may show its record in the target.
		v.changePast(e.name(), func(past versions.Past) versions.Past {
			return past.After(versions.Download{Before: moved, Expected: moved}, v.tick())
		})
		return
	}
	for _, undone := range append(v.requestedEdits(e), e) {
		if name := undone.name(); name.Type != request.Type && (v.removed[name] == nil || undone.Op == pb.Edit_PUT) {
			v.changePast(name, func(past versions.Past) versions.Past {
				past = past.Undone(undone.Op == pb.Edit_PUT && v.inCopy(name).key() == "")
				if undone.Op == pb.Edit_PUT && undone.RequireHash != nil && !parked {
					past = past.Disowned(v.tick())
				}
				return past
			})
		}
	}
}

// noteResolved is for problems that the app is about to dismiss. It returns the codes of their conflicts, by record.
func (t *tx) noteResolved(numbers []int64) map[device.RecordName][]string {
	resolved := map[device.RecordName][]string{}
	if len(numbers) == 0 {
		return resolved
	}
	for _, p := range t.problemsWhere("number IN (SELECT value FROM json_each(?))", asJSON{numbers}) {
		var unapplied *pb.Edit
		name, conflict, tell := p.Edit.name(), p.Outcome.Conflict, versions.Past.Told
		resolved[name] = append(resolved[name], conflict.GetCode())
		switch {
		case conflict.GetCode() == record.ConflictOverwrote:
		case conflict.GetCode() == record.ConflictKeptServer, conflict.GetCode() == record.ConflictRemoved:
			unapplied = &pb.Edit{Op: pb.Edit_PATCH, Fields: conflict.Lost, Place: conflict.LostPlace}
			if p.epoch == 0 {
				tell = versions.Past.Warned
			}
		case record.Aborts(conflict.GetCode()):
			unapplied = &pb.Edit{Op: pb.Edit_DELETE}
		case !p.Parked && slices.Contains(t.requestedTypes(), p.Edit.Type): // only PostgreSQL knows whether it was for a conflict
			draft, _ := t.keptDraft(p)
			unapplied = draft.Edit
		}
		if unapplied != nil {
			t.changePast(name, func(past versions.Past) versions.Past { return tell(past, p.Number, unapplied) })
		}
	}
	return resolved
}
