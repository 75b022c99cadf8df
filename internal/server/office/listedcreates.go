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

// listedCall is what the order of reviews needs to know of a refused call.
type listedCall struct {
	number           uint64
	device           string
	touched, created map[[2]string]bool // by type and id
	edited           map[[2]string]bool // otherwise than by a create, which may be the retry of an earlier one
	overtakenBy      []uint64
}

func listedCallOf(shard *store.Shard, number uint64, item *pb.Refused) (c listedCall, err error) {
	c = listedCall{number: number, device: item.Device, touched: map[[2]string]bool{}, created: map[[2]string]bool{}, edited: map[[2]string]bool{}}
	for _, e := range item.Edits {
		id := [2]string{e.Type, e.Id}
		c.touched[id], c.created[id], c.edited[id] = true, c.created[id] || creates(e), c.edited[id] || !creates(e)
	}
	c.overtakenBy, err = overtakenBy(shard, item)
	return c, err
}

// checkEarlier refuses to apply a call while its device's create of one of its records is still listed. Another record may have the id.
// Nor may it pass a call to one of them that has been put off by checkOvertaken, except by force.
func checkEarlier(shard *store.Shard, name reviewedCall, item *pb.Refused) error {
	call, err := listedCallOf(shard, name.Number, item)
	if err != nil {
		return err
	}
	return eachListed(shard, item.Region, name.Number, func(earlier listedCall) error {
		if id, counts := call.countsOn(earlier); counts {
			return wire.Refuse(wire.CodeImpossible, "the call counts on call %d, which creates record %q: apply or dismiss that one first", earlier.number, id)
		}
		if name.Force || !call.comesAfter(earlier) {
			return nil
		}
		// The calls of two tablets can come to wait for each other. Neither tablet has seen the other's, so either may go first.
		if earlier.device != call.device {
			if circle, err := waitsFor(shard, item.Region, earlier, call.number); circle || err != nil {
				return err
			}
		}
		return errOnTopOf(earlier.number)
	})
}

// eachListed visits a region's listed calls below a number.
func eachListed(shard *store.Shard, region string, below uint64, visit func(listedCall) error) error {
	return shard.Refused(0, func(number uint64, item *pb.Refused) error {
		if number >= below {
			return io.EOF
		}
		if item.Region != region {
			return nil
		}
		c, err := listedCallOf(shard, number, item)
		if err != nil {
			return err
		}
		return visit(c)
	})
}

// countsOn returns a record that c edits, and that an earlier call of its device creates.
func (c listedCall) countsOn(earlier listedCall) (id string, counts bool) {
	if earlier.device == c.device && !slices.Contains(earlier.overtakenBy, c.number) {
		for name, created := range earlier.created {
			if created && c.edited[name] {
				return name[1], true
			}
		}
	}
	return "", false
}

// comesAfter reports whether an earlier call to one of c's records has been put off, for others than c.
func (c listedCall) comesAfter(earlier listedCall) bool {
	if len(earlier.overtakenBy) > 0 && !slices.Contains(earlier.overtakenBy, c.number) {
		for name := range earlier.touched {
			if c.touched[name] {
				return true
			}
		}
	}
	return false
}

// waitsFor reports whether a call waits for the one with a number, through any others.
func waitsFor(shard *store.Shard, region string, first listedCall, number uint64) (bool, error) {
	var others []listedCall
	err := eachListed(shard, region, math.MaxUint64, func(c listedCall) error {
		others = append(others, c)
		return nil
	})
	for reached := []listedCall{first}; len(reached) > 0 && err == nil; reached = reached[1:] {
		c := reached[0]
		if c.number == number {
			return true, nil
		}
		others = slices.DeleteFunc(others, func(other listedCall) bool {
			_, counts := c.countsOn(other)
			waits := slices.Contains(c.overtakenBy, other.number) || other.number < c.number && (counts || c.comesAfter(other))
			if waits {
				reached = append(reached, other)
			}
			return waits
		})
	}
	return false, err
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
