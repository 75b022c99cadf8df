package sqlstore

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// handInsAtOnce bounds the calls that are read for one request.
const handInsAtOnce = 256

// knownToOffice reports whether the office has an edit's values, or is to be given them.
func knownToOffice(o *pb.Outcome) bool { return o.Listed || o.Conflict.GetId() != "" }

// failedMove is why a record is not in the region that later edits name.
type failedMove struct {
	source string // where the record has stayed, or has been taken from by others
	number int64
}

// sourceOf returns the region that leads to an edit's record. That is not its own if it was made behind a move that has failed.
func (v *verdicts) sourceOf(e *editRow) string {
	if m, found := v.unmoved[e.name()]; found && m.number < e.number && e.origin == "" {
		return m.source
	}
	return e.Region
}

// withSource returns an edit with the region that its record must have come from, so that no review gives it to another with that id.
func (v *verdicts) withSource(e *editRow, edit *pb.Edit) *pb.Edit {
	if source := v.sourceOf(e); source != e.Region {
		edit = proto.CloneOf(edit)
		edit.Followed = &pb.Followed{Origin: source} // without From, the leader checks the whole trail
	}
	return edit
}

// noteUnmoved is for each edit that fails, in order.
func (v *verdicts) noteUnmoved(e *editRow) {
	source := v.sourceOf(e)
	if source != e.Region && (e.Op == pb.Edit_MOVE || e.Op == pb.Edit_DELETE) { // later edits there mean a new record
		delete(v.unmoved, e.name())
	}
	if e.Op == pb.Edit_MOVE {
		v.unmoved[in(e.name(), e.MovedTo)] = failedMove{source, e.number}
	}
}

// regionFor returns where the office is to list a call. If all of its edits are withSource of one region, it makes them edits of that one.
func regionFor(edits []*pb.Edit, named string) string {
	source := ""
	for _, e := range edits {
		source = cmp.Or(source, e.Followed.GetOrigin())
		if source == "" || !proto.Equal(e.Followed, &pb.Followed{Origin: source}) {
			return named
		}
	}
	for _, e := range edits {
		e.Followed = nil
	}
	return cmp.Or(source, named)
}

// handIn keeps a call that is about to become a problem for the office, and reports whether it could. See device/handins.go.
func (v *verdicts) handIn(rows []*editRow) bool {
	first, list := rows[0], &pb.EditList{Nonce: rows[0].nonce}
	for _, e := range rows {
		if e.Op >= 0 {
			list.Edits = append(list.Edits, v.withSource(e, e.Edit.Edit)) // the draft, since a whole put would undo what others have changed
		}
	}
	region := regionFor(list.Edits, first.Region)
	if first.hops == hopsOfArrivedMove { // the office is given the move that the app made
		move := proto.CloneOf(first.Edit.Edit)
		move.Op, move.MovedTo, move.Followed = pb.Edit_MOVE, first.Region, nil
		region, list.Edits = first.origin, []*pb.Edit{move}
	}
	if len(list.Edits) == 0 || first.author == "" || first.author == Undecided || proto.Size(list) > maxCallBytes {
		return false
	}
	v.exec("REPLACE INTO hand_ins VALUES (?, ?, ?, ?, ?)", first.call, first.author, region, first.time.UnixMilli(), list)
	return true
}

// HandIns implements device.Store.
func (s *Store) HandIns(erasing bool, wanted func(device.HandIn) bool) (handIns []device.HandIn, err error) {
	err = s.read(func(t *tx) {
		for r := range t.rows("SELECT call, author, region, time_ms, edits FROM hand_ins ORDER BY call") {
			h := device.HandIn{ChainID: device.ChainID{Author: r.ColumnText(1), Region: r.ColumnText(2)}, Call: r.ColumnInt64(0), TimeMS: r.ColumnInt64(3)}
			if wanted(h) && len(handIns) < handInsAtOnce {
				h.List = new(pb.EditList)
				if decode(r.ColumnRawBlob(4), h.List) != nil {
					h.List.Reset() // it is damaged, so the server's refusal ends it
				}
				handIns = append(handIns, h)
			}
		}
		if erasing {
			handIns = append(handIns, slices.DeleteFunc(t.erasedWork(), func(h device.HandIn) bool { return !wanted(h) })...)
		}
	})
	return handIns, err
}

// EndHandIn implements device.Store.
func (s *Store) EndHandIn(h device.HandIn, listed bool) error {
	return s.write(lazy, func(t *tx) {
		if h.Problems == nil {
			t.exec("DELETE FROM hand_ins WHERE call = ?", h.Call)
		}
		if h.Problems == nil && !listed {
			t.noteUnlisted(h.Call)
		}
		for _, number := range h.Problems {
			for r := range t.rows("UPDATE problems SET parked = 1, outcome = ? WHERE number = ? RETURNING region, type", takenForErase, number) {
				t.touch(r.table(0))
			}
		}
	})
}

// noteUnlisted is for a call that the office has had no room for. Its problems are the only copy, so an erase has to hand them in.
func (t *tx) noteUnlisted(call int64) {
	outcomes := map[int64]*pb.Outcome{}
	for r := range t.rows("SELECT number, outcome FROM problems WHERE call = ?", call) {
		o := new(pb.Outcome)
		r.message(1, o)
		o.Listed, outcomes[r.ColumnInt64(0)] = false, o
	}
	for number, o := range outcomes {
		t.exec("UPDATE problems SET outcome = ? WHERE number = ?", o, number)
	}
}
