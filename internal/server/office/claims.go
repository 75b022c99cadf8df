package office

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A conflict or a refused call stays in its region when its record moves, so no one commit can edit the record and drop the item.
// The leader of the item's shard then takes four steps:
//
//  1. It claims the item for one attempt. No other resolution or review commits while the claim stands.
//  2. The record's shard applies the edit, and notes that the attempt has succeeded, unless the attempt has been closed.
//  3. The record's shard closes the attempt, ends any move that it has begun, and says whether it has succeeded.
//  4. The claim is dropped, and after a success the conflict too, or the edits of the call that have been made.
//
// Whoever finds a claim takes steps 3 and 4 for it. So an edit that was interrupted never applies later, on another resolver's behalf.
// The shard's leader looks for claims every second.

// claimable names a conflict, or else a refused call.
type claimable struct {
	conflictName
	Refused uint64 `json:",omitzero"`
}

func (c claimable) row() string { return decide.ClaimRow(c.Region, c.Refused, c.ID.String()) }

// describe has a claim name its item.
func (c claimable) describe(claim *pb.Claim) *pb.Claim {
	claim.Home, claim.Refused, claim.Conflict = c.Region, c.Refused, c.ID.String()
	return claim
}

// checkUnclaimed runs on the leader, in an entry of its own.
func (c claimable) checkUnclaimed(shard *store.Shard) error {
	claimed, err := shard.Row(c.row(), new(pb.Claim))
	if claimed {
		return errClaimed
	}
	return err
}

// distantEdit is a resolution's edit of a record that has moved, or one region's part of a refused call.
type distantEdit struct {
	Submission *pb.Submission
	Record     *pb.LocateCall // of a resolution
	Shown      *Hash
	Edits      []uint32       `json:",omitzero"` // of a part, by their indexes in the call
	Credit     *decide.Credit `json:",omitzero"`
	Attempt    uint64
	Claim      *pb.Claim `json:",omitzero"` // a node of 0.4.0 sends none
	Verdict    string
}

var errClaimed = wire.Refuse(wire.CodeUnavailable, "another resolution or review of this item has not ended yet")

// decideVerdict carries out a resolution or a review.
func (s *Server) decideVerdict(ctx context.Context, local *route.Local, w write) (*pb.Receipt, error) {
	name := claimable{conflictName{Region: w.Submission.Upload.Region}, w.Reviews}
	if w.Resolves != nil {
		name.ID = *w.Resolves
	}
	end, err := s.takeTurn(ctx, name)
	if err != nil {
		return nil, err
	}
	defer end()
	if err := s.endLeftClaim(ctx, local, name); err != nil {
		return nil, err
	}
	if w.Distant == nil {
		return s.commitHere(ctx, local, w.Submission, alone, w.decide)
	}

	claim := &pb.Claim{Region: w.Distant.Submission.Upload.Region, Attempt: decide.NewAttempt(), Edits: w.Distant.Edits}
	for _, p := range w.Bound {
		p.Lock.Claim.Attempt = decide.NewAttempt()
		claim.Bound = append(claim.Bound, name.describe(p.Lock.Claim))
	}
	err = local.Do(ctx, decide.Job{Region: name.Region, Alone: true, Decide: func(b *decide.Batch) error {
		err := w.checkClaimable(b.Shard, name)
		if err == nil {
			b.Entry.Position++
			claim.Position = uint64(b.Entry.Position)
			for _, bound := range claim.Bound {
				bound.Position = claim.Position
			}
			b.Entry.SetRow(name.row(), name.describe(claim))
		}
		return err
	}})
	if err != nil {
		return nil, err
	}
	w.Distant.Attempt, w.Distant.Claim, w.Distant.Verdict = claim.Attempt, claim, cmp.Or(w.Distant.Verdict, w.Verdict)
	receipt, failure := s.lockAll(ctx, claim, w.Bound)
	if receipt == nil && failure == nil {
		receipt, failure = s.editDistant(ctx, s.router.ShardOf(claim.Region), *w.Distant)
	}
	if err := s.endClaim(ctx, name, claim); err != nil {
		return nil, err
	}
	return receipt, failure
}

// decideSettle waits for an item's resolver, or ends the claim that one has left.
func (s *Server) decideSettle(ctx context.Context, local *route.Local, name claimable) (struct{}, error) {
	end, err := s.takeTurn(ctx, name)
	if err != nil {
		return struct{}{}, err
	}
	defer end()
	return struct{}{}, s.endLeftClaim(ctx, local, name)
}

// endLeftClaim is for whoever has the item's turn.
func (s *Server) endLeftClaim(ctx context.Context, local *route.Local, name claimable) error {
	left := new(pb.Claim)
	if claimed, err := local.Row(name.row(), left); !claimed || err != nil {
		return err
	}
	return s.endClaim(ctx, name, left)
}

func (w write) checkClaimable(shard *store.Shard, name claimable) error {
	if w.Reviews != 0 {
		_, err := w.itemAsPlanned(shard)
		return err
	}
	c, err := unclaimedConflict(shard, name.conflictName)
	if err != nil {
		return err
	}
	return checkNoStranger(shard, name.conflictName, c)
}

// takeTurn keeps an item's resolvers on this node from closing each other's attempts.
func (s *Server) takeTurn(ctx context.Context, name claimable) (end func(), _ error) {
	for mine := make(chan struct{}); ; {
		other, busy := s.resolving.LoadOrStore(name, mine)
		if !busy {
			return func() { s.resolving.Delete(name); close(mine) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, errClaimed
		}
	}
}

func unclaimedConflict(shard *store.Shard, name conflictName) (*pb.Conflict, error) {
	c, err := shard.Conflict(name.Region, name.ID)
	if err != nil {
		return nil, err
	}
	if c == nil {
		return nil, errNoConflict
	}
	return c, claimable{conflictName: name}.checkUnclaimed(shard)
}

// decideDistantEdit is step 2.
func (s *Server) decideDistantEdit(ctx context.Context, local *route.Local, e distantEdit) (*pb.Receipt, error) {
	if err := s.router.AwaitCut(ctx); err != nil {
		return nil, err
	}
	return s.commitHere(ctx, local, e.Submission, alone, e.decide)
}

func (e distantEdit) decide(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) {
	closed, err := b.AttemptClosed(e.Attempt)
	if err != nil {
		return nil, err
	}
	if closed {
		return nil, errClaimed
	}
	if e.Record == nil {
		u.Reviewed, u.Attempt, u.Request, u.Credit = true, e.Attempt, e.Verdict, e.Credit
	} else if err := e.checkRecord(b); err != nil {
		return nil, err
	}
	if e.Claim != nil {
		b.NoteClaim(e.Claim)
	}
	receipt, err := b.Upload(u)
	if err != nil || receipt.Error != nil { // a move has no receipt yet, and its end does the rest
		return receipt, err
	}
	receipt.Region = u.Upload.Region
	if failed(receipt) {
		return receipt, nil
	}
	b.NoteSuccess(e.Attempt)
	return receipt, b.NoteAnswer(e.Verdict, renumbered(receipt, e.Edits))
}

func (e distantEdit) checkRecord(b *decide.Batch) error {
	switch at, err := b.Locate(e.Record); {
	case err != nil:
		return err
	case !at.Here:
		return errGoneMeanwhile
	case e.Shown != nil && uint64(*e.Shown) != at.Hash:
		return errChangedSinceShown
	}
	return nil
}

// decideClose is step 3.
func (s *Server) decideClose(ctx context.Context, local *route.Local, claim *pb.Claim) (bool, error) {
	for {
		var succeeded bool
		var awaits *pb.Move
		err := local.Do(ctx, decide.Job{Region: claim.Region, Alone: true, Decide: func(b *decide.Batch) (err error) {
			succeeded, awaits, err = b.CloseAttempt(claim.Attempt)
			return err
		}})
		if err != nil || awaits == nil {
			return succeeded, err
		}
		if _, err := s.router.Carry(ctx, local, awaits); err != nil {
			return false, err
		}
	}
}

// endedClaim is a claim whose attempt has been closed.
type endedClaim struct {
	Item      claimable `json:"Conflict"`
	Attempt   uint64
	Succeeded bool
}

// decideDrop is step 4.
func (s *Server) decideDrop(ctx context.Context, local *route.Local, e endedClaim) (struct{}, error) {
	if err := s.router.AwaitCut(ctx); err != nil {
		return struct{}{}, err
	}
	name := e.Item
	return struct{}{}, local.Do(ctx, decide.Job{Region: name.Region, Alone: true, Decide: func(b *decide.Batch) error {
		now := new(pb.Claim)
		if claimed, err := b.Shard.Row(name.row(), now); !claimed || err != nil {
			return err
		}
		switch at := slices.IndexFunc(now.Bound, func(c *pb.Claim) bool { return c.Attempt == e.Attempt }); {
		case at >= 0:
			rest := proto.CloneOf(now)
			now, rest.Bound = now.Bound[at], slices.Delete(rest.Bound, at, at+1)
			b.Entry.SetRow(name.row(), rest)
		case now.Attempt == e.Attempt:
			b.Entry.DeleteRow(name.row())
		default:
			return nil
		}
		if !e.Succeeded {
			return nil
		}
		_, err := b.DropClaimed(name.describe(now)) // an earlier release's claim names no item
		return err
	}})
}

// endClaim takes steps 3 and 4, each at whichever node leads its shard by then: the resolution as a whole cannot be sent there again.
// The edit may have applied, so its error never says that nothing was done.
func (s *Server) endClaim(ctx context.Context, name claimable, claim *pb.Claim) error {
	succeeded, err := s.closeAttempt(ctx, s.router.ShardOf(claim.Region), claim)
	drop := func(c *pb.Claim, applied bool, err error) error {
		if err == nil {
			_, err = s.dropClaim(ctx, s.router.ShardOf(name.Region), endedClaim{name, c.Attempt, applied})
		}
		return err
	}
	if err == nil {
		var parts errgroup.Group
		for _, bound := range claim.Bound {
			parts.Go(func() error {
				applied, err := s.endBound(ctx, bound, succeeded)
				return drop(bound, applied, err)
			})
		}
		err = drop(claim, succeeded, parts.Wait())
	}
	if err != nil {
		return wire.Refuse(wire.CodeUnavailable, "a resolution or review of this item has not ended yet: %v", err)
	}
	return nil
}
