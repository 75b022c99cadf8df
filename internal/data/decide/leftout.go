package decide

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The calls for which the list of refused ones has no room are counted in an item of their own, so the office knows whom to ask.

// maxLeftOutTypes bounds the types that such an item names. They decide which tokens see it.
const maxLeftOutTypes = 16

type leftOutName struct {
	subject  string
	identity uint64
}

type numberedItem struct {
	number uint64
	*pb.Refused
}

// countLeftOut counts so many calls like this one for its subject and region. A stranger could name any number of regions, so those share one count.
func (b *Batch) countLeftOut(call *pb.Refused, calls uint64, stranger bool) error {
	name := leftOutName{call.Subject, 2} // calls' identities are odd
	if !stranger {
		name.identity = xxhash.Sum64String(call.Region) &^ 1
	}
	count := b.refused.leftOut[name]
	if count == nil {
		var err error
		count, err = b.leftOutItem(name, call)
		if err != nil {
			return err
		}
		put(&b.refused.leftOut, name, count)
	}
	count.LeftOut, count.TimeMs = max(count.LeftOut+calls, 1), call.TimeMs
	count.Reason = &pb.Error{
		Code:    record.CodeLeftOut,
		Message: fmt.Sprintf("the list had no room for %d more of this writer's refused calls, which are problems on its tablet", count.LeftOut),
	}
	for _, e := range call.Edits {
		named := slices.ContainsFunc(count.Edits, func(named *pb.Edit) bool { return named.Type == e.Type })
		if !named && len(count.Edits) < maxLeftOutTypes && record.CheckName("type", e.Type) == nil {
			count.Edits = append(count.Edits, &pb.Edit{Op: pb.Edit_SKIP, Type: e.Type})
		}
	}
	return nil
}

// newlyLeftOut does not count a call again that its tablet sends until there is room.
func (u *Upload) newlyLeftOut(call refusedCall) uint64 {
	if u.Upload.LeftOutBefore {
		return 0
	}
	return 1 + call.followers
}

// leftOutItem returns the listed count with this name, or else a new one.
func (b *Batch) leftOutItem(name leftOutName, call *pb.Refused) (*numberedItem, error) {
	item := &pb.Refused{Region: call.Region, Subject: call.Subject, Device: call.Device, User: call.User, Identity: name.identity}
	number, err := b.Shard.RefusedNumber(item)
	if err != nil {
		return nil, err
	}
	if number == 0 {
		b.numberItem()
		return &numberedItem{b.refused.totals.Last, item}, nil
	}
	item, err = b.Shard.RefusedItem(number)
	return &numberedItem{number, item}, err
}
