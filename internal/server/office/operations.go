package office

import (
	"context"
	"errors"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// operation runs where a shard is. Its request and reply travel between nodes as JSON.
type operation[In, Out any] func(context.Context, replica.ShardID, In) (Out, error)

type operations struct {
	counters       operation[struct{}, shardHead]
	tables         operation[tableScope, []Table]
	search         operation[searchQuery, []shardFind]
	record         operation[recordQuery, Record]
	records        operation[pageQuery, Records]
	groups         operation[record.Table, Groups]
	group          operation[groupQuery, Catchup]
	feed           operation[feedQuery, shardFeed]
	settleNew      operation[record.Position, struct{}]
	conflict       sizedRead[conflictName, *pb.Conflict]
	sides          sizedRead[conflictName, Sides]
	currentSide    sizedRead[sideQuery, Sides]
	conflicts      operation[conflictQuery, shardConflicts]
	namedConflicts operation[[]conflictName, []*pb.Conflict]
	refused        operation[refusedQuery, shardRefused]
	repeated       operation[repeatQuery, bool]
	refusedItem    sizedRead[refusedName, *pb.Refused]
	verdict        operation[string, *pb.Receipt]
	redirect       operation[recordQuery, string]
	strangers      operation[sighting, bool]
	holds          operation[recordQuery, bool]
	listedMoves    operation[awaitedMoves, bool]
	departures     operation[reviewedCall, []string]
	lockPart       operation[boundPart, *pb.Receipt]
	commitBound    operation[*pb.Claim, bool]
	editDistant    operation[distantEdit, *pb.Receipt]
	closeAttempt   operation[*pb.Claim, bool]
	settleClaim    operation[claimable, struct{}]
	dropClaim      operation[endedClaim, struct{}]
	// A write without a sequence number must not be sent again when its outcome is unknown.
	writeOnce, writeRepeatably operation[write, written]
}

// New returns a node's server. Call it before the transport starts.
func New(router *route.Router, host *replica.Host, leader *decide.Leader, budgets *admission.Control, settings *Settings, memory int64) *Server {
	s := &Server{Settings: settings, router: router, host: host, leader: leader, budgets: budgets, busy: newBudget(memory), decoding: newBudget(memory), copying: newTurns(memory), probing: newTurns(memory)}
	s.operations = operations{
		counters:        onReplica(s, "counters", headOn),
		tables:          onReplica(s, "tables", s.tablesOn),
		search:          onReplica(s, "search", s.searchOn),
		record:          callOf[recordQuery, Record](s, route.OnReplica(router, methodPrefix+"record", handlerOf(s, s.recordOrTrail))),
		records:         onReplica(s, "records", recordsOn),
		groups:          onReplica(s, "groups", s.groupsOn),
		group:           onReplica(s, "group", s.groupOn),
		feed:            callOf[feedQuery, shardFeed](s, route.OnHolder(router, methodPrefix+"feed", handlerOf(s, s.feedOn))),
		settleNew:       onLeader(s, "settle-new", decideSettlement),
		conflict:        sizedOnReplica(s, "conflict", conflictOn, sizeOf, record.MaxSize),
		sides:           sizedOnReplica(s, "sides", sidesOn, Sides.size, record.MaxSize),
		currentSide:     sizedOnReplica(s, "current-side", currentSideOn, Sides.size, record.MaxSize),
		conflicts:       onReplica(s, "conflicts", s.conflictsOn),
		namedConflicts:  onReplica(s, "named-conflicts", namedConflictsOn),
		refused:         onReplica(s, "refused", s.refusedOn),
		repeated:        onReplica(s, "repeated", repeatedOn),
		refusedItem:     sizedOnReplica(s, "refused-item", itemToReviewOn, sizeOf, wire.MaxUploadSize),
		verdict:         onReplica(s, "verdict", decide.Answer),
		redirect:        onReplica(s, "redirect", redirectOn),
		strangers:       onReplica(s, "strangers", strangerOn),
		holds:           onReplica(s, "holds", holdsOn),
		listedMoves:     onReplica(s, "listed-moves", listedMovesOn),
		departures:      onReplica(s, "departures", departuresOn),
		lockPart:        onLeader(s, "lock-part", s.decideLock),
		commitBound:     onLeader(s, "commit-bound", s.decideBound),
		editDistant:     onceOnLeader(s, "edit-distant", s.decideDistantEdit),
		closeAttempt:    onLeader(s, "close-attempt", s.decideClose),
		settleClaim:     onLeader(s, "settle-claim", s.decideSettle),
		dropClaim:       onLeader(s, "drop-claim", s.decideDrop),
		writeOnce:       onceOnLeader(s, "write-once", s.decideWrite),
		writeRepeatably: onLeader(s, "write", s.decideWrite),
	}
	return s
}

// methodPrefix carries the version of the operations' JSON.
const methodPrefix = "office.1."

// asStored passes records' values through with the text that their writers gave them.
var asStored = jsonv2.JoinOptions(
	jsontext.PreserveRawStrings(true), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsonv2.Deterministic(true),
)

// Generated messages are tagged omitempty, which by default would also drop an optional place that is set and empty.
var keepsEmpty = jsonv1.OmitEmptyWithLegacySemantics(true)

var storedJSON = rpc.Codec{
	Marshal:   func(v any) ([]byte, error) { return jsonv2.Marshal(v, asStored, keepsEmpty) },
	Unmarshal: func(data []byte, v any) error { return jsonv2.Unmarshal(data, v, asStored) },
}

func handlerOf[In, Out any](s *Server, run route.Handler[In, Out]) route.Handler[[]byte, []byte] {
	return rpc.Handler(s.copying.over(storedJSON), run)
}

func callOf[In, Out any](s *Server, op *route.Op[[]byte, []byte]) operation[In, Out] {
	return rpc.Stub[In, Out](s.copying.over(storedJSON), func(ctx context.Context, id replica.ShardID, request []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return op.Call(ctx, id, request)
	})
}

func onReplica[In, Out any](s *Server, name string, read func(*store.Shard, In) (Out, error)) operation[In, Out] {
	return callOf[In, Out](s, route.OnReplica(s.router, methodPrefix+name, handlerOf(s, func(_ context.Context, local *route.Local, in In) (Out, error) {
		return read(local.Shard, in)
	})))
}

func onLeader[In, Out any](s *Server, name string, run route.Handler[In, Out]) operation[In, Out] {
	return callOf[In, Out](s, route.OnLeader(s.router, methodPrefix+name, handlerOf(s, run)))
}

func onceOnLeader[In, Out any](s *Server, name string, run route.Handler[In, Out]) operation[In, Out] {
	op := route.OnLeader(s.router, methodPrefix+name, handlerOf(s, run))
	op.Repeatable = func([]byte) bool { return false }
	return callOf[In, Out](s, op)
}

// epoch names the history that the office reads. A fork sets it back as a restore does, so each begins a new one.
func (s *Server) epoch() uint64 { return s.cluster.Charter().Epoch + s.cluster.Forks() }

func (s *Server) shardsOf(f Filter) []replica.ShardID {
	if f.Region != "" {
		return []replica.ShardID{s.router.ShardOf(f.Region)}
	}
	return s.router.Shards()
}

// One key in sweepEvery, picked by its hash, clears up after the old ones.
const sweepEvery = 32

func (s *Server) decideWrite(ctx context.Context, local *route.Local, w write) (_ written, err error) {
	var receipt *pb.Receipt
	if w.Resolves != nil || w.Reviews != 0 {
		receipt, err = s.decideVerdict(ctx, local, w)
	} else {
		receipt, err = s.commitHere(ctx, local, w.Submission, func(u *decide.Upload) { u.Alone = w.Alone }, w.decide)
	}
	return withholdOver(w.Most, receipt), err
}

// These mark an upload for commitHere.
func alone(u *decide.Upload)    { u.Alone = true }
func promised(u *decide.Upload) { u.Alone, u.Promised = true, true }

func (s *Server) commitHere(ctx context.Context, local *route.Local, submission *pb.Submission, mark func(*decide.Upload), decide decide.Decide) (*pb.Receipt, error) {
	uploads, release, err := s.leader.Decode(ctx, []*pb.Submission{submission})
	if err != nil {
		return nil, err
	}
	defer release()
	uploads[0].Office = true
	mark(uploads[0])
	receipts, err := s.router.Commit(ctx, local, uploads, decide)
	if err != nil {
		return nil, err
	}
	return receipts[0], nil
}

func (w write) decide(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) {
	if w.Reviews != 0 {
		return w.decideReview(b, u)
	}
	writer := store.Writer{Region: u.Upload.Region, Device: u.Device, Number: u.Upload.Writer}
	if w.Resolves != nil {
		if err := w.checkResolution(b.Shard); err != nil {
			return nil, err
		}
	}
	before := b.Entry.Position
	u.Expires = w.Keyed
	receipt, err := b.Upload(u)
	if err != nil || b.Entry.Position == before { // refused, or a repeat
		return receipt, err
	}
	if w.Resolves != nil && len(receipt.Outcomes) == 0 {
		if err := errors.Join(b.DropConflict(writer.Region, *w.Resolves), b.NoteAnswer(w.Verdict, receipt)); err != nil {
			return nil, err
		}
	}
	if !w.Keyed {
		return receipt, nil
	}
	b.Entry.NoteKey(writer, b.Now.UnixMilli())
	if writer.Number%sweepEvery == 0 {
		err = b.Entry.ForgetKeys(b.Ago(decide.KeyLifetime).UnixMilli(), 8*sweepEvery)
	}
	return receipt, err
}

var errNoConflict = wire.Refuse(wire.CodeNotFound, "there is no such conflict for this token; it may have been resolved")
