package device

import (
	"cmp"
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// finishEvery is how often a live reply that stays open does what the end of a sync does.
const finishEvery = 10 * time.Minute

// After turnEvery bytes of changes a device asks for its turn with nothing to send. Only that shows how many more are waiting in sockets.
const turnEvery = 64 << 10

// liveHeartbeat leaves time, within Config.LiveSilence, to notice that one is missing and to sync with another node.
func (r *run) liveHeartbeat() time.Duration {
	return wire.LiveHeartbeat(cmp.Or(r.device.config.LiveSilence, DefaultLiveSilence) - 2*time.Second)
}

// watch takes the next step on a live reply that has had its first round: it sends what is new, or else waits for a round and reads it.
// Whatever an amendment cannot do ends the reply with errOutdated.
func (x *reading) watch(ctx context.Context) error {
	r := x.run
	if r.device.renew.Load() || !sameClaims(x.token, r.token) {
		return errOutdated
	}
	// Rounds come with each change, and every few seconds without.
	if edited := r.device.takeEdited(); edited || x.watching && time.Since(x.askedAt) > time.Second {
		x.askedAt = time.Now()
		if same, err := r.takeUpEdits(ctx); !same {
			return cmp.Or(err, errOutdated)
		}
	}
	x.takeUpNeeds()
	o, err := r.outboxAndTransfers(ctx)
	if err != nil {
		return err
	}
	if !r.ordinary(o) || x.outOfStep() || x.takesSteps(o) {
		return errOutdated
	}
	if !o.empty() || x.revision != r.seen {
		return x.amend(ctx, o, r.wanted)
	}
	if x.reply.Amendable() && x.sinceTurn > turnEvery && time.Since(x.turnAt) > time.Second {
		return x.takeTurn(r.wanted)
	}
	if found, err := r.findStrays(false); found || err != nil {
		return cmp.Or(err, errOutdated)
	}
	if err := x.reportLive(); err != nil {
		return err
	}
	if wait, postponed := r.nextRetry(); postponed {
		defer time.AfterFunc(wait, r.device.Renew).Stop()
	}
	var finishDue <-chan time.Time // the next round may be further off
	if wait := finishEvery - time.Since(r.finished); wait > 0 && x.finishedCommits != r.device.status.Commits {
		finishDue = time.After(wait)
	}
	select {
	case <-finishDue:
		return nil
	case <-x.readable():
		return x.laterRound()
	case <-x.echoOverdue():
		return x.askAfterEchoes(ctx)
	case <-r.device.edited:
		return nil
	}
}

func (x *reading) reportLive() error {
	r := x.run
	if !x.watching || time.Since(r.finished) >= finishEvery {
		if err := r.finish(x.ctx); err != nil {
			return err
		}
		x.finishedCommits = r.device.status.Commits
	}
	if !x.watching {
		r.device.movedAt = time.Time{}
	}
	x.watching, r.progressed = true, true
	clear(r.busy)
	r.askedAgain = 0
	phase := UpToDate
	if r.waitsForOutage() || len(x.withoutEcho()) > 0 {
		phase = Waiting
	} else if r.allSettled() {
		if err := r.device.store.CaughtUp(); err != nil {
			return err
		}
	}
	r.device.report(func(s *Status) { s.Phase, s.Cause = phase, r.refusals() })
	return nil
}

// readable returns a channel that is closed when the next round of a live reply begins.
func (x *reading) readable() <-chan struct{} {
	x.reply.Body.Expect(x.run.liveHeartbeat())
	return x.reply.Readable()
}

// laterRound reads a round that the device has not asked for. Once an edit waits for its end, a silence is soon too long.
func (x *reading) laterRound() error {
	x.unasked = true
	x.run.device.onEdit(func() { x.reply.Body.Expect(stall) })
	before := x.run.device.status.PartBytes
	err := x.round()
	x.sinceTurn += x.run.device.status.PartBytes - before
	x.run.device.onEdit(nil)
	x.unasked = false
	return err
}
