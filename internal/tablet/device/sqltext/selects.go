// Package sqltext finds the tables, conditions and order of the SELECTs in SQL that SQLite has accepted. It is no full parser:
// what it does not know, it leaves out.
package sqltext

import "slices"

// Select is one SELECT, without those inside it.
type Select struct {
	Sources []Source
	// Terms are conditions that its WHERE or an ON joins by AND. So it makes no difference whether one is false or NULL.
	Terms []Phrase
	// Order is the first expression of its ORDER BY, if that is one part.
	Order   Part
	Limited bool // it has a LIMIT, and no GROUP BY
}

// Source is one of the things that a SELECT is FROM.
type Source struct {
	Table string // empty for anything but a table or a view
	Name  string // its alias, or else Table
}

// SourceOf returns the source that a column belongs to, if that is sure to be one of the SELECT's own, provided that it has such a column.
func (s *Select) SourceOf(column Part) Source {
	for _, source := range s.Sources {
		if column.Source == source.Name || column.Source == "" && len(s.Sources) == 1 {
			return source
		}
	}
	return Source{}
}

// Query is a statement.
type Query struct {
	Selects []*Select
	// Converts says that it has a CAST or a COLLATE. Without those, a column compares as in its table, whatever subquery it comes from.
	Converts bool
}

// Parse reads a statement.
func Parse(sql string) Query {
	var q Query
	q.add((&scanner{sql: sql, named: map[string]int{}}).phrase(), nil)
	return q
}

// add takes the names that a WITH has defined, which hide the tables of those names.
func (q *Query) add(parts Phrase, defined []string) {
	for i, p := range parts {
		q.Converts = q.Converts || p.Is("cast", "collate")
		if parts[0].Is("with") && p.Kind != Group && !slices.ContainsFunc(parts[:i], func(p Part) bool { return p.Is("select") }) {
			defined = append(defined, p.Text)
		}
	}
	s, grouped := new(Select), false
	for keyword, clause := range split(parts, startsClause) {
		switch keyword.Text {
		case "select":
			s, grouped = new(Select), false
			q.Selects = append(q.Selects, s)
		case "from":
			s.addSources(clause, defined)
		case "where":
			s.addTerms(clause)
		case "group":
			grouped = true
		case "order":
			if len(clause) == 2 || len(clause) > 2 && clause[2].Is(",", "asc", "desc") {
				s.Order = clause[1]
			}
		case "limit":
			s.Limited = !grouped
		case "union", "except", "intersect": // an ORDER BY at the end is that of them all
			defer func() { s.Order = Part{} }()
		}
	}
	for _, p := range parts {
		if p.Kind == Group {
			q.add(p.Inside, slices.Clip(defined))
		}
	}
}

func startsClause(before, p Part) bool {
	return p.Is("select", "where", "group", "having", "window", "order", "limit", "union", "except", "intersect", ";") || p.Is("from") && !before.Is("distinct")
}

// split yields each separator with the parts that follow it. The first has a zero separator.
func split(parts Phrase, separates func(before, p Part) bool) func(yield func(Part, Phrase) bool) {
	return func(yield func(Part, Phrase) bool) {
		var separator, before Part
		start := 0
		for i, p := range parts {
			if separates(before, p) {
				if !yield(separator, parts[start:i]) {
					return
				}
				separator, start = p, i+1
			}
			before = p
		}
		yield(separator, parts[start:])
	}
}

func (s *Select) addSources(from Phrase, defined []string) {
	joins := func(_, p Part) bool {
		return p.Is(",", "join", "left", "right", "full", "inner", "outer", "cross", "natural", "on", "using")
	}
	for keyword, item := range split(from, joins) {
		if keyword.Is("on") {
			s.addTerms(item)
		} else if len(item) > 0 && !keyword.Is("using") {
			source := Source{item[0].Text, item[len(item)-1].Text}
			if slices.Contains(defined, source.Table) {
				source.Table = ""
			}
			s.Sources = append(s.Sources, source)
		}
	}
}

func (s *Select) addTerms(condition Phrase) {
	if slices.ContainsFunc(condition, func(p Part) bool { return p.Is("or", "case", "select", "values", ",") }) {
		s.Terms = append(s.Terms, Phrase{{Kind: Group, Inside: condition}})
		return
	}
	between := 0
	for _, term := range split(condition, func(_, p Part) bool {
		if p.Is("between") {
			between++
		} else if p.Is("and") && between > 0 {
			between--
			return false
		}
		return p.Is("and")
	}) {
		if len(term) == 1 && term[0].Kind == Group {
			s.addTerms(term[0].Inside)
		} else if len(term) > 0 {
			s.Terms = append(s.Terms, term)
		}
	}
}
