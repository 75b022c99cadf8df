package device

import (
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A call counts on the earlier ones to its records. To wait for their receipts would take a round trip for each upload of a long queue.
// So it follows them in the same request, and names each record's edits in the last upload that has any. The leader applies it only if those have applied.
// If one has failed, the device knows as much from that receipt, and recalls the call: it is unsent again, as if it had waited.

// Dependency says that an edit of an upload counts on one of an earlier upload.
type Dependency struct {
	Edit  uint32 // its index
	On    sealedEdit
	Index uint32 // of that one, in its upload
}

// sealedEdit is an edit in one upload. It may have left that since, for another.
type sealedEdit struct {
	Upload record.Sequence // its ID
	Number int64
}

// pipelined reports whether the upload is sent with dependencies. One that is offered again waits for the earlier receipts instead.
func (u *Upload) pipelined() bool { return len(u.Dependencies) > 0 && !u.Reoffered }

func (u *Upload) dependencies() *pb.Upload_Dependencies {
	if !u.pipelined() {
		return nil
	}
	all := new(pb.Upload_Dependencies)
	for _, d := range u.Dependencies {
		all.Edits, all.Sequences, all.Indexes = append(all.Edits, d.Edit), append(all.Sequences, uint64(d.On.Upload)), append(all.Indexes, d.Index)
	}
	return all
}

// oldestNeeded returns the first receipt of an upload's writer that the server must keep for these pending uploads.
func (u *Upload) oldestNeeded(pending []*Upload) record.Sequence {
	at := slices.IndexFunc(pending, u.sameWriter)
	oldest := pending[at].Link.Sequence
	for _, next := range pending[at:min(len(pending), at+wire.MaxAwaited)] {
		for _, d := range next.Dependencies {
			oldest = min(oldest, d.On.Upload)
		}
	}
	return oldest
}

// recall takes out of their uploads the calls that are out of turn by this answer, and those behind them.
func (r *run) recall(a *Answer) error {
	q, failed := &r.device.queue, a.failedEdits()
	if len(failed) == 0 {
		return nil
	}
	awaits := map[sealedEdit][]sealedEdit{}
	for _, u := range q.pending[a.Upload.ChainID] {
		for _, d := range u.Dependencies {
			if e := (sealedEdit{u.ID, u.Edits[d.Edit]}); u.pipelined() {
				awaits[e] = append(awaits[e], d.On)
			}
		}
	}
	if len(awaits) == 0 {
		return nil
	}
	calls, err := r.device.store.Calls(math.MaxInt64)
	recalledIn := map[RecordName]record.Sequence{}
	for _, c := range calls {
		waits := func(t Touch) bool {
			return slices.ContainsFunc(awaits[sealedEdit{c.Upload, t.Edit}], func(e sealedEdit) bool { return failed[e] }) || recalledIn[t.RecordName] == c.Upload
		}
		if c.Upload != 0 && slices.ContainsFunc(c.Records, waits) {
			q.change.Recalled = append(q.change.Recalled, c)
			for _, t := range c.Records {
				failed[sealedEdit{c.Upload, t.Edit}], recalledIn[t.RecordName] = true, c.Upload
			}
		}
	}
	return err
}

// failedEdits returns the edits that the answer shows not to have applied in their upload.
func (a *Answer) failedEdits() map[sealedEdit]bool {
	failed := map[sealedEdit]bool{}
	for o := range wire.EachOutcome(a.Receipt.GetOutcomes()) {
		if Failed(o) && o.Rejection.GetCode() != record.CodeErased && int(o.Edit) < len(a.Upload.Edits) {
			failed[sealedEdit{a.Upload.ID, a.Upload.Edits[o.Edit]}] = true
		}
	}
	if a.Refusal != nil {
		for _, edit := range a.Upload.Edits {
			failed[sealedEdit{a.Upload.ID, edit}] = true
		}
	}
	return failed
}
