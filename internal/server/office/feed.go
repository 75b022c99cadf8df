package office

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Words that stand for a cursor. Without either, the feed starts at the cluster's first write.
const (
	FromNow    = "now"
	FromOldest = "oldest" // that has not been trimmed
)

const (
	maxWaitSeconds = 60
	pollPeriod     = 100 * time.Millisecond
	shardTimeout   = 3 * time.Second // after which the other shards' changes go out without this one's
	shardsAtOnce   = 16              // that one page reads
)

// FeedChange is one call's effect on one record. An upload that is not divided into calls counts as one.
type FeedChange struct {
	Region string `json:"region"`
	Type   string `json:"type"`
	Update
	AppendedAt map[string]uint32 `json:"appended_at,omitzero"` // by field, the index of the first item appended
	MovedTo    string            `json:"moved_to,omitzero"`    // of a delete
	MovedFrom  string            `json:"moved_from,omitzero"`  // of a put
	Previous   *Previous         `json:"previous,omitzero"`    // for types that keep it
	Writer     string            `json:"writer"`
	Author     string            `json:"author"`
	Time       time.Time         `json:"time"`
	Made       time.Time         `json:"made,omitzero"` // by the tablet's clock
	Position   record.Position   `json:"position"`
	Revision   record.Position   `json:"revision"` // rises with each change of the record, in whichever region
}

// Previous is what a change has replaced: the fields that it changed, or all of a deleted record's.
type Previous struct {
	Exists bool    `json:"exists"`
	Place  *string `json:"place,omitzero"` // if it changed
	Content
}

// Feed is one page of changes. It holds whole calls, in the order that each region committed them.
type Feed struct {
	Changes []FeedChange `json:"changes"`
	Cursor  string       `json:"cursor"`
	More    bool         `json:"more"` // if not, every change acknowledged before the request has been given
}

func (s *Server) readFeed(ctx context.Context, r *request) (any, error) {
	filter, filterErr := r.filter()
	limit, limitErr := r.limit()
	wait, waitErr := r.number("wait", 0, 0, maxWaitSeconds)
	if err := cmp.Or(filterErr, limitErr, waitErr); err != nil {
		return nil, err
	}
	from := r.query.Get("cursor")
	if r.query.Has("consumer") {
		c, err := s.consumerFor(ctx, r, r.query.Get("consumer"))
		if err != nil {
			return nil, err
		}
		if filter != (Filter{}) && filter != c.Filter {
			return nil, wire.Refuse(wire.CodeMalformed, "a consumer has its own region and type")
		}
		filter, from = c.Filter, cmp.Or(from, c.Cursor)
	}
	at, err := s.startAt(ctx, from, filter)
	if err != nil {
		return nil, err
	}
	for until := clock.Now().Add(time.Duration(wait) * time.Second); ; {
		page, err := s.readPage(ctx, &at, tableScope{Filter: filter, Token: r.token}, limit, r.prefers(preferMoves))
		if err != nil || len(page.Changes) > 0 || page.More || clock.Now().Add(pollPeriod).After(until) {
			page.Cursor = s.encodeCursor(at, filter)
			return page, err
		}
		r.release() // waiting costs no memory
		if err := r.ticket.GoLive(); err != nil {
			return nil, err
		}
		select {
		case <-time.After(pollPeriod):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		r.release, err = s.busy.take(ctx, readBytes)
		if err != nil {
			return nil, err
		}
	}
}

func (s *Server) startAt(ctx context.Context, from string, f Filter) (cursor, error) {
	at := cursor{epoch: s.epoch(), positions: make([]record.Position, len(s.shardsOf(f)))}
	if from == "" {
		return at, nil
	}
	if from != FromNow && from != FromOldest {
		return s.decodeCursor(from, f)
	}
	counters, err := s.allCounters(ctx, f)
	for i, c := range counters {
		at.positions[i] = c.Position
		if from == FromOldest {
			at.positions[i] = c.Horizon
		}
	}
	return at, err
}

func (s *Server) allCounters(ctx context.Context, f Filter) ([]store.Counters, error) {
	return onEach(ctx, s.shardsOf(f), s.counters, struct{}{})
}

// onEach runs an operation on these shards at once.
func onEach[In, Out any](ctx context.Context, shards []replica.ShardID, run operation[In, Out], in In) ([]Out, error) {
	results := make([]Out, len(shards))
	group, ctx := errgroup.WithContext(ctx)
	for i, shard := range shards {
		group.Go(func() (err error) {
			results[i], err = run(ctx, shard, in)
			return err
		})
	}
	return results, group.Wait()
}

// readPage advances the cursor over the changes that it returns. One round of barriers tells which shards have moved on.
// It then reads those a few at a time, each for its share of the room that is left, so that nothing is decoded in vain.
func (s *Server) readPage(ctx context.Context, at *cursor, v tableScope, limit int, moves bool) (Feed, error) {
	shards, page := s.shardsOf(v.Filter), Feed{Changes: []FeedChange{}}
	heads, failures := s.heads(ctx, shards)
	var behind []int
	for n := range shards {
		if i := (at.first + n) % len(shards); failures[i] == nil && (moves || heads[i].Position != at.positions[i]) {
			behind = append(behind, i)
		}
	}
	for size, until := 0, clock.Now().Add(shardTimeout); len(behind) > 0; {
		room := limit - len(page.Changes)
		if room <= 0 || size >= pageBytes || clock.Now().After(until) {
			at.first, page.More = behind[0], true
			break
		}
		count := shardsToRead(behind, at.positions, heads, room)
		found := make([]shardFeed, count)
		var reads sync.WaitGroup
		for n, i := range behind[:count] {
			q := feedQuery{View: v, After: at.positions[i], Through: heads[i].Position, Limit: room / count, Bytes: (pageBytes - size) / count, Moves: moves}
			reads.Go(func() { found[n], failures[i] = s.feed(ctx, shards[i], q) })
		}
		reads.Wait()
		for n, i := range behind[:count] {
			if err := failures[i]; err == nil {
				page.Changes, size, page.More = append(page.Changes, found[n].Changes...), size+found[n].Size, page.More || found[n].More
				at.positions[i] = found[n].Position
			} else if !wire.RefusalFor(err).Retryable() {
				return page, err
			}
		}
		behind = behind[count:]
	}
	for i := range page.Changes { // a node of release 0.1.0 leaves these out
		c := &page.Changes[i]
		c.Revision, c.Author = cmp.Or(c.Revision, c.Position), cmp.Or(c.Author, c.Writer)
	}
	stalled := cmp.Or(failures...)
	if len(page.Changes) == 0 && !page.More {
		return page, stalled
	}
	page.More = page.More || stalled != nil
	return page, nil
}

// shardsToRead says how many of the first shards to read together. One with a long backlog may hold uploads of many megabytes,
// and fills a page by itself.
func shardsToRead(behind []int, positions []record.Position, heads []store.Counters, room int) int {
	count, backlog := 0, uint64(0)
	for count < min(len(behind), shardsAtOnce) && backlog < uint64(room) {
		i := behind[count]
		count, backlog = count+1, backlog+uint64(heads[i].Position-positions[i])
	}
	return count
}

// heads returns each shard's counters, with every write that was acknowledged before the call.
func (s *Server) heads(ctx context.Context, shards []replica.ShardID) ([]store.Counters, []error) {
	heads, failures := make([]store.Counters, len(shards)), make([]error, len(shards))
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i, shard := range shards {
		calls.Go(func() { heads[i], failures[i] = s.counters(ctx, shard, struct{}{}) })
	}
	calls.Wait()
	return heads, failures
}
