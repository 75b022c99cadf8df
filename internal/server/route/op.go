package route

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// Timeout is how long a node looks for a leader or a majority before it sends the client elsewhere. It outlasts an election.
	Timeout = 2500 * time.Millisecond
	// The pause between tries doubles, since a leader that is handing over is often short of CPU. News of a leader ends it.
	retryPause, longestPause = 20 * time.Millisecond, 160 * time.Millisecond
)

// errElsewhere means that nothing was done, and that another node or a later try may do it.
var errElsewhere = errors.New("the shard has no leader or replica within reach")

// Op is an operation on a shard that can be called on any node. Its request and reply are what rpc.Proto takes.
type Op[Q, R any] struct {
	// Repeatable reports whether a request may be sent again when its outcome is unknown. If it is nil, all may.
	Repeatable func(Q) bool

	router   *Router
	method   string
	onLeader bool
	asItIs   bool // a replica answers without a barrier
	shared   bool // one call serves many requests, so it does not queue behind single ones
	handle   Handler[Q, R]
	remote   rpc.Func[target, Q, R]
}

// Handler runs where the shard is. A *wire.Refusal reaches the caller as it is.
type Handler[Q, R any] = rpc.Func[*Local, Q, R]

// OnLeader registers an operation that runs on the shard's leader. A node may lead no longer without knowing it, so only what the
// handler does through Local.Do is certain to be current. Call it before the transport starts.
func OnLeader[Q, R any](r *Router, method string, handle Handler[Q, R]) *Op[Q, R] {
	return register(&Op[Q, R]{router: r, method: method, onLeader: true, handle: handle})
}

// OnReplica registers a read that runs on a replica which holds every write acknowledged before the call. Call it before the transport starts.
func OnReplica[Q, R any](r *Router, method string, handle Handler[Q, R]) *Op[Q, R] {
	return register(&Op[Q, R]{router: r, method: method, handle: handle})
}

// OnHolder registers a read that runs on a replica as it is, which may be behind. Call it before the transport starts.
func OnHolder[Q, R any](r *Router, method string, handle Handler[Q, R]) *Op[Q, R] {
	return register(&Op[Q, R]{router: r, method: method, asItIs: true, handle: handle})
}

// A call between nodes is the shard's number in two bytes, and the request. Its answer is a CallReply.
func register[Q, R any](op *Op[Q, R]) *Op[Q, R] {
	serve := rpc.Handler(rpc.Proto, op.runHere)
	op.router.transport.Handle(op.method, func(ctx context.Context, _ peer.NodeID, call []byte) ([]byte, error) {
		if !op.shared {
			op.router.gate.Pass()
		}
		result, err := serve(ctx, replica.ShardID(binary.BigEndian.Uint16(call)), call[2:])
		reply := pb.CallReply{Reply: result, Elsewhere: err == errElsewhere}
		if err != nil {
			reply.Error = wire.RefusalFor(err).Proto()
		}
		return proto.Marshal(&reply)
	})
	op.remote = rpc.Stub[Q, R](rpc.Proto, op.send)
	return op
}

// target is one node's replica of a shard.
type target struct {
	node  peer.NodeID
	shard replica.ShardID
}

func decode[M proto.Message](data []byte) (m M, err error) {
	err = rpc.Proto.Unmarshal(data, &m)
	return m, err
}

// Call runs the operation, and tries again through elections and crashes for as long as Timeout allows.
func (op *Op[Q, R]) Call(ctx context.Context, id replica.ShardID, request Q) (reply R, err error) {
	r := op.router
	var node peer.NodeID
	err = r.retry(ctx, func() (again bool, err error) {
		if node == 0 || op.onLeader || op.asItIs && r.host.Holds(id) {
			node = r.choose(id, op.onLeader)
		} else {
			node = r.holderAfter(id, node)
		}
		switch node {
		case 0:
			err = errElsewhere
		case r.transport.Self():
			reply, err = op.runHere(ctx, id, request)
		default:
			reply, err = op.runAt(ctx, node, id, request)
		}
		again = err == errElsewhere || err != nil && wire.RefusalFor(err).Code == wire.CodeUnavailable && (op.Repeatable == nil || op.Repeatable(request))
		return again && !r.host.CutOff(id), err // the client does better on another node
	})
	return reply, err
}

func (r *Router) retry(ctx context.Context, try func() (again bool, err error)) error {
	for start, pause := clock.Now(), retryPause; ; pause = min(2*pause, longestPause) {
		changed := r.host.Changed()
		again, err := try()
		if !again || clock.Since(start) > Timeout {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-changed:
		case <-time.After(pause):
		}
	}
}

func (op *Op[Q, R]) runHere(ctx context.Context, id replica.ShardID, request Q) (reply R, err error) {
	r := op.router
	if op.onLeader && !r.host.Leading(id) || op.asItIs && !r.host.Holds(id) {
		return reply, errElsewhere
	}
	if !op.onLeader && !op.asItIs {
		if err := r.barrier(ctx, id); err != nil {
			return reply, errElsewhere
		}
	}
	local, err := r.Local(id)
	if err != nil {
		return reply, err
	}
	reply, err = op.handle(ctx, local, request)
	// A replica that was removed meanwhile has been read as empty.
	if !op.onLeader && (!r.host.Holds(id) || errors.Is(err, store.ErrGone)) || errors.Is(err, replica.ErrNotLeader) || errors.Is(err, decide.ErrOvertaken) {
		return reply, errElsewhere
	}
	return reply, err
}

func (r *Router) barrier(ctx context.Context, id replica.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return r.host.Barrier(ctx, id)
}

func (op *Op[Q, R]) runAt(ctx context.Context, node peer.NodeID, id replica.ShardID, request Q) (R, error) {
	return op.remote(ctx, target{node, id}, request)
}

func (op *Op[Q, R]) send(ctx context.Context, to target, request []byte) ([]byte, error) {
	answer, err := op.router.transport.Call(ctx, to.node, op.method, append(binary.BigEndian.AppendUint16(nil, uint16(to.shard)), request...))
	if errors.Is(err, peer.ErrUnreachable) {
		return nil, errElsewhere
	}
	if err != nil {
		return nil, err
	}
	var reply pb.CallReply
	if err := proto.Unmarshal(answer, &reply); err != nil {
		return nil, err
	}
	if reply.Elsewhere {
		return nil, errElsewhere
	}
	return reply.Reply, wire.ErrorOf(reply.Error)
}
