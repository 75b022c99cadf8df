package connector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// One table's trouble holds up only the types that are read from it. Such a type is *stalled*: its changed rows go to grouplog.deferred,
// and are published once it can be read again. A type with a Trouble cannot even be watched, so it is copied whole when that ends.

// stall is why a type could not be read, and when to try again.
type stall struct {
	*source.Stall
	retry time.Time
}

const (
	// lockPeriod is how soon the end of a lock is noticed.
	lockPeriod = 200 * time.Millisecond
	// troublePeriod is the time between attempts that fail with a line in PostgreSQL's log.
	troublePeriod = 3 * time.Second
)

// stalled notes the error if it is a Stall.
func (s *session) stalled(err error) bool {
	cause, ok := errors.AsType[*source.Stall](err)
	if ok && cause.Type.Trouble == nil {
		period := troublePeriod
		if cause.Locked() {
			period = lockPeriod
		}
		s.stalls[cause.Type.Name] = stall{cause, time.Now().Add(period)}
	}
	return ok
}

// whyUnread returns the cause for which a type cannot be read, or nil.
func (s *session) whyUnread(name string) error {
	if stall, found := s.stalls[name]; found {
		return stall.Stall
	}
	if t := s.plan.Type(name); t != nil {
		return t.Trouble
	}
	return nil
}

func (s *session) unreadTypes() []string {
	return slices.DeleteFunc(s.plan.TypeNames(), func(name string) bool { return s.whyUnread(name) == nil })
}

// whyNotCopied says why a copy of the type could not go on, if so.
func (s *session) whyNotCopied(name string) string {
	if err := s.whyUnread(name); err != nil {
		return err.Error()
	}
	return s.whyUnstreamed(name)
}

// lastingTrouble returns a cause that time alone will not end.
func (s *session) lastingTrouble() error {
	for name, stall := range s.stalls {
		if !stall.Locked() {
			return fmt.Errorf("type %s: %w", name, stall.Stall)
		}
	}
	return s.plan.Trouble()
}

// read is Plan.Read that defers the rows which cannot be read now.
func (s *session) read(ctx context.Context, refs []source.Ref, detail source.Detail, visit func([]source.Row) error) error {
	s.ahead.noteRead(refs)
	for {
		var readable, owed []source.Ref
		unread := s.unreadTypes()
		for _, ref := range refs {
			if slices.Contains(unread, ref.Type) {
				owed = append(owed, ref)
			} else {
				readable = append(readable, ref)
			}
		}
		if err := s.deferRows(ctx, owed); err != nil || len(readable) == 0 {
			return err
		}
		err := s.plan.Read(ctx, s.conn, readable, detail, visit)
		if !s.stalled(err) {
			return err
		}
		cause, _ := errors.AsType[*source.Stall](err)
		refs = cause.Unread
	}
}

// publishFollowers calls publish with the followers of these parents. If those cannot be looked for now, it defers the parents.
func (s *session) publishFollowers(ctx context.Context, of *source.Followers, parents []source.Ref, publish func(context.Context, []source.Ref) error) error {
	if len(parents) == 0 {
		return nil
	}
	if s.whyUnread(of.Type.Name) != nil {
		return s.deferRows(ctx, parents)
	}
	found, err := of.Each(ctx, s.conn, parents, func(refs []source.Ref) error { return publish(ctx, refs) })
	switch {
	case s.stalled(err):
		return s.deferRows(ctx, parents)
	case err == nil && !found:
		return s.markOutdated(ctx, []string{of.Type.Name})
	}
	return err
}

// lookAtWaits goes on with the types that need wait no longer.
func (f *follower) lookAtWaits(ctx context.Context) error {
	defer f.noteWaits()
	var freed []string
	for _, name := range slices.Sorted(maps.Keys(f.stalls)) {
		stall := f.stalls[name]
		if time.Now().Before(stall.retry) {
			continue
		}
		if err := f.plan.Probe(ctx, f.conn, stall.Type, stall.Rows); err == nil {
			freed = append(freed, name)
		} else if !f.stalled(err) {
			return err
		}
	}
	if len(freed) > 0 && f.mayDefer { // the lock was likely a migration's, so its rows had better wait for the next plan
		if err := f.checkPlanAfterBulk(ctx); err != nil {
			return err
		}
	}
	if len(freed) > 0 {
		for _, name := range freed {
			delete(f.stalls, name)
		}
		if err := f.publishDeferred(ctx, freed); err != nil {
			return err
		}
	}
	return f.lookAtWriters(ctx)
}

// noteWaits tells the status which types wait and why. Those, and the ones that are being copied, count as behind since that began.
func (s *session) noteWaits() {
	causes, outdated := map[string]string{}, s.outdated()
	for _, name := range slices.Concat(outdated, s.unreadTypes()) {
		label := s.label(name)
		if causes[label] == "" {
			causes[label] = s.whyNotCopied(name)
		}
	}
	var oldest time.Time
	for label := range s.behind {
		if _, still := causes[label]; !still {
			s.noteWait(label, "")
			delete(s.behind, label)
		}
	}
	for label, cause := range causes {
		s.noteWait(label, cause)
		if since := s.behind[label].since; oldest.IsZero() || since.Before(oldest) {
			oldest = since
		}
	}
	s.metrics.oldestType.set(oldest)
}

// behindType is a type whose records may not be as its rows are.
type behindType struct {
	since time.Time
	cause string // if it waits
}

func (c *Connector) noteWait(label, cause string) {
	was, found := c.behind[label]
	if !found {
		was.since = time.Now()
	}
	if cause != "" && cause != was.cause {
		c.log.Warn("a type waits", "type", label, "cause", cause)
	} else if cause == "" && was.cause != "" {
		c.log.Info("a type waits no longer", "type", label)
	}
	c.behind[label] = behindType{was.since, cause}
	c.metrics.noteWait("type "+label, cause)
}

// forgetWaits is for a connector that stands by.
func (c *Connector) forgetWaits() {
	for label := range c.behind {
		c.metrics.noteWait("type "+label, "")
	}
	clear(c.behind)
	c.metrics.oldestType.set(time.Time{})
	c.metrics.oldestUnread.set(time.Time{})
}

func (s *session) label(name string) string {
	if t := s.plan.Type(name); t != nil {
		return t.Label
	}
	return name
}
