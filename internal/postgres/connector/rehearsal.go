package connector

import (
	"context"
	"errors"
)

// checkRehearsal keeps a rehearsal from taking the real cluster's database. A dump or a base backup has no slot, so one that serves another epoch marks it.
func (s *session) checkRehearsal(ctx context.Context) error {
	if err := s.loadState(ctx); errors.Is(err, errNoState) {
		return nil
	} else if err != nil {
		return err
	}
	var slot bool
	if err := s.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = "+slotName+")").Scan(&slot); err != nil || !slot {
		return err
	}
	now, err := s.askHealth(ctx, nil)
	if err == nil && now.Rehearsal && int64(now.Epoch) != s.state.OfficeEpoch {
		return errors.New("this cluster is a rehearsal, and the database's replication slot serves another: give it a copy of the database, without that slot")
	}
	return err
}
