package regroup

import (
	"context"
	"log/slog"
	"time"

	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
)

// mendBoundaries removes the boundaries above all keys that earlier releases made, from the tables that this leader has seen synced
// for the first time. No pin or freeze holds it back, since tablets of those releases cannot sync such a table.
func (s *Service) mendBoundaries(ctx context.Context, state *shardState) {
	for _, name := range state.evidence.takeMet() {
		if err := s.mend(ctx, name); err != nil {
			slog.Debug("a table's boundaries will be checked at its next sync", "table", name, "cause", err)
			state.evidence.meetAgain(name)
		}
	}
}

func (s *Service) mend(ctx context.Context, name record.Table) error {
	groups, err := s.shards.Groups(name)
	change := Change{Table: name}
	for i := range groups {
		if low := groups[i].Range.Low; costmodel.AboveAllKeys(low) {
			change.Joins = append(change.Joins, low)
		}
	}
	if err != nil || change.Joins == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return s.apply(ctx, change)
}

func (e *evidence) takeMet() (met []record.Table) {
	e.mu.Lock()
	defer e.mu.Unlock()
	met, e.met = e.met, nil
	return met
}

func (e *evidence) meetAgain(name record.Table) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if t := e.tables[name]; t != nil {
		t.met = false
	}
}
