package decide_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
)

// A sweep finds a redirect dead, and stalls. Meanwhile a new record takes the id, and moves to the same region.
func TestALateSweepLeavesANewRedirect(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	alone := func(do func(*decide.Batch) error) { s.Check(s.Do(t.Context(), decide.Job{Alone: true, Decide: do})) }
	move := func() decide.Remnant {
		alone(func(b *decide.Batch) error {
			b.Entry.SetLocation(table, "a", store.Location{MovedTo: "south"})
			return nil
		})
		return decide.Remnant{ID: "a", MovedTo: "south", Stamp: s.Replicas[0].RedirectStamp(table, "a")}
	}
	forget := func(r decide.Remnant) string {
		alone(func(b *decide.Batch) error { return b.Forget(table, []decide.Remnant{r}) })
		where, err := s.Replicas[0].Locate(table, "a")
		s.Check(err)
		return where.MovedTo
	}
	first := move()
	if to := forget(first); to != "" {
		t.Fatalf("a dead redirect still leads to %s", to)
	}
	move()
	if to := forget(first); to != "south" {
		t.Errorf("the new redirect leads to %q", to)
	}
}
