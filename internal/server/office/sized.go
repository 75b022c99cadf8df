package office

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// A request of a few bytes can name a conflict, a refused call or a record of megabytes. Most are small, so a request is charged little
// at first. A replica refuses to give it more than that covers, and it asks again once it has been charged for the largest.

// valueCopies is how often a resolution or a review holds the values that it has read: as they came, as edits, packed,
// and on both sides of the call to the leader.
const valueCopies = 6

// errUncharged never reaches a client.
var errUncharged = wire.Refuse(wire.CodeTooLarge, "the values are larger than their request was charged for")

// sizedRead is an operation whose reply is charged to a request.
type sizedRead[In, Out any] func(context.Context, *request, replica.ShardID, In) (Out, error)

type sizedQuery[In any] struct {
	Query In    `json:",embed"`
	Most  int64 `json:",omitzero"` // the largest reply that is wanted, or 0 for any
}

// sizedOnReplica is onReplica for a read whose reply may have up to largest bytes of values.
func sizedOnReplica[In, Out any](s *Server, name string, read func(*store.Shard, In) (Out, error), size func(Out) int, largest int64) sizedRead[In, Out] {
	call := onReplica(s, name, func(shard *store.Shard, q sizedQuery[In]) (none Out, _ error) {
		if q.Most == 0 {
			return read(shard, q.Query)
		}
		// Only reading tells the size, so the requests that are charged little take turns.
		s.probing <- struct{}{}
		defer func() { <-s.probing }()
		out, err := read(shard, q.Query)
		if bytes := size(out); int64(bytes) > q.Most {
			s.busy.collectAfter(bytes)
			return none, errUncharged
		}
		return out, err
	})
	return func(ctx context.Context, r *request, shard replica.ShardID, in In) (none Out, _ error) {
		r.weighing.Lock()
		most := r.weight / valueCopies
		r.weighing.Unlock()
		if most < largest {
			out, err := call(ctx, shard, sizedQuery[In]{in, most})
			if err == nil || wire.RefusalFor(err).Code != errUncharged.Code {
				return out, err
			}
			if err := s.raiseWeight(ctx, r, valueCopies*largest); err != nil {
				return none, err
			}
		}
		return call(ctx, shard, sizedQuery[In]{Query: in})
	}
}

func sizeOf[M proto.Message](m M) int { return proto.Size(m) }

// raiseWeight charges a request at least this much. It first lets go of what it has, so that requests never wait for each other.
func (s *Server) raiseWeight(ctx context.Context, r *request, weight int64) (err error) {
	r.weighing.Lock()
	defer r.weighing.Unlock()
	if r.weight >= weight {
		return nil
	}
	r.release()
	r.release, err = s.busy.take(ctx, weight)
	switch {
	case err == nil:
		r.weight = weight
	case r.writing: // overloaded would say that nothing was done
		return wire.Refuse(wire.CodeUnavailable, "this node has no room for the request's outcome, so send it again")
	}
	return err
}
