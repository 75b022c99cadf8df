package route

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

// A stream takes a connection of its own. When a crowd comes, the idle ones run out, and each further request would cost both nodes a
// handshake. So an answer that may be short is first asked for in a call, on the connection that all calls share.

const shortTablesMethod = "short-tables"

// shortAnswer is what a reconnect's tables of one shard nearly always fit. Raft's frames wait for a millisecond behind it on a gigabit link.
const shortAnswer = 128 << 10

// mayBeShort reports whether the device only catches up. A live reply's own round is nearly always for a large change.
func mayBeShort(call *pb.TablesCall) bool {
	downloads := func(t *pb.TableRequest) bool { return len(t.Cursors) == 0 && !call.HeadsOnly || len(t.Staged) > 0 }
	return !call.OnlyChanges && !slices.ContainsFunc(call.Tables, downloads)
}

// askPeerInOneCall returns nil, and no error, if the answer takes a stream.
func (r *Router) askPeerInOneCall(ctx context.Context, node peer.NodeID, call *pb.TablesCall) (*peerAnswer, error) {
	if !mayBeShort(call) || !r.cluster.AtLeast(7) {
		return nil, nil
	}
	request, err := proto.Marshal(call)
	if err != nil {
		return nil, err
	}
	reply, err := r.transport.Call(ctx, node, shortTablesMethod, request)
	if err != nil || len(reply) == 0 {
		return nil, err
	}
	a := &peerAnswer{stream: io.NopCloser(nil), release: func() {}, frames: bufio.NewReaderSize(bytes.NewReader(reply), 16)}
	a.ctx = r.Scheduler.With(ctx, priority.Interactive)
	_, payload, err := wire.ReadFrame(a.frames)
	if err == nil {
		err = proto.Unmarshal(payload, &a.header)
	}
	if err != nil || reservationOf(ctx).Take(int64(len(reply))) != nil {
		return nil, err
	}
	return a, nil
}

// serveTablesInOneCall answers with no bytes unless it can send every table at once.
func (r *Router) serveTablesInOneCall(ctx context.Context, _ peer.NodeID, request []byte) ([]byte, error) {
	call, err := decode[*pb.TablesCall](request)
	if err != nil {
		return nil, err
	}
	if err := r.catchUp(ctx, replica.ShardID(call.Shard), call.Applied); err != nil {
		return nil, err
	}
	ticket := r.budgets.ForPeer(false)
	defer ticket.Close()
	memory := ticket.Reservation()
	defer memory.Release()
	call.Limit, call.NoBulk = shortAnswer, true
	answer, err := r.plan(withReservation(ctx, memory), call)
	if err == errElsewhere {
		return nil, err
	}
	if err != nil || exceedsLimit(call, answer) || len(answer.Refused()) > 0 {
		return nil, nil //nolint:nilerr // the stream will meet it again
	}
	header := new(pb.TablesHeader)
	header.SnapshotBytes, header.LogBytes = answer.Size()
	if call.Live {
		header.Next = answer.Next()
	}
	var reply bytes.Buffer
	w := wire.BorrowWriter(&reply)
	defer wire.ReturnWriter(w)
	err = cmp.Or(wire.WriteFrame(w, wire.Hello, header), answer.Write(w), w.Flush())
	return reply.Bytes(), err
}
