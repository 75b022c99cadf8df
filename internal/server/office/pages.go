package office

import (
	"context"
	"iter"
	"maps"
	"strconv"
	"sync"
)

// Pages reads the feed to its end, or without end if follow is set. An error is the last that it yields.
// It asks for the largest pages, since each costs a round of barriers, and reads the next while the caller deals with one.
func (c *Client) Pages(ctx context.Context, query map[string]string, follow bool) iter.Seq2[Feed, error] {
	return func(yield func(Feed, error) bool) {
		var (
			reading sync.WaitGroup
			next    Feed
			failure error
		)
		defer reading.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		query := maps.Clone(query)
		query["limit"] = strconv.Itoa(maxLimit)
		read := func() {
			next = Feed{}
			failure = c.Do(ctx, Call{Path: []string{"feed"}, Query: query}, &next)
		}
		for read(); ; reading.Wait() {
			page, err := next, failure
			last := err != nil || !page.More && !follow
			if !last {
				query["cursor"] = page.Cursor
				reading.Go(read)
			}
			if !yield(page, err) || last {
				return
			}
		}
	}
}
