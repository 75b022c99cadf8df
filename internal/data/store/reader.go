package store

import (
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/base/prefetch"
	"github.com/grouplog/grouplog/internal/format/codec"
)

// inHand is the pages and the models that one reader has lately used, each in the place that its number gives.
type inHand struct {
	pages      [32]atomic.Pointer[page]
	models     [2]atomic.Pointer[numberedModel]
	addresses  atomic.Pointer[pageAddresses]
	hasRead    atomic.Bool // a page
	prefetches bool        // its models
}

type numberedModel struct {
	id uint32
	*codec.Model
}

// ForOneReader returns a view of t that reads a page once, and not once for each group.
func (t *Table) ForOneReader() *Table {
	own := &struct {
		Table
		held inHand
	}{Table: *t}
	own.inHand = &own.held
	return &own.Table
}

// Prefetched is ForOneReader for a reader of several records or of most groups. In a storm, a table has left the processor's caches
// before its next tablet comes, and each group is a chain of pointers. So this follows the chains of all groups together, a step at a time.
func (t *Table) Prefetched() *Table {
	own := t.ForOneReader()
	own.inHand.prefetches = true
	if len(t.buckets) > 1 {
		return own // one reader wants few of so many groups
	}
	groups := t.buckets[0]
	for _, g := range groups {
		prefetch.Value(g)
	}
	for _, g := range groups {
		prefetch.Value(g.Lineage)
		prefetch.Value(g.localState)
		prefetch.Slice(g.recent.ends[max(len(g.recent.ends)-1, 0):])
		prefetch.Slice(g.recent.tags[:min(len(g.recent.tags), 1)])
		prefetch.Slice(g.recent.blocks[:min(len(g.recent.blocks), 1)])
	}
	for _, g := range groups {
		prefetch.Text(string(g.Range.High))
		for _, snapshot := range g.snapshots {
			prefetch.Value(snapshot)
		}
	}
	return own
}
