package route

import (
	"bufio"
	"context"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// For fewer bytes than this, starting a snapshot again is quicker than looking for a node that still has it.
const worthResuming = 16 << 10

// Answer is the reply to some tables, planned and ready to be written once.
type Answer interface {
	// Next returns the requests that the device would make afterwards. The call must be live.
	Next() []*pb.TableRequest
	// Size returns the bytes of snapshots and of log to send.
	Size() (snapshots, log uint64)
	// Refused returns the ends of the tables that Write will refuse.
	Refused() []*pb.TableEnd
	// Write sends the tables. After an error the reply is cut short, and must end.
	Write(w *bufio.Writer) error
	io.Closer
}

// Tables plans the reply to some tables of one shard. current says that this node's replica has passed a barrier.
func (r *Router) Tables(ctx context.Context, call *pb.TablesCall, current bool) (answer Answer, err error) {
	id := replica.ShardID(call.Shard)
	if current {
		if answer, err := r.fromReplica(ctx, call); err != errElsewhere {
			return answer, err
		}
	} else if !r.host.Holds(id) {
		if answer := r.replies.Answer(ctx, call); answer != nil {
			return answer, nil
		}
	}
	node := r.reader(id)
	err = r.retry(ctx, func() (bool, error) {
		if err != nil {
			node = r.anyHolder(id)
		}
		switch node {
		case 0:
			err = errElsewhere
		case r.transport.Self():
			err = r.barrier(ctx, id)
			if err == nil {
				answer, err = r.plan(ctx, call)
			}
		default:
			answer, err = r.askPeer(ctx, node, call)
		}
		return err != nil && !r.host.CutOff(id), err
	})
	return answer, err
}

// fromReplica answers from this node's current replica, unless a peer has the snapshot that this node lacks.
func (r *Router) fromReplica(ctx context.Context, call *pb.TablesCall) (Answer, error) {
	local, err := r.plan(ctx, call)
	if err == nil && local.abandoned > worthResuming {
		resume := proto.CloneOf(call)
		resume.MustResume = true
		for _, node := range r.otherHolders(replica.ShardID(call.Shard)) {
			if answer, err := r.askPeer(ctx, node, resume); err == nil {
				return answer, nil
			}
		}
	}
	return local, err
}

type localAnswer struct {
	router    *Router
	call      *pb.TablesCall
	plans     []*planner.Plan
	refusals  []error
	abandoned uint64
}

func (r *Router) plan(ctx context.Context, call *pb.TablesCall) (*localAnswer, error) {
	id := replica.ShardID(call.Shard)
	local, err := r.Local(id)
	if err != nil {
		return nil, err
	}
	a := &localAnswer{router: r, call: call, plans: make([]*planner.Plan, len(call.Tables)), refusals: make([]error, len(call.Tables))}
	options := planner.Options{HeadsOnly: call.HeadsOnly, Build: r.build, Encoding: call.Encoding}
	for i, request := range call.Tables {
		a.plans[i], a.refusals[i] = planner.New(ctx, local.Shard, request, options)
		if a.refusals[i] != nil {
			continue
		}
		a.abandoned += a.plans[i].Abandoned
	}
	// A replica that was removed meanwhile has been read as empty.
	if !r.host.Holds(id) {
		return nil, errElsewhere
	}
	return a, nil
}

type buildGateKey struct{}

// WithBuildGate returns a context whose tables call gate before they wait for a snapshot to be built. An error refuses the table.
func WithBuildGate(ctx context.Context, gate func() error) context.Context {
	return context.WithValue(ctx, buildGateKey{}, gate)
}

func (r *Router) build(ctx context.Context, compact func() error) error {
	if gate, ok := ctx.Value(buildGateKey{}).(func() error); ok {
		if err := gate(); err != nil {
			return err
		}
	}
	if err := r.builds.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.builds.Release(1)
	return compact()
}

func (a *localAnswer) Next() []*pb.TableRequest {
	next := slices.Clone(a.call.Tables)
	for i, plan := range a.plans {
		if a.refusals[i] == nil {
			next[i] = plan.Next()
		}
	}
	return next
}

func (a *localAnswer) Size() (snapshots, log uint64) {
	for i, plan := range a.plans {
		if a.refusals[i] == nil {
			s, l := plan.Size()
			snapshots, log = snapshots+s, log+l
		}
	}
	return snapshots, log
}

func (a *localAnswer) Refused() (ends []*pb.TableEnd) {
	for i, err := range a.refusals {
		if err != nil {
			ends = append(ends, a.refusal(i))
		}
	}
	return ends
}

func (a *localAnswer) refusal(i int) *pb.TableEnd {
	return &pb.TableEnd{Table: a.call.Numbers[i], Error: wire.RefusalFor(a.refusals[i]).Proto()}
}

func (a *localAnswer) Write(w *bufio.Writer) (err error) {
	for i := 0; i < len(a.plans) && err == nil; i++ {
		if a.refusals[i] != nil {
			err = wire.WriteFrame(w, wire.TableEnd, a.refusal(i))
		} else if !a.call.OnlyChanges || !a.plans[i].Empty() {
			a.observe(i)
			err = a.plans[i].Write(w, a.call.Numbers[i])
		}
	}
	return err
}

// observe tells placement and regrouping of a table that is being sent.
func (a *localAnswer) observe(i int) {
	request := a.call.Tables[i]
	snapshots, log := a.plans[i].Size()
	a.router.cluster.Served(replica.ShardID(a.call.Shard), snapshots+log)
	retried := len(request.Staged) > 0 || slices.ContainsFunc(request.Cursors, (*pb.Cursor).GetSettled)
	if a.router.Observe != nil && !retried && !a.call.OnlyChanges {
		a.router.Observe(request, snapshots+log)
	}
}

func (a *localAnswer) Close() error { return nil }
