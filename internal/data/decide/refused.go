package decide

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Each shard lists the calls that did not apply and whose values the office would otherwise never see. Nothing leaves the list but by a review.
//
//   - A call that has failed on a record that has moved or is gone is always listed, as are those that depend on it. Only a token that
//     may write the region can add these, and it could as well store records.
//   - The calls of a device that was ordered to erase its copy have no other copy. Their upload waits if there is no room.
//   - Those that a rule or the token's scopes have refused stay on their tablets too. If there is no room they are only counted.

// A subject's calls of the last two kinds are listed while its share of the list is within the limit for their kind.
const (
	strangerShare  = 32 << 10 // forbidden, in a region that the subject has had nothing to do with
	forbiddenShare = 1 << 20
	ruleShare      = 5 << 20
	erasedShare    = 64 << 20
	// maxRefusedBytes bounds the last kind for all subjects together.
	maxRefusedBytes = 32 << 20
)

var surrendered = &pb.Error{Code: record.CodeErased, Message: "the device was ordered to erase its copy"}

// refusedDraft is the list's bookkeeping as a batch leaves it.
type refusedDraft struct {
	totals  *pb.RefusedTotals // nil until the batch changes the list
	shares  map[string]uint64
	seen    map[uint64]uint64             // the numbers of the items that it has listed, by their identities
	calls   map[uint64]uint64             // likewise, by their calls' ids
	unnamed []numberedItem                // see callids.go; nil until they are needed
	leftOut map[leftOutName]*numberedItem // the counts that it has raised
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

func (b *Batch) loadRefusedTotals() (err error) {
	if b.refused.totals == nil {
		b.refused.totals, err = b.Shard.RefusedTotals()
	}
	return err
}

// countRefused adds an item to the totals and to its subject's share, or takes it out.
func (b *Batch) countRefused(item *pb.Refused, add bool) error {
	if !reviewed(item.Reason) {
		return nil
	}
	share, err := b.refusedShare(item.Subject)
	if err := cmp.Or(err, b.loadRefusedTotals()); err != nil {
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

// DropRefusedEdits takes some of an item's edits off the list, and the item with its last. Its job must be alone.
func (b *Batch) DropRefusedEdits(number uint64, edits []uint32) error {
	item, err := b.Shard.RefusedItem(number)
	if err != nil {
		return err
	}
	if err := b.countRefused(item, false); err != nil {
		return err
	}
	for _, i := range edits {
		e := item.Edits[i]
		b.noteDroppedFields(record.Table{Region: item.Region, Type: e.Type}, e.Id, e.Fields)
		item.Edits[i] = &pb.Edit{Op: pb.Edit_SKIP, Type: e.Type}
	}
	if !slices.ContainsFunc(item.Edits, func(e *pb.Edit) bool { return e.Op != pb.Edit_SKIP }) {
		b.Entry.DeleteRefused(number, item)
		return nil
	}
	b.Entry.SetRefused(number, item)
	return b.countRefused(item, true)
}

// Credit names who made a call that the office applies, and when.
type Credit struct {
	User   string
	MadeMS int64
}

// CreditFor returns nil for a call that its author was not allowed to make. Applying that is the office's own act.
func CreditFor(item *pb.Refused) *Credit {
	if reviewed(item.Reason) {
		return nil
	}
	return &Credit{cmp.Or(item.User, item.Device), item.MadeMs}
}

// refusedCall is a run of an upload's edits that were refused together.
type refusedCall struct {
	*pb.Call   // as it was sent, if the upload has calls
	first, end int
	madeMS     int64
	reason     *pb.Error
	identity   uint64
	followers  uint64       // how many later calls are left out with it, if it is
	inConflict *pb.Edit     // one of them that is kept as a conflict instead
	kept       map[int]bool // those that a recovery has kept in their records; see mended.go
}

// reviewed reports whether the office is shown the calls that are rejected like this, within their subject's share. A failed precondition is not among them:
// it is an edit doing what its writer asked.
func reviewed(rejection *pb.Error) bool {
	code := rejection.GetCode()
	return code == record.CodeRule || code == record.CodeForbidden || code == record.CodeErased
}

// keepRefused lists a call, and returns its number. If there is no room it counts the call as left out, and returns 0.
func (b *Batch) keepRefused(u *Upload, call refusedCall) (number uint64, _ error) {
	if u.Reviewed {
		return 0, nil
	}
	item := &pb.Refused{
		Region: u.Upload.Region, Subject: u.Device, Device: u.machine(), User: u.user(),
		TimeMs: b.Now.UnixMilli(), MadeMs: call.madeMS, Reason: call.reason, Identity: call.identity, Position: uint64(b.Entry.Position),
		MayHaveApplied: call.mayHaveApplied(),
	}
	if u.Upload.Surrender {
		item.ClaimedAuthor = u.Upload.Author
	}
	for i := call.first; i < call.end; i++ {
		if e := u.edits[i]; isWork(e) && e != call.inConflict && !call.kept[i] {
			item.Edits = append(item.Edits, u.original(i, u.editID(call, i)))
		}
	}
	id := u.callID(call)
	if len(item.Edits) == 0 {
		if call.inConflict != nil {
			b.noteCallID(id, onlyAConflict)
		}
		return 0, nil
	}
	if number, err := b.listedBefore(item, id); number != 0 || err != nil {
		return number, err
	}
	if err := cmp.Or(b.loadRefusedTotals(), b.noteOvertaken(item, u.Upload.ReviewAfter)); err != nil {
		return 0, err
	}
	if reviewed(item.Reason) && !u.Upload.Surrender { // admitSurrender has seen to its room
		limit, limitErr := b.shareLimit(u, item.Reason)
		share, err := b.refusedShare(u.Device)
		if err := cmp.Or(limitErr, err); err != nil {
			return 0, err
		}
		if size := store.RefusedBytes(item); share+size > limit || b.refused.totals.Bytes+size > maxRefusedBytes {
			return 0, b.countLeftOut(item, u.newlyLeftOut(call), limit == strangerShare)
		}
	}
	if call.GetHandedIn() && (u.Upload.Surrender || call.madeMS == 0) { // after the limits, since it searches the list
		if number, err := b.nameItem(item, id); number != 0 || err != nil {
			return number, err
		}
	}
	if call.reason == besideConflict {
		if err := b.noteAbsent(item); err != nil {
			return 0, err
		}
	}
	b.numberItem()
	if twin, err := b.listedByCopy(u, call, item); err != nil {
		return 0, err
	} else if twin {
		item.MayHaveApplied = true
	}
	b.Entry.SetRefused(b.refused.totals.Last, item)
	b.noteCallID(id, b.refused.totals.Last)
	if call.identity != 0 {
		put(&b.refused.seen, call.identity, b.refused.totals.Last)
	}
	return b.refused.totals.Last, b.countRefused(item, true)
}

// isWork reports whether an edit is worth listing. An import has its own file of rejected rows.
func isWork(e *pb.Edit) bool { return e.Op != pb.Edit_SKIP && e.Id != "" && e.Import == nil }

// isVoid reports whether an edit only holds the place of one that its tablet cannot send, such as one in escrow. The rest of its call
// must not be listed: the whole one is handed in later, and an id is listed once.
func isVoid(e *pb.Edit) bool { return e.Op != pb.Edit_SKIP && e.Type == "" && e.Id == "" }

func (b *Batch) shareLimit(u *Upload, reason *pb.Error) (uint64, error) {
	if reason.Code == record.CodeRule {
		return ruleShare, nil
	}
	writers, err := b.writerCount(u.writer())
	if writers == 0 && !u.hasWatermark && !u.Familiar {
		return strangerShare, err
	}
	return forbiddenShare, err
}

// original returns an edit as it was sent, for a review to repeat.
func (u *Upload) original(i int, id uint64) *pb.Edit {
	e := proto.CloneOf(u.whole(i))
	e.Fields, e.Repeats, e.Sent, e.Overwrote = fieldsOf(e, u.prepared[i].body), id, nil, nil
	return e
}

// keepUnwritable lists an upload that is refused whole, and so gets no receipt that would keep a retry from being listed again.
// It returns outcomes that say which edits are listed.
func (b *Batch) keepUnwritable(u *Upload) ([]*pb.Outcome, error) {
	told := outcomes{receipt: new(pb.Receipt), listed: true}
	for call := range u.unwritableCalls {
		number, err := b.keepRefused(u, call)
		if number == 0 || err != nil { // a token that may write nothing must not cost a search for each of its calls
			return told.receipt.Outcomes, err
		}
		for i := call.first; i < call.end && b.keepsWork(u); i++ {
			told.reject(i, errUnwritable)
		}
	}
	return told.receipt.Outcomes, nil
}

// unwritableCalls yields the calls that such an upload leaves to the office. Its writer sends again those that are out of turn.
func (u *Upload) unwritableCalls(yield func(refusedCall) bool) {
	var waiting map[recordName]bool
	calls, upload, call := u.callsOrEdits(), u.identity(), refusedCall{reason: errUnwritable}
	for n, c := range calls {
		call.Call, call.first, call.end, call.madeMS = c, call.end, call.end+int(c.Edits), call.madeMS+c.TimeMs
		call.identity, call.followers = callIdentity(upload, call.first), uint64(len(calls)-1-n)
		waits := false
		for i := call.first; i < call.end && u.unmet != nil; i++ {
			waits = waits || u.unmet[i] || waiting[nameOf(u.edits[i])]
		}
		for i := call.first; i < call.end && waits; i++ {
			put(&waiting, nameOf(u.edits[i]), true)
		}
		edits := u.edits[call.first:call.end]
		if !waits && slices.ContainsFunc(edits, isWork) && !slices.ContainsFunc(edits, isVoid) && !yield(call) {
			return
		}
	}
}

// callsOrEdits takes each edit of an upload without calls for one.
func (u *Upload) callsOrEdits() []*pb.Call {
	if len(u.calls) == 0 {
		return slices.Repeat([]*pb.Call{{Edits: 1}}, len(u.edits))
	}
	return u.calls
}

func (u *Upload) identity() uint64 {
	// Listed calls hold the hash of this very text.
	w := u.writer()
	text := append(append(append(append(make([]byte, 0, 160), '{'), w.Region...), ' '), w.Device...)
	text = strconv.AppendUint(append(text, ' '), w.Number, 10)
	text = strconv.AppendUint(append(text, "} "...), u.Upload.Sequence, 10)
	return xxhash.Sum64(strconv.AppendUint(append(text, ' '), u.sum, 10))
}

func callIdentity(upload uint64, firstEdit int) uint64 { return (upload + 2*uint64(firstEdit)) | 1 }

// wasUnwritable reports whether keepUnwritable has listed a tablet's upload. The tablet may have missed that answer, and send it again
// under a wider token. The office has it by then, so it must not apply.
func (b *Batch) wasUnwritable(u *Upload) (bool, error) {
	if u.Office || !isRandom(u.writer()) { // after a restore, its upload may name no predecessor
		return false, nil
	}
	for call := range u.unwritableCalls { // they are listed in order, so the first one tells
		number, err := b.Shard.RefusedNumber(&pb.Refused{Subject: u.Device, Identity: call.identity})
		return number != 0 || b.refused.seen[call.identity] != 0, err
	}
	return false, nil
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
	for _, count := range b.refused.leftOut {
		b.Entry.SetRefused(count.number, count.Refused)
	}
	for subject, share := range b.refused.shares {
		b.Entry.SetRefusedShare(subject, share)
	}
}
