package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tablet's requests apply in the order in which they are queued, so one whose value comes late cannot stand ahead of later ones.
// It is made only if its field has no value that is newer than its call. Otherwise a conflict keeps its value.

// LateRequest is a patch of one field of a record that PostgreSQL owns, whose value is still to come.
type LateRequest struct {
	name      device.RecordName
	field     string
	overtaken bool     // the app has since set the field, or deleted the record
	older     []uint64 // the values that it may replace: the field's at its call, those beneath that, and those of earlier late requests
}

// valueMark is a fingerprint by which null is no value, since PostgreSQL gives every column of a new row.
func valueMark(f record.Field) uint64 {
	if record.SameValue(f, record.Field{Value: []byte("null")}) {
		return 0
	}
	return f.Fingerprint()
}

// BeginLateRequest notes what the app sees. EndLateRequest must follow.
func (s *Store) BeginLateRequest(name device.RecordName, field string) (*LateRequest, error) {
	l := &LateRequest{name: name, field: field}
	return l, s.read(func(t *tx) {
		l.older = []uint64{valueMark(t.shown(name).Body.Get(field)), valueMark(t.inCopy(name).record().Body.Get(field))}
		patch := &pb.Edit{Op: pb.Edit_PATCH, Type: name.Type, Id: name.ID, Fields: []*pb.Field{{Name: field}}}
		for _, change := range t.changesBeneath(&editRow{Edit: Edit{name.Region, patch}})[field] { // their requests may yet fail
			l.older = append(l.older, valueMark(change.before))
		}
		s.lateRequests = append(s.lateRequests, l)
	})
}

// EndLateRequest forgets one.
func (s *Store) EndLateRequest(l *LateRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lateRequests = slices.DeleteFunc(s.lateRequests, func(other *LateRequest) bool { return other == l })
}

// overtakeLateRequests is for the edits that values cannot tell, such as one that clears a field which was empty.
func (t *tx) overtakeLateRequests(edits []Edit) {
	for _, l := range t.lateRequests {
		l.overtaken = l.overtaken || t.err == nil && slices.ContainsFunc(edits, func(e Edit) bool {
			return e.name() == l.name && (e.Op == pb.Edit_DELETE || e.Op == pb.Edit_PATCH && fieldOf(e.Edit, l.field) != nil)
		})
	}
}

// CompleteRequest is ApplyWith for its patch.
func (s *Store) CompleteRequest(ticket Ticket, user string, l *LateRequest, patch Edit) error {
	return s.write(durable|grows, func(t *tx) {
		now := t.shown(l.name)
		if held := valueMark(now.Body.Get(l.field)); l.overtaken || now.Exists() && !slices.Contains(l.older, held) && held != fingerprintOf(patch.Fields[0]) {
			t.keepTicket(ticket)
			w, kept := t.newWriter(user), &pb.Conflict{Code: record.ConflictKeptServer, Lost: patch.Fields}
			t.newVerdicts().addProblem(&editRow{Edit: patch, call: w.next, author: w.author}, &pb.Outcome{Conflict: kept}, false)
			return
		}
		t.applyWith(ticket, user, []Edit{patch}, nil, nil)
		t.committed = func() {
			for _, later := range s.lateRequests[slices.Index(s.lateRequests, l)+1:] {
				if later.name == l.name && later.field == l.field {
					later.older = append(later.older, fingerprintOf(patch.Fields[0]))
				}
			}
		}
	})
}
