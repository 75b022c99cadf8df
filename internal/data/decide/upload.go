package decide

import (
	"slices"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

var errUnfinished = wire.Refuse(wire.CodeUnavailable, "the upload has been applied in part, and a retry will carry on with it")

// Upload applies an upload unless it has been applied before, and returns its receipt.
// If the upload has to wait for a move or for another entry, that is a retryable refusal; Decider.Commit sees it through.
func (b *Batch) Upload(u *Upload) (*pb.Receipt, error) {
	u.forgetBatch()
	if u.refusal != nil {
		return refused(u.refusal), nil
	}
	u.refuseUndone()
	var w *writerDraft
	from := u.committed
	if u.Upload.Sequence != 0 || u.Upload.StoredThrough != 0 {
		var err error
		w, err = b.writerOf(u)
		if err != nil {
			return nil, err
		}
		u.hasWatermark = w.known
	}
	if u.Upload.Sequence != 0 {
		if earlier, err := b.answerRepeat(w, u); earlier != nil || err != nil {
			return earlier, err
		}
		from = w.progress(record.Sequence(u.Upload.Sequence))
	}
	if held, err := b.dropErased(u); held != nil || err != nil {
		return held, err
	}
	if err := b.findUnmet(w, u); err != nil {
		return nil, err
	}
	if err := b.readImprints(u); err != nil {
		return nil, err
	}
	if err := b.readTotals(u); err != nil {
		return nil, err
	}
	if held, err := b.holdForMove(w, u); held != nil || err != nil {
		return held, err
	}
	if held, err := b.holdForLock(u); held != nil || err != nil {
		return held, err
	}
	if (u.Upload.Sequence != 0 || u.Upload.Surrender) && from == nil {
		if refusal, err := b.admit(w, u); refusal != nil || err != nil {
			return refusal, err
		}
	}
	if w != nil {
		b.noteEpoch(w)
		w.release(u.Upload)
	}

	receipt, err := b.applyEdits(u, from)
	switch {
	case err != nil:
		return nil, err
	case u.Awaits != nil:
		return refused(errMoving), nil
	case u.reached != nil:
		if u.Upload.Sequence != 0 && u.reached.NextEdit > 0 {
			w.setProgress(record.Sequence(u.Upload.Sequence), u.reached)
		}
		return refused(errUnfinished), nil
	case u.Upload.Sequence != 0:
		b.noteAdded(w.watermark, u, receipt)
		// It is stored redacted, since a repeat with other content would not show which types its counts are of.
		w.keep(u, u.redact(receipt, from != nil))
	}
	return b.present(u, receipt, from != nil)
}

// forgetBatch clears what an earlier batch has noted in the upload. That batch may never have committed.
func (u *Upload) forgetBatch() {
	u.Awaits, u.Locked, u.ownsMove, u.reached, u.listedMarks = nil, false, false, nil, nil
}

func refused(err error) *pb.Receipt { return &pb.Receipt{Error: wire.RefusalFor(err).Proto()} }

// answerRepeat returns the answer to an upload that must not be applied now, or nil.
func (b *Batch) answerRepeat(w *writerDraft, u *Upload) (*pb.Receipt, error) {
	sequence, after := record.Sequence(u.Upload.Sequence), u.Upload.After
	if sequence <= record.Sequence(w.watermark.Released) {
		refusal := refused(wire.Refuse(wire.CodeBelowWatermark, "upload %d is among those whose receipts this writer has released", sequence))
		refusal.Error.PassedIn = w.passedIn(sequence)
		return refusal, nil
	}
	stored, err := b.storedReceipt(w, sequence)
	begun := w.progress(sequence)
	switch {
	case err != nil:
		return nil, err
	case stored != nil && stored.Sum == u.sum:
		return b.present(u, stored.Receipt, true)
	case stored != nil || begun != nil && !u.continues(begun):
		return refused(wire.Refuse(wire.CodeSequenceReused, "upload %d was made before, with other content", sequence)), nil
	case after == nil || begun != nil:
		return nil, nil
	case record.Sequence(after.Sequence) >= sequence:
		return refused(wire.Refuse(wire.CodeMalformed, "upload %d cannot follow upload %d", sequence, after.Sequence)), nil
	case after.Sequence > w.watermark.Last:
		return refused(wire.Refuse(wire.CodeOutOfOrder, "upload %d follows upload %d, which has not arrived", sequence, after.Sequence)), nil
	case after.Sequence != w.watermark.Last || after.Sum != w.watermark.LastSum || len(w.watermark.Unfinished) > 0:
		return refused(wire.Refuse(wire.CodeSequenceReused, "upload %d does not follow this writer's last upload to the region", sequence)), nil
	}
	return nil, nil
}

// continues reports whether an upload is the one that earlier entries have begun. It may have lost edits since, which keep their places.
// A probe has the upload's sum and no edits, and must not pass for its end.
func (u *Upload) continues(begun *pb.Progress) bool {
	return begun.ContentSum == u.contentSum || begun.ContentSum == u.sum && len(u.edits) > int(begun.NextEdit)
}

// admit returns the refusal of a new upload whose receipt must not be stored, or nil. Receipts stay until their writer releases them,
// so a token gets none where it may not write.
func (b *Batch) admit(w *writerDraft, u *Upload) (*pb.Receipt, error) {
	if u.Upload.Surrender {
		if refusal, err := b.admitSurrender(u); refusal != nil || err != nil {
			return refusal, err
		}
		return b.register(w, u) // the order may be withdrawn, and another user go on with the writer
	}
	listed, err := b.wasUnwritable(u)
	if err != nil {
		return nil, err
	}
	// A call in escrow comes again if it finds no room, and a stored receipt would answer it.
	if listed || !u.mayWrite() || u.Upload.HasEscrow && len(u.Unwritable) > 0 {
		refusal := refused(wire.Refuse(record.CodeForbidden, "the token may not write these types in region %s", u.Upload.Region))
		refusal.Outcomes, err = b.keepUnwritable(u)
		refusal.Error.Listed = len(refusal.Outcomes) == 1 && int(refusal.Outcomes[0].More) == len(u.edits)-1
		return refusal, err
	}
	if u.Expires {
		return nil, nil
	}
	return b.register(w, u)
}

// mayWrite reports whether the token may write any of the upload's types, or for an upload without any, anything in its region.
func (u *Upload) mayWrite() bool {
	if len(u.Upload.Types) == 0 {
		return auth.ScopesReach(u.WriteScopes, u.Upload.Region)
	}
	return slices.ContainsFunc(u.Upload.Types, func(typ string) bool { return !slices.Contains(u.Unwritable, typ) })
}

// present returns a receipt as its writer gets it, and leaves the given one unchanged. stored says that it may lack its conflicts' values.
func (b *Batch) present(u *Upload, receipt *pb.Receipt, stored bool) (*pb.Receipt, error) {
	shown := &pb.Receipt{Position: receipt.Position, Changed: receipt.Changed, TargetPosition: receipt.TargetPosition, Kept: receipt.Kept, Row: receipt.Row}
	if len(u.calls) == 0 {
		shown.Outcomes = slices.Collect(wire.EachOutcome(receipt.Outcomes))
	} else {
		shown.Outcomes = slices.Clone(receipt.Outcomes)
	}
	if stored {
		filled, err := fillConflicts(b.Shard, u.Upload, shown)
		if err != nil {
			return nil, err
		}
		// A repeat adds nothing to the entry, so only this ends a batch of them.
		b.heldBytes += filled + len(shown.Outcomes)*shownOutcomeBytes
	}
	u.tellTrails(shown)
	return u.redact(shown, stored), nil
}

// shownOutcomeBytes is the memory of an outcome without its values, roughly.
const shownOutcomeBytes = 128

// fillConflicts gives back their values to the conflicts that are still unresolved, as far as one reply has room.
// It returns their size.
func fillConflicts(shard *store.Shard, up *pb.Upload, receipt *pb.Receipt) (int, error) {
	room, outcomes := maxEffectBytes, receipt.Outcomes
	for i, o := range outcomes {
		id, isStored := store.ParseConflictID(o.Conflict.GetId())
		if !isStored || store.HoldsValues(o) || o.Edit < up.ValuesFrom {
			continue
		}
		if room <= 0 {
			receipt.ValuesEnd = o.Edit
			break
		}
		whole, err := shard.Conflict(up.Region, id)
		if err != nil {
			return 0, err
		}
		// Release 0.3.0 could give two conflicts one id, and then stored only the second.
		if whole != nil && whole.Code == o.Conflict.Code {
			outcomes[i], room = &pb.Outcome{Edit: o.Edit, Conflict: whole}, room-lostBytes(whole)
		}
	}
	return maxEffectBytes - room, nil
}
