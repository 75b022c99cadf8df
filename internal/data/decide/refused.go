package decide

import (
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Each shard lists the calls that a rule or a token's scopes have refused, and those of devices that were ordered to erase their copy,
// so that the office can review them. The first two kinds stay on their tablets too, so the list may leave some out or drop them.
// The last kind has no other copy: it is never dropped, and its upload waits if there is no room.

// A subject's calls are listed while its share of the list is within the limit for their kind.
const (
	strangerShare  = 32 << 10 // forbidden, in a region where the subject has never had a writer
	forbiddenShare = 1 << 20
	ruleShare      = 5 << 20
	erasedShare    = 64 << 20
	// maxRefusedBytes bounds the droppable items of all subjects. The oldest make way.
	maxRefusedBytes = 32 << 20
)

var surrendered = &pb.Error{Code: record.CodeErased, Message: "the device was ordered to erase its copy"}

// refusedDraft is the list's bookkeeping as a batch leaves it.
type refusedDraft struct {
	totals  *pb.RefusedTotals // nil until the batch changes the list
	shares  map[string]uint64
	seen    map[uint64]bool // the identities that it has listed
	dropped uint64          // the last item that it has looked at to make room
}

func (b *Batch) refusedShare(subject string) (uint64, error) {
	if share, ok := b.refused.shares[subject]; ok {
		return share, nil
	}
	share, err := b.Shard.RefusedShare(subject)
	if err == nil {
		put(&b.refused.shares, subject, share)
	}
	return share, err
}

// countRefused adds an item to the totals and to its subject's share, or takes it out.
func (b *Batch) countRefused(item *pb.Refused, add bool) error {
	share, err := b.refusedShare(item.Subject)
	if err == nil && b.refused.totals == nil {
		b.refused.totals, err = b.Shard.RefusedTotals()
	}
	if err != nil {
		return err
	}
	size := store.RefusedBytes(item)
	if !add {
		size = -size
	}
	b.refused.shares[item.Subject] = share + size
	if item.Reason.Code != record.CodeErased {
		b.refused.totals.Bytes += size
	}
	return nil
}

// DropRefused takes an item off the list. Its job must be alone.
func (b *Batch) DropRefused(number uint64, item *pb.Refused) error {
	for _, e := range item.Edits {
		b.noteDroppedFields(record.Table{Region: item.Region, Type: e.Type}, e.Id, e.Fields)
	}
	b.Entry.DeleteRefused(number, item)
	return b.countRefused(item, false)
}

// refusedCall is a run of an upload's edits that were refused together.
type refusedCall struct {
	first, end int
	madeMS     int64
	reason     *pb.Error
	identity   uint64
}

// reviewed reports whether the office is shown the calls that are rejected like this. A failed precondition is not among them:
// it is an edit doing what its writer asked.
func reviewed(rejection *pb.Error) bool {
	code := rejection.GetCode()
	return code == record.CodeRule || code == record.CodeForbidden || code == record.CodeErased
}

// keepRefused lists a call if its subject's share has room for it. It reports whether there was room.
func (b *Batch) keepRefused(u *Upload, call refusedCall) (room bool, _ error) {
	limit, err := b.shareLimit(u, call.reason)
	if err != nil {
		return false, err
	}
	share, err := b.refusedShare(u.Device)
	if err != nil || share >= limit {
		return false, err
	}
	item := &pb.Refused{
		Region: u.Upload.Region, Subject: u.Device, Device: u.machine(), User: u.user(),
		TimeMs: b.Now.UnixMilli(), MadeMs: call.madeMS, Reason: call.reason, Identity: call.identity,
	}
	for i := call.first; i < call.end; i++ {
		// An import has its own file of rejected rows.
		if e := u.edits[i]; e.Op != pb.Edit_SKIP && e.Import == nil {
			item.Edits = append(item.Edits, u.original(i))
		}
	}
	if len(item.Edits) == 0 {
		return true, nil
	}
	if share+store.RefusedBytes(item) > limit {
		return false, nil
	}
	if call.identity != 0 {
		listed, err := b.Shard.ListsRefused(item)
		if listed || b.refused.seen[call.identity] || err != nil {
			return true, err
		}
		put(&b.refused.seen, call.identity, true)
	}
	if err := b.countRefused(item, true); err != nil {
		return false, err
	}
	b.refused.totals.Last++
	b.Entry.SetRefused(b.refused.totals.Last, item)
	return true, b.makeRoomForRefused()
}

func (b *Batch) shareLimit(u *Upload, reason *pb.Error) (uint64, error) {
	switch {
	case u.Reviewed:
		return 0, nil
	case u.Upload.Surrender:
		return 4 * erasedShare, nil // admitSurrender has seen to its room
	case reason.Code == record.CodeRule:
		return ruleShare, nil
	}
	writers, err := b.writerCount(u.writer())
	if writers == 0 && !u.hasWatermark {
		return strangerShare, err
	}
	return forbiddenShare, err
}

// original returns an edit as it was sent.
func (u *Upload) original(i int) *pb.Edit {
	e, body := u.whole(i), u.prepared[i].body
	if len(body) == 0 {
		return e
	}
	e = proto.CloneOf(e)
	e.Fields = fieldsOf(e, body)
	return e
}

func (b *Batch) makeRoomForRefused() error {
	if b.refused.totals.Bytes <= maxRefusedBytes {
		return nil
	}
	return b.Shard.Refused(b.refused.dropped, func(number uint64, item *pb.Refused) error {
		if b.refused.totals.Bytes <= maxRefusedBytes-maxRefusedBytes/32 {
			return io.EOF
		}
		b.refused.dropped = number
		if item.Reason.Code == record.CodeErased {
			return nil
		}
		return b.DropRefused(number, item)
	})
}

// keepUnwritable lists an upload that is refused whole, and so gets no receipt that would keep a retry from being listed again.
func (b *Batch) keepUnwritable(u *Upload) error {
	calls := u.calls
	if len(calls) == 0 {
		calls = slices.Repeat([]*pb.Call{{Edits: 1}}, len(u.edits))
	}
	upload := xxhash.Sum64String(fmt.Sprint(u.writer(), u.Upload.Sequence, u.sum))
	call := refusedCall{reason: errUnwritable}
	for _, c := range calls {
		call.first, call.end, call.madeMS = call.end, call.end+int(c.Edits), call.madeMS+c.TimeMs
		call.identity = (upload + 2*uint64(call.first)) | 1
		if room, err := b.keepRefused(u, call); !room {
			return err
		}
	}
	return nil
}

// admitSurrender is admit for a device that is about to erase its edits. It has to wait if it has handed in too much already.
func (b *Batch) admitSurrender(u *Upload) (*pb.Receipt, error) {
	share, err := b.refusedShare(u.Device)
	switch {
	case err != nil:
		return nil, err
	case len(u.edits) == 0 || u.Upload.Sequence == 0:
		return refused(wire.Refuse(record.CodeForbidden, "this device may only hand in numbered uploads of edits")), nil
	case share < erasedShare:
		return nil, nil
	}
	return refused(wire.Refuse(wire.CodeUnavailable, "the office must first review the edits that this device has handed in")), nil
}

func (b *Batch) finishRefused() {
	if b.refused.totals == nil {
		return
	}
	b.Entry.SetRefusedTotals(b.refused.totals)
	for subject, share := range b.refused.shares {
		b.Entry.SetRefusedShare(subject, share)
	}
}
