package files

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// settle asks again whether references count, as if their writers wrote them now, and records those that do. So a copy may come
// before its original, as it does after a restore. It runs before a download is refused and before a file is collected.
// The uses' writer, if they have one, is whoever is downloading.
func (s *Service) settle(ctx context.Context, local *route.Local, uses *pb.FileUses) (*pb.FileFlags, error) {
	unlock, err := s.deciding.lock(ctx, hashesOf(uses))
	if err != nil {
		return nil, err
	}
	defer unlock()
	reply, judged := &pb.FileFlags{Flags: make([]bool, len(uses.Uses))}, make([]*pb.FileTime, len(uses.Uses))
	t := settlement{inquiry: newInquiry(), rows: local.Shard, asker: &pb.FileClaim{Writer: uses.Writer, Reads: uses.Reads}}
	err = s.inquire(ctx, t.inquiry, func() (err error) {
		t.begin()
		t.earned = map[string]entitlement{}
		for i := 0; i < len(uses.Uses) && err == nil; i++ {
			reply.Flags[i], judged[i], err = t.counts(uses.Uses[i])
			if err == nil && !reply.Flags[i] {
				if uses.Writer != "" {
					reply.Flags[i], err = t.countsForAsker(uses.Uses[i].Hash, judged[i])
				}
				judged[i] = nil // there is nothing to record
			}
		}
		return err
	})
	if err != nil || !slices.ContainsFunc(judged, func(row *pb.FileTime) bool { return row != nil }) {
		return reply, err
	}
	return reply, local.Do(ctx, decide.Job{Decide: func(b *decide.Batch) error {
		var settled []*pb.FileUse
		for i, use := range uses.Uses {
			row := new(pb.FileTime)
			found, err := referenceRow(b.Shard, use.Hash, tableKey(use.Region, use.Type), use.Id, row)
			if err != nil {
				return err
			}
			if reply.Flags[i] && found && proto.Equal(row, judged[i]) {
				settled = append(settled, use)
			}
		}
		for _, use := range settled {
			if err := setReference(b, use, new(pb.FileTime)); err != nil {
				return err
			}
		}
		return nil
	}})
}

type settlement struct {
	*inquiry
	rows   *store.Shard
	asker  *pb.FileClaim
	earned map[string]entitlement // in this attempt, by hash and claimKey
}

// counts follows a reference's claims, and those of the references that their writers could have copied.
func (t *settlement) counts(use *pb.FileUse) (bool, *pb.FileTime, error) {
	s, row, err := entitlementOf(t.rows, use.Hash, tableKey(use.Region, use.Type), use.Id)
	if err != nil || row == nil || s.counts {
		return s.counts, row, err
	}
	if stored, err := hasRow(t.rows, fileRows+use.Hash); !stored {
		return false, row, err
	}
	if len(s.claims) == 0 {
		// Release 0.3.0 kept no scopes. Whoever reads this record reads its table too, and a writer may show its scopes by asking.
		err = t.try(&s, use.Hash, &pb.FileClaim{Reads: []string{auth.Scope(use.Region, use.Type)}}, false)
		if err == nil && slices.Contains(row.Sponsors, writerKey(t.asker.Writer)) {
			err = t.try(&s, use.Hash, t.asker, false)
		}
	}
	var rightless []string
	if err == nil {
		rightless, err = t.rightless(use.Hash)
	}
	if err == nil {
		err = t.followClaims(&s, use.Hash, len(rightless) == 0)
	}
	if err == nil && !s.counts && slices.Index(row.Sponsors, connectorKey) == 0 { // a reference's first sponsor is its writer
		s.counts, err = t.namesakeCounts(use, rightless)
		if err == nil && !s.counts && len(rightless) > 0 {
			s.counts, err = t.neighbourCounts(use, rightless)
		}
	}
	return s.counts, row, err
}

// followClaims adds to an entitlement what its claims earn. The connector's earns nothing by its scopes unless the file is proven.
func (t *settlement) followClaims(s *entitlement, hash string, proven bool) (err error) {
	for i := 0; i < len(s.claims) && !s.counts && err == nil; i++ {
		claim, found := new(pb.FileClaim), false
		found, err = t.rows.Row(claimRows+s.claims[i], claim)
		if found {
			err = t.try(s, hash, claim, proven)
		}
	}
	return err
}

// try adds to an entitlement what a claim earns.
func (t *settlement) try(s *entitlement, hash string, claim *pb.FileClaim, proven bool) (err error) {
	c := newAccessCheck(t.inquiry, claim)
	c.proven = proven
	earned, known := t.earned[hash+c.claim]
	if !known || claim.Writer == request.Connector {
		earned, err = c.earned(t.rows, hash)
		t.earned[hash+c.claim] = earned
	}
	s.add(earned)
	return err
}
