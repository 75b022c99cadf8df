package versions

import (
	"encoding/binary"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// Past is what has happened to a record's fields, oldest first.
type Past []event

type event struct {
	When
	kind  Kind
	field string
	was   uint64 // the fingerprint that it has replaced
	by    uint64 // for the last three kinds
}

// When dates an event.
type When struct {
	Moment Moment
	Listed int64 // the last problem that the app had been shown by then
}

// Kind is that of an event. The numbers are stored.
type Kind uint8

// The kinds. The exported ones happen to every field, and may happen to a whole range of records at once.
const (
	Arrived   Kind = iota + 1 // reads had not shown the record before
	Forgotten                 // anything may have been shown before
	replaced                  // by another writer
	set                       // by the store's own edit, so that nothing before it counts
	grown                     // by its own add or append
	undone                    // its own edit of the field has left the queue unsaved
	removed                   // it has deleted the record or moved it away, or its create has been undone
	told                      // the app has resolved a conflict with the events up to this moment
	warned                    // likewise, but the tablet alone had raised it, and so it has not met the other writer's value
	succeeded                 // another record has taken the id; see strangers.go
	disowned                  // the store's own create of a new record has failed, so that any record with the id is another
	restored                  // a download has brought it from a restored cluster
	sighted                   // the copy has lost the record, which had its id at the position was of the epoch by
	userSet                   // by one user of a shared store; see users.go
	userGrown                 // likewise, by adds or appends
)

func (k Kind) hasValue() bool { return k == replaced || k == grown || k >= sighted }

// A Past has at most so many events, and so many values of one field. Those before count as unknown, which can only cause a conflict.
const (
	mostEvents = 256
	mostValues = 8
)

// Latest returns the moment of the last event, or 0.
func (p Past) Latest() (latest Moment) {
	for _, e := range p {
		latest = max(latest, e.Moment)
	}
	return latest
}

// With returns the past with an event of every field.
func (p Past) With(kind Kind, when When) Past {
	return p.with(event{When: when, kind: kind, field: every})
}

// OfRemoved returns the past of a record of which nothing is known but that it had gone by some moment.
func OfRemoved(by Moment) Past {
	return Past{{When: When{Moment: by}, kind: replaced, field: existence, was: present}}.With(Forgotten, When{Moment: by})
}

func (p Past) with(next event) Past {
	var values []int
	p = slices.DeleteFunc(p, func(e event) bool {
		replaces := next.kind == set && (next.field == every || e.field == next.field) || e.field == next.field && e.kind == next.kind && e.kind >= undone
		return replaces && e.kind < userSet
	})
	p = append(p, next)
	for i, e := range p {
		if e.field == next.field && e.kind.hasValue() && (e.kind >= userSet) == (next.kind >= userSet) {
			values = append(values, i)
		}
	}
	if len(values) > mostValues {
		if second := &p[values[1]]; p[values[0]].kind == replaced {
			second.kind, second.was = replaced, unknown
		} else if second.kind >= userSet {
			second.by, second.was = 0, unknown
		}
		p = slices.Delete(p, values[0], values[0]+1)
	}
	if len(p) > mostEvents {
		p = append(Past{{When: When{p[:mostEvents/2].Latest(), p[mostEvents/2].Listed}, kind: Forgotten, field: every}}, p[mostEvents/2:]...)
	}
	return p
}

// Download is what a download has done to a record.
type Download struct {
	Before, After record.Record
	Own           []*pb.Edit    // the store's edits that only After includes
	Expected      record.Record // what those make of Before
	Restored      bool          // Before is of an earlier epoch
}

// After returns the past with a download's events.
func (p Past) After(d Download, when When) Past {
	note := func(kind Kind, field string, was uint64) {
		if field != request.MarksField {
			p = p.with(event{When: when, kind: kind, field: field, was: was})
		}
	}
	exists, counted := d.Before.Exists(), map[string]bool{}
	for _, e := range d.Own {
		switch {
		case e.Op == pb.Edit_MOVE: // the record takes its past along
			exists = false
			note(set, existence, absent)
			if e.Place != nil {
				note(set, place, absent)
			}
		case replacesAll(e, exists):
			var kept Past
			if exists && keepsPlace(e) {
				kept = p.ofPlace()
			}
			exists = e.Op == pb.Edit_PUT
			note(set, every, absent)
			p = append(p, kept...)
		case exists:
			for _, field := range fieldsOf(e) {
				if field != place && record.Accumulates(e) {
					if !counted[field] {
						note(grown, field, printOf(d.Before, field))
					}
				} else if counted[field] || !repeats(e, field, d.Before) {
					note(set, field, absent)
				} else {
					continue
				}
				counted[field] = true
			}
		}
	}
	if !d.Expected.Exists() {
		removes := func(e *pb.Edit) bool { return e.Op == pb.Edit_MOVE || e.Op == pb.Edit_DELETE }
		if len(d.Own) > 0 && !exists && (!d.After.Exists() || slices.ContainsFunc(d.Own, removes)) { // a record may arrive with the store's own patch in it
			note(removed, every, absent)
		}
		if d.After.Exists() {
			note(Arrived, every, absent)
		}
		return p
	}
	if d.Restored {
		note(restored, every, absent)
	}
	changes := d.After.Body.Changes(d.Expected.Body)
	if len(changes) > mostEvents/2 {
		changes = nil
		note(Forgotten, every, absent)
	}
	for _, f := range changes {
		note(replaced, f.Name, printOfField(f))
	}
	for _, field := range []string{place, existence} {
		if was := printOf(d.Expected, field); was != printOf(d.After, field) {
			note(replaced, field, was)
		}
	}
	return p
}

// MovedHere returns the past that a record has in the target of the store's own move, given the one in its source.
func (p Past) MovedHere(when When) Past {
	return p.with(event{When: when, kind: set, field: existence})
}

// NotRemoved returns the past after a restore has lost the store's own move or delete.
func (p Past) NotRemoved() Past {
	return slices.DeleteFunc(p, func(e event) bool { return e.kind == removed })
}

// Behind returns the past of a record that another writer may have moved here, with the one that it had in its source ahead of it.
func (p Past) Behind(source Past) Past {
	at := slices.IndexFunc(p, func(e event) bool { return e.kind == Arrived })
	if at < 0 || source.lastOfExistence().kind != replaced {
		return p
	}
	source = slices.DeleteFunc(slices.Clone(source), func(e event) bool { return e.kind >= undone })
	for i := range source { // the regions' downloads come in either order
		source[i].Moment = min(source[i].Moment, p[at].Moment)
	}
	return slices.Concat(p[:at], source, p[at:])
}

// replacesAll reports whether a draft leaves nothing of what its record was.
func replacesAll(e *pb.Edit, exists bool) bool {
	return e.Op == pb.Edit_DELETE || e.Op == pb.Edit_PUT && (!exists || e.SeenHash == nil)
}

func keepsPlace(e *pb.Edit) bool { return e.Op == pb.Edit_PUT && e.Place == nil }

// ofPlace returns the events that have left the place in doubt.
func (p Past) ofPlace() (events Past) {
	for _, e := range p {
		if e.kind == Forgotten {
			e.kind, e.field, e.was = replaced, place, unknown
		}
		if e.field == place && e.kind != set && e.kind < userSet {
			events = append(events, e)
		}
	}
	return events
}

// repeats reports whether an edit gives a field the value that it has. Another writer's value stays theirs then, since no conflict keeps it.
func repeats(e *pb.Edit, field string, r record.Record) bool {
	if field == place {
		return printOfPlace(e.GetPlace()) == printOf(r, place)
	}
	return slices.ContainsFunc(e.Fields, func(f *pb.Field) bool { return f.Name == field && printOfField(f) == printOf(r, field) })
}

// fieldsOf returns those that an edit names, with the place.
func fieldsOf(e *pb.Edit) (fields []string) {
	for _, f := range e.Fields {
		fields = append(fields, f.Name)
	}
	if e.Place != nil {
		fields = append(fields, place)
	}
	return fields
}

func printOfField(f *pb.Field) uint64 {
	return record.Field{Kind: f.Kind, Value: f.Value}.Fingerprint()
}

// Undone returns the past after one of the store's own edits has failed or was withdrawn. Reads have shown its values meanwhile.
func (p Past) Undone(created bool) Past {
	if created && p.lastOfExistence().kind != replaced { // or else it is another writer who has removed the record
		p = p.with(event{kind: removed, field: every})
	}
	return p.with(event{kind: undone, field: every})
}

// Told returns the past after the app has resolved a problem. It has then been told of the changes that have kept an edit from applying,
// as far as they had come when it was first shown the problem. Otherwise a retry without a version could never apply.
func (p Past) Told(problem int64, unapplied *pb.Edit) Past { return p.tell(told, problem, unapplied) }

// Warned is Told for a problem that the tablet has raised by itself. An edit can apply after that, but only with a conflict.
func (p Past) Warned(problem int64, unapplied *pb.Edit) Past {
	return p.tell(warned, problem, unapplied)
}

func (p Past) tell(kind Kind, problem int64, unapplied *pb.Edit) Past {
	until := slices.DeleteFunc(slices.Clone(p), func(e event) bool { return e.Listed >= problem }).Latest()
	fields := fieldsOf(unapplied)
	if unapplied.Op == pb.Edit_DELETE {
		fields = []string{existence}
	}
	for _, field := range fields {
		p = p.with(event{When: When{Moment: max(until, p.until(kind, field))}, kind: kind, field: field})
	}
	return p
}

func (p Past) until(kind Kind, field string) Moment {
	if at := slices.IndexFunc(p, func(e event) bool { return e.kind == kind && e.field == field }); at >= 0 {
		return p[at].Moment
	}
	return 0
}

// doubt is the earlier values of a field that an edit may have been made from, if others have changed it since.
type doubt struct {
	values []uint64
	only   bool   // there is one, and the app has read no later one
	latest Moment // of the changes
}

func (d doubt) mayBe(value uint64) bool {
	return slices.Contains(d.values, value) || slices.Contains(d.values, unknown)
}

// doubt counts the time before the record had arrived only for an edit that may create it, or if the store itself had removed one before.
func (p Past) doubt(field string, read Span, creates bool) (d doubt) {
	var from Moment
	var own []uint64 // that the store's adds have grown, which matter only if another writer's change follows
	wasRemoved := false
	for _, e := range p {
		wasRemoved = wasRemoved || e.kind == removed
		if wasRemoved && e.kind == Arrived && !creates && field != existence {
			e.kind, wasRemoved = Forgotten, false
		}
		if e.field == existence && e.was == present && from != e.Moment && field != existence {
			e.field, e.was = field, absent // a record has gone that lacked the field
		}
		if e.field != field && e.field != every || e.kind >= undone {
			continue
		}
		if e.kind == Forgotten {
			e.was = unknown
		}
		switch met := read.meets(from, e.Moment); {
		case e.kind == set:
			d, own, e.Moment = doubt{}, nil, 0 // the app knows that value without a read
		case e.kind == Arrived && !creates:
		case e.kind == grown && met:
			own = append(own, e.was)
		case e.kind != grown && (met || len(own) > 0 || len(d.values) > 0):
			if met {
				own = append(own, e.was)
			}
			d.values, d.latest, own = append(d.values, own...), e.Moment, nil
		}
		from = e.Moment
	}
	slices.Sort(d.values)
	d.values = slices.Compact(d.values)
	d.only = len(d.values) == 1 && len(own) == 0 && read.Last < from
	return d
}

// isOwn reports whether only the store's own edits have changed a field since it had this fingerprint.
func (p Past) isOwn(field string, was uint64) bool {
	hasUndone := slices.ContainsFunc(p, func(e event) bool { return e.kind == undone })
	for i, e := range slices.Backward(p) {
		switch {
		case e.field != field && e.field != every || e.kind >= undone:
		case e.kind == set || e.kind == grown && e.was == was:
			return true
		case e.kind == Arrived: // others may have changed a record that has been here before, while it was away
			return hasUndone && field != existence && p[:i].lastOfExistence().kind <= Arrived
		case e.kind != grown:
			return false
		}
	}
	return hasUndone
}

// lastOfExistence returns the last event that says whether there is a record.
func (p Past) lastOfExistence() event {
	for _, e := range slices.Backward(p) {
		if (e.field == every || e.field == existence) && e.kind != undone && e.kind < told {
			return e
		}
	}
	return event{}
}

// EndsRemoved reports whether the past knows that its record has gone.
func (p Past) EndsRemoved() bool {
	last := p.lastOfExistence()
	return last.kind == removed || last.kind == replaced
}

// Encode returns a past as it is stored. It ends with a byte that a page of zeros would not have.
func (p Past) Encode() (data []byte) {
	for _, e := range p {
		data = binary.AppendUvarint(binary.AppendUvarint(append(data, byte(e.kind)), uint64(e.Moment)), uint64(e.Listed))
		data = record.AppendBytes(data, e.field)
		if e.kind.hasValue() {
			data = binary.LittleEndian.AppendUint64(data, e.was)
		}
		if e.kind >= sighted {
			data = binary.LittleEndian.AppendUint64(data, e.by)
		}
	}
	return append(data, pastEnd)
}

const pastEnd = 0x7f

// DecodePast undoes Encode. What damage has made unreadable is forgotten as of now.
func DecodePast(data []byte, now Moment) (p Past) {
	s := record.NewScanner(data)
	for s.More() {
		kind := s.Uvarint()
		if kind == pastEnd && !s.More() {
			return p
		} else if kind == 0 {
			break
		}
		e := event{kind: Kind(kind), When: When{Moment(s.Uvarint()), int64(s.Uvarint())}, field: string(s.Bytes())}
		if e.kind.hasValue() {
			e.was = s.Uint64()
		}
		if e.kind >= sighted {
			e.by = s.Uint64()
		}
		p = append(p, e)
	}
	return Past{}.With(Forgotten, When{Moment: now})
}
