package sqlstore

import (
	"database/sql/driver"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/tablet/device/sqltext"
)

// SQLite's statistics are made up, and the same for every store. Real ones would go stale, and their samples would keep values that
// have been deleted. Where the best index depends on a query's values, the store counts the first of their entries.

// describeIndexes says that a table is large, and that a field's value is rare. Without it, SQLite takes a region and type for ten rows.
func (t *tx) describeIndexes() {
	if t.number("SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_stat1'") == 0 {
		t.script("ANALYZE sqlite_schema") // creates that table
	}
	t.exec(`INSERT INTO sqlite_stat1 SELECT 'stored', name, CASE
		WHEN name GLOB 'stored_by_*' THEN '1000000 200000 50000 1 1'
		WHEN name GLOB ?1 THEN '1000000 200000 50000 10'
		ELSE '1000000 16 12 9 7 5 4 3 2 2 2 2 2 2 2 2 2 2 2' END
		FROM sqlite_schema WHERE tbl_name = 'stored' AND (name GLOB 'stored_by_*' OR name GLOB ?2) AND name NOT IN (SELECT idx FROM sqlite_stat1)`,
		placeIndex.name+"*", indexPrefix+"*")
	if t.conn.Changes() > 0 {
		t.script("ANALYZE sqlite_schema") // reads it
	}
}

// roughRows may be too high after deletes.
func (t *tx) roughRows() int64 { return t.number("SELECT max(rowid) FROM stored") }

// comparesToValues reports whether a term compares its first part with values alone, as an index can.
func comparesToValues(term sqltext.Phrase) bool {
	return len(term) > 2 && term[1].Is("=", "==", "<", "<=", ">", ">=", "between", "in", "is") && onlyValues(term[2:])
}

func onlyValues(parts sqltext.Phrase) bool {
	return !slices.ContainsFunc(parts, func(p sqltext.Part) bool {
		isValue := p.Kind == sqltext.String || p.Kind == sqltext.Number || p.Kind == sqltext.Parameter || p.Kind == sqltext.Group && onlyValues(p.Inside)
		return !isValue && !p.Is("and", ",", "-", "+", "null", "date", "datetime", "unixepoch")
	})
}

// filter is what a SELECT asks of one of its sources.
type filter struct {
	ofTable []sqltext.Phrase            // compare the region or type with values
	ofField map[string][]sqltext.Phrase // and these a field
	fields  []string                    // all that it compares, or sorts by
	narrow  bool                        // an index leads to few rows
}

func filterOf(t *tx, s *sqltext.Select, source sqltext.Source) filter {
	f := filter{ofField: map[string][]sqltext.Phrase{}}
	for _, term := range append(slices.Clip(s.Terms), sqltext.Phrase{s.Order}) {
		// A subquery looks up what belongs to one row of the query around it.
		looksUp := len(s.Sources) == 1 && isEquality(term) && !comparesToValues(term)
		for i, p := range term {
			subject := i == 0 && comparesToValues(term)
			switch {
			case s.SourceOf(p) != source:
			case p.Kind == sqltext.Field:
				f.fields, f.narrow = append(f.fields, p.Text), f.narrow || looksUp && t.hasIndexStarting(p.Text)
				if subject {
					f.ofField[p.Text] = append(f.ofField[p.Text], term)
				}
			case p.Names("id", "key", "place"):
				f.narrow = f.narrow || looksUp || subject || i == 0 && len(term) > 1 && term[1].Is("like", "glob", "in")
			case subject && p.Names("region", "type"):
				f.ofTable = append(f.ofTable, term)
			}
		}
	}
	return f
}

// chooseIndexes steers a SELECT towards the indexed fields whose values are rare, and away from the others if there is a better way.
func (h *hinter) chooseIndexes(t *tx, s *sqltext.Select) {
	var f filter
	var common []sqltext.Phrase
	narrow := false
	for _, source := range s.Sources {
		if source.Table != "records" {
			continue
		}
		f = filterOf(t, s, source)
		narrow = narrow || f.narrow
		for field, terms := range f.ofField {
			switch index := fieldIndex(field); {
			case len(s.Terms) == len(f.ofTable)+1 && isEquality(terms[0]) && !s.Limited: // there is no choice
			case slices.ContainsFunc(f.fields, func(next string) bool { return next != field && t.hasIndexStarting(field, next) }):
				return // the app has made an index for this query
			case !t.hasIndex(index):
			case h.hasMany(t, index.name, slices.Concat(terms, f.ofTable)):
				common = append(common, terms...)
			default:
				narrow = true
				h.insert(terms[0][0].Start, " likelihood(")
				h.insert(terms[0][len(terms[0])-1].End, ", 0.00001)")
			}
		}
	}
	sortsByField := len(s.Sources) == 1 && len(f.ofTable) > 0 && s.Order.Kind == sqltext.Field && t.hasIndexStarting(s.Order.Text)
	switch {
	case narrow || s.Limited && len(s.Sources) == 1 && len(f.ofTable) > 1 && s.Order.Names("key", "id", "place"):
		h.avoid(common...)
	case !sortsByField:
	case !h.hasMany(t, "stored_by_id", f.ofTable): // the field's index has every other table's rows too
		h.avoid(sqltext.Phrase{s.Order})
	case s.Limited && len(common) == len(f.ofField[s.Order.Text]): // SQLite does not count on stopping early
		h.avoid(f.ofTable...)
	}
}

// avoid keeps SQLite from using an index for these terms. A + would change how a text column compares with a number.
func (h *hinter) avoid(terms ...sqltext.Phrase) {
	for _, term := range terms {
		if subject := term[0]; subject.Kind == sqltext.Field {
			h.insert(subject.Start, "+")
		} else {
			h.insert(subject.Start, " CAST(")
			h.insert(subject.End, " AS TEXT)")
		}
	}
}

func (t *tx) hasIndexStarting(fields ...string) bool {
	return t.number("SELECT 1 FROM sqlite_schema WHERE name || '_' GLOB ?", fieldIndex(fields...).name+"_*") == 1
}

// hasMany reports whether so many of an index's entries meet some terms, that to sort them costs more than to find 50 by reading the store in order.
func (h *hinter) hasMany(t *tx, index string, terms []sqltext.Phrase) bool {
	limit := int64(math.Sqrt(50 * float64(t.roughRows())))
	var conditions []string
	var args []driver.NamedValue
	var spell func(sqltext.Phrase) string
	spell = func(parts sqltext.Phrase) string {
		texts := make([]string, len(parts))
		for i, p := range parts {
			switch p.Kind {
			case sqltext.Field:
				texts[i] = "shown AND " + fieldOfBody("body", p.Text)
			case sqltext.Name:
				texts[i] = p.Text
			case sqltext.Group:
				texts[i] = "(" + spell(p.Inside) + ")"
			case sqltext.Parameter:
				texts[i], args = "?", append(args, driver.NamedValue{Ordinal: len(args) + 1, Value: h.value(p)})
			default:
				texts[i] = h.text(p)
			}
		}
		return strings.Join(texts, " ")
	}
	for _, term := range terms {
		conditions = append(conditions, spell(term))
	}
	stmt, _, err := t.conn.Prepare(fmt.Sprintf("SELECT count(*) FROM (SELECT 1 FROM stored INDEXED BY %s WHERE %s LIMIT %d)", index, strings.Join(conditions, " AND "), limit))
	if err != nil {
		return true // the index may have been dropped. Any other failure, the query itself will meet
	}
	defer stmt.Close()
	return bindArguments(stmt, args) != nil || !stmt.Step() || stmt.ColumnInt64(0) == limit
}
