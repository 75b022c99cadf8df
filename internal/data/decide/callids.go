package decide

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tablet's call can reach the office by several ways: in its upload, handed in after a restore, and before an erase, under any user's token.
// It has one id on all of them, and a shard lists an id once.

// onlyAConflict stands for the item's number of a call whose only edit is kept as a conflict.
const onlyAConflict = math.MaxUint64

// callID returns 0 unless the call is a tablet's.
func (u *Upload) callID(call refusedCall) uint64 {
	if u.Office || u.Upload.Sequence == 0 || !isRandom(u.writer()) {
		return 0
	}
	return cmp.Or(call.GetId(), wire.CallID(u.Upload.Writer, u.Upload.Sequence, u.sum, call.first))
}

func (b *Batch) noteCallID(id, number uint64) {
	if id != 0 {
		put(&b.refused.calls, id, number)
		b.Entry.SetRefusedCall(id, number)
	}
}

func (b *Batch) numberOfCall(id uint64) (uint64, error) {
	if number := b.refused.calls[id]; number != 0 || id == 0 {
		return number, nil
	}
	return b.Shard.RefusedCall(id)
}

// listedBefore returns the number that a call has had on the list, or 0.
func (b *Batch) listedBefore(item *pb.Refused, id uint64) (uint64, error) {
	number, err := b.numberOfCall(id)
	if number != 0 || err != nil || item.Identity == 0 {
		return number, err
	}
	number, err = b.Shard.RefusedNumber(item)
	return cmp.Or(b.refused.seen[item.Identity], number), err
}

// noteOvertaken has an item's review wait for those of these earlier calls that have not been listed yet.
func (b *Batch) noteOvertaken(item *pb.Refused, earlier []uint64) error {
	for _, id := range earlier {
		number, err := b.numberOfCall(id)
		if err != nil {
			return err
		}
		if number == 0 {
			item.ReviewAfter = append(item.ReviewAfter, id)
		}
	}
	return nil
}

// nameItem looks for a call among the items of formats before 5, which noted no ids and told no tablet what they had listed.
// It gives the call's id to the first that has the same content and stands for no other call, and returns its number, or 0.
func (b *Batch) nameItem(call *pb.Refused, id uint64) (uint64, error) {
	if err := b.loadUnnamed(); err != nil {
		return 0, err
	}
	for _, item := range b.refused.unnamed {
		if !sameCall(item.Refused, call) {
			continue
		}
		mark := namedMark(item.number)
		taken, err := b.numberOfCall(mark)
		if err != nil {
			return 0, err
		}
		if taken == 0 {
			b.noteCallID(mark, item.number)
			b.noteCallID(id, item.number)
			return item.number, nil
		}
	}
	return 0, nil
}

// namedMark is noted like a call's id once nameItem has given an item one. No tablet has its writer.
func namedMark(item uint64) uint64 { return wire.CallID(0, item, 0, 0) }

// NameEdits says what the edits of an item with an add or an append repeat, if a format before 6 has listed it.
func NameEdits(shard *store.Shard, number uint64, item *pb.Refused) error {
	if !slices.ContainsFunc(item.Edits, func(e *pb.Edit) bool { return record.Accumulates(e) && e.Repeats == 0 }) {
		return nil
	}
	ids, err := shard.CallsListedAs(number)
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == namedMark(number) })
	for i := 0; i < len(item.Edits) && len(ids) > 0; i++ {
		item.Edits[i].Repeats = ids[0] + uint64(i)
	}
	return err
}

func (b *Batch) loadUnnamed() error {
	if b.refused.unnamed != nil {
		return nil
	}
	b.refused.unnamed = []numberedItem{}
	return b.Shard.Refused(0, func(number uint64, item *pb.Refused) error {
		switch {
		case item.LeftOut > 0:
		case !reviewed(item.Reason): // only format 5 lists these, and the kinds before them have limits
			return io.EOF
		case item.Position == 0:
			b.refused.unnamed = append(b.refused.unnamed, numberedItem{number: number, Refused: item})
		}
		return nil
	})
}

// sameCall compares a listed call with one that is handed in. A converted store does not know when that was made.
func sameCall(listed, call *pb.Refused) bool {
	sameSource := listed.Device == call.Device || cmp.Or(listed.User, listed.Device) == call.GetClaimedAuthor()
	return sameSource && listed.Region == call.Region && (call.MadeMs == 0 || call.MadeMs == listed.MadeMs) && slices.EqualFunc(listed.Edits, call.Edits, sameEdit)
}

// sameEdit allows for a put that was sent as a patch of what it changed.
func sameEdit(listed, e *pb.Edit) bool {
	if listed.Type != e.Type || listed.Id != e.Id || listed.MovedTo != e.MovedTo || listed.GetPlace() != e.GetPlace() {
		return false
	}
	fields := map[string]*pb.Field{}
	for _, f := range e.Fields {
		fields[f.Name] = f
	}
	lacks := func(f *pb.Field) bool {
		if g := fields[f.Name]; g != nil {
			return g.Kind != f.Kind || !bytes.Equal(g.Value, f.Value)
		}
		return e.Op != pb.Edit_PUT || f.Kind != pb.Field_ABSENT
	}
	sameShape := listed.Op == e.Op && len(listed.Fields) == len(e.Fields) || listed.Op == pb.Edit_PATCH && e.Op == pb.Edit_PUT
	return sameShape && !slices.ContainsFunc(listed.Fields, lacks)
}
