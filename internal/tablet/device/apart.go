package device

import (
	"context"
	"time"
)

// Behind a proxy or in a browser, a live reply takes no amendments. Uploads then go in a request of their own, which names no table,
// and the reply brings their echo like any other change. It is not read meanwhile, so the receipts come first.

// echoPatience is well over the time that a busy node takes to send a change.
const echoPatience = 3 * time.Second

func (x *reading) uploadApart(ctx context.Context) error {
	apart := &reading{run: x.run, makePlan: x.run.planUploads}
	err := apart.request(ctx)
	if apart.changed {
		x.awaitEchoes(echoPatience)
	} else {
		x.awaitEchoes(0)
	}
	return err
}

func (x *reading) awaitEchoes(patience time.Duration) {
	if due := time.Now().Add(patience); due.After(x.echoDue) {
		x.echoDue = due
	}
}

// withoutEcho returns the reply's tables that have yet to reach the receipt of an upload to them.
func (x *reading) withoutEcho() (needs []Need) {
	if x.echoDue.IsZero() {
		return nil
	}
	for _, t := range x.tables {
		if position, done := x.run.done[t.Table]; done && position < x.run.written[t.Table] {
			needs = append(needs, t.Need)
		}
	}
	return needs
}

// echoOverdue returns a channel that receives when it is time for askAfterEchoes, or nil.
func (x *reading) echoOverdue() <-chan time.Time {
	if len(x.withoutEcho()) == 0 {
		x.echoDue = time.Time{}
		return nil
	}
	return time.After(time.Until(x.echoDue))
}

// askAfterEchoes learns the positions of the tables that an upload has left as they were. If one has changed after all, the live reply has to end.
func (x *reading) askAfterEchoes(ctx context.Context) error {
	r, needs := x.run, x.withoutEcho()
	x.echoDue = time.Time{}
	apart := &reading{run: r, makePlan: func() (*plan, error) { return r.planTables(needs, false) }}
	commits := r.device.status.Commits
	if err := apart.request(ctx); err != nil || r.device.status.Commits == commits {
		return err
	}
	return errOutdated
}
