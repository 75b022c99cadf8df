package office

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// Conflicts is one page of the unresolved conflicts. Each region's are oldest first.
type Conflicts struct {
	Conflicts []Conflict `json:"conflicts"`
	Next      string     `json:"next,omitzero"`
}

// ConflictCount is how many conflicts the same list would have in all its pages.
type ConflictCount struct {
	Count int `json:"count"`
}

type conflictName struct {
	Region string
	ID     store.ConflictID
}

type conflictQuery struct {
	View  tableScope
	After conflictName
	Limit int
	Probe bool `json:",omitzero"` // only the size is wanted
	// Count wants only their number. Record and Writer, if set, narrow them; a writer is a device or a user.
	Count          bool   `json:",omitzero"`
	Record, Writer string `json:",omitzero"`
}

type shardConflicts struct {
	Conflicts   []Conflict
	Size, Count int
	// Dropping has those that have dropped fields, by index.
	Dropping []int `json:",omitzero"`
}

func (s *Server) conflictQuery(r *request, count bool) (conflictQuery, error) {
	filter, err := r.filter()
	q := conflictQuery{
		View: tableScope{Filter: filter, Token: r.token}, After: conflictName{Region: filter.Region},
		Count: count, Record: r.query.Get("record"), Writer: r.query.Get("writer"),
	}
	return q, err
}

// writerSearchTime bounds a shard's search of its history for the writers of overwritten values.
const writerSearchTime = 5 * time.Second

var errWideSearch = wire.Refuse(wire.CodeTooLarge, "there are too many conflicts to find whose values they replaced: also name a region or a record")

// matches takes a writer on either side of a conflict. If the history no longer tells whose values lost, it takes that conflict too, as unsure.
func (q conflictQuery) matches(shard *store.Shard, region string, c *pb.Conflict, began time.Time) (matches, unsure bool, _ error) {
	wanted := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return auth.Fold(name) == auth.Fold(q.Writer) })
	}
	switch {
	case q.Record != "" && q.Record != c.Record:
		return false, false, nil
	case q.Writer == "" || wanted(c.Device, c.User):
		return true, false, nil
	case c.Code != record.ConflictOverwrote:
		return false, false, nil
	case clock.Since(began) > writerSearchTime:
		return false, false, errWideSearch
	}
	id, _ := store.ParseConflictID(c.Id) // the store has made it
	writers, err := overwritten(shard, conflictName{region, id}, c, nil)
	for _, w := range writers {
		if wanted(w.Device, w.Author) {
			return true, false, err
		}
	}
	unsure = len(writers) < max(len(lostNames(c)), 1)
	return unsure, unsure, err
}

func (s *Server) countConflicts(ctx context.Context, r *request) (any, error) {
	q, err := s.conflictQuery(r, true)
	if err != nil {
		return nil, err
	}
	var total atomic.Int64
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(8)
	for _, shard := range s.shardsOf(q.View.Filter) {
		shards.Go(func() error {
			found, err := s.conflicts(ctx, shard, q)
			total.Add(int64(found.Count))
			return err
		})
	}
	err = shards.Wait()
	return ConflictCount{int(total.Load())}, err
}

func (s *Server) listConflicts(ctx context.Context, r *request) (any, error) {
	q, filterErr := s.conflictQuery(r, false)
	limit, limitErr := r.limit()
	after, afterErr := r.after()
	if err := cmp.Or(filterErr, limitErr, afterErr); err != nil {
		return nil, err
	}
	filter, shards := q.View.Filter, s.shardsOf(q.View.Filter)
	if len(after) > 0 {
		id, region, _ := strings.Cut(string(after), " ")
		parsed, ok := store.ParseConflictID(id)
		if !ok || checkName("region", region) != nil || filter.Region != "" && region != filter.Region {
			return nil, errBadAfter
		}
		q.After, shards = conflictName{region, parsed}, shards[slices.Index(shards, s.router.ShardOf(region)):]
	}
	list := shardedList[Conflict]{limit: limit, name: func(c Conflict) string { return c.ID + " " + c.Region }}
	list.read = func(ctx context.Context, shard replica.ShardID, limit int, probe bool) ([]Conflict, int, error) {
		q := q
		q.Limit, q.Probe = limit, probe
		if shard != shards[0] {
			q.After = conflictName{}
		}
		found, err := s.conflicts(ctx, shard, q)
		if err == nil && !probe {
			err = s.nameAllDropped(ctx, r, found)
		}
		return found.Conflicts, found.Size, err
	}
	conflicts, next, err := list.page(ctx, shards)
	return Conflicts{conflicts, next}, err
}

// nameAllDropped gives a list's conflicts the lost values that each has by itself. One that has just been resolved stays as it is.
func (s *Server) nameAllDropped(ctx context.Context, r *request, found shardConflicts) error {
	naming, ctx := errgroup.WithContext(ctx)
	naming.SetLimit(8)
	for _, i := range found.Dropping {
		naming.Go(func() error {
			id, _ := store.ParseConflictID(found.Conflicts[i].ID) // the store has made it
			name := conflictName{found.Conflicts[i].Region, id}
			c, err := s.conflict(ctx, r, s.router.ShardOf(name.Region), name)
			if c == nil || err != nil {
				return err
			}
			sides, err := s.wholeSides(ctx, r, name, c)
			if err == nil {
				found.Conflicts[i].Lost = sides.Lost
			} else if wire.RefusalFor(err).Code != wire.CodeNotFound {
				return err
			}
			return nil
		})
	}
	return naming.Wait()
}

func (s *Server) conflictsOn(shard *store.Shard, q conflictQuery) (found shardConflicts, err error) {
	shows, err := s.open(q.View)
	if err != nil {
		return found, err
	}
	began := clock.Now()
	err = shard.Conflicts(q.After.Region, q.After.ID, q.View.Region != "", func(region string, c *pb.Conflict) error {
		if !shows(region, c.Type) {
			return nil
		}
		matches, unsure, err := q.matches(shard, region, c, began)
		if !matches || err != nil {
			return err
		}
		if q.Count {
			found.Count++
			return nil
		}
		if len(c.Dropped) > 0 {
			found.Dropping = append(found.Dropping, len(found.Conflicts))
		}
		conflict := conflictOf(region, c)
		conflict.LoserUnknown = unsure
		found.Conflicts, found.Size = append(found.Conflicts, conflict), found.Size+proto.Size(c)
		if len(found.Conflicts) == q.Limit || found.Size >= pageBytes {
			return io.EOF
		}
		return nil
	})
	if q.Probe {
		found.Conflicts = nil
	}
	return found, err
}

func conflictOn(shard *store.Shard, name conflictName) (*pb.Conflict, error) {
	return shard.Conflict(name.Region, name.ID)
}
