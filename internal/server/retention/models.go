package retention

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
)

const (
	reviewPeriod, auditPeriod = time.Second, time.Hour
	// Training a model takes about 15 ms, and a storm makes thousands of young tables due at once. None is urgent, so after
	// each second's work the loop rests this many times as long. journal/models.md has the figures.
	reviewRest = 200
	// And longer in a storm, where a new model also adds to the wait of every tablet that is still to come.
	busyReviewRest = 4000
	// An audit has a deadline, which the policy sets.
	auditRest = 4
)

// reviewWritten has the models of the tables that are being written trained again when they are due, the busiest first.
func (s *Service) reviewWritten(ctx context.Context) {
	var credit time.Duration
	next := 0 // the shards take turns
	s.every(ctx, reviewPeriod, "could not review tables' models, and will try again", func(Policy) error {
		earned := reviewPeriod / reviewRest
		if s.host.Busy() {
			earned = reviewPeriod / busyReviewRest
		}
		credit = min(credit+earned, 4*earned)
		var led []*route.Local
		err := s.eachLed(func(_ replica.ShardID, local *route.Local) error {
			led = append(led, local)
			return nil
		})
		for idle := 0; credit > 0 && idle < len(led) && err == nil; next++ {
			began, found := clock.Now(), false
			found, err = led[next%len(led)].ReviewBusiest(ctx)
			// Most of a longer time is the wait for a commit.
			credit -= min(clock.Since(began), 20*time.Millisecond)
			idle++
			if found {
				idle = 0
			}
		}
		return err
	})
}

// auditModels looks at every table now and then.
func (s *Service) auditModels(ctx context.Context) {
	audited := clock.Now()
	s.every(ctx, reviewPeriod, "could not audit tables' models, and will try again", func(policy Policy) error {
		if clock.Since(audited) < min(auditPeriod, policy.EraseWithin/8) {
			return nil
		}
		audited = clock.Now()
		rested := audited
		pause := func() {
			if worked := clock.Since(rested); worked > 10*time.Millisecond {
				select {
				case <-time.After(min(auditRest*worked, policy.EraseWithin/1000)):
				case <-ctx.Done():
				}
				rested = clock.Now()
			}
		}
		return s.eachLed(func(_ replica.ShardID, local *route.Local) error { return local.ReviewModels(ctx, pause) })
	})
}
