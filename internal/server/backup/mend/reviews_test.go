package mend_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/proto/pb"
)

// review takes the steps of office/claims.go for an item that region a lists.
func (w *world) review(c *pb.Claim) *pb.Claim {
	c.Home, c.Attempt = "a", decide.NewAttempt()
	w.do(c.Home, func(b *decide.Batch) error {
		b.Entry.Position++
		c.Position = uint64(b.Entry.Position)
		b.Entry.SetRow(decide.ClaimRow(c.Home, c.Refused, c.Conflict), c)
		return nil
	})
	w.do(c.Region, func(b *decide.Batch) error {
		b.NoteClaim(c)
		b.NoteSuccess(c.Attempt)
		return nil
	})
	w.do(c.Home, func(b *decide.Batch) error {
		b.Entry.DeleteRow(decide.ClaimRow(c.Home, c.Refused, c.Conflict))
		_, err := b.DropClaimed(c)
		return err
	})
	return c
}

func TestAReviewedEditIsEitherAppliedOrListed(t *testing.T) {
	t.Parallel()
	w, conflict := newWorld(t, rand.New(rand.NewPCG(1, 0))), store.ConflictID{Position: 1}
	w.do("a", func(b *decide.Batch) error {
		b.Entry.SetConflict("a", conflict, &pb.Conflict{Record: "1"})
		b.Entry.SetRefused(7, &pb.Refused{Region: "a", Edits: []*pb.Edit{{Id: "2"}, {Id: "3"}}})
		return nil
	})
	claims := []*pb.Claim{
		w.review(&pb.Claim{Region: "b", Refused: 7, Edits: []uint32{0}}),
		w.review(&pb.Claim{Region: "c", Conflict: conflict.String()}),
		w.review(&pb.Claim{Region: "d", Refused: 7, Edits: []uint32{1}}),
	}
	for i := range 8 * w.lengths()[0] {
		kept := [shards]int{1 + i/8, i & 1, i >> 1 & 1, i >> 2 & 1}
		t.Run(fmt.Sprint(kept), func(t *testing.T) {
			left := w.survivors(t, kept)
			left.mend()
			item, err := left.of("a").RefusedItem(7)
			left.must(err)
			open, err := left.of("a").Conflict("a", conflict)
			left.must(err)
			for i, c := range claims {
				listed := open != nil
				if c.Refused != 0 {
					listed = item != nil && item.Edits[c.Edits[0]].Id != ""
				}
				standing, applied := new(pb.Claim), kept[1+i] == 1
				_, err := left.of("a").Row(decide.ClaimRow(c.Home, c.Refused, c.Conflict), standing)
				left.must(err)
				// The next reviewer ends a claim that still stands.
				if listed == applied && (!applied || standing.Attempt != c.Attempt) {
					t.Errorf("%v: listed %t, applied %t", c, listed, applied)
				}
			}
		})
	}
}
