package office

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// part is those edits of a refused call whose records are now in one region.
type part struct {
	region     string
	edits      []*pb.Edit
	indexes    []uint32 // in the call
	submission *pb.Submission
}

// reviewedCall names a refused call that is to be applied.
type reviewedCall struct {
	refusedName
	Force bool `json:",omitzero"`
}

// partsOf divides what is left of a refused call by where its records are. The part for the call's own region comes last,
// since the review answers with the last one's position.
func (s *Server) partsOf(ctx context.Context, r *request, name reviewedCall, item *pb.Refused) (parts []part, err error) {
	departures, err := s.departures(ctx, s.router.ShardOf(name.Region), name)
	if err != nil {
		return nil, err
	}
	if !name.Force {
		if err := s.checkListedMoves(ctx, item); err != nil {
			return nil, err
		}
	}
	holders, anew := map[[2]string]*pb.LocateCall{}, map[[2]string]bool{}
	for _, i := range editsLeft(item) {
		e, region := item.Edits[i], name.Region
		id := [2]string{e.Type, e.Id}
		if alternativeOf(e).GetOp() != e.Op && e.Alternative != nil { // it creates the record anew, here, if the delete before it has applied
			e, err = s.formToApply(ctx, region, e)
			if err != nil {
				return nil, err
			}
			anew[id] = anew[id] || e != item.Edits[i]
		}
		if creates(e) && departures[i] != "" && !anew[id] { // the id is free again here if its record has been deleted where it went
			holder, err := s.router.Holder(ctx, record.Table{Region: region, Type: e.Type}, e.Id, departures[i])
			if err != nil {
				return nil, err
			}
			anew[id] = holder == nil
		}
		if anew[id] {
			e.Followed = nil
		} else if err := s.checkOrigin(ctx, e); err != nil {
			return nil, err
		} else if elsewhere, err := s.holderByOrigin(ctx, r, name, item, e, departures[i]); err != nil {
			return nil, err
		} else if elsewhere != nil {
			region, e.Followed = elsewhere.Region, followedTo(elsewhere, e.Followed.Origin)
		} else if departures[i] != "" {
			if holders[id] == nil {
				holders[id], err = s.holderForReview(ctx, r, record.Table{Region: name.Region, Type: e.Type}, e.Id, departures[i])
				if err != nil {
					return nil, err
				}
			}
			region, e.Followed = holders[id].Region, followedTo(holders[id], cmp.Or(e.Followed.GetOrigin(), name.Region))
		}
		e, err = s.formToApply(ctx, region, e)
		if err != nil {
			return nil, err
		}
		e.Alternative = nil
		if e.Op == pb.Edit_MOVE && e.MovedTo == region && len(item.Edits) == 1 { // only its place is left to set
			e.Op, e.MovedTo = pb.Edit_PATCH, ""
		}
		at := slices.IndexFunc(parts, func(p part) bool { return p.region == region })
		if at < 0 {
			at, parts = len(parts), append(parts, part{region: region})
		}
		parts[at].edits, parts[at].indexes = append(parts[at].edits, e), append(parts[at].indexes, i)
	}
	for i := range parts {
		if err := parts[i].prepare(r); err != nil {
			return nil, err
		}
	}
	if own := slices.IndexFunc(parts, func(p part) bool { return p.region == name.Region }); own >= 0 {
		parts[own], parts[len(parts)-1] = parts[len(parts)-1], parts[own]
	}
	return parts, nil
}

func (p *part) prepare(r *request) error {
	u := upload{Region: p.region, Atomic: true}
	for _, e := range p.edits {
		if err := u.Edits.add(e); err != nil {
			return err
		}
	}
	w, err := r.prepare(u, "")
	p.submission = w.Submission
	return err
}

// followedTo has the holder's leader check, as it does for a tablet, that the record is still the one that the edit was made for.
func followedTo(holder *pb.LocateCall, origin string) *pb.Followed {
	if holder.Region == origin {
		return nil
	}
	return &pb.Followed{Origin: origin, From: holder.From, Position: math.MaxUint64} // the latest move from there
}

func (s *Server) holderForReview(ctx context.Context, r *request, left record.Table, id, movedTo string) (*pb.LocateCall, error) {
	holder, err := s.router.Holder(ctx, left, id, movedTo)
	switch {
	case err != nil:
		return nil, err
	case holder == nil:
		return nil, errDeletedSince(id)
	}
	return holder, r.checkHolder(holder)
}

func (r *request) checkHolder(holder *pb.LocateCall) error {
	if !r.grant.CanRead(holder.Region, holder.Type) || !r.grant.CanWrite(holder.Region, holder.Type) {
		return wire.Refuse(wire.CodeForbidden, "record %q has moved to a region that the token may not both read and write", holder.Id)
	}
	return nil
}

// holderByOrigin finds the record of an edit that was made behind a move to the call's region, if it has never come there.
// It returns nil for any other. movedTo is that region's redirect for the id.
func (s *Server) holderByOrigin(ctx context.Context, r *request, name reviewedCall, item *pb.Refused, e *pb.Edit, movedTo string) (*pb.LocateCall, error) {
	if e.Followed == nil || e.SeenAt == 0 || !s.cluster.AtLeast(7) { // without these, its record cannot be told from a later one
		return nil, nil
	}
	origin := record.Table{Region: e.Followed.Origin, Type: e.Type}
	holder, err := s.router.Find(ctx, origin, e.Id)
	if err != nil || holder == nil || holder.Region == name.Region {
		return nil, err
	}
	if movedTo != "" {
		onward, err := s.router.Holder(ctx, record.Table{Region: name.Region, Type: e.Type}, e.Id, movedTo)
		if err != nil || onward.GetRegion() == holder.Region {
			return nil, err
		}
	}
	seen := sightingOf(origin.Region, e)
	seen.Unended = true
	if stranger, err := s.strangers(ctx, s.router.ShardOf(origin.Region), seen); stranger || err != nil {
		return nil, cmp.Or(err, errDeletedSince(e.Id))
	}
	if !name.Force {
		if err := s.checkAwaited(ctx, awaitedMoves{Device: item.Device, Region: item.Region, MadeMS: item.MadeMs, Edited: [][2]string{{e.Type, e.Id}}}); err != nil {
			return nil, err
		}
	}
	return holder, r.checkHolder(holder)
}

func errDeletedSince(id string) error {
	return wire.Refuse(wire.CodeImpossible, "the call's record %q has been deleted since, a restore has taken it away, or its id has passed to one that has moved: "+
		"make any edit that is still wanted, and dismiss the call", id)
}

// departuresOn returns, for each edit of a refused call, the region that its record has left for, if any.
func departuresOn(shard *store.Shard, name reviewedCall) ([]string, error) {
	item, err := refusedItemOn(shard, name.refusedName)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkOvertaken(shard, item, name.Force), checkEarlier(shard, name, item), checkBesideConflict(shard, name, item)); err != nil {
		return nil, err
	}
	departures := make([]string, len(item.Edits))
	for _, i := range editsLeft(item) {
		table, id := record.Table{Region: name.Region, Type: item.Edits[i].Type}, item.Edits[i].Id
		where, locateErr := shard.Locate(table, id)
		lost, lostErr := strangerOn(shard, sightingOf(name.Region, item.Edits[i]))
		stranger, err := shard.PassedToStranger(table, id, item.Position)
		if err := cmp.Or(locateErr, lostErr, err); err != nil {
			return nil, err
		}
		// An item without a position may be younger than the id's end, and then a record that has moved in is its own.
		if lost && item.Edits[i].Followed == nil || stranger && (item.Position != 0 || where.MovedTo != "") {
			return nil, errDeletedSince(id)
		}
		departures[i] = where.MovedTo
	}
	return departures, nil
}
