package office

import (
	"io"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// checkEarlier refuses to apply a call while its device's create of one of its records is still listed. Another record may have the id.
// Nor may it pass a call to one of them that has been put off by checkOvertaken, except by force.
func checkEarlier(shard *store.Shard, name reviewedCall, item *pb.Refused) error {
	edited, touched := map[[2]string]bool{}, map[[2]string]bool{}
	for _, e := range item.Edits {
		touched[[2]string{e.Type, e.Id}] = true
		if !creates(e) { // otherwise it may be the retry of the earlier one
			edited[[2]string{e.Type, e.Id}] = true
		}
	}
	return shard.Refused(0, func(number uint64, earlier *pb.Refused) error {
		if number >= name.Number {
			return io.EOF
		}
		if earlier.Region != item.Region {
			return nil
		}
		if overtaken, err := overtakenBy(shard, earlier); err != nil || slices.Contains(overtaken, name.Number) {
			return err
		}
		for _, e := range earlier.Edits {
			if edited[[2]string{e.Type, e.Id}] && creates(e) && earlier.Device == item.Device {
				return wire.Refuse(wire.CodeImpossible, "the call counts on call %d, which creates record %q: apply or dismiss that one first", number, e.Id)
			}
			if touched[[2]string{e.Type, e.Id}] && len(earlier.ReviewAfter) > 0 && !name.Force {
				return errOnTopOf(number)
			}
		}
		return nil
	})
}

func creates(e *pb.Edit) bool {
	return e.Op == pb.Edit_PUT && (e.RequireHash != nil && *e.RequireHash == 0 || e.SeenHash != nil && *e.SeenHash == 0)
}

// overtakenBy returns the numbers of the calls that a tablet made before an item's, and listed after it. One that is yet to come has 0.
func overtakenBy(shard *store.Shard, item *pb.Refused) (numbers []uint64, err error) {
	numbers = make([]uint64, len(item.ReviewAfter))
	for i := 0; i < len(numbers) && err == nil; i++ {
		numbers[i], err = shard.RefusedCall(item.ReviewAfter[i])
	}
	return numbers, err
}

// checkOvertaken refuses to apply a call before those have been reviewed. One may never come, since only its author can hand it in.
func checkOvertaken(shard *store.Shard, item *pb.Refused, force bool) error {
	numbers, err := overtakenBy(shard, item)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		earlier, err := shard.RefusedItem(number)
		switch {
		case err != nil:
			return err
		case earlier != nil:
			return errOnTopOf(number)
		case number == 0 && !force:
			return wire.Refuse(wire.CodeImpossible,
				"the call was made on top of one that its tablet has yet to hand in: have all of that tablet's users sync, or look at the records and apply it by force")
		}
	}
	return nil
}

func errOnTopOf(number uint64) error {
	return wire.Refuse(wire.CodeImpossible, "the call was made on top of call %d: apply or dismiss that one first", number)
}

// checkBesideConflict refuses to apply the rest of a call to a record while the call's edit of it that failed is an open conflict.
// The two share the call's position.
func checkBesideConflict(shard *store.Shard, name reviewedCall, item *pb.Refused) error {
	if item.Reason.GetCode() != record.CodeAborted || item.Position == 0 || name.Force {
		return nil
	}
	before := store.ConflictID{Position: record.Position(item.Position - 1), Number: math.MaxUint32}
	return shard.Conflicts(item.Region, before, true, func(_ string, c *pb.Conflict) error {
		id, _ := store.ParseConflictID(c.Id)
		if uint64(id.Position) != item.Position || !slices.ContainsFunc(item.Edits, func(e *pb.Edit) bool { return e.Type == c.Type && e.Id == c.Record }) {
			return io.EOF
		}
		return wire.Refuse(wire.CodeImpossible, "the call goes with its edit of record %q in conflict %s: resolve that first", c.Record, c.Id)
	})
}
