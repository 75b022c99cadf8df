package sqltext

import (
	"slices"
	"strings"
)

// Qualifies reports whether a query names one of these tables of the schema "main". They must be in lower case.
func Qualifies(sql string, tables []string) bool {
	var schema, dot Part
	for s := (&scanner{sql: sql, named: map[string]int{}}); ; {
		p, more := s.token()
		if !more {
			return false
		}
		// SQLite takes a string for a name where it expects one.
		if strings.EqualFold(schema.Text, "main") && dot.Is(".") && slices.Contains(tables, strings.ToLower(p.Text)) {
			return true
		}
		schema, dot = dot, p
	}
}

// Nestable returns a query without the semicolons and comments at its end, so that it can stand in parentheses.
func Nestable(sql string) string {
	end := 0
	for _, p := range (&scanner{sql: sql, named: map[string]int{}}).phrase() {
		if !p.Is(";") {
			end = p.End
		}
	}
	return sql[:end]
}
