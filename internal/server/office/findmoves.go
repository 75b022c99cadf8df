package office

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// A search reads each table at its own moment. So it may find a moving record nowhere, and then it has met a redirect.
// Or it may find it twice, and then the record has left one of those regions since.

// maxTrail bounds the redirects that are followed to a record, which may be moving on meanwhile.
const maxTrail = 256

var errStillMoving = wire.Refuse(wire.CodeUnavailable, "a record keeps moving between regions")

func (s *Server) settleFinds(ctx context.Context, v tableScope, all []shardFind) (Finds, error) {
	all, err := followTrails(all, func(region string, ids []string) ([]shardFind, error) {
		q := searchQuery{Type: v.Type, Region: region, Anywhere: []byte(strings.Join(ids, "\x00")), Token: v.Token, Trails: true}
		return s.search(ctx, s.router.ShardOf(region), q)
	})
	if err == nil {
		err = s.markMoving(ctx, v, all)
	}
	reply := Finds{Found: make([]Find, len(all))}
	for i, f := range all {
		reply.Found[i] = f.Find
	}
	return reply, err
}

// followTrails replaces the redirects among the finds by the records that they lead to, for ids that have no other.
// Several trails may give the same find.
func followTrails(last []shardFind, search func(region string, ids []string) ([]shardFind, error)) (all []shardFind, _ error) {
	present, listed := map[string]bool{}, map[[2]string]bool{}
	for range maxTrail {
		for _, f := range last {
			present[f.ID] = present[f.ID] || f.State == "present"
		}
		next := map[string][]string{} // by region
		for _, f := range last {
			if !f.Redirect {
				all = append(all, f)
			} else if !present[f.ID] {
				next[f.MovedTo] = append(next[f.MovedTo], f.ID)
			}
		}
		if len(next) == 0 {
			return all, nil
		}
		last = nil
		for region, ids := range next {
			slices.Sort(ids)
			found, err := search(region, slices.Compact(ids))
			if err != nil {
				return nil, err
			}
			for _, f := range found {
				name := [2]string{f.Region, f.ID}
				if f.Redirect {
					last = append(last, f)
				} else if f.State == "present" && !listed[name] { // the search has had the deletes
					last, listed[name] = append(last, f), true
				}
			}
		}
	}
	return nil, errStillMoving
}

// markMoving sets Moving in the finds of ids that have several.
func (s *Server) markMoving(ctx context.Context, v tableScope, all []shardFind) error {
	records, since := map[string]int{}, map[replica.ShardID]record.Position{}
	for _, f := range all {
		if f.State == "present" {
			records[f.ID]++
		}
	}
	for _, f := range all {
		if shard := s.router.ShardOf(f.Region); f.Since != 0 && records[f.ID] > 1 && (since[shard] == 0 || f.Since < since[shard]) {
			since[shard] = f.Since
		}
	}
	departures := func(ctx context.Context, shard replica.ShardID, _ struct{}) (changes []FeedChange, err error) {
		for page := (shardFeed{Position: since[shard], More: true}); page.More && err == nil; changes = append(changes, page.Changes...) {
			page, err = s.feed(ctx, shard, feedQuery{View: v, After: page.Position, Limit: maxFindIDs, Moves: true})
		}
		return changes, err
	}
	changes, err := onEach(ctx, slices.Collect(maps.Keys(since)), departures, struct{}{})
	left := map[[2]string]bool{}
	for _, c := range slices.Concat(changes...) {
		if c.MovedTo != "" {
			left[[2]string{c.Region, c.ID}] = true
		}
	}
	for i, f := range all {
		all[i].Moving = f.Since != 0 && records[f.ID] > 1 && left[[2]string{f.Region, f.ID}]
	}
	return err
}
