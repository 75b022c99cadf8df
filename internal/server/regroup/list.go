package regroup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const defaultGroups = 50

// weights gives each order of a listing its figure, of which the largest come first.
var weights = map[string]func(*GroupInfo) float64{
	SortKey:         func(*GroupInfo) float64 { return 0 },
	SortSize:        func(g *GroupInfo) float64 { return float64(g.Bytes) },
	SortWrites:      func(g *GroupInfo) float64 { return g.WriteRate },
	SortSubscribers: func(g *GroupInfo) float64 { return g.Subscribers },
	SortWaste:       func(g *GroupInfo) float64 { return g.Wasted },
}

func (r ListRequest) first(groups []GroupInfo) []GroupInfo {
	weight := weights[r.Sort]
	return keepFirst(groups, r.Limit, func(a, b GroupInfo) int {
		return cmp.Or(cmp.Compare(weight(&b), weight(&a)), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Index, b.Index))
	})
}

// checked fills in the defaults.
func (r ListRequest) checked() (_ ListRequest, err error) {
	r.Sort = cmp.Or(r.Sort, SortSize)
	if weights[r.Sort] == nil {
		return r, wire.Refuse(wire.CodeMalformed, "cannot sort by %q: choose size, writes, subscribers, waste or key", r.Sort)
	}
	r.Limit, err = checkLimit(r.Limit, defaultGroups)
	return r, err
}

func (s *Service) list(ctx context.Context, r ListRequest) (_ Listing, err error) {
	r, err = r.checked()
	if err != nil {
		return Listing{}, err
	}
	s.gatherOnAllNodes(ctx)
	var mu sync.Mutex
	listing := Listing{Groups: []GroupInfo{}}
	err = s.eachShard(ctx, r.Scope, func(ctx context.Context, shard replica.ShardID) error {
		part, err := s.listShard.call(ctx, shard, r)
		mu.Lock()
		defer mu.Unlock()
		listing.Total, listing.Groups = listing.Total+part.Total, r.first(append(listing.Groups, part.Groups...))
		listing.Frozen = listing.Frozen || part.Frozen
		return err
	})
	return listing, err
}

func (s *Service) serveList(ctx context.Context, shard replica.ShardID, r ListRequest) (listing Listing, err error) {
	names, err := s.tablesIn(ctx, shard, r.Scope)
	if err != nil {
		return listing, err
	}
	// Waste takes a scan of the keys, so unless it decides the order it is worked out only for the tables shown.
	listing, err = s.listTables(ctx, names, r, r.Sort == SortWaste)
	if err == nil && r.Sort != SortWaste {
		shown := map[record.Table]bool{}
		for _, g := range listing.Groups {
			shown[record.Table{Region: g.Region, Type: g.Type}] = true
		}
		total := listing.Total
		listing, err = s.listTables(ctx, slices.DeleteFunc(names, func(name record.Table) bool { return !shown[name] }), r, true)
		listing.Total = total
	}
	if err != nil {
		return listing, err
	}
	policy, err := s.policy()
	listing.Frozen = policy.Frozen
	return listing, err
}

func (s *Service) listTables(ctx context.Context, names []record.Table, r ListRequest, withWaste bool) (listing Listing, err error) {
	for _, name := range names {
		groups, err := s.describe(ctx, name, withWaste)
		if err != nil {
			return listing, err
		}
		listing.Groups = append(listing.Groups, groups...)
		listing.Total += len(groups)
		if len(listing.Groups) > 2*r.Limit {
			listing.Groups = r.first(listing.Groups)
		}
	}
	listing.Groups = r.first(listing.Groups)
	return listing, nil
}

// describe returns a table's live groups in order.
func (s *Service) describe(ctx context.Context, name record.Table, withWaste bool) (groups []GroupInfo, err error) {
	v, err := s.tableView(name)
	if err != nil {
		return nil, err
	}
	sample, _ := v.sample()
	scan := withWaste && hasEdges(sample)
	survey, err := v.survey(ctx, sample, func(int) bool { return scan })
	if err != nil {
		return nil, err
	}
	for i, use := range survey.Uses() {
		info := v.info(i)
		info.Subscribers, info.Wasted = use.Syncs, use.Wasted
		groups = append(groups, info)
	}
	return groups, nil
}

func (v *tableView) info(group int) GroupInfo {
	g := &v.groups[group]
	return GroupInfo{
		Region: v.name.Region, Type: v.name.Type, Group: g.ID, Index: group, Low: innerBound(g.Range.Low), High: innerBound(g.Range.High),
		Version: g.Version, Records: uint64(g.Records), Bytes: uint64(g.Bytes), WriteRate: v.rates[group].shown, Pinned: v.pinned(group),
	}
}

func innerBound(key record.Key) *Bound {
	if key == "" {
		return nil
	}
	return new(boundOf(key))
}
