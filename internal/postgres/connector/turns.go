package connector

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/postgres/stream"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/proto/pb"
)

// Verdicts reach the cluster in any order: they go to many shards, and some wait for bulk or for an outage. So after a restore they cannot
// tell where a request without one belongs among the others. *Turn notes* do. Each is a record with the turns of some requests, which leaves
// among a batch's rows, and so is saved before any later verdict is sent. See journal/bugs/replay-passes-unpublished-verdicts.md.
//
// A note's id begins with its highest turn. For each request, its field has the verdict's id, the turn, and 1 if it applied or else 0.

const (
	turnRegions = source.OwnRegions + "-turns-"
	turnsField  = "turns1"
	turnDigits  = 19
	// An entry has so many bytes, and a note at most so many entries.
	verdictIDSize, turnSize, turnsPerNote = 16, verdictIDSize + 8 + 1, 1000
)

// turnColumns are those of grouplog.request from which turnOf reads.
var turnColumns = []string{"verdict_id", "turn", "code"}

// turn is a request's place in the order of all.
type turn struct {
	VerdictID string
	Turn      int64
	Applied   bool
}

// turnsOf reads the rows that the stream has seen inserted.
func turnsOf(rows []stream.Key) (turns []turn) {
	for _, row := range rows {
		values := row.Values()
		if n, err := strconv.ParseInt(values[1], 10, 64); err == nil { // format 1 had none
			turns = append(turns, turn{values[0], n, values[2] == ""})
		}
	}
	return turns
}

// noteTurns has these leave with the next batch that is counted.
func (s *session) noteTurns(turns []turn) {
	for some := range slices.Chunk(turns, turnsPerNote) {
		entries, last := make([]byte, 0, turnSize*len(some)), int64(0)
		for _, t := range some {
			var entry [turnSize]byte
			id, _ := hex.DecodeString(t.VerdictID) // see request.VerdictID
			copy(entry[:verdictIDSize], id)
			binary.BigEndian.PutUint64(entry[verdictIDSize:], uint64(t.Turn))
			if t.Applied {
				entry[turnSize-1] = 1
			}
			entries, last = append(entries, entry[:]...), max(last, t.Turn)
		}
		put := &pb.Edit{
			Op: pb.Edit_PUT, Type: witnessType, Id: fmt.Sprintf("%0*d %x", turnDigits, last, xxhash.Sum64(entries)),
			Fields: []*pb.Field{{Name: turnsField, Kind: pb.Field_BYTES, Value: entries}},
		}
		s.notes, s.uncounted = append(s.notes, edit{Edit: put, region: s.turnRegion(), size: len(entries)}), true
	}
}

// turnRegion is one at a time, in which notes keep their order. It changes each hour, so that no shard has to store them all.
func (s *session) turnRegion() string {
	for n := time.Now().UTC().Hour(); ; n++ { // no term begins while all shards are down
		if region := fmt.Sprint(turnRegions, n); !s.health.isDown(region) {
			return region
		}
	}
}

// noteAllTurns is for a new slot, which does not tell of the requests before it.
func (s *session) noteAllTurns(ctx context.Context) error {
	const query = `SELECT verdict_id, turn, code IS NULL FROM grouplog.request
WHERE verdict_id > $1 AND kept_until IS NOT NULL AND turn IS NOT NULL ORDER BY verdict_id LIMIT $2`
	for after := ""; ; {
		rows, _ := s.conn.Query(ctx, query, after, 10*turnsPerNote)
		turns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[turn])
		if err != nil || len(turns) == 0 {
			return cmp.Or(err, s.drain(ctx))
		}
		s.noteTurns(turns)
		if err := s.vouch(ctx); err != nil {
			return err
		}
		after = turns[len(turns)-1].VerdictID
	}
}

func isTurnTable(t record.Table) bool { return strings.HasPrefix(t.Region, turnRegions) }

func (s *session) turnTables(ctx context.Context) ([]record.Table, error) {
	tables, err := s.office.Tables(ctx, office.Filter{Type: witnessType})
	return slices.DeleteFunc(tables, func(t record.Table) bool { return !isTurnTable(t) }), err
}

// gatherTurns fills pg_temp.noted with the turns of the requests that the database lacks.
// One that has been replayed before may have several. The latest counts, and as applied only if all of those agree.
func (s *session) gatherTurns(ctx context.Context) error {
	const create = `CREATE TEMPORARY TABLE noted (verdict_id text COLLATE "C", turn bigint, applied boolean); CREATE INDEX ON pg_temp.noted (verdict_id)`
	const add = `INSERT INTO pg_temp.noted SELECT * FROM unnest($1::text[], $2::bigint[], $3::boolean[]) n(id)
WHERE (SELECT true FROM grouplog.request WHERE verdict_id = n.id) IS NULL`
	tables, err := s.turnTables(ctx)
	if err == nil {
		_, err = s.conn.Exec(ctx, create)
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		err = s.eachPage(ctx, tables[i], func(notes []office.Record) error {
			var ids []string
			var turns []int64
			var applied []bool
			for _, note := range notes {
				for entry := range slices.Chunk(note.Bytes[turnsField], turnSize) {
					if len(entry) < turnSize {
						return fmt.Errorf("the record %q of the region %s is damaged", note.ID, tables[i].Region)
					}
					ids, applied = append(ids, hex.EncodeToString(entry[:verdictIDSize])), append(applied, entry[turnSize-1] == 1)
					turns = append(turns, int64(binary.BigEndian.Uint64(entry[verdictIDSize:])))
				}
			}
			_, err := s.conn.Exec(ctx, add, ids, turns, applied)
			return err
		})
	}
	return err
}

// recallTurns gives requests what gatherTurns has found. One that was refused, and has no verdict, is decided again, in its turn.
func (s *session) recallTurns(ctx context.Context, submissions []submission) error {
	const query = "SELECT DISTINCT ON (verdict_id) * FROM pg_temp.noted WHERE verdict_id = ANY ($1) ORDER BY verdict_id, turn DESC, applied"
	rows, _ := s.conn.Query(ctx, query, verdictIDs(submissions))
	turns, err := pgx.CollectRows(rows, pgx.RowToStructByPos[turn])
	for i := range submissions {
		r := &submissions[i]
		at, found := slices.BinarySearchFunc(turns, r.VerdictID, func(t turn, id string) int { return strings.Compare(t.VerdictID, id) })
		if found && r.Code == "" {
			r.Turn, r.Applied = turns[at].Turn, turns[at].Applied
		}
	}
	return err
}

// expireTurns deletes the notes that have no later turn than this.
func (s *session) expireTurns(ctx context.Context, deleter *sender.Sender, through int64) error {
	tables, err := s.turnTables(ctx)
	if err != nil {
		return err
	}
	later := fmt.Sprintf("%0*d", turnDigits, through+1)
	return inParallel(ctx, len(tables), func(ctx context.Context, i int) error {
		for after, limit := "", 1; ; limit = min(4*limit, 1024) { // most tables have none that old
			var page office.Records
			call := office.Call{Path: tablePath(tables[i], "records"), Query: map[string]string{"after": after, "limit": fmt.Sprint(limit)}}
			if err := s.office.Do(ctx, call, &page); err != nil {
				return err
			}
			var old []*pb.Edit
			for _, note := range page.Records {
				if note.ID < later {
					old = append(old, deletion(witnessType, note.ID, tables[i].Region).Edit)
				}
			}
			if len(old) == 0 {
				return nil
			}
			if err := deleter.Send(tables[i].Region, old, nil); err != nil || page.Next == "" {
				return err
			}
			after = page.Next
		}
	})
}
