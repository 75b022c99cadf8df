package sqlstore

import (
	"cmp"
	"database/sql/driver"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/tablet/device/sqltext"
)

// SQLite cannot see through the view "records", and knows nothing of how values are spread. So the store adds hints to the app's SQL.
// None changes a result: a hint is a condition that the app's own implies, a likelihood, or a + or CAST that keeps an index from being used.

// unsyncedView has, among others, every record that is in each state but 'synced'.
const unsyncedView = `
CREATE VIEW unsynced AS
SELECT region, type, id, 'problem' AS state FROM problems
UNION ALL SELECT region, type, id, 'saved' FROM stored INDEXED BY stored_tangled WHERE tangled AND layer = 1
UNION ALL SELECT region, type, id, 'pending' FROM stored INDEXED BY stored_tangled WHERE tangled AND layer = 2;`

// hinter works on one query.
type hinter struct {
	sqltext.Query
	sql        string
	args       []driver.NamedValue
	insertions []insertion
}

type insertion struct {
	at   int
	text string
}

func (h *hinter) insert(at int, text string) {
	h.insertions = append(h.insertions, insertion{at, text})
}

func (h *hinter) text(p sqltext.Part) string { return h.sql[p.Start:p.End] }

// value returns that of a string or a parameter, and otherwise nil.
func (h *hinter) value(p sqltext.Part) any {
	switch {
	case p.Kind == sqltext.String:
		return p.Text
	case p.Kind != sqltext.Parameter:
		return nil
	case p.Text != "":
		if i := slices.IndexFunc(h.args, func(arg driver.NamedValue) bool { return arg.Name == p.Text }); i >= 0 {
			return h.args[i].Value
		}
	}
	return h.args[p.Position-1].Value
}

// hinted returns the SQL with its hints.
func (h *hinter) hinted(t *tx) string {
	for _, s := range h.Selects {
		for _, term := range s.Terms {
			if implied := cmp.Or(h.impliedByJoin(term), h.impliedByState(s, term), h.impliedByPattern(s, term)); implied != "" {
				h.insert(term[len(term)-1].End, " AND "+implied)
			}
		}
		h.chooseIndexes(t, s)
	}
	slices.SortStableFunc(h.insertions, func(a, b insertion) int { return a.at - b.at })
	var sql strings.Builder
	from := 0
	for _, i := range h.insertions {
		sql.WriteString(h.sql[from:i.at] + i.text)
		from = i.at
	}
	return sql.String() + h.sql[from:]
}

func isEquality(term sqltext.Phrase) bool { return len(term) == 3 && term[1].Is("=", "==") }

// impliedByJoin takes a field that equals a column such as id. SQLite compares those as text, so that the number 17 matches,
// and therefore cannot use the field's index. It can if it is told to look up both the text and the number.
func (h *hinter) impliedByJoin(term sqltext.Phrase) string {
	fromSubquery := func(s *sqltext.Select) bool {
		return slices.ContainsFunc(s.Sources, func(source sqltext.Source) bool { return source.Table != "records" })
	}
	if !isEquality(term) || h.Converts && slices.ContainsFunc(h.Selects, fromSubquery) {
		return ""
	}
	field, column := term[0], term[2]
	if column.Kind == sqltext.Field {
		field, column = column, field
	}
	if field.Kind != sqltext.Field || !column.Names("id", "place", "region", "type") {
		return ""
	}
	return fmt.Sprintf("%s IN (+%[2]s, iif(%[2]s = 'Inf', 9e999, %[2]s = '-Inf', -9e999, %[2]s + 0))", h.text(field), h.text(column))
}

// impliedByState takes a condition on the state that leaves out the synced records, which are nearly all.
func (h *hinter) impliedByState(s *sqltext.Select, term sqltext.Phrase) string {
	source := s.SourceOf(term[0])
	if len(term) != 3 || !term[0].Names("state") || source.Table != "records" {
		return ""
	}
	values := sqltext.Phrase{term[2]}
	switch {
	case slices.ContainsFunc(s.Terms, func(other sqltext.Phrase) bool {
		return isEquality(other) && slices.ContainsFunc(other, func(p sqltext.Part) bool { return p.Names("id") && len(s.Sources) == 1 })
	}):
		return "" // that is the shorter way
	case term[1].Is("!=", "<>") && h.value(term[2]) == "synced":
		return inUnsynced(source, "1")
	case term[1].Is("in") && term[2].Kind == sqltext.Group:
		values = term[2].Inside
	case !isEquality(term):
		return ""
	}
	var states []string
	for _, p := range values {
		if state, ok := h.value(p).(string); ok && slices.Contains([]string{"pending", "saved", "problem"}, state) {
			states = append(states, sqlite3.Quote(state))
		} else if !p.Is(",") {
			return ""
		}
	}
	return inUnsynced(source, "state IN ("+strings.Join(states, ", ")+")")
}

func inUnsynced(source sqltext.Source, condition string) string {
	return fmt.Sprintf("(%[1]s.region, %[1]s.type, %[1]s.id) IN (SELECT region, type, id FROM main.unsynced WHERE %s)", sqlite3.QuoteIdentifier(source.Name), condition)
}
