package versions

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// Author is what is known of the app that edits a record.
type Author struct {
	From  *Version // that the edit names, or nil
	User  uint64   // a hash of the name, or 0 if that is not known
	Read  Span
	Past  Past
	Start record.Record // as it was shown when the call began
	Call  []*pb.Edit    // its earlier edits of the record in the same call, which it knows of whatever version it names
	// Unneeded says that the record has been held, and is outside the needs now.
	Unneeded bool
	// Resolves says that the edit comes with the resolution of a problem of its record.
	Resolves bool
	// Queued returns the record as it was downloaded, and the drafts that lie on it. It is called only if there is a doubt.
	Queued func() (record.Record, []*pb.Edit)
}

// Shown is a record as reads show it now.
type Shown interface {
	Key() record.Key
	Get(field string) record.Field
	Record() record.Record
}

// Verdict is how an edit is to be queued.
type Verdict struct {
	Edit *pb.Edit     // a put has the record's values in the fields that its author may not have meant to change
	Kept *pb.Conflict // its own values for those, unless it is certain that they were not meant
	// Replaced has values that the edit replaces with no conflict on the server, since the app has dismissed one with them. Its form may still lack them.
	Replaced *pb.Conflict
	SawNone  bool // its author saw no record
	// MayCreate says that a put which goes as a patch may have been meant for a new record, and so must not follow one that has moved.
	MayCreate bool
	Doubted   bool // a download may be news to its author, if only beneath the queued edits

	unseen []*pb.Field
	place  *string
}

// Differs reports whether the author saw another record than the one that is shown.
func (v Verdict) Differs() bool { return v.unseen != nil || v.place != nil }

// Seen returns the record that the author is to have seen in place of this one.
func (v Verdict) Seen(r record.Record) record.Record {
	if v.place != nil {
		r.Key = record.MakeKey(*v.place, v.Edit.Id)
	}
	if v.unseen != nil {
		r.Body = r.Body.Patched(record.MakeBody(v.unseen))
	}
	return r
}

type review struct {
	Author
	Verdict
	now   Shown
	queue *queue
}

// Review returns the verdict on a valid edit, as the app has made it.
func (a Author) Review(e *pb.Edit, now Shown) Verdict {
	r := &review{Author: a, Verdict: Verdict{Edit: e}, now: now}
	whole, exists := e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE, now.Key() != ""
	switch {
	case a.From == nil && (a.Read.First == 0 || a.Past.Latest() <= a.Read.First):
	case whole && (e.SeenHash == nil || e.RequireHash != nil): // it overwrites on purpose, or demands a new record
	case !exists && e.Op == pb.Edit_PUT && !slices.ContainsFunc(e.Require, func(f *pb.Field) bool { return f.Kind != pb.Field_ABSENT }):
		r.putOfNone()
	case !exists:
	case whole && r.sawNone():
		r.SawNone = true
	case e.Op == pb.Edit_PUT:
		r.put()
	case e.Op == pb.Edit_DELETE:
		r.delete()
	default:
		for _, field := range fieldsOf(e) {
			if field == place || !record.Accumulates(e) {
				r.claim(field, r.doubt(field, false), field)
			} else if r.printNow(field) == absent {
				r.claimRemoved(field)
			}
		}
	}
	return r.Verdict
}

func (r *review) printNow(field string) uint64 {
	if field == place || field == existence {
		return printOf(record.Record{Key: r.now.Key()}, field)
	}
	return r.now.Get(field).Fingerprint()
}

func (r *review) queued() *queue {
	if r.queue == nil {
		r.queue = newQueue(r.Queued())
	}
	return r.queue
}

// earlier returns the values of a field that the author may have seen, whoever has changed it since.
func (r *review) earlier(field string, creates bool) doubt {
	if r.From != nil {
		return doubt{values: []uint64{r.From.prints[field]}, only: true}
	}
	return r.Past.doubt(field, r.Read, creates)
}

// doubt is earlier for a field that another writer has changed since, and otherwise empty.
func (r *review) doubt(field string, creates bool) doubt {
	switch d := r.earlier(field, creates); {
	case !slices.ContainsFunc(d.values, func(v uint64) bool { return v != r.printNow(field) }):
	case slices.ContainsFunc(r.Edit.Require, func(f *pb.Field) bool { return f.Name == field }): // its condition names the value
	case r.From != nil && d.values[0] == printOf(r.Start, field):
	case field == existence && r.printNow(field) == absent:
		if !r.queued().removed && (r.From == nil || len(r.queued().edits) > 0 || r.Past.lastOfExistence().kind != removed) {
			return d
		}
	case r.queued().sets(field):
		r.Doubted = true
	case r.From != nil && (r.queued().hasGrown(field, d.values[0]) || r.Past.isOwn(field, d.values[0])):
	default:
		r.Doubted = true
		return d
	}
	return doubt{}
}

func (r *review) isTold(d doubt, about string) bool {
	return r.From == nil && r.Past.until(told, about) >= d.latest
}

// claim has the edit say that it saw an earlier value of a field, unless the app has been told of a conflict about that.
func (r *review) claim(field string, d doubt, about string) {
	switch {
	case len(d.values) == 0:
	case !r.isTold(d, about):
		r.see(field, d)
	case field == about && !repeats(r.Edit, field, r.now.Record()):
		r.replace(field)
	}
}

// claimRemoved has an add or an append say that it saw a field which has gone since. It destroys nothing, so a forgotten past
// is no reason, nor is a field that a restore has lost.
func (r *review) claimRemoved(field string) {
	d := r.doubt(field, false)
	lost := r.From == nil && r.Past.until(restored, every) >= d.latest
	if slices.ContainsFunc(d.values, func(v uint64) bool { return v != absent && v != unknown }) && !r.isTold(d, field) && !lost {
		r.see(field, d)
	}
}

// replace keeps a value that the edit is let replace because of a problem, unless the edit is the answer to that.
func (r *review) replace(field string) {
	if r.Resolves {
		return
	}
	r.Replaced = cmp.Or(r.Replaced, &pb.Conflict{Code: record.ConflictOverwrote})
	if field == place {
		r.Replaced.LostPlace = new(r.now.Key().Place())
		return
	}
	held := r.now.Get(field)
	r.Replaced.Lost = append(r.Replaced.Lost, &pb.Field{Name: field, Kind: held.Kind, Value: slices.Clone(held.Value)})
}

func (r *review) see(field string, d doubt) {
	switch {
	case field == place && r.From != nil && r.From.prints[existence] == present:
		r.place = &r.From.place
	case field == place:
		r.place = new(placeOtherThan(r.now.Key().Place(), r.Edit.GetPlace()))
	case d.only:
		r.unseen = append(r.unseen, placeholder(field, d.values[0]))
	default:
		r.unseen = append(r.unseen, placeholder(field, unknown))
	}
}

func (r *review) sawNone() bool {
	d := r.doubt(existence, true)
	return d.only && d.values[0] == absent && !r.isTold(d, existence) && len(r.queued().edits) == 0
}

func (r *review) put() {
	asked, now := r.Edit, r.now.Record()
	kept, restored := &pb.Conflict{Code: record.ConflictKeptServer}, record.Body(nil)
	// stays reports whether the field keeps its value, and whether the put's is then kept in a conflict.
	stays := func(field string, value uint64) (_, unsure bool) {
		if r.From != nil && r.From.prints[field] == value && !touches(r.Call, field) {
			return true, false
		}
		d, others := r.doubt(field, true), r.ofOtherUsers(field)
		switch isTold := r.isTold(d, field); {
		case slices.Contains(others.values, value) && !slices.Contains(d.values, value):
			if r.Past.until(warned, field) < others.latest {
				return true, !others.only
			}
			r.replace(field)
		case !slices.Contains(d.values, value) || isTold && r.Resolves:
			r.claim(field, d, field)
		case isTold || r.From == nil && r.Past.until(warned, field) >= d.latest: // the app insists, or has saved the same form again
			r.see(field, d)
		default:
			return true, !d.only
		}
		return false, false
	}
	var left []string
	for _, f := range now.Body.Changes(record.MakeBody(asked.Fields)) {
		if f.Name == request.MarksField {
			continue
		}
		if stays, unsure := stays(f.Name, printOfField(f)); stays {
			held := r.now.Get(f.Name)
			held.Name = []byte(f.Name)
			restored = restored.With(held)
			if unsure {
				kept.Lost = append(kept.Lost, f)
			}
			if touchesByName(r.queued().edits, f.Name) {
				left = append(left, f.Name)
			}
		}
	}
	if restored != nil {
		r.Edit = proto.CloneOf(asked)
		r.Edit.Fields = record.Body(nil).Changes(record.MakeBody(asked.Fields).Patched(restored))
		leave(r.Edit, left)
	}
	if asked.Place != nil && *asked.Place != now.Key.Place() {
		if stays, unsure := stays(place, printOfPlace(*asked.Place)); stays {
			r.Edit = proto.CloneOf(r.Edit)
			r.Edit.Place = nil
			if unsure {
				kept.LostPlace = asked.Place
			}
		}
	}
	if kept.Lost != nil || kept.LostPlace != nil {
		r.Kept = kept
	}
}

func (r *review) delete() {
	for _, field := range r.fields(r.now.Record().Body) {
		r.claim(field, r.doubt(field, false), existence)
	}
}

// putOfNone makes a put one of the record that its author may have seen, so that it does not undo another writer's delete or move.
func (r *review) putOfNone() {
	existed := r.doubt(existence, false)
	if !slices.Contains(existed.values, present) || r.isTold(existed, existence) {
		if r.From != nil && r.From.place != "" && r.Edit.Place == nil && len(r.Call) == 0 { // the store itself has removed it from there
			r.Edit = proto.CloneOf(r.Edit)
			r.Edit.Place = &r.From.place
		}
		return
	}
	if r.From == nil && r.Unneeded && !r.Past.EndsRemoved() { // it merges like a create, but needs a record to merge with
		r.place = new(r.Edit.GetPlace())
		return
	}
	r.MayCreate = r.From == nil
	asked := record.Record{Key: record.MakeKey(r.Edit.GetPlace(), r.Edit.Id), Body: record.MakeBody(r.Edit.Fields)}
	for _, field := range r.fields(asked.Body) {
		d := r.earlier(field, false)
		own, isOwn := r.queued().last[field]
		switch unchanged := slices.Equal(d.values, []uint64{printOf(asked, field)}); {
		case isOwn && r.From != nil && field != place && own != printOf(asked, field):
			r.see(field, doubt{values: []uint64{own}, only: true})
		case field == place && (unchanged || r.MayCreate && d.mayBe(printOf(asked, field))):
			r.place = new(asked.Key.Place())
		case r.MayCreate && field != place && d.mayBe(printOf(asked, field)): // should the record be back, a create must not change it without a conflict
			r.unseen = append(r.unseen, placeholder(field, unmeant))
		case r.MayCreate:
			r.see(field, doubt{})
		case unchanged:
			if f := asked.Body.Get(field); f.Kind != pb.Field_ABSENT {
				r.unseen = append(r.unseen, f.Proto())
			}
		default:
			r.see(field, d)
		}
	}
}

// fields returns the place, a body's fields, and all others that the author may have seen.
func (r *review) fields(body record.Body) []string {
	names := map[string]uint64{place: 0}
	for f := range body.Fields() {
		names[string(f.Name)] = 0
	}
	maps.Copy(names, cmp.Or(r.From, new(Version)).prints)
	for _, e := range r.Past {
		if r.From == nil && len(r.Past.doubt(e.field, r.Read, false).values) > 0 {
			names[e.field] = 0
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool {
		return name == existence || name == every || name == request.MarksField
	})
}
