package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// largestUpdates bounds the snapshots and log that are planned together. A device's own share of them has to fit its queue, or else
// it is streamed at the device's pace.
const largestUpdates = 256 << 10

// largestStandpoints does the same for the requests, of which one may have megabytes of needs.
const largestStandpoints = 64 << 10

var errTooMuchToShare = errors.New("the changes are too large to be kept in memory")

// An update brings a table from one standpoint to the next. It is the same for every device, but for the table's number.
type update struct {
	from, next standpoint
	payload    []byte // TableStart's message without the number, and then the frames up to TableEnd; empty if nothing has changed
	start      int    // the size of that message
}

// appendTo frames the update for the table with this number, which is the first field of both its start and its end.
func (u *update) appendTo(frames []byte, table uint32) []byte {
	number := make([]byte, 0, 1+binary.MaxVarintLen32)
	if table != 0 {
		number = protowire.AppendVarint(protowire.AppendTag(number, 1, protowire.VarintType), uint64(table))
	}
	frames = binary.AppendUvarint(append(frames, byte(wire.TableStart)), uint64(len(number)+u.start))
	frames = append(append(frames, number...), u.payload...)
	return protowire.AppendBytes(append(frames, byte(wire.TableEnd)), number)
}

// planTables plans tables of one shard and dialect, as of a Raft index or later; 0 asks for a barrier.
// A table that is refused has a nil update. They keep what is set aside in memory.
func (g *Gateway) planTables(ctx context.Context, shard replica.ShardID, applied uint64, from []standpoint, memory *admission.Reservation) ([]*update, error) {
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	d := from[0].dialect
	call := &pb.TablesCall{Shard: uint32(shard), HeadsOnly: d.headsOnly, OnlyChanges: true, Live: true, Encoding: d.encoding(), Applied: applied, Limit: largestUpdates}
	size := 0
	for i, s := range from {
		size += s.size()
		if size > largestStandpoints && i > 0 { // a lone one would be dismissed, and come back due, without end
			return nil, errTooMuchToShare
		}
		call.Tables, call.Numbers = append(call.Tables, s.request()), append(call.Numbers, uint32(i))
	}
	current := applied != 0 && g.host.Holds(shard) && g.host.WaitApplied(ctx, shard, applied) == nil
	answer, err := g.router.Tables(ctx, call, current, memory)
	if err != nil {
		return nil, err
	}
	defer answer.Close() //nolint:errcheck // it has only been read
	snapshots, log := answer.Size()
	if snapshots+log > call.Limit || memory.Take(int64(snapshots+log)) != nil {
		return nil, errTooMuchToShare
	}
	var frames bytes.Buffer
	frames.Grow(int(snapshots+log) + 256*len(from))
	w := wire.BorrowWriter(&frames)
	defer wire.ReturnWriter(w)
	if err := cmp.Or(answer.Write(w), w.Flush()); err != nil {
		return nil, err
	}
	updates, err := readUpdates(d, answer.Next(), frames.Bytes())
	if err != nil {
		return nil, err
	}
	for i, u := range updates {
		u.from = from[i]
	}
	for _, end := range answer.Refused() {
		updates[end.Table] = nil
	}
	return updates, nil
}

// planUnions asks what the groups of some unions of one shard and dialect have gained. It returns the answers for the first few.
func (g *Gateway) planUnions(ctx context.Context, shard replica.ShardID, applied uint64, unions []*union) ([]*pb.TableUpdate, error) {
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	d := unions[0].members[0].at.dialect
	call := &pb.UpdatesCall{Shard: uint32(shard), HeadsOnly: d.headsOnly, Encoding: d.encoding(), Applied: applied, Limit: largestUpdates}
	for i, size := 0, 0; i < len(unions) && size < largestStandpoints; i++ {
		call.Tables, size = append(call.Tables, unions[i].held()), size+unions[i].size()
	}
	updates, err := g.changes.Updates(ctx, call)
	return updates.GetTables(), err
}
