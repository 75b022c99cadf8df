package connector

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// takeover is the start of a stream, in which placements may stand for puts that an earlier term never sent.
//
// At first that is the changes before the stream was opened. But their followers are found by today's joins, which miss the rows that
// have gone to another parent since. So it is also the changes until then, and so on once for each level of nesting.
type takeover struct {
	until    stream.LSN
	rounds   int  // for which it can still be extended
	replayed bool // changes have been published in this round
}

// begin starts it, or starts it again, for a plan of this depth.
func (t *takeover) begin(ctx context.Context, conn *pgx.Conn, depth int) error {
	t.rounds = depth
	return conn.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&t.until)
}

// covers reports whether these changes' followers must be published whatever their placements say.
// It must also be told of changes that are to wait, since later ones overtake them.
func (t *takeover) covers(changes *stream.Changes) bool {
	t.replayed = t.replayed || len(changes.Transactions) > 0 && changes.First <= t.until
	return t.replayed
}

// pass is told how far the stream has been published.
func (t *takeover) pass(ctx context.Context, conn *pgx.Conn, through stream.LSN) error {
	if !t.replayed || through < t.until {
		return nil
	}
	t.replayed = false
	if t.rounds == 0 {
		return nil
	}
	return t.begin(ctx, conn, t.rounds-1)
}
