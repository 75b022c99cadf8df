package office

import (
	"context"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// A conflict stays in its region when its record moves, so no one commit can edit the record and drop the conflict. The leader of the
// conflict's shard then takes four steps:
//
//  1. It claims the conflict for one attempt. No other resolution commits while the claim stands.
//  2. The record's shard applies the edit, and notes that the attempt has succeeded, unless the attempt has been closed.
//  3. The record's shard closes the attempt, and says whether it has succeeded.
//  4. The claim is dropped, and after a success the conflict too.
//
// Whoever finds a claim takes steps 3 and 4 for it. So an edit that was interrupted never applies later, on another resolver's behalf.

func claimRow(name conflictName) string { return "resolving/" + name.ID.String() + "/" + name.Region }

// attemptRow holds whether an attempt has succeeded. It stays for good, since a claim may wait any time for its next resolver.
func attemptRow(attempt uint64) string { return fmt.Sprintf("resolved/%016x", attempt) }

// distantEdit is a resolution's edit of a record that has moved.
type distantEdit struct {
	Submission *pb.Submission
	Record     *pb.LocateCall
	Shown      *Hash
	Attempt    uint64
	Verdict    string
}

var errClaimed = wire.Refuse(wire.CodeUnavailable, "another resolution of this conflict has not ended yet")

func (s *Server) decideResolution(ctx context.Context, local *route.Local, w write) (*pb.Receipt, error) {
	name := conflictName{w.Submission.Upload.Region, *w.Resolves}
	end, err := s.takeTurn(ctx, name)
	if err != nil {
		return nil, err
	}
	defer end()
	left := new(pb.Claim)
	claimed, err := local.Row(claimRow(name), left)
	if claimed && err == nil {
		err = s.endClaim(ctx, name, left)
	}
	if err != nil {
		return nil, err
	}
	if w.Distant == nil {
		return s.commitHere(ctx, local, w.Submission, true, w.decide)
	}

	claim := &pb.Claim{Region: w.Distant.Record.Region, Attempt: rand.Uint64()}
	err = local.Do(ctx, decide.Job{Region: name.Region, Alone: true, Decide: func(b *decide.Batch) error {
		c, err := unclaimedConflict(b.Shard, name)
		if err == nil {
			err = checkNoStranger(b.Shard, name, c)
		}
		if err == nil {
			b.Entry.SetRow(claimRow(name), claim)
		}
		return err
	}})
	if err != nil {
		return nil, err
	}
	w.Distant.Attempt, w.Distant.Verdict = claim.Attempt, w.Verdict
	receipt, failure := s.editDistant(ctx, s.router.ShardOf(claim.Region), *w.Distant)
	if err := s.endClaim(ctx, name, claim); err != nil {
		return nil, err
	}
	return receipt, failure
}

// takeTurn keeps a conflict's resolvers on this node from closing each other's attempts.
func (s *Server) takeTurn(ctx context.Context, name conflictName) (end func(), _ error) {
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
	claimed, err := shard.Row(claimRow(name), new(pb.Claim))
	if claimed {
		return nil, errClaimed
	}
	return c, err
}

// decideDistantEdit is step 2.
func (s *Server) decideDistantEdit(ctx context.Context, local *route.Local, e distantEdit) (*pb.Receipt, error) {
	if err := s.router.AwaitCut(ctx); err != nil {
		return nil, err
	}
	return s.commitHere(ctx, local, e.Submission, true, e.decide)
}

func (e distantEdit) decide(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) {
	closed, err := b.Shard.Row(attemptRow(e.Attempt), new(wrapperspb.BoolValue))
	if err != nil {
		return nil, err
	}
	at, err := b.Locate(e.Record)
	switch {
	case err != nil:
		return nil, err
	case closed:
		return nil, errClaimed
	case !at.Here:
		return nil, errGoneMeanwhile
	case e.Shown != nil && uint64(*e.Shown) != at.Hash:
		return nil, errChangedSinceShown
	}
	receipt, err := b.Upload(u)
	if err == nil && receipt.Error == nil && len(receipt.Outcomes) == 0 {
		b.Entry.SetRow(attemptRow(e.Attempt), wrapperspb.Bool(true))
		err = b.NoteAnswer(e.Verdict, receipt)
	}
	return receipt, err
}

// decideClose is step 3.
func decideClose(ctx context.Context, local *route.Local, claim *pb.Claim) (bool, error) {
	succeeded := new(wrapperspb.BoolValue)
	err := local.Do(ctx, decide.Job{Region: claim.Region, Alone: true, Decide: func(b *decide.Batch) error {
		_, err := b.Shard.Row(attemptRow(claim.Attempt), succeeded)
		if err == nil {
			b.Entry.SetRow(attemptRow(claim.Attempt), succeeded)
		}
		return err
	}})
	return succeeded.Value, err
}

// endedClaim is a claim whose attempt has been closed.
type endedClaim struct {
	Conflict  conflictName
	Attempt   uint64
	Succeeded bool
}

// decideDrop is step 4.
func (s *Server) decideDrop(ctx context.Context, local *route.Local, e endedClaim) (struct{}, error) {
	if err := s.router.AwaitCut(ctx); err != nil {
		return struct{}{}, err
	}
	name := e.Conflict
	return struct{}{}, local.Do(ctx, decide.Job{Region: name.Region, Alone: true, Decide: func(b *decide.Batch) error {
		now := new(pb.Claim)
		if claimed, err := b.Shard.Row(claimRow(name), now); !claimed || err != nil || now.Attempt != e.Attempt {
			return err
		}
		b.Entry.DeleteRow(claimRow(name))
		if !e.Succeeded {
			return nil
		}
		return b.DropConflict(name.Region, name.ID)
	}})
}

// endClaim takes steps 3 and 4, each at whichever node leads its shard by then: the resolution as a whole cannot be sent there again.
// The edit may have applied, so its error never says that nothing was done.
func (s *Server) endClaim(ctx context.Context, name conflictName, claim *pb.Claim) error {
	succeeded, err := s.closeAttempt(ctx, s.router.ShardOf(claim.Region), claim)
	if err == nil {
		_, err = s.dropClaim(ctx, s.router.ShardOf(name.Region), endedClaim{name, claim.Attempt, succeeded})
	}
	if err != nil {
		return wire.Refuse(wire.CodeUnavailable, "a resolution of this conflict has not ended yet: %v", err)
	}
	return nil
}
