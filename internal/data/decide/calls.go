package decide

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A small edit can move or rewrite a large record, so an upload's effects have limits of their own. All of a shard's regions wait
// while it is decided. An upload that passes them goes on in the next entry, between two calls; a call that passes them alone is rejected.
const (
	maxEffectBytes = 24 << 20  // of the records and conflicts that one call holds
	maxReadBytes   = 128 << 20 // of the records that it reads
	// Work is an estimate of time, in bytes that could have been copied. This much lets a call compare all that it may read.
	maxWorkBytes = 33 * maxReadBytes
	// Past these, an entry takes no further call of the upload.
	sliceEffectBytes = 8 << 20
	sliceWorkBytes   = 24 << 20
	callWork         = 2 << 10 // what any call counts as
)

var (
	errOverLimit = errors.New("the edits so far have reached a limit")
	errNoMemory  = errors.New("the leader has no memory free for more records")

	tooManyEffects = &pb.Error{
		Code: record.CodeTooLarge, Message: "edits that commit together may write at most 24 MiB of records and conflicts, and read 128 MiB",
	}
	tooMuchWork = &pb.Error{
		Code: record.CodeTooLarge, Message: "edits that commit together may compare 128 MiB of values, or take about 4 million steps of rules",
	}
)

// editing is what a batch keeps from one upload to the next.
type editing struct {
	heldBytes    int                     // of the records that its drafts hold
	owners       map[store.Writer]string // new ones, by region and number
	writerCounts map[store.Writer]uint64 // by region and subject
	moves        movesDraft
	imprints     map[imprintName][]byte    // that it has written
	tombstones   map[record.Table][]string // likewise, their ids
	newcomers    []newcomer
	createdAnew  map[imprintName]bool // since a restore
	refused      refusedDraft
	repeats      map[repeat]bool // that it has stored

	// These are of the upload being decided, and are kept for their memory.
	touched []touch
	logged  []*groupDraft
	applied store.Applied
}

// run is the part of one upload that one entry takes.
type run struct {
	*Batch
	u       *Upload
	located []*store.Location // by edit, for a large upload
	outcomes

	failed   []uint32                 // the premises of calls that failed
	blocked  map[recordName]*pb.Error // and their records, with the calls' reasons if the office is shown them
	waiting  map[recordName]bool      // the records of calls that were out of turn
	sentBack map[follower]bool        // see noteSentBack
	refusals []refusedCall            // for the office, in an upload without calls
	writer   *rules.Writer

	call      refusedCall      // under way
	repeated  map[int]bool     // those of its edits that have been made again before
	onList    bool             // the office has, or has had, this very call
	counted   map[int]fieldSet // by add or append, if that holds only for some of its fields
	unapplied map[int]fieldSet // by edit with marks, the fields that a conflict has kept from applying
	repeating []repeat         // since the last commit

	imported        []importedRow
	held, readBytes int
	work            int64
	editors         map[*recordDraft]*record.Editor    // of the call under way; such a draft is out of date until it is settled
	series          map[*recordDraft]*record.Editor    // likewise, but of calls that have committed
	lengths         map[*recordDraft]map[string]uint32 // of the lists that a series has appended to
	inCompany       bool                               // the call under way has several edits
}

type recordName struct{ typ, id string }

// applyEdits evaluates an upload's edits in order, from where earlier entries have got to. If it stops short it sets u.reached.
func (b *Batch) applyEdits(u *Upload, from *pb.Progress) (_ *pb.Receipt, err error) {
	r := run{Batch: b, u: u, failed: slices.Clone(from.GetFailed())}
	r.outcomes = newOutcomes(from.GetReceipt())
	r.recallBlocked()
	r.recallWaiting()
	for o := range wire.EachOutcome(r.receipt.Outcomes) {
		r.noteSentBack(u.edits[o.Edit], o.Conflict)
	}
	b.applied = store.Applied{
		Position: b.Entry.Position + 1, Region: u.Upload.Region, Device: u.machine(), User: u.user(),
		Made: b.applied.Made[:0], Versions: b.applied.Versions[:0], Revision: b.nextRevision(), Creating: b.applied.Creating[:0],
	}
	r.located, err = b.locate(u)
	if err != nil {
		return nil, err
	}
	next := int(from.GetNextEdit())
	if len(u.calls) > 0 {
		next, err = r.applyCalls(next)
	} else {
		next, err = r.applyEach(next)
	}
	if err != nil {
		return nil, err
	}
	for draft := range r.series {
		r.endSeries(draft)
	}
	for _, call := range r.refusals {
		if _, err := b.keepRefused(u, call); err != nil {
			return nil, err
		}
	}
	b.heldBytes += r.held
	b.history.Add(&b.applied)
	if next < len(u.edits) {
		u.reached = &pb.Progress{
			Sequence: u.Upload.Sequence, ContentSum: u.sum, NextEdit: uint32(next), Receipt: store.WithoutValues(r.receipt), Failed: r.failed,
		}
	}
	return r.receipt, nil
}

func nameOf(e *pb.Edit) recordName { return recordName{e.Type, e.Id} }

// savepoint is what rollback returns to.
type savepoint struct {
	outcomes, outcomeBytes, held int
}

// begin starts a call, which takes the next position whatever becomes of it.
func (r *run) begin() savepoint {
	r.Entry.Position++
	r.touched, r.logged = r.touched[:0], r.logged[:0]
	r.work += callWork
	return savepoint{len(r.receipt.Outcomes), r.outcomeBytes, r.held}
}

func (r *run) rollback(to savepoint) {
	for _, t := range r.touched {
		if t.tracked {
			*t.now = recordDraft{recordState: t.before}
		} else {
			delete(t.table.records, t.now.ID)
			*t.now = recordDraft{} // its neighbours in memory would keep its body
		}
	}
	clear(r.editors)
	r.repeating = nil
	clear(r.receipt.Outcomes[to.outcomes:]) // an upload that waits for memory keeps the receipt, and must not keep these conflicts' values
	r.touched, r.receipt.Outcomes = r.touched[:0], r.receipt.Outcomes[:to.outcomes]
	r.outcomeBytes, r.held = to.outcomeBytes, to.held
}

// commit logs the call's net effect as one version of each group changed, and stores its conflicts.
func (r *run) commit(since savepoint, call int) {
	r.receipt.Position = uint64(r.Entry.Position)
	r.rememberImports()
	r.noteTotals()
	for _, p := range r.repeating {
		r.storeRepeat(p)
	}
	r.repeating = nil
	for _, o := range r.receipt.Outcomes[since.outcomes:] {
		if c := o.Conflict; c != nil && r.keeps(c) {
			id := r.conflictID(int(o.Edit), c)
			c.Id = id.String()
			r.Entry.SetConflict(r.u.Upload.Region, id, c)
		}
	}
	r.logChanges(uint32(call))
}

// keeps reports whether a conflict is stored. One is not if its values wait elsewhere, from where they could be applied a second time:
// with a call's writer, who may follow a record that has moved, or on the list of refused calls.
func (r *run) keeps(c *pb.Conflict) bool {
	return c.Code != erasure.Code && (c.Code != record.ConflictMoved || len(r.u.calls) == 0) && (!r.u.Reviewed || !record.Aborts(c.Code))
}

func (r *run) sliceIsFull() bool { return r.held > sliceEffectBytes || r.work > sliceWorkBytes }

// limitReached is the rejection for errOverLimit.
func (r *run) limitReached() *pb.Error {
	if r.work > maxWorkBytes {
		return tooMuchWork
	}
	return tooManyEffects
}

// applyEach takes an upload without calls, whose edits apply or fail one by one and share a position. It returns the first that is left.
func (r *run) applyEach(first int) (next int, _ error) {
	start, receipt := r.begin(), r.receipt
	if first > 0 {
		receipt = proto.CloneOf(receipt)
	}
	for next = first; next < len(r.u.edits); next++ {
		// One that is spread over entries already, or applies nothing, gains nothing from large ones.
		if (first > 0 || r.u.Upload.Surrender) && r.sliceIsFull() {
			break
		}
		failure, err := r.applyOnce(next)
		if err == errOverLimit && r.receiptHasRoom() {
			break
		}
		switch {
		case err == errOverLimit:
			failure.Rejection = r.limitReached()
		case err == errNoMemory:
			r.rollback(start)
			r.Entry.Position--
			r.receipt, r.refusals = receipt, nil
			return first, nil
		case err != nil:
			return 0, err
		}
		r.fail(next, failure)
		if reviewed(failure.Rejection) {
			r.refusals = append(r.refusals, refusedCall{first: next, end: next + 1, reason: failure.Rejection})
			r.work += callWork
		}
	}
	r.settleAll()
	r.commit(start, 0)
	return next, nil
}

// applyCalls takes an upload's calls from the one that starts at this edit. It returns the first edit that is left.
func (r *run) applyCalls(next int) (int, error) {
	r.recallCalls(next)
	defer func() { r.u.failedPatches = nil }()
	end, made := 0, int64(0)
	for _, call := range r.u.calls {
		first := end
		end, made = first+int(call.Edits), made+call.TimeMs
		if first < next {
			continue
		}
		if r.sliceIsFull() {
			return first, nil
		}
		start := r.begin()
		r.call = refusedCall{first: first, end: end, madeMS: made, Call: call}
		guilty, failure, err := r.tryOffered()
		if err == errNoMemory || err == errOverLimit && first > next && r.receiptHasRoom() {
			r.rollback(start)
			r.Entry.Position--
			return first, nil
		}
		if err == errOverLimit {
			failure, err = record.Result{Rejection: r.limitReached()}, nil
		}
		if err == nil && failure.Failed() {
			r.rollback(start)
			err = r.abort(r.call, guilty, failure)
		} else {
			r.noteRepeats(first, end)
		}
		if err != nil {
			return 0, err
		}
		if r.u.Credit != nil {
			made = r.u.Credit.MadeMS
		}
		r.noteCall(first, end, failure.Failed())
		r.commit(start, len(r.applied.Made))
		r.applied.Made = append(r.applied.Made, made)
	}
	return end, nil
}

// tryCall applies a call's edits up to the first that fails.
func (r *run) tryCall(first, end int, handedIn bool) (guilty int, failure record.Result, err error) {
	if waits, err := r.mustWait(first, end); waits || err != nil {
		return first, record.Result{Rejection: outOfTurn}, err
	}
	if len(r.blocked) > 0 && !r.u.Upload.Surrender {
		if at := slices.IndexFunc(r.u.edits[first:end], r.isBlocked); at >= 0 {
			return first + at, record.Result{Rejection: abortedByEarlier}, nil
		}
	}
	if handedIn && !r.u.Upload.Surrender {
		return first, record.Result{Rejection: givenUp}, nil
	}
	if at := slices.IndexFunc(r.u.edits[first:end], isVoid); at >= 0 {
		return first + at, record.Result{Rejection: r.u.rejections[first+at]}, nil
	}
	if rejection, err := r.findRepeated(first, end); rejection != nil || err != nil {
		return first, record.Result{Rejection: rejection}, err
	}
	if unknown, err := r.lostSight(first, end); unknown || err != nil {
		return first, record.Result{Rejection: errLostSight}, err
	}
	if draft, editor := r.seriesOf(first, end); editor != nil {
		return first, r.applyInSeries(draft, editor, first), nil
	}
	r.inCompany = end-first > 1
	for i := first; i < end; i++ {
		failure, err = r.apply(i)
		if err != nil || failure.Failed() {
			return i, failure, err
		}
	}
	r.settleAll()
	return r.checkCall()
}

// finishUploads writes what is written once per entry for its uploads.
func (b *Batch) finishUploads() error {
	for _, w := range b.writers {
		if err := w.write(b.Entry); err != nil {
			return err
		}
	}
	if b.moves.changed {
		b.Entry.SetMoves(b.moves.list)
	}
	b.finishRefused()
	b.Entry.SetChanges(b.history, b.Now)
	return nil
}
