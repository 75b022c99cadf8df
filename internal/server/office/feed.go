package office

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/base/clock"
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
	Revision   uint64            `json:"revision"` // rises with each change of the record, in whichever region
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
	// ShardsRead is for a reading of departures, whose next page should skip so many.
	ShardsRead int `json:"shards_read,omitzero"`
}

func (s *Server) readFeed(ctx context.Context, r *request) (any, error) {
	filter, filterErr := r.filter()
	limit, limitErr := r.limit()
	wait, waitErr := r.number("wait", 0, 0, maxWaitSeconds)
	force, forceErr := r.number("force", 0, 0, 1)
	if err := cmp.Or(filterErr, limitErr, waitErr, forceErr); err != nil {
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
	if err := s.handOver(ctx, r, &at, filter, force == 1 || r.query.Has("consumer")); err != nil { // a consumer has had its own check
		return nil, err
	}
	shards, v := s.shardsOf(filter), tableScope{Filter: filter, Token: r.token}
	for until := clock.Now().Add(time.Duration(wait) * time.Second); ; {
		var page Feed
		if r.prefers(preferMoves) {
			page, err = s.readDepartures(ctx, shards, &at, v, limit, r.shardsSkipped())
		} else {
			page, err = s.readPage(ctx, shards, &at, v, limit)
		}
		if err != nil && wire.RefusalFor(err).Code == errForked.Code {
			return nil, s.refuseForked(ctx, r, at)
		}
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
		return s.acceptCursor(ctx, from, f)
	}
	counters, err := s.allCounters(ctx, f)
	for i, shard := range s.shardsOf(f) {
		at.positions[i] = counters[i].Horizon
		if from == FromNow {
			at.positions[i] = counters[i].Position
			at.note(shard, counters[i].Seen)
		}
	}
	return at, err
}

func (s *Server) allCounters(ctx context.Context, f Filter) ([]shardHead, error) {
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
func (s *Server) readPage(ctx context.Context, shards []replica.ShardID, at *cursor, v tableScope, limit int) (Feed, error) {
	all := s.statesOf(ctx, shards, at, 0)
	var behind []int
	for n := range shards {
		i := (at.first + n) % len(shards)
		if head := all.heads[i]; all.failures[i] == nil && (head.Position != at.positions[i] || head.Seen.Contradicts(at.fingerprints[shards[i]])) {
			behind = append(behind, i)
		}
	}
	page, unread, err := s.readShards(ctx, all, behind, feedQuery{View: v, Limit: limit})
	if err != nil {
		return page, err
	}
	if len(unread) > 0 {
		at.first, page.More = unread[0], true
	}
	stalled := cmp.Or(all.failures...)
	if len(page.Changes) == 0 && !page.More {
		return page, stalled
	}
	page.More = page.More || stalled != nil
	return page, nil
}

// readDepartures is readPage for those who prefer moves. A shard that has not moved on may have a move under way, so each must be read.
// That may take many pages, and would never end if each began afresh. So they are read in order, and a page skips those that earlier ones have finished.
func (s *Server) readDepartures(ctx context.Context, shards []replica.ShardID, at *cursor, v tableScope, limit, skip int) (Feed, error) {
	skip = min(skip, len(shards))
	rest := s.statesOf(ctx, shards, at, skip)
	var written []int
	for i := range rest.ids {
		if rest.failures[i] == nil && max(rest.heads[i].Position, rest.positions[i]) > 0 {
			written = append(written, i)
		}
	}
	page, unread, err := s.readShards(ctx, rest, written, feedQuery{View: v, Limit: limit, Moves: true})
	if err != nil {
		return page, err
	}
	for i := range rest.ids {
		if rest.failures[i] != nil || rest.cut[i] || len(unread) > 0 && i == unread[0] {
			page.More, page.ShardsRead = true, skip+i
			return page, rest.failures[0] // the client's patience counts from its last progress
		}
	}
	return page, nil
}

// shardStates is what the reading of one page knows of each shard.
type shardStates struct {
	at        *cursor
	ids       []replica.ShardID
	positions []record.Position // the cursor's own
	heads     []shardHead
	failures  []error // that may pass
	cut       []bool  // it has more than the page took
}

func (s *Server) statesOf(ctx context.Context, shards []replica.ShardID, at *cursor, skip int) shardStates {
	shards = shards[skip:]
	heads, failures := s.heads(ctx, shards)
	return shardStates{at, shards, at.positions[skip:], heads, failures, make([]bool, len(shards))}
}

// readShards reads the wanted shards a few at a time, each for its share of the room that is left, so that nothing is decoded in vain.
// It also returns those for which it had no room or no time.
func (s *Server) readShards(ctx context.Context, shards shardStates, wanted []int, whole feedQuery) (page Feed, unread []int, _ error) {
	page.Changes = []FeedChange{}
	for size, until := 0, clock.Now().Add(shardTimeout); len(wanted) > 0; {
		room := whole.Limit - len(page.Changes)
		if room <= 0 || size >= pageBytes || clock.Now().After(until) {
			break
		}
		count := shardsToRead(wanted, shards.positions, shards.heads, room)
		found := make([]shardFeed, count)
		var reads sync.WaitGroup
		for n, i := range wanted[:count] {
			q := whole
			q.Seen = shards.at.fingerprints[shards.ids[i]]
			q.After, q.Through, q.Limit, q.Bytes = shards.positions[i], shards.heads[i].Position, room/count, (pageBytes-size)/count
			reads.Go(func() { found[n], shards.failures[i] = s.feed(ctx, shards.ids[i], q) })
		}
		reads.Wait()
		for n, i := range wanted[:count] {
			if err := shards.failures[i]; err == nil {
				page.Changes, size, page.More = append(page.Changes, found[n].Changes...), size+found[n].Size, page.More || found[n].More
				shards.positions[i], shards.cut[i] = found[n].Position, found[n].More
				shards.at.note(shards.ids[i], found[n].Seen)
			} else if !wire.RefusalFor(err).Retryable() {
				return page, nil, err
			}
		}
		wanted = wanted[count:]
	}
	return page, wanted, nil
}

// shardsToRead says how many of the first shards to read together. One with a long backlog may hold uploads of many megabytes,
// and fills a page by itself.
func shardsToRead(behind []int, positions []record.Position, heads []shardHead, room int) int {
	count, backlog := 0, uint64(0)
	for count < min(len(behind), shardsAtOnce) && backlog < uint64(room) {
		i := behind[count]
		count, backlog = count+1, backlog+uint64(heads[i].Position-positions[i])
	}
	return count
}

// heads returns each shard's counters, with every write that was acknowledged before the call.
func (s *Server) heads(ctx context.Context, shards []replica.ShardID) ([]shardHead, []error) {
	heads, failures := make([]shardHead, len(shards)), make([]error, len(shards))
	ctx, cancel := context.WithTimeout(ctx, shardTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for i, shard := range shards {
		calls.Go(func() { heads[i], failures[i] = s.counters(ctx, shard, struct{}{}) })
	}
	calls.Wait()
	return heads, failures
}
