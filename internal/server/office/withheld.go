package office

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A small write's receipt can hold megabytes: the values that it has overwritten. A write cannot be made again as a read can.
// So the leader withholds the values that the request has not been charged for, and the request reads them once it has been.

// written is the leader's answer to a write.
type written struct {
	*pb.Receipt   `json:",embed"`
	Withheld      []int `json:",omitzero"` // the outcomes whose conflicts lack their values
	WithheldBytes int64 `json:",omitzero"`
}

// withholdOver takes the stored conflicts' values out of a receipt that is larger than most, unless that is 0.
func withholdOver(most int64, receipt *pb.Receipt) written {
	answer := written{Receipt: receipt}
	if most == 0 || len(receipt.GetOutcomes()) == 0 || int64(proto.Size(receipt)) <= most {
		return answer
	}
	answer.Receipt = proto.CloneOf(receipt) // the decider may keep it
	for i, o := range answer.Outcomes {
		if _, stored := store.ParseConflictID(o.Conflict.GetId()); stored && store.HoldsValues(o) {
			answer.Withheld, answer.WithheldBytes = append(answer.Withheld, i), answer.WithheldBytes+int64(proto.Size(o))
			wire.ForgetValues(o.Conflict)
		}
	}
	return answer
}

// fillWithheld gives a receipt its values back. A conflict that has been resolved meanwhile stays without.
func (s *Server) fillWithheld(ctx context.Context, r *request, region string, answer written) error {
	if len(answer.Withheld) == 0 {
		return nil
	}
	if err := s.raiseWeight(ctx, r, requestBytes+valueCopies*answer.WithheldBytes); err != nil {
		return err
	}
	region = cmp.Or(answer.Region, region)
	names := make([]conflictName, len(answer.Withheld))
	for n, i := range answer.Withheld {
		id, _ := store.ParseConflictID(answer.Outcomes[i].Conflict.Id) // withholdOver has checked it
		names[n] = conflictName{region, id}
	}
	whole, err := s.namedConflicts(ctx, s.router.ShardOf(region), names)
	if err != nil {
		return wire.Refuse(wire.CodeUnavailable, "the write has been applied, but its conflicts cannot be read, so send it again: %v", err)
	}
	for n, c := range whole {
		if c != nil {
			answer.Outcomes[answer.Withheld[n]].Conflict = c
		}
	}
	return nil
}

func namedConflictsOn(shard *store.Shard, names []conflictName) (found []*pb.Conflict, err error) {
	found = make([]*pb.Conflict, len(names))
	for i := 0; i < len(names) && err == nil; i++ {
		found[i], err = conflictOn(shard, names[i])
	}
	return found, err
}
