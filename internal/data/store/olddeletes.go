package store

import (
	"context"
	"errors"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// LoggedDeletes visits the deletes that the logs still have, up to a position. A record that changes group is deleted from the old one.
func (s *Shard) LoggedDeletes(ctx context.Context, through record.Position, visit func(t record.Table, id string) error) error {
	return s.History(s.Counters().Horizon, through, func(_ record.Position, h *pb.History) error {
		for _, change := range h.Changes {
			for _, listed := range change.Tables {
				if err := s.deletesIn(record.Table{Region: change.Region, Type: listed.Type}, listed, visit); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	})
}

func (s *Shard) deletesIn(name record.Table, listed *pb.History_Table, visit func(record.Table, string) error) error {
	t, _, err := s.Table(name)
	for i := 0; i < len(listed.Groups) && err == nil; i++ {
		g, version := t.Group(record.GroupID(listed.Groups[i])), record.Version(listed.Versions[i])
		if g == nil { // trimmed meanwhile
			continue
		}
		err = s.Versions(t, g, version-1, version, func(updates []record.Update) (err error) {
			for n := 0; n < len(updates) && err == nil; n++ {
				if updates[n].Op == record.Delete {
					err = visit(name, updates[n].ID)
				}
			}
			return err
		})
		if errors.Is(err, ErrGone) { // likewise
			err = nil
		}
	}
	return err
}
