package mend_test

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// call is a tablet's, which has a writer of its own.
type call struct {
	*pb.Call
	writer uint64
	region string
	edits  []*pb.Edit

	reviewBefore uint64
	madeSince    map[uint32]uint64
}

func (w *world) newCall(region string, edits ...*pb.Edit) *call {
	for _, e := range edits {
		e.Type = "order"
	}
	return &call{&pb.Call{Edits: uint32(len(edits)), Id: w.Uint64(), TimeMs: time.Now().Add(-time.Hour).UnixMilli()}, w.Uint64() | 1<<63, region, edits, 0, nil}
}

func (w *world) send(c *call) (receipt *pb.Receipt) {
	upload, _, err := wire.SealUpload(c.region, 0, c.edits, c.Call)
	w.must(err)
	upload.Writer, upload.Sequence, upload.OriginalSum, upload.MadeSince = c.writer, 1, 1, c.madeSince
	all := []string{"*/*"}
	u := decide.Decode(&pb.Submission{Device: "tablet", Upload: upload, WriteScopes: all, ReadScopes: all, ReviewBefore: c.reviewBefore})
	w.do(c.region, func(b *decide.Batch) (err error) {
		receipt, err = b.Upload(u)
		return err
	})
	if u.Awaits != nil {
		w.carry(u.Awaits)
		return w.send(c)
	}
	return receipt
}

// save sends a call in the first epoch, and has it remember its receipt.
func (w *world) save(region string, edits ...*pb.Edit) *call {
	c := w.newCall(region, edits...)
	position := w.send(c).Position
	for _, e := range edits {
		e.Sent = []*pb.Sending{{Epoch: 1, Position: position}}
	}
	return c
}

func (w *world) wantOutcome(c *call, want string) {
	w.Helper()
	got := ""
	if outcomes := w.send(c).Outcomes; len(outcomes) > 0 {
		got = outcomes[0].Rejection.GetCode() + outcomes[0].Conflict.GetCode()
		if listed := outcomes[0].Listed; listed != (got == record.CodeOutcomeUnknown) {
			w.Errorf("a call that meets %s is listed: %v", got, listed)
		}
	}
	if got != want {
		w.Errorf("the call meets %q, want %q", got, want)
	}
}

func (w *world) wantVersion(id, want string) {
	w.Helper()
	if got := w.version(id); got != want {
		w.Errorf("%s has version %s, want %s", id, got, want)
	}
}

func addOne(id string) *pb.Edit {
	return &pb.Edit{Op: pb.Edit_ADD, Id: id, Fields: []*pb.Field{{Name: "version", Value: []byte("1")}}}
}

func moveTo(id, region string) *pb.Edit { return &pb.Edit{Op: pb.Edit_MOVE, Id: id, MovedTo: region} }

// lagging has the records 1 and 2 in the region a. It returns survivors, mended, in which that region has missed the rest.
func lagging(t *testing.T, rest func(w *world)) *world {
	t.Parallel()
	w := newWorld(t, seeded(0))
	w.put("a", "1", 0)
	w.put("a", "2", 0)
	before := w.lengths()
	rest(w)
	kept := w.lengths()
	kept[0] = before[0]
	left := w.survivors(t, kept)
	left.mend()
	return left
}

func TestAnEditThatAMendedRecordHoldsIsRecognised(t *testing.T) {
	var add, move, lost, later *call
	left := lagging(t, func(w *world) {
		add, move = w.save("a", addOne("1")), w.save("a", moveTo("1", "b"))
		w.save("b", moveTo("1", "a"))
		lost, later = w.save("a", addOne("1")), w.save("a", addOne("1"))
	})
	left.wantOutcome(add, "")
	left.wantOutcome(move, "")
	left.wantVersion("1", "101")
	left.wantOutcome(lost, "")
	left.wantVersion("1", "102")
	left.send(left.newCall("a", moveTo("1", "c")))
	left.wantOutcome(later, record.ConflictMoved)
}

func TestOnlyTheLostEditsOfACallApplyAgain(t *testing.T) {
	var first, second *call
	left := lagging(t, func(w *world) {
		first, second = w.save("a", addOne("1"), addOne("2")), w.save("a", addOne("1"), addOne("2"))
		w.save("a", moveTo("1", "b"))
	})
	left.wantOutcome(first, "")
	left.save("a", moveTo("2", "b"))
	left.wantOutcome(second, record.CodeOutcomeUnknown)
	left.wantVersion("1", "102")
	left.wantVersion("2", "101")
	totals, err := left.of("a").RefusedTotals()
	left.must(err)
	item, err := left.of("a").RefusedItem(totals.Last)
	if left.must(err); len(item.GetEdits()) != 1 || item.Edits[0].Id != "2" {
		t.Errorf("the office has %v, want only the lost edit", item)
	}
}

func TestACallThatAMendedRecordMayHoldGoesToTheOffice(t *testing.T) {
	var unanswered, unnamed *call
	left := lagging(t, func(w *world) {
		unanswered, unnamed = w.save("a", addOne("1")), w.save("a", addOne("1"))
		w.save("a", moveTo("1", "b"))
	})
	unanswered.edits[0].Sent[0].Position = 0
	unnamed.Id, unnamed.edits[0].Sent = 0, nil // as from release 0.5.0
	left.wantOutcome(unanswered, record.CodeOutcomeUnknown)
	left.wantOutcome(unnamed, record.CodeOutcomeUnknown)
	fresh := left.newCall("a", addOne("1"))
	fresh.madeSince = map[uint32]uint64{0: 2}
	left.wantOutcome(fresh, record.ConflictMoved)
}

func TestAnEditThatAMendedRecordHoldsIsNotListedForReview(t *testing.T) {
	var add *call
	left := lagging(t, func(w *world) {
		add = w.save("a", addOne("1"))
		w.save("a", moveTo("1", "b"))
	})
	add.reviewBefore = uint64(time.Now().UnixMilli())
	left.wantOutcome(add, "")
}

func TestAnAddThatACopyOfItsStoreMayHaveSavedInAMendedRecordGoesToTheOffice(t *testing.T) {
	var add *call
	left := lagging(t, func(w *world) {
		add = w.save("a", addOne("1"))
		w.save("a", moveTo("1", "b"))
		w.save("b", moveTo("1", "a"))
	})
	add.edits[0].Sent = nil // the copy has never sent it
	left.wantOutcome(add, record.CodeOutcomeUnknown)
	fastClock := left.newCall("a", addOne("1"))
	fastClock.TimeMs, fastClock.edits[0].SeenIn = time.Now().Add(time.Hour).UnixMilli(), 1
	left.wantOutcome(fastClock, record.CodeOutcomeUnknown)
	left.wantVersion("1", "101")

	left.wantOutcome(left.newCall("a", addOne("2")), "")
	left.wantOutcome(left.newCall("a", &pb.Edit{Op: pb.Edit_PATCH, Id: "1", Place: new("p")}), "")
}
