package decide

import (
	"github.com/grouplog/grouplog/internal/data/merge"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file has what a move's target does for imports.

// arrivingImprint returns the imprint that a record is to have in its target. It is that of the source,
// so that the next row is merged as it would be there.
func (b *Batch) arrivingImprint(a *pb.Arrival) (*merge.Imprint, error) {
	m := a.Move
	p, err := merge.ParseImprint(a.Imprint, m.Submission.Upload.Region)
	if err != nil {
		return nil, err
	}
	name := imprintName{record.Table{Region: m.Target, Type: m.Type}, m.Id}
	stored, err := b.Shard.Imprints(name.table, []string{m.Id})
	if err != nil {
		return nil, err
	}
	left, _ := merge.ParseImprint(b.newestImprint(name, stored), m.Target) // damage must not hold up the move, which replaces it
	return merge.Arrived(p, left, m.Target, m.ByImport), nil
}

// carryImprint gives a record that has arrived its arrivingImprint.
func (b *Batch) carryImprint(m *pb.Move, p *merge.Imprint) {
	b.setImprint(imprintName{record.Table{Region: m.Target, Type: m.Type}, m.Id}, p.Encode())
}

var errNoRow = &pb.Error{Code: record.CodeInvalid, Message: "a move's row must be one imported row of its type"}

// tryRow returns the rejection that the row for which an import moves a record would meet once that had arrived, or nil.
// It changes nothing: the row is sent when the move has ended.
func (b *Batch) tryRow(a *pb.Arrival, last *merge.Imprint) (*pb.Error, error) {
	m, s := a.Move, a.Move.Submission
	if len(m.Asked.GetRow()) == 0 {
		return nil, nil
	}
	u := Decode(&pb.Submission{
		Device: s.Device, Machine: s.Machine, User: s.User, Claims: s.Claims,
		Upload: &pb.Upload{Region: m.Target, Types: []string{m.Type}, Content: m.Asked.Row},
	})
	switch {
	case u.refusal != nil:
		return wire.RefusalFor(u.refusal).Proto(), nil
	case len(u.edits) != 1 || u.edits[0].Import == nil || u.rejections[0] == skipped:
		return errNoRow, nil
	case u.rejections[0] != nil:
		return u.rejections[0], nil
	}
	t, err := b.table(record.Table{Region: m.Target, Type: m.Type})
	if err != nil {
		return nil, err
	}
	u.edits[0].Id, u.prepared[0].lastImport = m.Id, last
	r, arrived := run{Batch: b, u: u}, record.Record{Key: record.MakeKey(m.Place, m.Id), Body: a.Body}
	result := r.importRow(0, recordState{ID: m.Id, Current: store.CurrentOf(arrived)})
	if result.Failed() || result.Record.Hash() == arrived.Hash() {
		return result.Rejection, nil
	}
	return r.checkRules(t, arrived, result.Record), nil
}
