package device

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// receipt stores the answer to one upload.
func (x *reading) receipt(receipt *pb.Receipt) error {
	if int(receipt.Upload) >= len(x.uploads) || x.answered[receipt.Upload] {
		return fmt.Errorf("the reply has a stray receipt, for upload %d", receipt.Upload)
	}
	u := x.uploads[receipt.Upload]
	x.answered[receipt.Upload] = true
	x.owed -= len(x.frames[receipt.Upload].Content)
	// A request beside this one may have brought the receipt already.
	repeated := receipt.Error == nil && u.writes() && u.probes == nil && !slices.Contains(x.run.device.queue.pending[u.ChainID], u)
	if err := x.answer(u, receipt); err != nil {
		return err
	}
	if receipt.Error != nil || len(receipt.Outcomes) > 0 {
		x.run.sumsLoaded = false
	}
	x.changed = x.changed || receipt.Changed > 0
	if x.beside && receipt.Error != nil && u.writes() { // its edits may be in a table of the open reply, by another copy's upload
		x.transient = cmp.Or(x.transient, errOutdated)
	}
	observe := x.run.device.config.Observer.Receipt
	if repeated {
		observe = x.run.device.config.Observer.Repeated
	}
	if observe != nil {
		observe(u, receipt)
	}
	return nil
}

// answer acts on a receipt.
func (x *reading) answer(u *Upload, receipt *pb.Receipt) error {
	if u.handIn != nil {
		return x.answerHandIn(u, receipt)
	}
	if u.inquiry && u.probes != nil {
		return x.answerExpired(u.probes, receipt)
	}
	if u.inquiry {
		return x.answerForkInquiry(u, receipt)
	}
	q := &x.run.device.queue
	lost := u.probes != nil && u.probes.lostBy(receipt)
	u = cmp.Or(u.probes, u)
	at := slices.Index(q.pending[u.ChainID], u)
	if at < 0 {
		// An earlier answer in this reply had it numbered again. It followed an upload that was refused, so it was refused too.
		return nil
	}
	answer := &Answer{Upload: u, Epoch: x.run.device.cluster.Epoch, Receipt: receipt, Refusal: receipt.Error}
	chain := q.chain(u.ChainID)
	first := !slices.ContainsFunc(q.pending[u.ChainID][:at], u.sameWriter)
	code := receipt.Error.GetCode()
	outOfTurn := code == wire.CodeOutOfOrder || code == wire.CodeSequenceReused || code == wire.CodeBelowWatermark
	x.forked = x.forked || outOfTurn && first

	switch refusal := wire.ErrorOf(receipt.Error); {
	case u.Refused && u.lostBy(receipt):
		q.answer(answer)
	case lost && !u.unprobed(): // another copy of the store has taken its number, which its author will find
	case lost:
		q.renumber(u.ChainID, at, func(u *Upload) { u.Lost, u.Unoffered = true, true })
		q.change.Lost = append(q.change.Lost, u)
		x.run.lostSince = true
		clear(x.run.located)
	case refusal == nil || u.heldDespite(receipt.Error):
		answer.Refusal, answer.Retain = nil, x.run.device.config.Retain > 0
		if x.run.surrender {
			answer.surrender()
		}
		if err := x.raiseTargets(u, receipt); err != nil {
			return err
		}
		q.answer(answer)
		if chain.Forked && chain.Writer == u.Writer {
			chain.Forked = false
			q.setChain(chain)
		}
	case wire.RefusalFor(refusal).Retryable():
		if first {
			x.run.faults[u.ChainID]++
		}
		if x.run.faults[u.ChainID] > 2*stalledAfter { // a cluster that takes no uploads must still be read
			x.run.stopSeeking(u)
		}
		if u.Large || u.frame.GetStaged() != nil {
			u.frame = nil // the cluster may no longer have the content
		}
		x.fault(wire.RefusalFor(refusal))
		return nil
	case endsRequest(wire.RefusalFor(refusal)):
		return refusal
	case !x.run.sendsFor(u.Author) && !(u.StandIn && outOfTurn): // it was emptied, and is left to its author; see turns.go
		x.run.barred[u.ChainID] = true
	case u.isGuard():
		q.answer(answer)
		if code == wire.CodeSequenceReused || u.Claim && code != wire.CodeForbidden {
			x.run.device.disown(u.ChainID, u.Covers, receipt.Error)
		}
	case outOfTurn && !first:
		return nil // the predecessor's own fault has been noted
	case code == wire.CodeOutOfOrder && u.After != nil && (!chain.Forked || chain.Writer != u.Writer):
		if x.run.device.lostPredecessor(u) {
			return errForked
		}
		// The predecessor was acknowledged, so a restore has lost it. The number stays, so that no later restore can double this upload.
		q.renumber(u.ChainID, at, func(u *Upload) { u.After = nil })
	case outOfTurn:
		if err := x.run.device.fork(answer); err != nil {
			q.stale = true
			return err
		}
	default:
		// An upload of an earlier epoch may have used its number in some backup. If not in this one, its successor finds it missing.
		if u.Link.Sequence > x.run.device.cluster.Began {
			q.unlink(u, at)
		} else {
			q.renumber(u.ChainID, at, func(u *Upload) { u.Refused = true })
			answer.Upload = q.pending[u.ChainID][at]
		}
		q.answer(answer)
	}

	answers := q.change.Answered
	if slices.Contains(answers, answer) && !answer.Parked {
		if err := x.run.recall(answer); err != nil {
			q.stale = true
			return err
		}
	}
	if err := x.run.device.saveQueue(); err != nil {
		return err
	}
	x.run.progressed = true
	x.run.stopSeeking(u)
	delete(x.run.faults, u.ChainID)
	x.run.device.report(func(s *Status) {
		for _, a := range answers {
			if a.Refusal == nil {
				s.Uploads, s.UploadBytes = s.Uploads+1, s.UploadBytes+int64(a.Upload.Size)
			} else if a.Parked {
				s.Parked++
			}
		}
	})
	return nil
}

// surrender sets apart the edits that the office has taken for review. They have not failed, so that those which depend on them follow.
// The upload may have been decided, wholly or in part, before the order to erase. What failed then has yet to be handed in.
func (a *Answer) surrender() {
	receipt := a.Receipt
	at := slices.IndexFunc(receipt.Outcomes, func(o *pb.Outcome) bool { return o.Rejection.GetCode() == record.CodeErased })
	if at < 0 { // it is saved like any other, and a restore may want it again
		return
	}
	a.HandedIn = a.Upload.Edits[min(int(receipt.Outcomes[at].Edit), len(a.Upload.Edits)):]
	a.Retain, a.Surrendered = false, true
	outOfTurn := slices.DeleteFunc(slices.Clone(receipt.Outcomes[at:]), func(o *pb.Outcome) bool { return o.Rejection.GetCode() != record.CodeOutOfTurn })
	a.Receipt = &pb.Receipt{Position: receipt.Position, TargetPosition: receipt.TargetPosition, FoundIn: receipt.FoundIn, Outcomes: slices.Concat(receipt.Outcomes[:at], outOfTurn)}
}

func (u *Upload) sameWriter(o *Upload) bool { return u.Writer == o.Writer }

// unlink takes an upload that was refused whole, and so never used its number, out of its chain.
func (q *queue) unlink(u *Upload, at int) {
	chain := q.chain(u.ChainID)
	if next := slices.IndexFunc(q.pending[u.ChainID][at+1:], u.sameWriter); next >= 0 {
		q.renumber(u.ChainID, at+1+next, func(next *Upload) { next.After = u.After })
	} else if chain.Last == u.Link && u.After != nil { // otherwise the next upload learns that its predecessor is missing
		chain.Last = *u.After
		q.setChain(chain)
	}
}
