package decide_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/wire"
)

func TestAJobThatQueuedWhileThereWasSpaceIsRefusedWhenThereIsNone(t *testing.T) {
	s := decidetest.New(t, 1, 8<<20)
	errFull := wire.Refuse(wire.CodeOverloaded, "the disk is full")
	var added, refused atomic.Int32
	s.CheckSpace = func() error {
		if added.Load() >= 3 {
			return errFull
		}
		return nil
	}
	var jobs sync.WaitGroup
	for range 20 {
		jobs.Go(func() {
			if errors.Is(s.Do(t.Context(), decide.Job{Adds: true, Decide: func(*decide.Batch) error { added.Add(1); return nil }}), errFull) {
				refused.Add(1)
			}
		})
	}
	jobs.Wait()
	if got := fmt.Sprint(added.Load(), refused.Load()); got != "3 17" {
		t.Errorf("added and refused: %s", got)
	}
	s.Check(s.Do(t.Context(), decide.Job{Decide: func(*decide.Batch) error { return nil }}))
}
