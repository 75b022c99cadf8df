package sqlstore

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/record"
)

// postings lists the rows of a block that have a term, in order. Each is two bytes of its offset in the block, and one of the term's weight.
type postings []byte

const postingSize = 3

func (p postings) offset() uint16 { return binary.BigEndian.Uint16(p) }
func (p postings) weight() byte   { return p[2] }

// with returns the list after changes, in which a weight of 0 removes a row.
func (p postings) with(changes postings) postings {
	merged := make(postings, 0, len(p)+len(changes))
	for ; len(changes) > 0; changes = changes[postingSize:] {
		for ; len(p) > 0 && p.offset() <= changes.offset(); p = p[postingSize:] {
			if p.offset() < changes.offset() {
				merged = append(merged, p[:postingSize]...)
			}
		}
		if changes.weight() > 0 {
			merged = append(merged, changes[:postingSize]...)
		}
	}
	return append(merged, p...)
}

// postings takes a list that ends in zeros for damage. A page of zeros passes its checksum.
func (r row) postings(i int) postings {
	p := r.ColumnRawBlob(i)
	if len(p) == 0 || len(p)%postingSize != 0 || p[len(p)-1] == 0 {
		r.tx.fail(fmt.Errorf("%w: a search index has a malformed list", sqlite3.CORRUPT))
		return nil
	}
	return p
}

// termWriter changes a search index, and writes each term of a block once. It takes rows in the order of their rowids.
type termWriter struct {
	*tx
	index   searchIndex
	block   int64
	changes map[string]postings
}

func (w *termWriter) change(rowid int64, before, after record.Body) {
	bits := w.index.blockBits()
	if rowid>>bits != w.block || w.changes == nil {
		w.flush()
		w.block, w.changes = rowid>>bits, map[string]postings{}
	}
	set := func(term string, weight byte) {
		w.changes[term] = append(binary.BigEndian.AppendUint16(w.changes[term], uint16(rowid-w.block<<bits)), weight)
	}
	old, current := w.index.terms(before), w.index.terms(after)
	for term := range old {
		if current[term] == 0 {
			set(term, 0)
		}
	}
	for term, weight := range current {
		if old[term] != weight {
			set(term, weight)
		}
	}
}

func (w *termWriter) flush() {
	const ofTerm = " FROM search_terms WHERE number = ? AND block = ? AND term = ?"
	for _, term := range slices.Sorted(maps.Keys(w.changes)) {
		key, list := []any{w.index.number, w.block, []byte(term)}, postings(nil)
		for r := range w.rows("SELECT postings"+ofTerm, key...) {
			list = slices.Clone(r.postings(0))
		}
		list = list.with(w.changes[term])
		if len(list) == 0 {
			w.exec("DELETE"+ofTerm, key...)
		} else {
			w.exec("REPLACE INTO search_terms VALUES (?, ?, ?, ?)", append(key, []byte(list))...)
		}
	}
	w.changes = nil
}

// blocks yields the blocks in which an index has terms.
func (t *tx) blocks(x searchIndex) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for from := int64(0); ; {
			from = t.number("SELECT min(block) + 1 FROM search_terms WHERE number = ? AND block >= ?", x.number, from)
			if from == 0 || !yield(from-1) {
				return
			}
		}
	}
}

// visitPostings visits the rows of a block with a term from first to last, both included. visit must not keep the term.
func (t *tx) visitPostings(x searchIndex, block int64, first, last []byte, visit func(term []byte, offset uint16, weight byte)) {
	for r := range t.rows("SELECT term, postings FROM search_terms WHERE number = ? AND block = ? AND term BETWEEN ? AND ?", x.number, block, first, last) {
		term := r.ColumnRawBlob(0)
		for p := r.postings(1); len(p) > 0; p = p[postingSize:] {
			visit(term, p.offset(), p.weight())
		}
	}
}
