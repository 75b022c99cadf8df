package regroup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	// A leader advises on a shard's tables for this long in one call, and commits the changes of so many together.
	pageTime      = time.Second
	tablesAtOnce  = 16
	defaultTables = 20
)

// pageRequest asks for advice on a shard's tables from one on.
type pageRequest struct {
	AdviceRequest
	From record.Table
}

type advicePage struct {
	Advice
	Next *record.Table // nil after the last
}

func (c *Comparison) add(o Comparison) {
	c.Syncs += o.Syncs
	c.Present.Add(o.Present)
	c.Advised.Add(o.Advised)
}

func (a *Advice) add(o Advice, limit int) {
	a.Comparison.add(o.Comparison)
	a.Examined, a.Changed = a.Examined+o.Examined, a.Changed+o.Changed
	a.Tables = keepFirst(append(a.Tables, o.Tables...), limit, func(a, b TableAdvice) int {
		return cmp.Or(cmp.Compare(b.Present.Cost-b.Advised.Cost, a.Present.Cost-a.Advised.Cost), cmp.Compare(a.Region, b.Region), cmp.Compare(a.Type, b.Type))
	})
}

func keepFirst[T any](items []T, limit int, compare func(a, b T) int) []T {
	slices.SortFunc(items, compare)
	return items[:min(len(items), limit)]
}

func (s *Service) advise(ctx context.Context, r AdviceRequest) (_ Advice, err error) {
	r.Limit, err = checkLimit(r.Limit, defaultTables)
	if err != nil {
		return Advice{}, err
	}
	s.gatherOnAllNodes(ctx)
	var mu sync.Mutex
	advice := Advice{Applied: r.Apply, Tables: []TableAdvice{}}
	err = s.eachShard(ctx, r.Scope, func(ctx context.Context, shard replica.ShardID) error {
		for from := new(record.Table); from != nil; {
			page, err := s.advisePage.call(ctx, shard, pageRequest{r, *from})
			if err != nil {
				return err
			}
			mu.Lock()
			advice.add(page.Advice, r.Limit)
			mu.Unlock()
			from = page.Next
		}
		return nil
	})
	return advice, err
}

func (s *Service) serveAdvicePage(ctx context.Context, shard replica.ShardID, r pageRequest) (page advicePage, err error) {
	names, err := s.tablesIn(ctx, shard, r.Scope)
	if err != nil {
		return page, err
	}
	from, _ := slices.BinarySearchFunc(names, r.From, compareTables)
	deadline := clock.Now().Add(pageTime)
	for some := range slices.Chunk(names[from:], tablesAtOnce) {
		if page.Examined > 0 && clock.Now().After(deadline) {
			page.Next = &some[0]
			break
		}
		advice, err := s.adviseTables(ctx, some, r.AdviceRequest)
		if err != nil {
			return page, err
		}
		page.add(advice, r.Limit)
	}
	return page, nil
}

// adviseTables advises on tables of one shard, and applies all that together if asked to.
func (s *Service) adviseTables(ctx context.Context, names []record.Table, r AdviceRequest) (all Advice, err error) {
	policy, err := s.policy()
	if err != nil {
		return all, err
	}
	how := needsToo
	if r.TrustSample {
		how = trusting
	}
	var changes []Change
	samples := make([]costmodel.Sample, len(names))
	for i, name := range names {
		v, err := s.tableView(name)
		if err != nil {
			return all, err
		}
		v.exact = true
		var advice costmodel.Advice
		advice, samples[i], err = v.advise(ctx, policy, how)
		if err != nil {
			return all, err
		}
		comparison := Comparison{samples[i].Syncs(), advice.Present, advice.Advised}
		all.Comparison.add(comparison)
		if len(advice.Cuts)+len(advice.Joins) > 0 {
			changes = append(changes, Change{Table: name, Cuts: advice.Cuts, Joins: advice.Joins})
			all.Tables = append(all.Tables, TableAdvice{name.Region, name.Type, comparison, bounds(advice.Cuts), bounds(advice.Joins)})
		}
	}
	all.Examined, all.Changed = len(names), len(changes)
	if !r.Apply {
		return all, nil
	}
	if err := s.apply(ctx, changes...); err != nil {
		return all, err
	}
	for i, name := range names {
		s.stateOf(name).evidence.conclude(name, samples[i], s.now())
	}
	return all, nil
}

func bounds(keys []record.Key) []Bound {
	all := make([]Bound, len(keys))
	for i, key := range keys {
		all[i] = boundOf(key)
	}
	return all
}
