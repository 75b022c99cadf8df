package files

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// Refer notes in the catalog the references that a writer is about to write. It comes first, so that no record names a file
// without the collector knowing. A reference whose edit then fails is collected like any other that is gone.
func (s *Service) Refer(ctx context.Context, uses *pb.FileUses) error {
	return s.refer(ctx, s.catalog.refer, uses)
}

// ReferAgain is Refer for only those references that the catalog has, so it adds no row. One that has been removed
// must not count again just because a listed call names it.
func (s *Service) ReferAgain(ctx context.Context, uses *pb.FileUses) error {
	return s.refer(ctx, s.catalog.renew, uses)
}

// noteSome is noteReferences for those that are wanted, given their rows. A reference that has none has a nil one.
func (s *Service) noteSome(wanted func(entitlement, *pb.FileTime) bool) func(context.Context, *route.Local, *pb.FileUses) (*emptypb.Empty, error) {
	return func(ctx context.Context, local *route.Local, uses *pb.FileUses) (*emptypb.Empty, error) {
		some := &pb.FileUses{Writer: uses.Writer, UserId: uses.UserId, Reads: uses.Reads}
		for _, use := range uses.Uses {
			if had, row, err := entitlementOf(local.Shard, use.Hash, tableKey(use.Region, use.Type), use.Id); err != nil {
				return nil, err
			} else if wanted(had, row) {
				some.Uses = append(some.Uses, use)
			}
		}
		if len(some.Uses) == 0 {
			return new(emptypb.Empty), nil
		}
		return s.noteReferences(ctx, local, some)
	}
}

// referMissing is Refer for only those references that the catalog lacks.
func (s *Service) referMissing(ctx context.Context, uses *pb.FileUses) error {
	return s.refer(ctx, s.catalog.supply, uses)
}

func (s *Service) refer(ctx context.Context, op *route.Op[*pb.FileUses, *emptypb.Empty], uses *pb.FileUses) error {
	shardOf := func(use *pb.FileUse) replica.ShardID { return s.shardOf(use.Hash) }
	return byShard(ctx, uses.Uses, shardOf, func(ctx context.Context, id replica.ShardID, page []*pb.FileUse) error {
		_, err := op.Call(ctx, id, &pb.FileUses{Uses: page, Writer: uses.Writer, UserId: uses.UserId, Reads: uses.Reads})
		return err
	})
}

// listedLoop has the references of a shard's listed calls noted whenever this node has come to lead it.
func (s *Service) listedLoop(ctx context.Context) {
	noted := map[replica.ShardID]bool{}
	for pause(ctx, time.Second) {
		for _, id := range s.router.Shards() {
			if !s.host.Leading(id) {
				delete(noted, id)
			} else if !noted[id] && s.current() {
				local, err := s.router.Local(id)
				noted[id] = err == nil && s.router.ReferForListed(ctx, local, s.referMissing) == nil
			}
		}
	}
}

// noteReferences decides on the catalog's leader. What it has to know of other shards' records it asks between two attempts.
func (s *Service) noteReferences(ctx context.Context, local *route.Local, uses *pb.FileUses) (*emptypb.Empty, error) {
	unlock, err := s.deciding.lock(ctx, hashesOf(uses))
	if err != nil {
		return nil, err
	}
	defer unlock()
	c := newAccessCheck(newInquiry(), &pb.FileClaim{Writer: uses.Writer, Reads: uses.Reads})
	if uses.UserId != "" {
		c.userID = writerKey(uses.UserId)
	}
	return new(emptypb.Empty), s.inquire(ctx, c.inquiry, func() error {
		return local.Do(ctx, decide.Job{Decide: func(b *decide.Batch) error { return c.decide(b, uses.Uses) }})
	})
}

func hashesOf(uses *pb.FileUses) (hashes []string) {
	for _, use := range uses.Uses {
		hashes = append(hashes, use.Hash)
	}
	return hashes
}

// history is what a record's shard says of a reference.
type history struct {
	named     bool
	droppedMS int64 // or else when it last was, if that is known
	absent    bool  // there is no such record
	applied   bool  // the record is the verdict on a request that has applied
}

// histories asks the records' shards about each use. Unless they are to search, they take a hashed id for that of no record.
func (s *Service) histories(ctx context.Context, uses []*pb.FileUse, search bool) ([]history, error) {
	found, indexes := make([]history, len(uses)), make([]int, len(uses))
	for i := range indexes {
		indexes[i] = i
	}
	shardOf := func(i int) replica.ShardID { return s.router.ShardOf(uses[i].Region) }
	return found, byShard(ctx, indexes, shardOf, func(ctx context.Context, id replica.ShardID, page []int) error {
		question := &pb.FileUses{Search: search}
		for _, i := range page {
			question.Uses = append(question.Uses, uses[i])
		}
		reply, err := s.catalog.named.Call(ctx, id, question)
		for at, flag := range reply.GetFlags() {
			found[page[at]].named = flag
		}
		for at, ms := range reply.GetDroppedMs() {
			found[page[at]].droppedMS = ms
		}
		for at, absent := range reply.GetAbsent() {
			found[page[at]].absent = absent
		}
		for at, applied := range reply.GetApplied() {
			found[page[at]].applied = applied
		}
		return err
	})
}

// answerNamed tells for each use whether its record names the file, or a conflict or a refused edit of that record does.
func answerNamed(ctx context.Context, local *route.Local, uses *pb.FileUses) (*pb.FileFlags, error) {
	if uses.Search {
		uses = proto.CloneOf(uses) // they may be the caller's own
		if err := searchIDs(ctx, local.Shard, uses.Uses); err != nil {
			return nil, err
		}
	}
	reply := &pb.FileFlags{Flags: make([]bool, len(uses.Uses)), DroppedMs: make([]int64, len(uses.Uses)), Absent: make([]bool, len(uses.Uses))}
	unnamed, regions := map[keptUse][]int{}, map[string]bool{}
	for i, use := range uses.Uses {
		found, _, err := local.Get(record.Table{Region: use.Region, Type: use.Type}, use.Id)
		if err != nil {
			return nil, err
		}
		reply.Flags[i], reply.Absent[i] = slices.Contains(slices.Collect(found.Body.Files()), use.Hash), !found.Exists()
		reply.Applied = append(reply.Applied, isApplied(use, found))
		if !reply.Flags[i] {
			reply.DroppedMs[i], err = decide.LastDropped(local.Shard, use)
			if err != nil {
				return nil, err
			}
			key := keptUse{use.Region, use.Type, decide.HashedID(use.Id), use.Hash}
			unnamed[key], regions[use.Region] = append(unnamed[key], i), true
		}
	}
	if len(unnamed) == 0 {
		return reply, nil
	}
	note := func(region, typ, id string, fields []*pb.Field) {
		for _, f := range fields {
			for hash := range record.FilesIn(f.Kind, f.Value) {
				for _, i := range unnamed[keptUse{region, typ, decide.HashedID(id), hash}] {
					reply.Flags[i] = true
				}
			}
		}
	}
	for region := range regions {
		err := local.Conflicts(region, store.ConflictID{}, true, func(_ string, c *pb.Conflict) error {
			note(region, c.Type, c.Record, c.Lost)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return reply, local.Refused(0, func(_ uint64, r *pb.Refused) error {
		for _, e := range r.Edits {
			note(r.Region, e.Type, e.Id, e.Fields)
		}
		return nil
	})
}

type keptUse struct{ region, typ, id, hash string }
