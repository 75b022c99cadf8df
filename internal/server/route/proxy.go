package route

import (
	"bufio"
	"context"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

const tablesMethod = "tables"

// peerAnswer is a peer's frames, which pass through this node unread.
type peerAnswer struct {
	stream  io.Closer
	release func()
	frames  *bufio.Reader
	header  pb.TablesHeader
	ctx     context.Context // with the class to send it in
}

// askPeerInTurn is askPeer, but a download waits for a stream. So it is planned twice at most, and its device need not ask again.
func (r *Router) askPeerInTurn(ctx context.Context, node peer.NodeID, call *pb.TablesCall) (*peerAnswer, error) {
	began, memory := clock.Now(), reservationOf(ctx)
	// A busy holder would queue a bulk download, and the device is to be told of that.
	answer, err := r.askPeer(ctx, node, call, r.cluster.Busy(node) > queuesBulk)
	bulk := err == errNoBulkStream
	if !bulk && (err != errNoLargeStream || call.OnlyChanges) {
		return answer, err
	}
	admit, limit := memory.GoBulk, largeStreamWait
	if bulk {
		admit, limit = memory.StartOver, bulkStreamWait
	}
	if admit() != nil {
		return nil, errNoLargeStream
	}
	defer memory.Queue()()
	waiting, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	release := r.streams.await(waiting, node, r.nodesUp(), bulk)
	if release == nil {
		return nil, errNoLargeStream
	}
	call.WaitedMs += uint32(max(clock.Since(began).Milliseconds(), 0))
	return r.askOnStream(ctx, node, call, release, 1)
}

func (r *Router) askPeer(ctx context.Context, node peer.NodeID, call *pb.TablesCall, noBulk bool) (*peerAnswer, error) {
	release, room := r.streams.take(node, r.nodesUp())
	if release == nil {
		return nil, errNoStream
	}
	if noBulk {
		room = min(room, roomForLarge)
	}
	return r.askOnStream(ctx, node, call, release, room)
}

// askOnStream takes only an answer for which that much of the peer's streams is room enough.
func (r *Router) askOnStream(ctx context.Context, node peer.NodeID, call *pb.TablesCall, release func(), room float64) (*peerAnswer, error) {
	call.NoBulk = room < roomForBulk
	request, err := proto.Marshal(call)
	call.NoBulk = false
	if err != nil {
		release()
		return nil, err
	}
	stream, err := r.transport.Stream(ctx, node, tablesMethod, request)
	if err != nil {
		release()
		return nil, err
	}
	a := &peerAnswer{stream: stream, release: release, frames: bufio.NewReader(stream)}
	_, payload, err := wire.ReadFrame(a.frames)
	if err == nil {
		err = proto.Unmarshal(payload, &a.header)
	}
	if snapshots, log := a.Size(); err == nil && room < roomForLarge && snapshots+log > smallAnswer && !exceedsLimit(call, a) {
		err = errNoLargeStream
	}
	if err == nil && a.header.RefusedAsBulk {
		_, _ = a.frames.Peek(1) // finding the stream's end keeps its connection
		err = errNoBulkStream
	}
	if err != nil {
		_ = a.Close()
		return nil, err
	}
	a.ctx = r.Scheduler.With(ctx, priority.Class(a.header.Priority))
	if exceedsLimit(call, a) {
		_, _ = a.frames.Peek(1) // finding the stream's end keeps its connection
	}
	return a, nil
}

func (a *peerAnswer) Close() error {
	defer a.release()
	return a.stream.Close()
}

func (a *peerAnswer) Next() []*pb.TableRequest { return a.header.Next }

func (a *peerAnswer) Size() (snapshots, log uint64) { return a.header.SnapshotBytes, a.header.LogBytes }

func (a *peerAnswer) Refused() []*pb.TableEnd { return a.header.Refused }

func (a *peerAnswer) Write(w *bufio.Writer) error {
	return sendInSlices(a.ctx, w, func(w *bufio.Writer) error {
		_, err := w.ReadFrom(a.frames)
		return err
	})
}

func exceedsLimit(call *pb.TablesCall, answer Answer) bool {
	snapshots, log := answer.Size()
	return call.Limit != 0 && snapshots+log > call.Limit
}

func (r *Router) serveTablesToPeer(ctx context.Context, _ peer.NodeID, request []byte, w io.Writer) error {
	call, err := decode[*pb.TablesCall](request)
	if err != nil {
		return err
	}
	if err := r.catchUp(ctx, replica.ShardID(call.Shard), call.Applied); err != nil {
		return err
	}
	ticket := r.budgets.ForPeer(call.OnlyChanges)
	defer ticket.Close()
	memory := ticket.Reservation()
	defer memory.Release()
	answer, etag, erased, err := r.planWithETag(withReservation(ctx, memory), call)
	if err == errNoBulkStream {
		frame, _ := wire.AppendFrame(nil, wire.Hello, &pb.TablesHeader{RefusedAsBulk: true}) // only bad text fails
		peer.Ending(w)
		_, err = w.Write(frame)
		return err
	}
	if err != nil {
		return err
	}
	if call.MustResume && answer.abandoned > worthResuming {
		return errElsewhere
	}
	out := wire.BorrowWriter(w)
	defer wire.ReturnWriter(out)
	header := &pb.TablesHeader{Refused: answer.Refused(), Etag: etag, Erased: erased, Priority: uint32(priority.Of(answer.ctx))}
	header.SnapshotBytes, header.LogBytes = answer.Size()
	if call.Live {
		header.Next = answer.Next()
	}
	if err := wire.WriteFrame(out, wire.Hello, header); err != nil {
		return err
	}
	if !exceedsLimit(call, answer) {
		if err := answer.Write(out); err != nil {
			return err
		}
	}
	peer.Ending(w)
	return out.Flush()
}

// catchUp makes this node's replica reach a Raft index, or pass a barrier if that is 0.
func (r *Router) catchUp(ctx context.Context, id replica.ShardID, applied uint64) error {
	if applied == 0 {
		return r.barrier(ctx, id)
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return r.host.WaitApplied(ctx, id, applied)
}
