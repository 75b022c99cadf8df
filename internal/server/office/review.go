package office

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strconv"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A review applies a refused call or dismisses it. Of two reviews, only the first does either.

// openRefused returns the refused call in the path, if the token may review it.
func (s *Server) openRefused(ctx context.Context, r *request) (refusedName, *pb.Refused, error) {
	name := refusedName{Region: r.pathName("region")}
	if err := checkName("region", name.Region); err != nil {
		return name, nil, err
	}
	var err error
	name.Number, err = strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		return name, nil, errNoRefused
	}
	item, err := s.refusedItem(ctx, r, s.router.ShardOf(name.Region), name)
	switch {
	case err != nil:
		return name, nil, err
	case !allEdits(item, r.grant.CanRead):
		return name, nil, errNoRefused
	case !allEdits(item, r.grant.CanWrite):
		return name, nil, wire.Refuse(wire.CodeForbidden, "the token may not write every type that the call edits")
	}
	return name, item, nil
}

func itemToReviewOn(shard *store.Shard, name refusedName) (*pb.Refused, error) {
	item, err := refusedItemOn(shard, name)
	if err != nil {
		return nil, err
	}
	return item, decide.NameEdits(shard, name.Number, item)
}

// openSettled is openRefused without the edits that an interrupted review has made. They may have deleted or moved their records,
// so no plan can be made with them.
func (s *Server) openSettled(ctx context.Context, r *request) (refusedName, *pb.Refused, error) {
	name, item, err := s.openRefused(ctx, r)
	if err != nil {
		return name, item, err
	}
	if _, err := s.settleClaim(ctx, s.router.ShardOf(name.Region), claimable{conflictName{Region: name.Region}, name.Number}); err != nil {
		return name, nil, err
	}
	return s.openRefused(ctx, r)
}

func (s *Server) dismissRefused(ctx context.Context, r *request) (any, error) {
	name, _, err := s.openRefused(ctx, r)
	if err != nil {
		return nil, err
	}
	return s.dismiss(ctx, r, name, nil)
}

func (s *Server) dismiss(ctx context.Context, r *request, name refusedName, answer *pb.Receipt) (*Receipt, error) {
	w, err := r.prepare(upload{Region: name.Region}, "")
	if err != nil {
		return nil, err
	}
	w.Reviews, w.Answer = name.Number, answer
	return s.commit(ctx, r, w)
}

// applyRefused makes a refused call again, with the request's token and subject to every rule. It applies whole and leaves the list, or does neither.
func (s *Server) applyRefused(ctx context.Context, r *request) (any, error) {
	name, item, err := s.openSettled(ctx, r)
	if err != nil {
		return nil, err
	}
	if item.LeftOut > 0 {
		return nil, wire.Refuse(wire.CodeImpossible, "this item only counts calls that were left out: they are problems on their tablets")
	}
	force, err := r.number("force", 0, 0, 1)
	if err != nil {
		return nil, err
	}
	if item.MayHaveApplied && force == 0 {
		return nil, wire.Refuse(wire.CodeImpossible, "this call may have applied already: look at its records, and then dismiss it or apply it by force")
	}
	if isRequest(item) {
		return s.applyRequest(ctx, r, name, item)
	}
	parts, err := s.partsOf(ctx, r, reviewedCall{name, force == 1}, item)
	if err != nil {
		return nil, err
	}
	if len(parts) > 1 {
		return s.applyParts(ctx, r, name, item, parts)
	}
	return s.applyPart(ctx, r, name, parts[0], decide.CreditFor(item))
}

// applyParts commits a call whose records are in several regions. See locks.go.
func (s *Server) applyParts(ctx context.Context, r *request, name refusedName, item *pb.Refused, parts []part) (*Receipt, error) {
	if slices.ContainsFunc(item.Edits, func(e *pb.Edit) bool { return e.Op == pb.Edit_MOVE }) { // its target could still refuse it
		return nil, wire.Refuse(wire.CodeImpossible, "a move must be its call's only edit: make any edit that is still wanted, and dismiss the call")
	}
	w, err := r.prepare(upload{Region: name.Region}, "")
	if err != nil {
		return nil, err
	}
	w.Reviews, w.Left = name.Number, len(editsLeft(item))
	hash, credit := cmp.Or(r.verdict, rand.Text()), decide.CreditFor(item) // another node may commit a part, so each notes its receipt
	decisive := slices.MaxFunc(parts, func(a, b part) int { return cmp.Compare(a.region, b.region) })
	for i, p := range parts {
		if p.region == decisive.region {
			w.Distant = &distantEdit{Submission: p.submission, Edits: p.indexes, Credit: credit, Verdict: partHash(hash, i)}
		} else {
			w.Bound = append(w.Bound, p.bind(credit, partHash(hash, i)))
		}
	}
	slices.SortFunc(w.Bound, func(a, b boundPart) int { return cmp.Compare(a.Lock.Claim.Region, b.Lock.Claim.Region) })
	receipt, err := s.commit(ctx, r, w)
	if err != nil {
		return nil, err
	}
	if err := s.reviewFailure(ctx, parts[slices.IndexFunc(parts, func(p part) bool { return p.region == receipt.Region })], receipt); err != nil {
		return nil, err
	}
	noted := make([]*pb.Receipt, len(parts))
	for i, p := range parts {
		noted[i], err = s.verdict(ctx, s.router.ShardOf(p.region), partHash(hash, i))
		if err != nil || noted[i] == nil {
			return nil, wire.Refuse(wire.CodeUnavailable, "the call's outcome in region %q cannot be read now", p.region)
		}
	}
	return s.joinReceipts(ctx, r, noted)
}

// applyPart commits a call whose records are all in one region.
func (s *Server) applyPart(ctx context.Context, r *request, name refusedName, p part, credit *decide.Credit) (*Receipt, error) {
	w := write{Submission: p.submission}
	if p.region != name.Region {
		var err error
		w, err = r.prepare(upload{Region: name.Region}, "")
		if err != nil {
			return nil, err
		}
		w.Distant = &distantEdit{Submission: p.submission, Edits: p.indexes, Credit: credit}
	}
	w.Reviews, w.Left, w.Edits = name.Number, len(p.edits), p.indexes
	receipt, err := s.commit(ctx, r, w)
	if err != nil {
		return nil, err
	}
	return receipt, s.reviewFailure(ctx, p, receipt)
}

// callFailure says why an upload's only call did not apply.
func callFailure(r *Receipt) error {
	for _, o := range r.Outcomes {
		if o.Rejection != nil && o.Rejection.Code == record.CodeRepeated {
			return wire.Refuse(wire.CodeImpossible, "%s: make any edit that is still wanted, and dismiss the call", o.Rejection.Message)
		}
		if o.Rejection != nil && o.Rejection.Code != record.CodeAborted {
			return o.Rejection
		}
		if c := o.Conflict; c != nil && c.Code == record.ConflictChanged {
			return wire.Refuse(record.CodePrecondition, "record %q has changed since the call's writer saw it", c.Record)
		} else if c != nil && record.Aborts(c.Code) {
			return wire.Refuse(wire.CodeImpossible, "%s", missing(c.Record, c.MovedTo))
		}
	}
	return nil
}

func failed(r *pb.Receipt) bool {
	return slices.ContainsFunc(r.Outcomes, func(o *pb.Outcome) bool { return o.Rejection != nil || record.Aborts(o.Conflict.GetCode()) })
}

var errReviewedMeanwhile = wire.Refuse(wire.CodeUnavailable, "another review has just applied a part of this call")

// itemAsPlanned returns the call that a write reviews. It runs on the leader, in an entry of its own.
func (w write) itemAsPlanned(shard *store.Shard) (*pb.Refused, error) {
	item, err := refusedItemOn(shard, refusedName{w.Submission.Upload.Region, w.Reviews})
	switch {
	case err != nil:
		return nil, err
	case w.Left != 0 && w.Left != len(editsLeft(item)):
		return nil, errReviewedMeanwhile
	}
	return item, claimable{Refused: w.Reviews}.checkUnclaimed(shard)
}

// decideReview applies what is left of a refused call, and takes it off the list in the same commit.
func (w write) decideReview(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) {
	item, err := w.itemAsPlanned(b.Shard)
	if err != nil {
		return nil, err
	}
	u.Reviewed, u.Reviews, u.Request, u.Credit = true, w.Reviews, w.Verdict, decide.CreditFor(item)
	if w.Requester != "" {
		u.Credit = &decide.Credit{User: w.Requester, MadeMS: item.MadeMs}
		return b.Upload(u)
	}
	receipt, err := b.Upload(u)
	if err != nil {
		return nil, err
	}
	if receipt.Error == nil && !failed(receipt) { // a move has no receipt yet, and its end does both
		err = cmp.Or(b.DropRefused(w.Reviews, item), b.NoteAnswer(w.Verdict, cmp.Or(w.Answer, renumbered(receipt, w.Edits))))
	}
	return receipt, err
}
