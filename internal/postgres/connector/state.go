package connector

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/postgres/mapping"
	"github.com/grouplog/grouplog/internal/postgres/source"
)

// format is the version of the schema grouplog.
const format = 3

// state is the row of grouplog.connector, where schema.sql explains it.
type state struct {
	Format      int                       `json:"format"`
	Writer      int64                     `json:"writer"`
	Cluster     int64                     `json:"cluster"`
	Epoch       int64                     `json:"epoch"`
	OfficeEpoch int64                     `json:"office_epoch"`
	Publication uint32                    `json:"publication"`
	Retired     []string                  `json:"retired"`
	Mapping     mapping.Mapping           `json:"mapping"`
	Bindings    map[string]source.Binding `json:"bindings"`
	Copied      map[string]string         `json:"copied"`
	Survey      bool                      `json:"survey"`
}

var errNoState = stopError{errors.New("this database has no connector: run `grouplog postgres init`, or `grouplog postgres resync` if it has been restored")}

func (s *session) hasTable(ctx context.Context, name string) (found bool, err error) {
	err = s.conn.QueryRow(ctx, "SELECT to_regclass($1) IS NOT NULL", name).Scan(&found)
	return found, err
}

func (s *session) loadState(ctx context.Context) error {
	found, err := s.hasTable(ctx, "grouplog.connector")
	if err != nil {
		return err
	}
	var stored int
	var row []byte
	if found {
		err = s.conn.QueryRow(ctx, "SELECT format, to_jsonb(c) FROM grouplog.connector c").Scan(&stored, &row)
	}
	switch {
	case !found || errors.Is(err, pgx.ErrNoRows):
		return errNoState
	case err != nil:
		return err
	case stored > format:
		return stopError{fmt.Errorf("the schema grouplog has format %d, and this release reads format %d", stored, format)}
	}
	s.state = new(state)
	return json.Unmarshal(row, s.state)
}

// upgradeSchema converts one of an earlier format. The number follows in begin, once the earlier release's connector has lost its lock.
func (s *session) upgradeSchema(ctx context.Context) error {
	err := s.createOnce(ctx, "grouplog.turn", format1SQL)
	if err == nil {
		_, err = s.conn.Exec(ctx, format2SQL)
	}
	return err
}

func (s *session) saveState(ctx context.Context) error {
	var batch pgx.Batch
	batch.Queue("DELETE FROM grouplog.connector")
	batch.Queue("INSERT INTO grouplog.connector SELECT * FROM jsonb_populate_record(NULL::grouplog.connector, $1)", s.state)
	return s.conn.SendBatch(ctx, &batch).Close()
}

// checkAgreement fails if the configuration is not the stored one. An old file could otherwise publish a withdrawn column again.
func (s *session) checkAgreement(ctx context.Context) error {
	if err := s.loadState(ctx); err != nil {
		return err
	}
	if s.agrees() {
		return nil
	}
	if err := s.verify(ctx); err != nil { // a restore would explain it
		return err
	}
	return stopError{errors.New("the configuration is not the one that the database has: use the file that was last applied, " +
		"or run `grouplog postgres init` if this one is newer")}
}

func (s *session) agrees() bool {
	agreed := s.state.Mapping
	agreed.Closed = nil
	stored, _ := json.Marshal(agreed) // a mapping always encodes
	given, _ := json.Marshal(s.config.Mapping)
	return string(given) == string(stored)
}

// isStored loads the state, if there is one, and reports whether that has this configuration.
func (s *session) isStored(ctx context.Context) (bool, error) {
	err := s.loadState(ctx)
	if errors.Is(err, errNoState) {
		return false, nil
	}
	return err == nil && s.agrees(), err
}

// verify loads the state, and fails if either side has lost something that the other has seen.
func (s *session) verify(ctx context.Context) error {
	if err := s.loadState(ctx); err != nil {
		return err
	}
	var batches, term int64
	err := s.keepingLock(ctx, func(ctx context.Context) error {
		if err := s.takeHealth(ctx); err != nil {
			return err
		}
		hello, err := s.greet(ctx)
		if err != nil {
			return err
		}
		if int64(hello.Cluster) != s.state.Cluster {
			return needsResync("this database has been published to another cluster. To publish it to this one")
		}
		return s.readWitnesses(ctx)
	})
	if err != nil {
		return err
	}
	var standby, slot, publication bool
	const query = `SELECT pg_is_in_recovery(), batches, term, EXISTS (SELECT FROM pg_publication WHERE pubname = $1 AND oid = $2),
  EXISTS (SELECT FROM pg_replication_slots WHERE wal_status IS DISTINCT FROM 'lost' AND slot_name = ` + slotName + `) FROM grouplog.progress`
	err = s.conn.QueryRow(ctx, query, source.Publication, s.state.Publication).Scan(&standby, &batches, &term, &publication, &slot)
	switch {
	case err != nil:
		return err
	case standby:
		return errors.New("PostgreSQL is a standby, or is still recovering")
	case batches < s.witnessed.Batches:
		return needsResync("PostgreSQL has been restored, and lacks changes that tablets may have")
	case !slot:
		return needsResync("the replication slot is lost, as after a restore or a failover, or past max_slot_wal_keep_size")
	case !publication:
		return needsResync("the publication %s has been dropped, as by a restore from a dump", source.Publication)
	case term < s.witnessed.Term:
		return needsResync("PostgreSQL has been restored, or another copy of it has taken over. If this one is to be in charge")
	}
	if _, majority, _ := s.health.witnesses(); majority == 0 {
		return s.checkUninterrupted(ctx)
	}
	return nil
}
