package versions

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// queue is the store's own edits of a record that no download has brought yet. They are no rivals of a later one.
type queue struct {
	downloaded record.Record
	edits      []*pb.Edit
	set        map[string]bool
	removed    bool              // they end with a delete, or a move away
	last       map[string]uint64 // the fingerprints of the values that they set
}

func newQueue(downloaded record.Record, edits []*pb.Edit) *queue {
	q := &queue{downloaded: downloaded, edits: edits, set: map[string]bool{}, last: map[string]uint64{}}
	touched := map[string]bool{}
	for _, e := range edits {
		whole := replacesAll(e, downloaded.Exists())
		q.set[every], q.set[place] = q.set[every] || whole, q.set[place] || whole && !(downloaded.Exists() && keepsPlace(e))
		q.removed = e.Op == pb.Edit_DELETE || e.Op == pb.Edit_MOVE || q.removed && e.Op != pb.Edit_PUT
		for _, f := range e.Fields {
			if !record.Accumulates(e) {
				q.last[f.Name] = printOfField(f)
			}
		}
		for _, field := range fieldsOf(e) {
			q.set[field] = q.set[field] || (field == place || !record.Accumulates(e)) && (touched[field] || !repeats(e, field, downloaded))
			touched[field] = q.set[field] || field != place && record.Accumulates(e)
		}
	}
	return q
}

// sets reports whether the edits leave nothing of a field's downloaded value.
func (q *queue) sets(field string) bool { return q.set[every] && field != place || q.set[field] }

// hasGrown reports whether a field had this fingerprint before one of the adds and appends.
func (q *queue) hasGrown(field string, was uint64) bool {
	r := q.downloaded
	for _, e := range q.edits {
		if !record.Accumulates(e) || !slices.Contains(fieldsOf(e), field) {
			continue
		}
		if printOf(r, field) == was {
			return true
		}
		r = record.Evaluate(r, &pb.Edit{Op: e.Op, Id: e.Id, Fields: e.Fields}, nil).Record
	}
	return false
}

func touchesByName(edits []*pb.Edit, field string) bool {
	return slices.ContainsFunc(edits, func(e *pb.Edit) bool { return slices.Contains(fieldsOf(e), field) })
}

// touches reports whether any of some edits, as the app has made them, may change a field.
func touches(edits []*pb.Edit, field string) bool {
	return touchesByName(edits, field) || slices.ContainsFunc(edits, func(e *pb.Edit) bool { return e.Op == pb.Edit_PUT })
}
