package store

import (
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/format/codec"
)

// inHand is the pages and the models that one reader has lately used, each in the place that its number gives.
type inHand struct {
	pages      [32]atomic.Pointer[page]
	models     [2]atomic.Pointer[numberedModel]
	prefetches bool // its models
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

// Prefetched is ForOneReader for a reader of several records. It prefetches each model when that is first used.
func (t *Table) Prefetched() *Table {
	own := t.ForOneReader()
	own.inHand.prefetches = true
	return own
}
