package decide

import (
	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// mayHaveApplied reports whether a call is listed although nothing tells whether it has applied. A first attempt leaves no mark in its record.
func (c refusedCall) mayHaveApplied() bool {
	if c.reason == errMayBeKept || c.reason == errLostSight || c.GetHandedIn() && wire.InDoubt(c.Reason) {
		return true
	}
	// A store of a format before 4 kept no time. Its nodes listed these kinds under no id, so a review has left no trace.
	return c.GetHandedIn() && c.madeMS == 0 && reviewed(&pb.Error{Code: c.Reason})
}

// listedByCopy reports whether the item that is being numbered may have been listed under another id, and notes it for that question.
// Release 0.5.0 names no call, so two copies of its store give one call the ids of their uploads, or of its edit as they hand it in.
// The marks of its adds and appends are the same. So are those of an equal call in the same millisecond, which is why both stay listed.
func (b *Batch) listedByCopy(u *Upload, call refusedCall, item *pb.Refused) (bool, error) {
	var sum uint64
	for _, e := range item.Edits {
		if record.Accumulates(e) {
			sum += wire.AddMark(e, item.MadeMs)
		}
	}
	if sum == 0 || item.MadeMs == 0 || u.callID(call) == 0 || call.GetId() != 0 && !call.GetHandedIn() || u.listedMarks[sum] {
		return false, nil
	}
	sender := xxhash.Sum64String(item.Device + "\x00" + item.Region)
	unnamed, handedIn := wire.CallID(0, sender, sum, 1), wire.CallID(0, sender, sum, 2) // no tablet has this writer
	own, others := handedIn, []uint64{unnamed}
	if call.GetId() == 0 {
		own, others = unnamed, append(others, handedIn)
	}
	for _, mark := range others {
		if number, err := b.numberOfCall(mark); number != 0 || err != nil {
			return true, err
		}
	}
	b.noteCallID(own, b.refused.totals.Last)
	put(&u.listedMarks, sum, true)
	return false, nil
}
