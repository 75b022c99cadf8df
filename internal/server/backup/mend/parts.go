package mend

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/proto/pb"
)

// A review of a call in several regions has a part in each; see office/locks.go. The new cluster ends the parts that are still locked.
// One that the survivors lack is listed again, since its records may no longer be as the review found them.

// reclaimLocks gives each lock its claim, if that is lost or has been dropped. Its part would otherwise apply and stay on the list.
func (m *mender) reclaimLocks(ctx context.Context) error {
	for _, s := range m.shards {
		locks, err := s.Locks()
		for _, lock := range locks {
			err = cmp.Or(err, m.reclaim(ctx, lock))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *mender) reclaim(ctx context.Context, lock *pb.Lock) error {
	if commits, err := m.succeeded(lock.Decisive); !commits {
		return err
	}
	part := lock.Claim
	return m.shardOf(part.Home).do(ctx, func(b *decide.Batch) error {
		row, claim := decide.ClaimRow(part.Home, part.Refused, part.Conflict), new(pb.Claim)
		_, claimErr := b.Shard.Row(row, claim)
		item, err := b.Shard.RefusedItem(part.Refused)
		if err := cmp.Or(claimErr, err); err != nil || item == nil || slices.ContainsFunc(claim.Bound, func(c *pb.Claim) bool { return c.Attempt == part.Attempt }) {
			return err
		}
		if claim.Attempt != lock.Decisive.Attempt { // mendReviews has taken the decisive part's edits off the list
			claim = proto.CloneOf(part)
			claim.Region, claim.Attempt, claim.Edits = lock.Decisive.Region, lock.Decisive.Attempt, nil
		}
		claim.Bound = append(claim.Bound, part)
		b.Entry.SetRow(row, claim)
		return nil
	})
}

// doubtHalves names the listed calls of which a part has applied, and another will not.
func (m *mender) doubtHalves(context.Context) (err error) {
	type itemName struct {
		home   string
		number uint64
	}
	made := map[itemName][]uint32{}
	addIf := func(decisive, part *pb.Claim) {
		succeeded, unknown := m.succeeded(decisive)
		if name := (itemName{part.Home, part.Refused}); succeeded && part.Refused != 0 {
			made[name] = append(made[name], part.Edits...)
		}
		err = cmp.Or(err, unknown)
	}
	for _, s := range m.shards {
		locks, locksErr := s.Locks()
		for _, lock := range locks {
			addIf(lock.Decisive, lock.Claim)
		}
		claimsErr := decide.NotedClaims(s.Shard, func(c *pb.Claim) { addIf(c, c) })
		err = cmp.Or(err, locksErr, claimsErr)
	}
	for name, edits := range made {
		item, unknown := m.shardOf(name.home).RefusedItem(name.number)
		err = cmp.Or(err, unknown)
		for i, e := range item.GetEdits() {
			if e.Op != pb.Edit_SKIP && !slices.Contains(edits, uint32(i)) {
				m.Doubts = append(m.Doubts, fmt.Sprintf("Only a part of the refused call %d of %q has stayed applied. Apply the rest, which is listed.", name.number, name.home))
				break
			}
		}
	}
	return err
}
