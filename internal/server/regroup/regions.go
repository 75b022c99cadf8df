package regroup

import (
	"cmp"
	"context"
	"sync"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// RegionInfo sums up a region's live groups.
type RegionInfo struct {
	Region    string  `json:"region"`
	Groups    int     `json:"groups"`
	Bytes     uint64  `json:"bytes"`
	WriteRate float64 `json:"write_bytes_per_s"`
	// Subscribers counts the sampled syncs, once for each table that they asked for.
	Subscribers float64 `json:"subscribers"`
}

// Regions answers a ListRequest with a line for each region, in place of each group.
type Regions struct {
	// Total and Groups count the regions and groups in scope, listed or not.
	Total   int          `json:"total"`
	Groups  int          `json:"groups"`
	Regions []RegionInfo `json:"regions"`
}

func (r ListRequest) firstRegions(regions []RegionInfo) []RegionInfo {
	weight := func(i RegionInfo) float64 {
		return weights[r.Sort](&GroupInfo{Bytes: i.Bytes, WriteRate: i.WriteRate, Subscribers: i.Subscribers})
	}
	return keepFirst(regions, r.Limit, func(a, b RegionInfo) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(a.Region, b.Region))
	})
}

func (s *Service) regions(ctx context.Context, r ListRequest) (_ Regions, err error) {
	r, err = r.checked()
	if err != nil {
		return Regions{}, err
	}
	var mu sync.Mutex
	all := Regions{Regions: []RegionInfo{}}
	err = s.eachShard(ctx, r.Scope, func(ctx context.Context, shard replica.ShardID) error {
		part, err := s.regionsOfShard.call(ctx, shard, r)
		mu.Lock()
		defer mu.Unlock()
		all = Regions{all.Total + part.Total, all.Groups + part.Groups, append(all.Regions, part.Regions...)}
		return err
	})
	all.Regions = r.firstRegions(all.Regions)
	return all, err
}

// serveRegions reads no keys, and leaves out waste for that reason.
func (s *Service) serveRegions(ctx context.Context, shard replica.ShardID, r ListRequest) (part Regions, err error) {
	if err := s.summing.Acquire(ctx, 1); err != nil {
		return part, err
	}
	defer s.summing.Release(1)
	names, err := s.tablesIn(ctx, shard, r.Scope)
	if err != nil {
		return part, err
	}
	for i, name := range names {
		if i == 0 || name.Region != names[i-1].Region {
			part.Regions = append(part.Regions, RegionInfo{Region: name.Region})
		}
		if err := s.addTable(&part.Regions[len(part.Regions)-1], name); err != nil {
			return part, err
		}
	}
	for _, region := range part.Regions {
		part.Total, part.Groups = part.Total+1, part.Groups+region.Groups
	}
	part.Regions = r.firstRegions(part.Regions)
	return part, nil
}

func (s *Service) addTable(sum *RegionInfo, name record.Table) error {
	v, err := s.tableView(name)
	if err != nil {
		return err
	}
	sample, _ := v.sample()
	sum.Subscribers += sample.Syncs()
	for i := range v.groups {
		g := v.info(i)
		sum.Groups, sum.Bytes, sum.WriteRate = sum.Groups+1, sum.Bytes+g.Bytes, sum.WriteRate+g.WriteRate
	}
	return nil
}
