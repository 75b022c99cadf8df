package versions

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// A user's draft may outlast another's turn at a shared tablet. A put that names no record must not set back what that one has changed.
// A value that its author has typed is no conflict, as with a version: the users of one tablet take turns, and are no rivals.

// Edited returns the past after one Apply of the author's, which has left this record.
func (a Author) Edited(p Past, after record.Record, when When) Past {
	if !after.Exists() {
		return p
	}
	fields, call := []string{place}, newQueue(a.Start, a.Call)
	for _, f := range after.Body.Changes(a.Start.Body) {
		fields = append(fields, f.Name)
	}
	if len(fields) > mostEvents/2 {
		return p.With(Forgotten, when)
	}
	for _, field := range fields {
		next := event{When: when, kind: userSet, field: field, was: printOf(a.Start, field), by: a.User}
		if field == request.MarksField || next.was == printOf(after, field) {
			continue
		}
		if field != place && !call.sets(field) && slices.ContainsFunc(a.Call, func(e *pb.Edit) bool { return record.Accumulates(e) && touchesByName([]*pb.Edit{e}, field) }) {
			next.kind = userGrown
		}
		// Nobody else can have read what lies between two edits of one user.
		if last := p.lastOfUsers(field); last >= 0 && p[last].by == a.User {
			next.kind, next.was = min(next.kind, p[last].kind), p[last].was
			p = slices.Delete(p, last, last+1)
		}
		p = p.with(next)
	}
	return p
}

func (p Past) lastOfUsers(field string) int {
	for i, e := range slices.Backward(p) {
		if e.kind >= userSet && e.field == field {
			return i
		}
	}
	return -1
}

// ofOtherUsers returns the values of a field that the author may have seen before another user changed it.
func (r *review) ofOtherUsers(field string) doubt {
	if r.From != nil || touches(r.Call, field) {
		return doubt{}
	}
	return r.Past.forUser(r.User).doubt(field, r.Read, true)
}

// forUser returns the users' edits as the past that one of them would have on a tablet of their own.
func (p Past) forUser(user uint64) (own Past) {
	for _, e := range p {
		switch {
		case e.kind < userSet:
			continue
		case e.by != user || user == 0:
			e.kind = replaced
		case e.kind == userSet:
			e.kind = set
		default:
			e.kind = grown
		}
		own = append(own, e)
	}
	return own
}
