package sqlstore

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/fulltext"
)

// A search index is an inverted index of one type's rows. Its terms are words, or locations that sort by geohash.
// It is cut into blocks of consecutive rowids, so that a download writes only the pages of its own block, and not a page for each
// of its words. A search looks each term up in each block. A term is deleted with its last row, so no deleted word lingers.

const searchSchema = `
CREATE TABLE search_indexes (number INTEGER PRIMARY KEY AUTOINCREMENT, kind TEXT NOT NULL, type TEXT NOT NULL, fields TEXT NOT NULL, version TEXT NOT NULL);
CREATE TABLE search_progress (number INTEGER PRIMARY KEY, through INTEGER NOT NULL);
CREATE TABLE search_terms (number INTEGER, block INTEGER, term BLOB, postings BLOB NOT NULL, PRIMARY KEY (number, block, term)) WITHOUT ROWID;`

// SearchKind says what a search index holds.
type SearchKind string

// The kinds.
const (
	Text     SearchKind = "text"
	Location SearchKind = "location"
)

const (
	allRows = math.MaxInt64
	// longestTerm is where a word is cut. A search reads the record to compare the rest.
	longestTerm = 48
)

type searchIndex struct {
	number  int64
	kind    SearchKind
	typ     string
	fields  []string
	through int64 // it has the rows up to this rowid: allRows once it is built
}

// blockBits is the logarithm of a block's size. A row has many words, but only one location.
func (x searchIndex) blockBits() int {
	if x.kind == Text {
		return 12
	}
	return 15
}

func (t *tx) searchIndexes() (indexes []searchIndex) {
	for r := range t.rows("SELECT number, kind, type, fields, through FROM search_indexes LEFT JOIN search_progress USING (number)") {
		x := searchIndex{number: r.ColumnInt64(0), kind: SearchKind(r.ColumnText(1)), typ: r.ColumnText(2), through: r.ColumnInt64(4)}
		r.json(3, &x.fields)
		indexes = append(indexes, x)
	}
	return indexes
}

func (t *tx) loadSearchIndexes() {
	indexes := t.searchIndexes()
	t.committed = func() { t.indexing.searches = indexes }
}

// restartOutdated has the indexes built again whose words another release has cut, since this one could not find them to delete them.
func (t *tx) restartOutdated() {
	t.exec("INSERT INTO search_indexes SELECT NULL, kind, type, fields, ?1 FROM search_indexes WHERE version != ?1", fulltext.Version)
	t.exec("DELETE FROM search_indexes WHERE version != ?", fulltext.Version)
	t.loadSearchIndexes()
}

// SetSearchIndex gives a type its one index of a kind, or drops that if there are no fields. Edits and syncs go on meanwhile.
// If it is cut short, the next call or search goes on from there.
func (s *Store) SetSearchIndex(kind SearchKind, typ string, fields []string) error {
	if err := record.CheckName("type", typ); err != nil {
		return invalid("%v", err)
	}
	if kind == Location && len(fields) > 2 {
		return invalid("a location is in one field with a geometry, or in a latitude and a longitude, not in %d fields", len(fields))
	}
	if err := checkIndexedFields(fields); err != nil && len(fields) > 0 {
		return err
	}
	if kind == Text {
		fields = slices.Compact(slices.Sorted(slices.Values(fields)))
	}
	named := func(x searchIndex) bool { return x.kind == kind && x.typ == typ }
	err := s.write(lazy, func(t *tx) {
		if slices.ContainsFunc(t.indexing.searches, func(x searchIndex) bool { return named(x) && slices.Equal(x.fields, fields) }) {
			return
		}
		t.exec("DELETE FROM search_indexes WHERE kind = ? AND type = ?", string(kind), typ)
		if len(fields) > 0 {
			t.declare(searchIndex{kind: kind, typ: typ, fields: fields})
		}
		for table := range t.needs {
			if table.Type == typ {
				t.touch(table) // a search that is being watched may find other records
			}
		}
		t.loadSearchIndexes()
	})
	if err == nil {
		err = s.inSteps(lazy, (*tx).deleteDroppedTerms)
	}
	if err != nil {
		return err
	}
	return s.inSteps(grows, func(t *tx) bool { return t.buildSearchIndexes(named) })
}

// declare adds an index that is still to be built, unless its type has one of that kind.
func (t *tx) declare(x searchIndex) {
	t.exec("INSERT INTO search_indexes SELECT NULL, ?1, ?2, ?3, ?4 WHERE NOT EXISTS (SELECT 1 FROM search_indexes WHERE kind = ?1 AND type = ?2)",
		string(x.kind), x.typ, asJSON{x.fields}, fulltext.Version)
}

// InheritSearchIndexes declares those of an earlier opening, so that an app's searches outlast an erase or a repair.
func (s *Store) InheritSearchIndexes(earlier *Store) error {
	earlier.mu.Lock()
	indexes := earlier.indexing.searches
	earlier.mu.Unlock()
	return s.write(lazy, func(t *tx) {
		for _, x := range indexes {
			t.declare(x)
		}
		t.loadSearchIndexes()
	})
}

// deleteDroppedTerms is a step of deleting what is left of dropped indexes.
func (t *tx) deleteDroppedTerms() (done bool) {
	number := t.number("SELECT number FROM search_progress WHERE number NOT IN (SELECT number FROM search_indexes)")
	t.exec("DELETE FROM search_terms WHERE number = ?1 AND block = (SELECT min(block) FROM search_terms WHERE number = ?1)", number)
	if t.conn.Changes() == 0 {
		t.exec("DELETE FROM search_progress WHERE number = ?", number)
	}
	return number == 0
}

// buildSearchIndexes is a step of building the chosen indexes.
func (t *tx) buildSearchIndexes(chosen func(searchIndex) bool) (done bool) {
	i := slices.IndexFunc(t.indexing.searches, func(x searchIndex) bool { return x.through != allRows && chosen(x) })
	if i < 0 {
		return true
	}
	x, through, rows, size := t.indexing.searches[i], int64(allRows), 0, 0
	w := termWriter{tx: t, index: x}
	for r := range t.rows("SELECT rowid, iif(shown AND type = ?, body) FROM stored WHERE rowid > ? ORDER BY rowid", x.typ, x.through) {
		body := only(r.ColumnRawBlob(1), x.fields)
		w.change(r.ColumnInt64(0), nil, body)
		rows, size = rows+1, size+len(body)
		if rows == stepEntries || size >= stepBytes {
			through = r.ColumnInt64(0)
			break
		}
	}
	w.flush()
	t.exec("REPLACE INTO search_progress VALUES (?, ?)", x.number, through)
	t.loadSearchIndexes()
	return false
}

// searchedFields returns the fields that the search indexes have of a table.
func (t *tx) searchedFields(table record.Table) (fields []string) {
	for _, x := range t.indexing.searches {
		if x.typ == table.Type {
			fields = append(fields, x.fields...)
		}
	}
	return fields
}

// updateSearchIndexes brings them up to date with the rows that the transaction has changed.
func (t *tx) updateSearchIndexes() {
	var writers []termWriter
	for _, x := range t.indexing.searches {
		writers = append(writers, termWriter{tx: t, index: x})
	}
	for _, rowid := range slices.Sorted(maps.Keys(t.rowsBefore)) {
		before, after := t.rowsBefore[rowid], t.indexedRow(rowid, t.searchedFields)
		for i, x := range t.indexing.searches {
			if old, current := x.partOf(before), x.partOf(after); rowid <= x.through && !bytes.Equal(old, current) {
				writers[i].change(rowid, old, current)
			}
		}
	}
	for i := range writers {
		writers[i].flush()
	}
	clear(t.rowsBefore)
}

func (x searchIndex) partOf(r indexedRow) record.Body {
	if r.table.Type != x.typ {
		return nil
	}
	return only(r.body, x.fields)
}

// terms returns the terms of the index's fields of a row, each with a weight above 0.
func (x searchIndex) terms(body record.Body) map[string]byte {
	if len(body) == 0 {
		return nil
	}
	if x.kind == Text {
		return weighWords(fulltext.Texts(body))
	}
	var fields []record.Field
	for _, name := range x.fields {
		fields = append(fields, body.Get(name))
	}
	at, known, _ := geo.PointOf(fields) // a record without a valid location is in no area
	if !known {
		return nil
	}
	term := hashTerm(at.Hash())
	for _, degrees := range [...]float64{at.Latitude, at.Longitude} {
		term = binary.BigEndian.AppendUint64(term, math.Float64bits(degrees))
	}
	return map[string]byte{string(term): 1}
}

// hashTerm is the start of a location's term. The exact coordinates follow, so that a search need not read a record to know its distance.
func hashTerm(hash uint64) []byte { return binary.BigEndian.AppendUint64(nil, hash) }

func pointOfTerm(term []byte) geo.Point {
	return geo.Point{Latitude: math.Float64frombits(binary.BigEndian.Uint64(term[8:])), Longitude: math.Float64frombits(binary.BigEndian.Uint64(term[16:]))}
}

func wordTerm(word string) string { return word[:min(len(word), longestTerm)] }

// weighWords gives each word the part of its BM25 score that depends only on the record: more if it is repeated, and less among many others.
func weighWords(texts [][]string) map[string]byte {
	const k1, b, usualLength = 1.2, 0.75, 20
	length := 0
	for _, words := range texts {
		length += len(words)
	}
	weights := make(map[string]byte, length)
	for _, words := range texts {
		for _, word := range words {
			weights[wordTerm(word)] = min(weights[wordTerm(word)], math.MaxUint8-1) + 1
		}
	}
	for term, count := range weights {
		weights[term] = 1 + byte(254*float64(count)/(float64(count)+k1*(1-b+b*float64(length)/usualLength)))
	}
	return weights
}
