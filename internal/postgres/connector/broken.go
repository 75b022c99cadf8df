package connector

import (
	"errors"
	"maps"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/grouplog/grouplog/internal/postgres/source"
)

// An error that comes of the schema says nothing about the request, so that waits until the function has been mended.
// The SQLSTATE alone cannot tell: 42501 is a missing grant, but also row security, and a function may raise any code.
// Only a client is told where an error was raised, so decide.sql passes these on.

// unclearError returns an error of the classes that decide.sql passes on, or nil.
func unclearError(err error) *pgconn.PgError {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		return nil
	}
	if class := failure.Code[:2]; class == "0A" || class == "3F" || class == "42" || failure.Code == "55000" || failure.Code == invalidText {
		return failure
	}
	return nil
}

// refuses reports whether an unclear error is a verdict on the request.
func refuses(failure *pgconn.PgError) bool {
	if failure.Code == invalidText {
		return !source.SpellsLostLabel(failure)
	}
	raised, rowSecurity := failure.Routine == "exec_stmt_raise", failure.Routine == "ExecWithCheckOptions"
	badValue := failure.Code == "42601" && failure.InternalPosition == 0 // some types call one a syntax error, but point at no statement
	return raised || rowSecurity || badValue
}

const invalidText = "22P02"

// faultPause keeps a broken function from filling PostgreSQL's log, however many tablets wait for it.
const faultPause = time.Second

// faults has the causes that have just recurred. The senders that wait for one take turns, since it may have been mended for only some.
type faults map[string]recurrence

type recurrence struct {
	at   time.Time
	turn int64 // of the request in grouplog.waiting
}

func (f faults) allow(cause string, turn int64) bool {
	return time.Since(f[cause].at) >= faultPause && turn > f[cause].turn
}

// endRound lets the first senders try again, for the causes that had none left to try in the round that began then.
func (f faults) endRound(began time.Time) {
	maps.DeleteFunc(f, func(_ string, r recurrence) bool { return began.Sub(r.at) >= faultPause })
}
