package decide

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A move between regions is a two-phase commit, which the source's shard coordinates:
//
//  1. The source checks the edit, and lists the move. The record stays, and uploads that touch it wait (beginMove).
//  2. The target takes the record or refuses it, and keeps its verdict, so that it gives the same one however often it is asked (Arrive).
//  3. The source deletes the record or leaves it, and stores the upload's receipt (EndMove).
//
// Any leader of the source can repeat steps 2 and 3 from the list.

// maxMovesBytes bounds a shard's list of moves. It grows only while their targets cannot be reached.
const maxMovesBytes = 256 << 10

var errMoving = wire.Refuse(wire.CodeUnavailable, "a move to another region has not ended yet")

// movesDraft is the shard's moves as a batch leaves them.
type movesDraft struct {
	list            []*pb.Move
	loaded, changed bool
	verdicts        map[arrivalName]*pb.Verdict // given in this batch
	arrived         map[imprintName]bool        // likewise, the records taken in
}

type arrivalName struct {
	source string
	recordName
}

// moveStep marks the put or the delete that the server makes for a move.
type moveStep struct {
	from      string        // of the put
	original  record.Record // likewise
	revision  uint64        // of the delete
	departure []byte        // likewise, for the history
}

func (b *Batch) loadMoves() (err error) {
	if !b.moves.loaded {
		b.moves.list, err = b.Shard.Moves()
		b.moves.loaded = err == nil
	}
	return err
}

// moveOf returns the move that has locked a record, or nil.
func (b *Batch) moveOf(region string, name recordName) *pb.Move {
	for _, m := range b.moves.list {
		if m.Id == name.id && m.Type == name.typ && m.Submission.Upload.Region == region {
			return m
		}
	}
	return nil
}

// IsMove reports whether the upload asks for a move.
func (u *Upload) IsMove() bool {
	return len(u.edits) == 1 && u.edits[0].Op == pb.Edit_MOVE && !u.Upload.Surrender
}

// MoveTarget returns the region that an upload which IsMove names.
func (u *Upload) MoveTarget() string { return u.edits[0].MovedTo }

// MovedRecord returns the record that the upload would move, unless it is no move or has failed its checks.
func (u *Upload) MovedRecord() (_ record.Table, id string, moves bool) {
	if !u.IsMove() || u.rejections[0] != nil {
		return record.Table{}, "", false
	}
	return record.Table{Region: u.Upload.Region, Type: u.edits[0].Type}, u.edits[0].Id, true
}

// OwnsMove reports whether the move that the upload awaits is its own, so that its end gives the upload's receipt.
func (u *Upload) OwnsMove() bool { return u.ownsMove }

// checkMove is Upload.check for a move. Its writer must be able to read the record, or it could move it to where it can.
func (u *Upload) checkMove(e *pb.Edit) *pb.Error {
	switch {
	case len(u.edits) > 1:
		return &pb.Error{Code: record.CodeInvalid, Message: "a move must be its upload's only edit"}
	case e.MovedTo == u.Upload.Region:
		return &pb.Error{Code: record.CodeInvalid, Message: "the record is in that region already: patch its place instead"}
	case u.blind(e.Type):
		return &pb.Error{Code: record.CodeForbidden, Message: "a move needs a token that may read this region and type"}
	case !auth.ScopesCover(u.WriteScopes, e.MovedTo, e.Type):
		return &pb.Error{Code: record.CodeForbidden, Message: "the token may not write this type in the region to move to"}
	}
	return nil
}

// holdForMove returns a retryable refusal if the upload must wait for a move, and sets u.Awaits. The move's receipt comes before
// any later one of its writer, who may be nil.
func (b *Batch) holdForMove(w *writerDraft, u *Upload) (*pb.Receipt, error) {
	if err := b.loadMoves(); err != nil {
		return nil, err
	}
	var locked map[recordName]*pb.Move
	size := 0
	for _, m := range b.moves.list {
		mover := m.Submission.Upload
		if u.IsMove() {
			size += proto.Size(m)
		}
		if mover.Region != u.Upload.Region {
			continue
		}
		if w != nil && mover.Sequence != 0 && mover.Writer == w.name.Number && (u.fromTablet() || m.Submission.Device == u.Device) {
			u.Awaits = m
		}
		if m.Reviews != 0 && m.Reviews == u.Reviews || m.Attempt != 0 && m.Attempt == u.Attempt {
			u.Awaits = m
		}
		put(&locked, recordName{m.Type, m.Id}, m)
	}
	for i := 0; i < len(u.edits) && u.Awaits == nil && locked != nil; i++ {
		if u.rejections[i] == nil {
			u.Awaits = locked[nameOf(u.edits[i])]
		}
	}
	if u.Awaits != nil || size > maxMovesBytes {
		return refused(errMoving), nil
	}
	return nil, nil
}

// beginMove is step 1, for an edit that has passed its checks.
func (r *run) beginMove(e *pb.Edit, at record.Key, keep record.KeepServer) {
	up := r.u.Upload
	m := &pb.Move{
		Position: uint64(r.Entry.Position), Sum: r.u.sum, Type: e.Type, Id: e.Id, Target: e.MovedTo, Asked: proto.CloneOf(e), Reviews: r.u.Reviews, Attempt: r.u.Attempt,
		Submission: &pb.Submission{
			Device: r.u.Device, Machine: r.u.Machine, User: r.u.User, Claims: r.u.Claims,
			Upload: &pb.Upload{Region: up.Region, Writer: up.Writer, Sequence: up.Sequence, After: up.After, Types: []string{e.Type}},
		},
	}
	m.ByImport, m.Request = e.ByImport, r.u.Request
	if e.AppliesRow {
		m.Submission.ReadScopes = r.u.ReadScopes
	}
	m.Repeats, m.Asked.Repeats = e.Repeats, r.u.ownID(r.call, 0) // which is also its call's
	m.Revision = r.finalRevision(record.Table{Region: up.Region, Type: e.Type}, e.Id)
	m.Place, m.Conflict = r.u.policy(e, keep).PlaceMove(at, m.Asked)
	if m.Conflict != nil {
		r.attribute(m.Conflict, e)
	}
	if len(r.u.calls) > 0 {
		m.MadeMs = r.u.calls[0].TimeMs
	}
	if credit := r.u.Credit; credit != nil {
		m.Author, m.MadeMs = credit.User, credit.MadeMS
	}
	r.moves.list, r.moves.changed = append(r.moves.list, m), true
	r.u.Awaits, r.u.ownsMove = m, true
}

// stepOf returns the upload by which the server makes one edit for a move, in its mover's name.
func stepOf(m *pb.Move, region string, e *pb.Edit, step moveStep) *Upload {
	s := m.Submission
	e.Type, e.Id = m.Type, m.Id
	u := newUpload(
		&pb.Submission{Device: s.Device, Machine: s.Machine, User: s.User, Claims: s.Claims, Upload: &pb.Upload{Region: region}},
		[]*pb.Edit{e}, []*pb.Call{{Edits: 1, TimeMs: m.MadeMs}},
	)
	u.step, u.Reviewed = &step, true
	if m.Author != "" {
		u.Credit = &Credit{m.Author, m.MadeMs}
	}
	return u
}

var (
	errMoveEnded       = wire.Refuse(wire.CodeUnavailable, "the move has ended meanwhile")
	errRedirectChanged = wire.Refuse(wire.CodeUnavailable, "a record with this id has just left the region to move to")
)

// Trail is what has been found by following the redirect under a moving record's id in its target.
type Trail struct {
	MovedTo string // empty if there was no redirect
	Stamp   uint64 // as in Remnant
	Taken   bool   // it leads to another record, whose edits must go on finding that one
}

// Arrive commits step 2. If it returns a move in place of a verdict, that one has begun, and has to end first.
func (d *Decider) Arrive(ctx context.Context, a *pb.Arrival, trail Trail) (verdict *pb.Verdict, awaits *pb.Move, err error) {
	err = d.Do(ctx, Job{Region: a.Move.Target, Decide: func(b *Batch) (err error) {
		verdict, awaits, err = b.arrive(a, trail)
		return err
	}})
	if err != nil {
		return nil, nil, err // the awaited move may be the failed batch's own, and then it exists nowhere
	}
	return verdict, awaits, nil
}

func (b *Batch) arrive(a *pb.Arrival, trail Trail) (_ *pb.Verdict, awaits *pb.Move, err error) {
	m := a.Move
	name := arrivalName{m.Submission.Upload.Region, recordName{m.Type, m.Id}}
	verdict := b.moves.verdicts[name]
	if verdict == nil {
		verdict, err = b.Shard.Verdict(m)
	}
	if err == nil {
		err = b.loadMoves()
	}
	switch {
	case err != nil:
		return nil, nil, err
	case verdict.Move == m.Position:
		return verdict, nil, nil
	case verdict.Move > m.Position || len(a.Key) == 0:
		return nil, nil, errMoveEnded
	}
	// The record may be coming back before the end of the move that took it away, and then this move has the higher position.
	// Waiting only for lower ones keeps two records with one id, which are changing places, from waiting for each other.
	if leaving := b.moveOf(m.Target, name.recordName); leaving != nil && leaving.Position < m.Position {
		return nil, leaving, nil
	}
	if err := b.checkUnlocked(m); err != nil {
		return nil, nil, err
	}
	taken, err := b.keptForAnother(m, trail)
	if err != nil {
		return nil, nil, err
	}
	b.skipTo(record.Position(m.Position)) // so a record's moves have rising positions
	if taken {
		b.Entry.Position++
		verdict = &pb.Verdict{Move: m.Position, Rejection: idTaken(m.Target)}
	} else {
		verdict, err = b.takeIn(a)
	}
	if err != nil {
		return nil, nil, err
	}
	put(&b.moves.verdicts, name, verdict)
	b.Entry.SetVerdict(m, verdict)
	return verdict, nil, nil
}

// idTaken is the rejection of a move to a region that has another record with the id, or a redirect to one.
func idTaken(region string) *pb.Error {
	return &pb.Error{Code: record.CodeIDTaken, Message: fmt.Sprintf("region %.60s has another record with this id, or keeps the id for one that has moved away", region)}
}

// keptForAnother reports whether the target has a redirect to another record under the move's id. It refuses if that has not been followed.
func (b *Batch) keptForAnother(m *pb.Move, trail Trail) (bool, error) {
	t, err := b.table(record.Table{Region: m.Target, Type: m.Type})
	if err != nil {
		return false, err
	}
	current, err := b.readByID(t, m.Id)
	switch {
	case err != nil || current.movedTo == "":
		return false, err
	case current.movedTo != trail.MovedTo || t.records[m.Id] != nil || b.Shard.RedirectStamp(t.Name, m.Id) != trail.Stamp:
		return false, errRedirectChanged
	}
	return trail.Taken, nil
}

// putOf returns the upload that brings a record to its target.
func putOf(a *pb.Arrival) *Upload {
	m := a.Move
	step := moveStep{from: m.Submission.Upload.Region, original: record.Record{Key: record.Key(a.Key), Body: a.Body}}
	u := stepOf(m, m.Target, &pb.Edit{Op: pb.Edit_PUT, Place: &m.Place, RequireHash: new(uint64(0))}, step)
	u.prepared[0].body = a.Body
	return u
}

func (b *Batch) takeIn(a *pb.Arrival) (*pb.Verdict, error) {
	m := a.Move
	imprint, err := b.arrivingImprint(a)
	if err != nil {
		return nil, err
	}
	withRow, rejection, err := b.tryRow(a, imprint)
	if rejection != nil || err != nil {
		b.Entry.Position++
		return &pb.Verdict{Move: m.Position, Rejection: rejection}, err
	}
	arrival := putOf(a)
	arrival.Promised = withRow
	receipt, err := b.applyEdits(arrival, nil)
	switch {
	case err != nil:
		return nil, err
	case len(receipt.Outcomes) == 0:
		b.carryImprint(m, imprint)
		b.carryRepeats(a)
		put(&b.moves.arrived, imprintName{record.Table{Region: m.Target, Type: m.Type}, m.Id}, true)
		err := b.noteArrival(putOf(a).machine(), record.Table{Region: m.Target, Type: m.Type}, m.Id, append(slices.Clip(a.Hops), hopOf(m, receipt.Position))...)
		err = cmp.Or(err, b.noteTakenIn(a))
		verdict := &pb.Verdict{Move: m.Position, Position: receipt.Position}
		if withRow && err == nil {
			verdict.Row, err = b.applyRow(m)
		}
		return verdict, err
	case receipt.Outcomes[0].Rejection.GetCode() == record.CodePrecondition:
		return &pb.Verdict{Move: m.Position, Rejection: idTaken(m.Target)}, nil
	}
	return &pb.Verdict{Move: m.Position, Rejection: receipt.Outcomes[0].Rejection}, nil
}

// EndMove is step 3. It returns the move's receipt, or one that says the same if the move has ended already.
// Its job must be alone if the move reviews a refused call.
func (b *Batch) EndMove(m *pb.Move, verdict *pb.Verdict) (receipt *pb.Receipt, err error) {
	if err := b.loadMoves(); err != nil {
		return nil, err
	}
	at := slices.IndexFunc(b.moves.list, func(listed *pb.Move) bool { return listed.Position == m.Position })
	mover := &Upload{Submission: m.Submission, sum: m.Sum}
	if at >= 0 && verdict.Rejection == nil {
		step := moveStep{revision: max(m.Revision, m.Position)}
		b.noteMovedOut(m)
		b.Entry.SetDeparted(record.Table{Region: mover.Upload.Region, Type: m.Type}, m)
		step.departure, err = b.departureOf(m, verdict)
		if err == nil {
			receipt, err = b.applyEdits(stepOf(m, mover.Upload.Region, &pb.Edit{Op: pb.Edit_DELETE, MovedTo: m.Target}, step), nil)
		}
		if err != nil {
			return nil, err
		}
	} else {
		b.Entry.Position++
		receipt = &pb.Receipt{Position: uint64(b.Entry.Position), Changed: 1}
	}
	receipt.TargetPosition, receipt.Row = verdict.Position, verdict.Row
	if m.Attempt != 0 {
		receipt.Region = mover.Upload.Region
	}
	if verdict.Rejection != nil {
		receipt.Changed, receipt.Outcomes = 0, []*pb.Outcome{{Rejection: verdict.Rejection}}
	}
	if verdict.Rejection == nil && m.Conflict != nil {
		receipt.Outcomes = append(receipt.Outcomes, &pb.Outcome{Conflict: b.placeConflict(m, at >= 0)})
	}
	if at >= 0 {
		if err := b.reviewMove(m, receipt, verdict.Rejection); err != nil {
			return nil, err
		}
		b.moves.list, b.moves.changed = slices.Delete(b.moves.list, at, at+1), true
	}
	if mover.Upload.Sequence == 0 {
		return receipt, nil
	}
	w, err := b.writerOf(mover)
	if err != nil {
		return nil, err
	}
	if at >= 0 {
		b.noteEpoch(w)
		w.keep(mover, receipt)
	}
	return b.answerRepeat(w, mover)
}
