package office

import (
	"cmp"
	"context"
	"errors"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A refused call whose records are in several regions applies by a two-phase commit. The part for the last region by name is decisive,
// and takes the steps in claims.go. The other parts are bound to it:
//
//   - Before step 2, each in turn locks its records, and is tried on them. If one would fail, step 2 is left out.
//     The order by name keeps two reviews from waiting for each other.
//   - After step 3, each commits if the decisive attempt has succeeded, and its lock ends.
//
// That attempt's outcome stays for good, so any leader of a lock's shard can take the second phase by itself.

// boundPart is one region's edits of such a call.
type boundPart struct {
	Lock  *pb.Lock
	Edits *pb.LockedEdits
}

// bind returns a part as it is to be locked, but for its attempt. Its receipt will be noted under the hash.
func (p part) bind(credit *decide.Credit, hash string) boundPart {
	b := boundPart{&pb.Lock{Claim: &pb.Claim{Region: p.region, Edits: p.indexes}}, &pb.LockedEdits{Submission: p.submission, Request: hash}}
	for _, e := range p.edits {
		b.Lock.Records = append(b.Lock.Records, &pb.Lock_Record{Type: e.Type, Id: e.Id})
	}
	if credit != nil {
		b.Edits.Author, b.Edits.MadeMs = &credit.User, credit.MadeMS
	}
	return b
}

// boundEdit returns a bound part as step 2 takes it.
func boundEdit(claim *pb.Claim, edits *pb.LockedEdits) distantEdit {
	e := distantEdit{Submission: edits.Submission, Edits: claim.Edits, Attempt: claim.Attempt, Claim: claim, Verdict: edits.Request}
	if edits.Author != nil {
		e.Credit = &decide.Credit{User: *edits.Author, MadeMS: edits.MadeMs}
	}
	return e
}

// lockAll is the first phase. It returns the receipt of a part that would fail, or nil.
func (s *Server) lockAll(ctx context.Context, decisive *pb.Claim, parts []boundPart) (*pb.Receipt, error) {
	for _, p := range parts {
		p.Lock.Decisive = &pb.Claim{Region: decisive.Region, Attempt: decisive.Attempt}
		if tried, err := s.lockPart(ctx, s.router.ShardOf(p.Lock.Claim.Region), p); err != nil || failed(tried) {
			return tried, err
		}
	}
	return nil, nil
}

// errTried keeps a trial's entry from being proposed.
var errTried = errors.New("the upload was only tried")

// decideLock locks a part's records, and returns the receipt that it would get.
func (s *Server) decideLock(ctx context.Context, local *route.Local, p boundPart) (*pb.Receipt, error) {
	if err := s.router.AwaitCut(ctx); err != nil {
		return nil, err
	}
	err := local.Do(ctx, decide.Job{Region: p.Lock.Claim.Region, Alone: true, Adds: true, Decide: func(b *decide.Batch) error { return b.Lock(p.Lock, p.Edits) }})
	if err != nil {
		return nil, err
	}
	var tried *pb.Receipt
	refusal, err := s.commitHere(ctx, local, p.Edits.Submission, alone, func(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) {
		receipt, err := boundEdit(p.Lock.Claim, p.Edits).decide(b, u)
		if err != nil || receipt.Error != nil {
			return receipt, err
		}
		tried = receipt
		return nil, errTried
	})
	switch {
	case tried != nil:
		return tried, nil
	case err != nil:
		return nil, err
	}
	return nil, wire.ErrorOf(refusal.Error)
}

// endBound is the second phase for one part. It reports whether that has applied.
func (s *Server) endBound(ctx context.Context, claim *pb.Claim, commit bool) (bool, error) {
	if commit {
		return s.commitBound(ctx, s.router.ShardOf(claim.Region), claim)
	}
	return s.closeAttempt(ctx, s.router.ShardOf(claim.Region), claim)
}

// decideBound commits a locked part, and closes its attempt. Any number of callers may do so at once.
func (s *Server) decideBound(ctx context.Context, local *route.Local, claim *pb.Claim) (bool, error) {
	if err := s.router.AwaitCut(ctx); err != nil {
		return false, err
	}
	var edits *pb.LockedEdits
	err := local.Do(ctx, decide.Job{Region: claim.Region, Alone: true, Decide: func(b *decide.Batch) (err error) { // a new leader may be behind until then
		edits, err = decide.LockedEdits(b.Shard, claim.Attempt)
		return err
	}})
	if err != nil {
		return false, err
	}
	if edits != nil {
		receipt, err := s.commitHere(ctx, local, edits.Submission, promised, boundEdit(claim, edits).decide)
		if err := cmp.Or(err, wire.ErrorOf(receipt.GetError())); err != nil && !errors.Is(err, errClaimed) { // which says that it has committed
			return false, err
		}
	}
	return s.decideClose(ctx, local, claim)
}
