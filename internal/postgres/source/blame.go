package source

import (
	"errors"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// CausedByData reports whether a statement failed on some value, so that it may succeed for other rows.
func CausedByData(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || SpellsLostLabel(failure) {
		return false
	}
	switch failure.Code[:2] {
	case "20", "21", "22", "23", "2F", "38", "39", "54", "P0": // data exceptions, constraints, limits, and what functions raise
		return true
	}
	// PostGIS says only XX000, and some types call a malformed value a syntax error. The statements themselves have been checked.
	return slices.Contains([]string{"XX000", "42601", "0A000"}, failure.Code)
}

// builtSQL finds, in an error's context, the statements of PL/pgSQL that may run SQL which has been made of values.
var builtSQL = regexp.MustCompile(`^.*\b(EXECUTE|OPEN|RETURN QUERY)\b`)

// SpellsLostLabel reports whether a function's own text has a label that its enum lacks, as after RENAME VALUE.
func SpellsLostLabel(failure *pgconn.PgError) bool {
	return failure.Routine == "enum_in" && failure.InternalPosition != 0 && !builtSQL.MatchString(failure.Where)
}
