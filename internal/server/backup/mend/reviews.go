package mend

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// addReviewed takes in what an entry has dropped from a list, if anything.
func (m *mender) addReviewed(encoded []byte) error {
	item := new(pb.Reviewed)
	if err := proto.Unmarshal(encoded, item); err != nil || item.Claim == nil {
		return err
	}
	succeeded, err := m.succeeded(item.Claim)
	if !succeeded {
		m.reviewed = append(m.reviewed, item)
	}
	return err
}

func (m *mender) succeeded(c *pb.Claim) (bool, error) {
	return decide.Succeeded(m.shardOf(c.Region).Shard, c.Attempt)
}

// mendReviews lists the items again whose edits are lost, and drops those whose edits are there although their claims are lost.
func (m *mender) mendReviews(ctx context.Context) error {
	var claims []*pb.Claim
	for _, item := range m.reviewed {
		if err := m.shardOf(item.Claim.Home).do(ctx, func(b *decide.Batch) error { return b.Relist(item) }); err != nil {
			return err
		}
	}
	for _, s := range m.shards {
		err := decide.NotedClaims(s.Shard, func(c *pb.Claim) {
			if c.Position > m.shardOf(c.Home).sure {
				claims = append(claims, c)
			}
		})
		if err != nil {
			return err
		}
	}
	slices.SortFunc(claims, func(a, b *pb.Claim) int { return cmp.Compare(a.Position, b.Position) })
	for _, c := range claims {
		if err := m.endClaim(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// endClaim leaves the item of an attempt that has only begun a move. To make that again does no harm.
func (m *mender) endClaim(ctx context.Context, c *pb.Claim) error {
	home := m.shardOf(c.Home)
	succeeded, err := m.succeeded(c)
	// The note stays, and a later recovery must not take it for that of another item with the same number.
	if err := cmp.Or(err, home.skipTo(ctx, record.Position(c.Position))); err != nil || !succeeded {
		return err
	}
	var listed bool
	err = home.do(ctx, func(b *decide.Batch) (err error) {
		listed, err = b.DropClaimed(c)
		return err
	})
	if !listed && c.Position > home.found {
		m.Doubts = append(m.Doubts, fmt.Sprintf("A conflict or refused call that %q has lost was applied in %q. If it is listed again, look at its record first.", c.Home, c.Region))
	}
	return err
}

// findLostReviews names the records that lack an edit whose item has left both its list and the history.
func (m *mender) findLostReviews(context.Context) error {
	lacking := map[record.Table]map[string]bool{} // by store.TraceID
	for _, s := range m.shards {
		traces, err := s.KeptReviews(nil, math.MaxInt)
		if err != nil {
			return err
		}
		for _, trace := range traces {
			if succeeded, err := m.succeeded(trace.Claim); err != nil {
				return err
			} else if succeeded {
				continue
			}
			for _, e := range trace.Refused.Edits {
				table := record.Table{Region: trace.Claim.Region, Type: e.Type}
				if lacking[table] == nil {
					lacking[table] = map[string]bool{}
				}
				lacking[table][e.Id] = true
			}
		}
	}
	for table, hashes := range lacking {
		lose := func(what string) {
			m.Unreviewed = append(m.Unreviewed, fmt.Sprintf("%s of type %q may lack an edit that a review or a resolution made in %q, and that is no longer listed.", what, table.Type, table.Region))
		}
		match := func(id string) error {
			if hash := store.TraceID(id); hashes[hash] {
				delete(hashes, hash)
				lose(fmt.Sprintf("The record %q", id))
			}
			return nil
		}
		s := m.shardOf(table.Region)
		if err := cmp.Or(s.EachID(table, match), s.eachRedirect(table, match)); err != nil {
			return err
		}
		if len(hashes) > 0 {
			lose("A lost record")
		}
	}
	return nil
}
