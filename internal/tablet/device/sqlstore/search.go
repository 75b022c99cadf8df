package sqlstore

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/fulltext"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
)

// longestSearchText is in bytes.
const longestSearchText = 1024

// ErrNoIndex refuses a search that would have to read every record.
var ErrNoIndex = errors.New("the search needs an index")

// Search finds the records that meet all of its conditions.
type Search struct {
	Table record.Table // either part may be empty, for any
	Text  string
	Box   *geo.Box
	Near  *geo.Circle
	Where string // SQL over the view "records"
	Args  []any
	Limit int // 0: none
}

// Found is a record that a search has found.
type Found struct {
	Table record.Table
	record.Record
	State    string
	Distance float64
}

func (s Search) check() (err error) {
	if s.Box != nil {
		err = s.Box.Check()
	}
	if s.Near != nil {
		err = cmp.Or(err, s.Near.Check())
	}
	switch {
	case err != nil:
		return invalid("%v", err)
	case s.Limit < 0:
		return invalid("a search's limit cannot be %d", s.Limit)
	case len(s.Text) > longestSearchText:
		return invalid("the text to search for is %d bytes long; the limit is %d", len(s.Text), longestSearchText)
	}
	return nil
}

// Search returns records as the view has them at one moment: the nearest first, or without a circle the best matches of the text.
// It first completes an index that it needs, if that is still being built.
func (s *Store) Search(ctx context.Context, search Search) ([]Found, error) {
	if err := search.check(); err != nil {
		return nil, err
	}
	search.Limit = cmp.Or(search.Limit, math.MaxInt)
	if search.Table.Region != "" && search.Table.Type != "" && search.Where == "" { // a condition may look into other tables
		ctx = Within(ctx, &versions.Scope{Table: search.Table})
	}
	s.noteRead(ctx)
	defer s.noteRead(ctx)
	for {
		f := &finder{Search: search, query: fulltext.Parse(search.Text)}
		err := s.withReader(ctx, f.run)
		if err == nil {
			return f.found, nil
		}
		if errors.Is(err, errUnbuilt) {
			err = s.inSteps(grows, func(t *tx) bool {
				t.fail(ctx.Err())
				return t.buildSearchIndexes(f.uses)
			})
		}
		if err != nil {
			return nil, err
		}
	}
}

// withReader runs work in a transaction on one of the queries' connections.
func (s *Store) withReader(ctx context.Context, work func(*reader, *tx)) error {
	ctx, release := s.untilClose(ctx)
	defer release()
	if err := s.queries.enter(ctx, nil); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer s.queries.leave()
	defer s.afterReading()
	conn, err := s.readers.Conn(ctx)
	if err != nil {
		return cmp.Or(context.Cause(s.queries.open), err)
	}
	defer conn.Close()
	return conn.Raw(func(raw any) error {
		r := raw.(*reader)
		err := r.call(ctx, func() error {
			if err := r.followSight(); err != nil {
				return err
			}
			return r.forStore(func(t *tx) {
				t.exec("BEGIN")
				work(r, t)
			})
		})
		end := func() error { return r.forStore(func(t *tx) { t.exec("ROLLBACK") }) }
		r.broken = r.broken || r.call(context.Background(), end) != nil
		return err
	})
}

var errUnbuilt = errors.New("an index is not built yet")

// finder is one attempt at a search.
type finder struct {
	Search
	t     *tx
	query fulltext.Query
	view  *sqlite3.Stmt // reads a record, if the view has it and it meets Where
	found []Found
}

// hit is a row that the indexes have found. The lowest rank is the best.
type hit struct {
	rowid int64
	rank  float64
}

// typeIndexes are one type's indexes of the kinds that a search needs.
type typeIndexes map[SearchKind]searchIndex

func (f *finder) kinds() (kinds []SearchKind) {
	if len(f.query) > 0 {
		kinds = append(kinds, Text)
	}
	if f.Box != nil || f.Near != nil {
		kinds = append(kinds, Location)
	}
	return kinds
}

func (f *finder) uses(x searchIndex) bool {
	return slices.Contains(f.kinds(), x.kind) && x.typ == cmp.Or(f.Table.Type, x.typ)
}

// indexes returns those of each type that has all that the search needs.
func (f *finder) indexes() map[string]typeIndexes {
	all, complete := map[string]typeIndexes{}, map[string]typeIndexes{}
	for _, x := range f.t.searchIndexes() {
		if !f.uses(x) {
			continue
		}
		if x.through != allRows {
			f.t.fail(errUnbuilt)
		}
		if all[x.typ] == nil {
			all[x.typ] = typeIndexes{}
		}
		all[x.typ][x.kind] = x
		if len(all[x.typ]) == len(f.kinds()) {
			complete[x.typ] = all[x.typ]
		}
	}
	if len(complete) == 0 {
		what, whose := string(f.kinds()[0]), "a type"
		if len(f.kinds()) > 1 {
			what = "text and the location"
		}
		if f.Table.Type != "" {
			whose = fmt.Sprintf("type %q", f.Table.Type)
		}
		f.t.fail(fmt.Errorf("%w: first index the %s of %s", ErrNoIndex, what, whose))
	}
	return complete
}

func (f *finder) run(r *reader, t *tx) {
	f.t = t
	if len(f.kinds()) == 0 { // as from an empty search box
		return
	}
	indexes := f.indexes()
	t.fail(f.prepareView(r))
	defer f.view.Close()
	var matches []hit
	for _, of := range indexes {
		if len(f.query) > 0 {
			matches = f.appendMatches(matches, of[Text])
		}
	}
	if f.Box == nil && f.Near == nil {
		f.read(matches, indexes)
		return
	}
	ranks := make(map[int64]float64, len(matches))
	for _, m := range matches {
		ranks[m.rowid] = m.rank
	}
	// The circle grows until it has enough, so that the nearest ten cost the same in any radius.
	const firstRadius, growth, wholeGlobe = 100, 4, 21e6
	for inner, outer := -1.0, float64(firstRadius); len(f.found) < f.Limit && t.err == nil; inner, outer = outer, outer*growth {
		var area geo.Area = f.Box
		if f.Near != nil {
			if outer > f.Near.Radius || outer > wholeGlobe || f.Limit == math.MaxInt {
				outer = f.Near.Radius
			}
			area = geo.Circle{Latitude: f.Near.Latitude, Longitude: f.Near.Longitude, Radius: outer}
		}
		var hits []hit
		f.visitArea(area, indexes, func(rowid int64, at geo.Point) {
			rank, matched := ranks[rowid]
			if f.Near != nil {
				rank = geo.Distance(f.Near.Centre(), at)
			}
			if (matched || len(f.query) == 0) && (f.Box == nil || f.Box.Contains(at)) && (f.Near == nil || inner < rank && rank <= outer) {
				hits = append(hits, hit{rowid, rank})
			}
		})
		f.read(hits, indexes)
		if f.Near == nil || outer == f.Near.Radius {
			return
		}
	}
}

// prepareView has the app's condition checked as its queries are.
func (f *finder) prepareView(r *reader) (err error) {
	args := make([]driver.NamedValue, len(f.Args))
	for i, arg := range f.Args {
		args[i].Ordinal = i + 1
		if named, ok := arg.(sql.NamedArg); ok {
			args[i].Name, arg = named.Name, named.Value
		}
		args[i].Value, err = driver.DefaultParameterConverter.ConvertValue(arg)
		if err != nil {
			return err
		}
	}
	r.unrestricted = false
	defer func() { r.unrestricted = true }()
	// The + keeps SQLite from choosing an index by the condition.
	f.view, err = r.prepare("SELECT state, fields FROM records WHERE +("+cmp.Or(f.Where, "1")+"\n) AND region = ? AND type = ? AND key = ?", args, 3)
	return err
}

// appendMatches adds the rows that have every word of the query, in any order.
func (f *finder) appendMatches(hits []hit, x searchIndex) []hit {
	type tally struct{ words, score, last int32 } // last is the part of the score that the latest word has given
	words, tallies := slices.Concat(f.query...), make([]tally, 1<<x.blockBits())
	for block := range f.t.blocks(x) {
		var offsets []uint16 // of the rows with every word so far
		clear(tallies)
		for i, word := range words {
			first, last := wordTerm(word.Text), wordTerm(word.Text)
			if word.Prefix {
				last += string(aboveAll)
			}
			offsets = offsets[:0]
			f.t.visitPostings(x, block, []byte(first), []byte(last), func(term []byte, offset uint16, weight byte) {
				row, score := &tallies[offset], int32(weight)
				if len(term) == len(first) {
					score *= 2 // a whole word counts for more than its start
				}
				if int(row.words) == i {
					row.words, row.last, offsets = row.words+1, 0, append(offsets, offset)
				}
				if int(row.words) == i+1 && score > row.last {
					row.score, row.last = row.score+score-row.last, score
				}
			})
			if len(offsets) == 0 { // a rare word, which may rule the next block out too
				words[0], words[i] = words[i], words[0]
				break
			}
		}
		for _, offset := range offsets {
			hits = append(hits, hit{block<<x.blockBits() + int64(offset), -float64(tallies[offset].score)})
		}
	}
	return hits
}

// visitArea visits the rows in an area, and some around it.
func (f *finder) visitArea(area geo.Area, indexes map[string]typeIndexes, visit func(rowid int64, at geo.Point)) {
	const cells, bits = 16, 44 // down to about 5 metres
	for _, span := range geo.Cover(area, cells, bits) {
		first, last := hashTerm(span.First), append(hashTerm(span.Last), bytes.Repeat([]byte{0xff}, 16)...)
		for _, of := range indexes {
			x := of[Location]
			for block := range f.t.blocks(x) {
				f.t.visitPostings(x, block, first, last, func(term []byte, offset uint16, _ byte) {
					visit(block<<x.blockBits()+int64(offset), pointOfTerm(term))
				})
			}
		}
	}
}

// read adds the best hits that meet the search's other conditions, up to its limit.
func (f *finder) read(hits []hit, indexes map[string]typeIndexes) {
	slices.SortFunc(hits, func(a, b hit) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.rowid, b.rowid)) })
	for _, h := range hits {
		if len(f.found) == f.Limit || f.t.err != nil {
			return
		}
		found, shown := f.record(h.rowid)
		// The index does not know the order of words.
		if shown && f.query.Matches(fulltext.Texts(only(found.Body, indexes[found.Table.Type][Text].fields))) {
			if f.Near != nil {
				found.Distance = h.rank
			}
			f.found = append(f.found, found)
		}
	}
}

func (f *finder) record(rowid int64) (found Found, shown bool) {
	for r := range f.t.rows("SELECT region, type, key FROM stored WHERE rowid = ? AND ? IN ('', region)", rowid, f.Table.Region) {
		found.Table, found.Key = r.table(0), r.key(2)
		view, n := row{f.view, f.t}, f.view.BindCount()
		f.t.fail(cmp.Or(bind(f.view, n-2, found.Table.Region), bind(f.view, n-1, found.Table.Type), bind(f.view, n, found.Key)))
		shown = view.Step()
		if shown {
			found.State, found.Body = view.ColumnText(0), view.body(1)
		}
		f.t.fail(cmp.Or(view.Err(), view.Reset()))
	}
	return found, shown
}
