package connector

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/postgres/source"
	"github.com/grouplog/grouplog/internal/server/office"
)

// Report is what Check has found.
type Report struct {
	Records int64 // that the rows publish
	// Behind is set if the connector did not catch up in time. What differs is then counted as Lagging.
	Behind       bool
	Running      bool  // a connector is reading the slot
	PendingBytes int64 // of WAL that it has not confirmed
	// Lagging counts the records that differed because a change was on its way.
	Lagging int
	// Drift is records that differ although the connector has caught up. The search ends once there are MaxListed.
	Drift        []Difference
	BadRows      int
	FirstBadRows []BadRow
	Notes        []string
	// Waiting has the types that cannot be published for now. Their records are not compared.
	Waiting []Wait
	// Undecided counts the requests that the cluster had at the start, and that did not get their verdicts in time.
	Undecided int
}

// MaxListed bounds a report's lists.
const MaxListed = 100

// Difference is a record that is not as its row says.
type Difference struct {
	Type, Region, ID string
	Kind             string // missing, extra or different
}

// Wait is why a type cannot be published.
type Wait struct{ Type, Cause string }

// BadRow is a row that cannot be published.
type BadRow struct{ Type, ID, Message string }

// checking is one run of Check.
type checking struct {
	*session
	Report
	patience time.Duration
	skipped  map[string]bool // the types that wait
}

// Check compares every record with its row, while both may be changing. It gives the connector so long to catch up, each time that it waits for that.
func (c *Connector) Check(ctx context.Context, patience time.Duration) (*Report, error) {
	s, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	defer s.close()
	if err := s.checkAgreement(ctx); err != nil {
		return nil, err
	}
	if err := s.verify(ctx); err != nil {
		return nil, err
	}
	if s.state.Format != format {
		return nil, errors.New("the database was last published by an earlier release: start this release's `grouplog postgres run` in place of that one")
	}
	k := &checking{session: s, patience: patience, skipped: map[string]bool{}}
	if s.state.Mapping.Answered() != nil {
		if err := k.awaitRequests(ctx); err != nil {
			return nil, err
		}
	}
	if err := k.catchUp(ctx); err != nil {
		return nil, err
	}
	k.Notes = s.plan.Notes
	const scratch = `
CREATE TEMPORARY TABLE expected (region text COLLATE "C", id text COLLATE "C", hash int8);
CREATE TEMPORARY TABLE found (LIKE expected);
CREATE TEMPORARY TABLE suspect (id text COLLATE "C", region text COLLATE "C", PRIMARY KEY (id, region))`
	if _, err := s.conn.Exec(ctx, scratch); err != nil {
		return nil, err
	}
	for _, t := range s.plan.Types {
		if err := k.compareOrSkip(ctx, t.Name); err != nil && !errors.Is(err, errEnough) {
			return nil, err
		}
	}
	slices.SortFunc(k.Drift, func(a, b Difference) int {
		return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(a.Region, b.Region), cmp.Compare(a.ID, b.ID))
	})
	rows, _ := s.conn.Query(ctx, "SELECT type, id, message, count(*) OVER () FROM grouplog.bad_row ORDER BY type, id LIMIT $1", MaxListed)
	var bad BadRow
	_, err = pgx.ForEachRow(rows, []any{&bad.Type, &bad.ID, &bad.Message, &k.BadRows}, func() error {
		k.FirstBadRows = append(k.FirstBadRows, bad)
		return nil
	})
	return &k.Report, err
}

// awaitRequests waits until the requests that the cluster has now are decided, or sets Undecided.
func (k *checking) awaitRequests(ctx context.Context) error {
	var cursor string
	if err := k.conn.QueryRow(ctx, "SELECT cursor FROM grouplog.feed").Scan(&cursor); err != nil {
		return err
	}
	if _, err := k.conn.Exec(ctx, "CREATE TEMPORARY TABLE asked AS SELECT verdict_id FROM grouplog.waiting"); err != nil {
		return err
	}
	err := k.readRequests(ctx, cursor, false, func(p page) error {
		_, err := k.conn.Exec(ctx, "INSERT INTO pg_temp.asked SELECT unnest($1::text[])", verdictIDs(p.submissions))
		return err
	})
	const undecided = "SELECT count(DISTINCT verdict_id) FROM pg_temp.asked a WHERE NOT EXISTS (SELECT FROM grouplog.request r WHERE r.verdict_id = a.verdict_id)"
	if err != nil {
		return err
	}
	deadline := time.Now().Add(k.patience)
	return k.poll(ctx, "", func() (bool, error) {
		err := k.conn.QueryRow(ctx, undecided).Scan(&k.Undecided)
		return k.Undecided == 0 || time.Now().After(deadline), err
	})
}

var errEnough = errors.New("enough drift has been found")

// compare finds a type's records that differ, and looks at each again. The lists wait in temporary tables, since they may be long.
func (k *checking) compare(ctx context.Context, typ string) error {
	if _, err := k.conn.Exec(ctx, "TRUNCATE pg_temp.expected, pg_temp.found, pg_temp.suspect"); err != nil {
		return err
	}
	sums, err := k.listExpected(ctx, typ)
	if err != nil {
		return err
	}
	tables, err := k.office.Tables(ctx, office.Filter{Type: typ})
	if err != nil {
		return err
	}
	equal := make([]bool, len(tables))
	err = inParallel(ctx, len(tables), func(ctx context.Context, i int) error {
		sum, _, err := k.digest(ctx, tables[i])
		equal[i] = sum == sums[tables[i].Region]
		return err
	})
	if err != nil {
		return err
	}
	var differing []record.Table
	for i, t := range tables {
		if equal[i] {
			delete(sums, t.Region)
		} else {
			differing = append(differing, t)
		}
	}
	if len(sums) == 0 && len(differing) == 0 {
		return nil
	}
	if err := k.eachRecord(ctx, differing, func(records []listedRecord) error { return k.store(ctx, "found", records) }); err != nil {
		return err
	}
	const suspects = `INSERT INTO pg_temp.suspect SELECT DISTINCT id, region
FROM (SELECT * FROM pg_temp.expected WHERE region = ANY ($1)) e FULL JOIN pg_temp.found f USING (region, id)
WHERE e.hash IS DISTINCT FROM f.hash AND id NOT IN (SELECT id FROM grouplog.bad_row WHERE type = $2)`
	if _, err := k.conn.Exec(ctx, suspects, slices.Collect(maps.Keys(sums)), typ); err != nil {
		return err
	}
	return source.EachID(ctx, k.conn, typ, "SELECT DISTINCT id FROM pg_temp.suspect WHERE $1::text[] IS NOT NULL", func(refs []source.Ref) error {
		return k.lookAgain(ctx, refs)
	})
}

func hashOf(row *source.Row, r *source.Record) uint64 {
	return record.Hash(record.MakeKey(r.Place, row.ID), record.MakeBody(r.Fields))
}

// listExpected stores the records that a type's rows publish, and returns the digest of each region's.
func (k *checking) listExpected(ctx context.Context, typ string) (map[string]uint64, error) {
	sums := map[string]uint64{}
	return sums, k.plan.Type(typ).EachRow(ctx, k.conn, func(refs []source.Ref) error {
		return k.plan.Read(ctx, k.conn, refs, source.Values, func(rows []source.Row) error {
			var records []listedRecord
			for _, row := range rows {
				for _, r := range row.Records {
					hash := hashOf(&row, &r)
					sums[r.Region], records = sums[r.Region]+hash, append(records, listedRecord{region: r.Region, id: row.ID, hash: hash})
				}
			}
			k.Records += int64(len(records))
			return k.store(ctx, "expected", records)
		})
	})
}

func (k *checking) store(ctx context.Context, table string, records []listedRecord) error {
	_, err := k.conn.CopyFrom(ctx, pgx.Identifier{"pg_temp", table}, []string{"region", "id", "hash"}, pgx.CopyFromSlice(len(records), func(i int) ([]any, error) {
		return []any{records[i].region, records[i].id, int64(records[i].hash)}, nil
	}))
	return err
}

// looks is how often a record must be found wrong to count as drift. Once would mistake a row that has come and gone, which leaves no version.
const looks = 3

// lookAgain tells lag from drift. A record has drifted if it differs from a row that stays the same while the connector catches up.
func (k *checking) lookAgain(ctx context.Context, refs []source.Ref) error {
	if len(k.Drift) >= MaxListed {
		return errEnough
	}
	typ := refs[0].Type
	_, ids := columnsOf(refs)
	rows, _ := k.conn.Query(ctx, "SELECT region, id FROM pg_temp.suspect WHERE id = ANY ($1)", ids)
	suspects, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (r listedRecord, err error) {
		err = row.Scan(&r.region, &r.id)
		return r, err
	})
	if err != nil {
		return err
	}
	k.Lagging += len(suspects)
	var drift []Difference
	for look := 0; look < looks && len(suspects) > 0 && !k.Behind && !k.skipped[typ]; look++ {
		before, err := k.expect(ctx, typ, suspects)
		if err != nil {
			return err
		}
		if err := k.catchUp(ctx); err != nil {
			return err
		}
		found := make([]uint64, len(suspects))
		err = inParallel(ctx, len(suspects), func(ctx context.Context, i int) error {
			r, err := k.getRecord(ctx, record.Table{Region: suspects[i].region, Type: typ}, suspects[i].id)
			if r != nil {
				found[i] = uint64(r.Hash)
			}
			return err
		})
		if err != nil {
			return err
		}
		after, err := k.expect(ctx, typ, suspects)
		if err != nil {
			return err
		}
		var still []listedRecord
		drift = nil
		for i, r := range suspects {
			if before[i] == after[i] && found[i] != after[i].hash && (look == 0 || found[i] == r.hash) {
				still, drift = append(still, listedRecord{region: r.region, id: r.id, hash: found[i]}), append(drift, Difference{typ, r.region, r.id, kindOf(after[i].hash, found[i])})
			}
		}
		suspects = still
	}
	if !k.Behind && !k.skipped[typ] {
		k.Lagging -= len(drift)
		k.Drift = append(k.Drift, drift[:min(len(drift), MaxListed-len(k.Drift))]...)
	}
	return nil
}

func kindOf(expected, found uint64) string {
	switch {
	case found == 0:
		return "missing"
	case expected == 0:
		return "extra"
	}
	return "different"
}

// expectation is the hash that a record should have, or 0 if it should not exist, and its row's version.
type expectation struct{ hash, version uint64 }

func (k *checking) expect(ctx context.Context, typ string, records []listedRecord) ([]expectation, error) {
	byID := map[string][]int{}
	var refs []source.Ref
	for i, r := range records {
		if byID[r.id] == nil {
			refs = append(refs, source.Ref{Type: typ, ID: r.id})
		}
		byID[r.id] = append(byID[r.id], i)
	}
	expected := make([]expectation, len(records))
	return expected, k.plan.Read(ctx, k.conn, refs, source.Versions, func(rows []source.Row) error {
		for _, row := range rows {
			for _, i := range byID[row.ID] {
				expected[i].version = row.Version
				if at := slices.IndexFunc(row.Records, func(r source.Record) bool { return r.Region == records[i].region }); at >= 0 {
					expected[i].hash = hashOf(&row, &row.Records[at])
				}
			}
		}
		return nil
	})
}
