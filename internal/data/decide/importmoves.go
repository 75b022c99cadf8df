package decide

import (
	"slices"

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

// rowOf returns the upload of the row for which an import moves a record.
func rowOf(m *pb.Move) *Upload {
	s := m.Submission
	return Decode(&pb.Submission{
		Device: s.Device, Machine: s.Machine, User: s.User, Claims: s.Claims,
		Upload: &pb.Upload{Region: m.Target, Types: []string{m.Type}, Content: m.Asked.Row},
	})
}

// FilesOfRow returns the references that a move's row adds to those which the record brings.
func FilesOfRow(a *pb.Arrival) []*pb.FileUse {
	if !a.Move.Asked.GetAppliesRow() {
		return nil
	}
	brought := slices.Collect(record.Body(a.Body).Files())
	uses := slices.DeleteFunc(rowOf(a.Move).files(false), func(use *pb.FileUse) bool { return slices.Contains(brought, use.Hash) })
	for _, use := range uses {
		use.Id = a.Move.Id // the row applies to that record, however it spells the id
	}
	return uses
}

// tryRow changes nothing. It returns the rejection of a move's row, or else whether that is to apply together with the arrival.
// The rules then see the two as one change. Otherwise the importer sends the row when the move has ended.
func (b *Batch) tryRow(a *pb.Arrival, last *merge.Imprint) (together bool, _ *pb.Error, _ error) {
	m := a.Move
	if len(m.Asked.GetRow()) == 0 {
		return false, nil, nil
	}
	u := rowOf(m)
	switch {
	case u.refusal != nil:
		return false, wire.RefusalFor(u.refusal).Proto(), nil
	case len(u.edits) != 1 || u.edits[0].Import == nil || u.rejections[0] == skipped:
		return false, errNoRow, nil
	case u.rejections[0] != nil:
		return false, u.rejections[0], nil
	}
	t, err := b.table(record.Table{Region: m.Target, Type: m.Type})
	if err != nil {
		return false, nil, err
	}
	u.edits[0].Id, u.prepared[0].lastImport = m.Id, last
	r, arrived := run{Batch: b, u: u}, record.Record{Key: record.MakeKey(m.Place, m.Id), Body: a.Body}
	result := r.importRow(0, recordState{ID: m.Id, Current: store.CurrentOf(arrived)})
	if result.Failed() {
		return false, result.Rejection, nil
	}
	// Without its writer's scopes, which 0.5.0 did not keep in a move, the row's references would give no right to their files.
	together = m.Asked.AppliesRow && len(m.Submission.ReadScopes) > 0
	if together {
		r.u = putOf(a)
	} else if result.Record.Hash() == arrived.Hash() {
		return false, nil, nil
	}
	return together, r.checkRules(t, arrived, result.Record), nil
}

// applyRow follows the arrival, and returns the row's receipt for the verdict. That is nil if the row has to wait after all.
func (b *Batch) applyRow(m *pb.Move) (*pb.Receipt, error) {
	u := rowOf(m)
	u.edits[0].Id, u.edits[0].Import.ComposedId, u.Promised = m.Id, "", true
	receipt, err := b.Upload(u)
	if err != nil || receipt.Error != nil {
		return nil, err
	}
	bare := &pb.Receipt{Changed: receipt.Changed, Kept: receipt.Kept} // a verdict stays for good
	for _, o := range receipt.Outcomes {
		if o.Rejection != nil {
			return nil, nil
		}
		bare.Outcomes = append(bare.Outcomes, &pb.Outcome{Conflict: &pb.Conflict{Code: o.Conflict.Code}})
	}
	return bare, nil
}
