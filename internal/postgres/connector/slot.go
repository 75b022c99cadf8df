package connector

import (
	"context"
	"fmt"

	"github.com/grouplog/grouplog/internal/postgres/stream"
)

// slotName is SQL for the slot's name. Slots belong to the whole server, and each database may have a connector.
const slotName = "(SELECT 'grouplog_' || oid FROM pg_database WHERE datname = current_database())"

func (s *session) dropSlot(ctx context.Context) error {
	if err := s.freeSlot(ctx); err != nil {
		return err
	}
	_, err := s.conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = "+slotName)
	return err
}

func (s *session) replaceSlot(ctx context.Context) error {
	if err := s.dropSlot(ctx); err != nil {
		return err
	}
	s.log.Info("making the replication slot, which waits for the server's open transactions to end")
	_, err := s.conn.Exec(ctx, "SELECT pg_create_logical_replication_slot("+slotName+"::name, 'pgoutput')")
	return err
}

// freeSlot ends the stream of a connector that has lost the lock and not noticed.
func (s *session) freeSlot(ctx context.Context) error {
	const free = "SELECT count(pg_terminate_backend(active_pid, 1000)) = 0 FROM pg_replication_slots WHERE slot_name = " + slotName
	return s.await(ctx, "waiting for the last reader of the replication slot to leave", free)
}

// offerSlotToStandbys makes a failover slot of one that is free. Before version 17 there are none, and the view lacks that column.
// A standby's copy may be past changes whose outcome that standby has not got. The witnesses then tell: see vouch.
func (s *session) offerSlotToStandbys(ctx context.Context, slot string) error {
	var plain bool
	const query = "SELECT EXISTS (SELECT FROM pg_replication_slots s WHERE slot_name = $1 AND to_jsonb(s)->>'failover' = 'false')"
	if err := s.conn.QueryRow(ctx, query, slot).Scan(&plain); err != nil || !plain {
		return err
	}
	conn, err := stream.Connect(ctx, &s.conn.Config().Config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.Exec(ctx, fmt.Sprintf("ALTER_REPLICATION_SLOT %s (FAILOVER true)", slot)).Close()
}
