package office

import (
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestPagesHaveEachChangeOnceAndStopWhenTheCallerDoes(t *testing.T) {
	t.Parallel()
	u := newBed(t, localcluster.Options{Nodes: 1, Shards: 1}).user(t, "office", everything, everything)
	for i := range 5 {
		u.fill(fmt.Sprint("r", i), "order", maxLimit/2, `{"n":1}`)
	}
	want, _ := u.drain("", "")
	client := NewClient(u.access())
	defer client.Close()
	var pages [][]FeedChange
	for page, err := range client.Pages(t.Context(), map[string]string{}, false) {
		u.check(err)
		pages = append(pages, page.Changes)
	}
	same := func(a, b FeedChange) bool { return a.Region == b.Region && a.ID == b.ID }
	if got := slices.Concat(pages...); len(pages) != 3 || !slices.EqualFunc(got, want, same) {
		t.Errorf("%d changes in %d pages, want %d in 3", len(got), len(pages), len(want))
	}

	// A follower's next read is under way, and may wait for long.
	followed := 0
	for page, err := range client.Pages(t.Context(), map[string]string{"wait": "60"}, true) {
		u.check(err)
		followed += len(page.Changes)
		if followed == len(want) && !page.More {
			u.fill("late", "order", 1, `{"n":1}`)
		} else if followed > len(want) {
			break
		}
	}

	var failures []error
	for _, err := range client.Pages(t.Context(), map[string]string{"cursor": "nonsense"}, true) {
		failures = append(failures, err)
	}
	if len(failures) != 1 || failures[0] == nil {
		t.Errorf("a bad cursor: %v", failures)
	}
}
