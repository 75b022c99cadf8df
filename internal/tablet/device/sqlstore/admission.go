package sqlstore

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// A query gives up once the open ones have stood still for this many checks in a row. One long check would also run out while the app is frozen.
const (
	stillChecks = 4
	stillCheck  = 500 * time.Millisecond
)

// admission lets maxReaders queries be open, and makes the others wait. Rows that the app has left open would make them wait for ever,
// so they wait only while some query is being worked on.
type admission struct {
	places       chan struct{} // an element for each open query
	begun, ended atomic.Uint64 // pieces of work
}

// enter takes a place, which the caller must leave.
func (a *admission) enter(ctx context.Context, closed <-chan struct{}) error {
	select {
	case a.places <- struct{}{}:
		return nil
	default:
	}
	for still := 0; still < stillChecks; {
		ended := a.ended.Load()
		select {
		case a.places <- struct{}{}:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-closed:
			return ErrClosed
		case <-time.After(stillCheck):
		}
		still++
		if a.begun.Load() != ended {
			still = 0
		}
	}
	return fmt.Errorf("%d queries are open, which is the limit: close their rows", maxReaders)
}

func (a *admission) leave() { <-a.places }

// beginWork and endWork surround whatever takes an open query further.
func (a *admission) beginWork() { a.begun.Add(1) }
func (a *admission) endWork()   { a.ended.Add(1) }
