package office

import (
	"cmp"
	"context"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// sighting says where and when a listed edit's author saw its record.
type sighting struct {
	record.Table
	ID                      string
	SeenIn, SeenAt, FreedAt uint64
	// Unended takes any later record with the id for a stranger, even one that has been created in the same region.
	Unended bool `json:",omitzero"`
}

func sightingOf(region string, e *pb.Edit) sighting {
	return sighting{Table: record.Table{Region: region, Type: e.Type}, ID: e.Id, SeenIn: e.SeenIn, SeenAt: e.SeenAt, FreedAt: e.FreedAt}
}

// strangerOn reports whether the id has since passed to a record that must not get the edit.
func strangerOn(shard *store.Shard, s sighting) (bool, error) {
	e := &pb.Edit{Id: s.ID, SeenIn: s.SeenIn, SeenAt: s.SeenAt, FreedAt: s.FreedAt}
	end, endErr := shard.LastEnd(s.Table, s.ID)
	stranger, err := shard.StrangerByRestore(s.Table, e)
	if err := cmp.Or(endErr, err); err != nil || stranger || !store.EndedSince(end, e) {
		return stranger, err
	}
	if s.Unended {
		return true, nil
	}
	return shard.HasTravelled(s.Table, s.ID)
}

// checkOrigin is for an edit that is listed in another region than it saw its record in. A stranger may have taken the same trail.
func (s *Server) checkOrigin(ctx context.Context, e *pb.Edit) error {
	origin := e.Followed.GetOrigin()
	if origin == "" || e.SeenAt == 0 {
		return nil
	}
	stranger, err := s.strangers(ctx, s.router.ShardOf(origin), sightingOf(origin, e))
	if stranger {
		return errDeletedSince(e.Id)
	}
	return err
}
