package mend_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/proto/pb"
)

// The region a lists a call. Its first edit is bound in b, and its second is decisive in c.
func TestAReviewInTwoRegionsEndsWholeOrIsNamed(t *testing.T) {
	t.Parallel()
	w, row := newWorld(t, seeded(0)), decide.ClaimRow("a", 7, "")
	bound := &pb.Claim{Home: "a", Refused: 7, Region: "b", Attempt: 1, Edits: []uint32{0}}
	decisive := &pb.Claim{Home: "a", Refused: 7, Region: "c", Attempt: 2, Edits: []uint32{1}, Bound: []*pb.Claim{bound}}
	step := func(region string, write func(*decide.Batch)) {
		w.do(region, func(b *decide.Batch) error { write(b); return nil })
	}
	drop := func(b *decide.Batch, c *pb.Claim) {
		_, err := b.DropClaimed(c)
		w.must(err)
	}
	step("a", func(b *decide.Batch) {
		b.Entry.SetRefused(7, &pb.Refused{Region: "a", Edits: []*pb.Edit{addOne("1"), addOne("2")}})
	})
	step("a", func(b *decide.Batch) {
		b.Entry.Position++
		decisive.Position, bound.Position = uint64(b.Entry.Position), uint64(b.Entry.Position)
		b.Entry.SetRow(row, decisive)
	})
	step("b", func(b *decide.Batch) { w.must(b.Lock(&pb.Lock{Claim: bound, Decisive: decisive}, new(pb.LockedEdits))) })
	for _, c := range []*pb.Claim{decisive, bound} {
		step(c.Region, func(b *decide.Batch) { b.NoteClaim(c); b.NoteSuccess(c.Attempt) })
	}
	step("b", func(b *decide.Batch) { b.Entry.SetLocks(nil) })
	decisive.Bound = nil
	step("a", func(b *decide.Batch) { b.Entry.SetRow(row, decisive); drop(b, bound) })
	step("a", func(b *decide.Batch) { b.Entry.DeleteRow(row); drop(b, decisive) })

	for i := range 4 * 4 * 2 {
		kept := [shards]int{1 + i/8, i / 2 % 4, i % 2}
		t.Run(fmt.Sprint(kept), func(t *testing.T) {
			left := w.survivors(t, kept)
			doubts, standing := left.mend().Doubts, new(pb.Claim)
			item, err := left.of("a").RefusedItem(7)
			left.must(err)
			_, err = left.of("a").Row(row, standing)
			left.must(err)
			// The new cluster commits a lock if its decisive part is there, and drops what a claim has made.
			applies := []bool{kept[1] > 1 || kept[1] == 1 && kept[2] == 1, kept[2] == 1}
			for edit, applied := range applies {
				claimed := slices.ContainsFunc(append(standing.Bound, standing), func(c *pb.Claim) bool { return slices.Contains(c.Edits, uint32(edit)) })
				if stays := item != nil && item.Edits[edit].Id != "" && (!claimed || !applied); stays == applied {
					t.Errorf("edit %d: stays listed %t, applies %t", edit, stays, applied)
				}
			}
			if half := applies[0] != applies[1]; half != (len(doubts) > 0) {
				t.Errorf("its edits apply: %v, and it says %q", applies, doubts)
			}
		})
	}
}
