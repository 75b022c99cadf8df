package office

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// Conflicts is one page of the unresolved conflicts. Each region's are oldest first.
type Conflicts struct {
	Conflicts []Conflict `json:"conflicts"`
	Next      string     `json:"next,omitzero"`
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
}

type shardConflicts struct {
	Conflicts []Conflict
	Size      int
}

func (s *Server) listConflicts(ctx context.Context, r *request) (any, error) {
	filter, filterErr := r.filter()
	limit, limitErr := r.limit()
	after, afterErr := r.after()
	if err := cmp.Or(filterErr, limitErr, afterErr); err != nil {
		return nil, err
	}
	q, shards := conflictQuery{View: tableScope{Filter: filter, Token: r.token}, After: conflictName{Region: filter.Region}}, s.shardsOf(filter)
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
		return found.Conflicts, found.Size, err
	}
	conflicts, next, err := list.page(ctx, shards)
	return Conflicts{conflicts, next}, err
}

func (s *Server) conflictsOn(shard *store.Shard, q conflictQuery) (found shardConflicts, err error) {
	shows, err := s.open(q.View)
	if err != nil {
		return found, err
	}
	err = shard.Conflicts(q.After.Region, q.After.ID, q.View.Region != "", func(region string, c *pb.Conflict) error {
		if shows(region, c.Type) {
			found.Conflicts, found.Size = append(found.Conflicts, conflictOf(region, c)), found.Size+proto.Size(c)
		}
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
