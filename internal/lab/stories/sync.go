package stories

import (
	"context"
	"errors"
	"time"

	"github.com/grouplog/grouplog/client"
)

// syncing is a call of Sync that has not returned.
type syncing struct {
	cancel context.CancelFunc
	result chan error
	queued set    // the calls that there were as it began
	needs  places // those that have stood since it began
	held   bool   // at any time
}

// patience is how long a sync over a sound link may take, in virtual time.
const patience = 2 * time.Minute

// sync begins a sync or goes on with the one that is held, until so many events have passed or it ends.
func (p *player) sync(until event, count int) error {
	t := p.tablet
	p.link.open(until, count)
	if p.syncing == nil {
		ctx, cancel := context.WithCancel(context.Background())
		s := &syncing{cancel: cancel, result: make(chan error, 1), queued: t.live(), needs: t.needs}
		p.syncing, t.synced = s, 0
		p.model.change(func(w *world) { w.began = w.indexes() })
		go func() { s.result <- t.Sync(ctx) }()
	}
	select {
	case <-p.link.held:
		p.syncing.held = true
		p.count("held at " + string(until))
		return nil
	case err := <-p.syncing.result:
		if until != "" {
			p.skip()
		}
		return p.ended(err)
	case <-time.After(patience):
		status, err := t.Status()
		return failf("hang", "the sync has not ended after %v: %+v %v", patience, status.Progress, err)
	}
}

// cut ends the sync that is held, if there is one.
func (p *player) cut() error {
	if p.syncing == nil {
		return nil
	}
	p.count("cuts")
	return p.ended(p.interrupt())
}

// interrupt breaks the link under the sync that is held, cancels it, and returns what it does.
func (p *player) interrupt() error {
	p.syncing.cancel()
	p.link.drop()
	return <-p.syncing.result
}

// ended checks the tablet as a sync has left it.
func (p *player) ended(result error) error {
	s, t := p.syncing, p.tablet
	s.cancel()
	defer func() {
		p.syncing = nil
		p.model.change(func(w *world) { w.began = [ids]int{} })
	}()
	if errors.Is(result, context.Canceled) {
		return p.check(nil)
	}
	if result != nil && !errors.Is(result, client.ErrEditsWait) {
		return failf("sync-error", "Sync returns %v", result)
	}
	if result != nil {
		p.note("edits wait")
		p.count("edits wait")
	}
	p.count("complete syncs")
	if err := p.check(s); err != nil {
		return err
	}
	var left set
	for n := range t.unsaved.each() {
		if p.model.calls[n].author == t.user {
			left |= one(n)
		}
	}
	for n := range (left & s.queued).each() {
		if result == nil || !p.model.waiting(&t.queue, t.user, p.Counts["cuts"]+p.Counts["kills"] > 0).has(n) {
			return failf("left-unsaved", "Sync returns %v, and %v is unsaved", result, p.model.calls[n])
		}
	}
	if result != nil && left == 0 {
		return failf("false-wait", "Sync returns %v, and %s has no unsaved call", result, t.user)
	}
	return nil
}

// check reads the tablet, and the server if that may have changed, and drops the worlds that disagree.
// complete is the sync that has just run to its end, if one has.
func (p *player) check(complete *syncing) error {
	t, m := p.tablet, p.model
	time.Sleep(time.Millisecond) // virtual time passes once the library has done all that it can
	var records *table
	if p.link.tookUploads() || p.unchecked {
		read, err := p.readServer()
		if err != nil {
			return err
		}
		records, p.unchecked = &read, false
	}
	before := t.queue
	if err := p.read(t); err != nil {
		return err
	}
	if err := m.judgeProblems(&before, &t.queue); err != nil {
		return err
	}
	var due set
	if complete != nil {
		due = complete.queued
	}
	if p.syncing != nil {
		if records != nil {
			if err := m.send(&before, &t.queue, t.user, due); err != nil {
				return err
			}
		}
		m.download(t.store)
		p.noteDownloads()
	}
	if complete != nil {
		p.complete(complete)
	}
	judges := []func(*world) *Failure{
		func(w *world) *Failure { return p.judgeParked(w, &before) },
		func(w *world) *Failure { return m.judgeEndings(&w.server, &before, &t.queue, t.all(), due) },
		func(w *world) *Failure {
			if records == nil {
				return nil
			}
			return w.judgeRecords(records)
		},
		func(w *world) *Failure { return m.judgeConflicts(&w.server, &before, &t.queue, t.all(), due) },
	}
	for _, judge := range judges {
		if err := m.keep(judge); err != nil {
			return err
		}
	}
	if err := p.judgeAppends(due); err != nil {
		return err
	}
	return m.keep(func(w *world) *Failure { return m.judgeView(w, &t.view) })
}

// complete raises what is required of a tablet after a sync: "every need holds all that was saved before it began".
func (p *player) complete(s *syncing) {
	t := p.tablet
	for r := range region(regions) {
		if s.needs[r] == 0 {
			continue
		}
		t.whole[r] |= s.needs[r]
		p.model.change(func(w *world) {
			if s.held {
				least := w.began
				for i := range id(ids) { // a record outside the needs is shown only for its edit, which is not this sync's if it was made meanwhile
					if shown := t.records[i][r]; shown.exists() && !s.needs.cover(r, shown) && p.model.touching(t.unsaved&s.queued, i) == 0 {
						least[i] = 0
					}
				}
				w.freshen(t.store, r, least)
			} else {
				w.freshen(t.store, r, w.indexes()) // nobody else has written since, so this adds only its own calls
			}
		})
	}
	t.restoresHeard = p.model.restores
	if s.needs == t.needs {
		t.settled = t.saved & s.queued
	}
	if !s.held {
		t.synced = s.queued
	}
}
