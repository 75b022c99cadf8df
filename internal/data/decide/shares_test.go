package decide_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
)

// All are of one region. A slower machine fits fewer backlogs into a batch, never more.
func TestAnInteractiveJobOvertakesTheBacklogsOfItsRegion(t *testing.T) {
	const backlogs = 30
	for _, alone := range []bool{false, true} {
		s, scheduler := decidetest.New(t, 1, 16<<20), priority.NewScheduler()
		var (
			jobs           sync.WaitGroup
			decided, ahead atomic.Int64
			urgent         = make(chan struct{})
		)
		for range backlogs {
			jobs.Go(func() {
				s.Check(s.Do(scheduler.With(t.Context(), priority.Backlog), decide.Job{Region: "north", Decide: func(*decide.Batch) error {
					if decided.Add(1) == 3 {
						close(urgent)
					}
					time.Sleep(25 * time.Millisecond)
					return nil
				}}))
			})
		}
		<-urgent
		before := decided.Load()
		s.Check(s.Do(t.Context(), decide.Job{Region: "north", Alone: alone, Decide: func(*decide.Batch) error {
			ahead.Store(decided.Load() - before)
			return nil
		}}))
		jobs.Wait()
		if ahead.Load() > backlogs/2 {
			t.Errorf("alone %v: %d backlogs were decided while it waited", alone, ahead.Load())
		}
	}
}

func TestAStreamOfJobsThatMustBeAloneDoesNotKeepBacklogsOut(t *testing.T) {
	s, scheduler := decidetest.New(t, 1, 16<<20), priority.NewScheduler()
	ctx, stop := context.WithCancel(t.Context())
	var stream, backlogs sync.WaitGroup
	var order []priority.Class
	note := func(class priority.Class) decide.Job {
		return decide.Job{Region: "north", Alone: class == priority.Interactive, Decide: func(*decide.Batch) error {
			order = append(order, class)
			time.Sleep(25 * time.Millisecond)
			return nil
		}}
	}
	for range 3 {
		stream.Go(func() {
			for n := 0; n < 100 && ctx.Err() == nil; n++ {
				s.Check(s.Do(t.Context(), note(priority.Interactive)))
			}
		})
		backlogs.Go(func() { s.Check(s.Do(scheduler.With(t.Context(), priority.Backlog), note(priority.Backlog))) })
	}
	backlogs.Wait()
	stop()
	stream.Wait()
	if slices.Contains(order[min(len(order), 300):], priority.Backlog) {
		t.Error("a backlog waited for the stream's end")
	}
}
