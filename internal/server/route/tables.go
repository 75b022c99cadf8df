package route

import (
	"bufio"
	"context"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/proto/pb"
)

// For fewer bytes than this, starting a snapshot again is quicker than looking for a node that still has it.
const worthResuming = 16 << 10

// More than this of snapshots or of log is a bulk download, which takes a slow link seconds.
const bulkSnapshots, bulkLog = 64 << 10, 1 << 20

// IsBulk reports whether an answer is a bulk download.
func IsBulk(answer Answer) bool {
	snapshots, log := answer.Size()
	return snapshots > bulkSnapshots || log > bulkLog
}

var errPlannedEnough = &wire.Refusal{Code: wire.CodeOverloaded, Message: "the tables before this one take all the memory that one reply may", RetryAfterMS: 1}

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
// What the answer keeps of this node's replica is set aside in memory. Tables that do not fit are refused.
func (r *Router) Tables(ctx context.Context, call *pb.TablesCall, current bool, memory *admission.Reservation) (answer Answer, err error) {
	ctx = withReservation(ctx, memory)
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
	if current {
		node = r.holderAfter(id, r.transport.Self())
	}
	err = r.retry(ctx, func() (bool, error) {
		if err != nil {
			node = r.holderAfter(id, node)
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
			answer, err = r.fromPeer(ctx, node, call)
		}
		return err != nil && err != errNoLargeStream && !r.host.CutOff(id), err
	})
	return answer, err
}

func (r *Router) fromPeer(ctx context.Context, node peer.NodeID, call *pb.TablesCall) (*peerAnswer, error) {
	if answer, err := r.askPeerInOneCall(ctx, node, call); answer != nil || err != nil {
		return answer, err
	}
	return r.askPeerInTurn(ctx, node, call)
}

// fromReplica answers from this node's current replica, unless a peer has the snapshot that this node lacks.
func (r *Router) fromReplica(ctx context.Context, call *pb.TablesCall) (Answer, error) {
	local, err := r.plan(ctx, call)
	if err == nil && local.abandoned > worthResuming {
		resume := proto.CloneOf(call)
		resume.MustResume = true
		for _, node := range r.otherHolders(replica.ShardID(call.Shard)) {
			if answer, err := r.askPeer(ctx, node, resume, false); err == nil {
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
	ctx       context.Context // with the class to send it in
}

func (r *Router) plan(ctx context.Context, call *pb.TablesCall) (*localAnswer, error) {
	id := replica.ShardID(call.Shard)
	local, err := r.Local(id)
	if err != nil {
		return nil, err
	}
	if local.CheckTrims() != nil {
		return nil, errElsewhere
	}
	a := &localAnswer{router: r, ctx: ctx, call: call, plans: make([]*planner.Plan, len(call.Tables)), refusals: make([]error, len(call.Tables))}
	memory := reservationOf(ctx)
	options := planner.Options{HeadsOnly: call.HeadsOnly, Build: r.build, Encoding: call.Encoding, LeaveBulk: mayBeBulk(call)}
	if priority.Of(ctx) == priority.Bulk {
		options.LeaveBulk, options.Waste = false, wasteAfter(priority.Age(ctx))
	}
	planning := &planner.Memory{Account: memory, Reads: r.budgets.LogReads}
	ctx = planning.Counting(ctx)
	for i, request := range call.Tables {
		if planning.Full() {
			a.refusals[i] = errPlannedEnough
			continue
		}
		memory.For(request.Region, request.Type)
		plan, err := planner.New(ctx, local.Shard, request, options)
		if err == planner.ErrBulk && call.NoBulk {
			return nil, errNoBulkStream
		}
		if err == planner.ErrBulk {
			defer memory.Queue()()
			var bulk context.Context
			bulk, err = r.awaitBulkPlan(ctx, call)
			if err == nil { // all that has been read is old by now
				defer r.bulkPlans.Release()
				memory.Release()
				return r.plan(bulk, call)
			}
		}
		if err != nil {
			a.refusals[i] = err
			continue
		}
		a.plans[i], a.abandoned = plan, a.abandoned+plan.Abandoned
	}
	a.hold(memory, planning)
	// A replica that was removed meanwhile has been read as empty.
	if !r.host.Holds(id) {
		return nil, errElsewhere
	}
	return a, nil
}

// hold sets aside what sending the plans takes, for the largest one's table. Without room, it refuses those that have anything to send.
func (a *localAnswer) hold(memory *admission.Reservation, planning *planner.Memory) {
	var largest uint64
	for i, plan := range a.plans {
		if plan == nil {
			continue
		}
		if snapshots, log := plan.Size(); snapshots+log > largest {
			largest = snapshots + log
			memory.For(a.call.Tables[i].Region, a.call.Tables[i].Type)
		}
	}
	var err error
	if IsBulk(a) {
		err = memory.GoBulk()
	}
	if err == nil {
		err = planning.Hold(a.plans)
	}
	if err == nil {
		return
	}
	for i, plan := range a.plans {
		if plan != nil && !plan.Empty() {
			a.plans[i], a.refusals[i] = nil, err
		}
	}
	memory.Release()
}

type reservationKey struct{}

func withReservation(ctx context.Context, memory *admission.Reservation) context.Context {
	return context.WithValue(ctx, reservationKey{}, memory)
}

func reservationOf(ctx context.Context) *admission.Reservation {
	return ctx.Value(reservationKey{}).(*admission.Reservation)
}

func (r *Router) build(ctx context.Context, compact func() error) error {
	if priority.Of(ctx) == priority.Bulk {
		if err := priority.Yield(ctx, buildCost); err != nil {
			return err
		}
		return compact()
	}
	if err := reservationOf(ctx).GoBulk(); err != nil {
		return err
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

func (a *localAnswer) Write(w *bufio.Writer) error { return sendInSlices(a.ctx, w, a.write) }

func (a *localAnswer) write(w *bufio.Writer) (err error) {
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
