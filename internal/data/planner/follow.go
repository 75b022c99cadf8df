package planner

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// ErrOverLimit says that a table's changes are more bytes than the caller takes.
var ErrOverLimit = errors.New("the changes are too large to be kept in memory")

// frameBytes is about what a Part frame takes.
const frameBytes = 32

// Follow returns the parts that bring some groups to their heads, and how many bytes of snapshots and log those have.
// They are the parts that New would plan. But it looks at no needs, and keeps the parts separate, so that one call serves all the
// live devices that hold any of the groups. A device with a group that has closed needs New. request is held's, decoded.
func Follow(ctx context.Context, shard *store.Shard, request *pb.TableRequest, held *pb.HeldGroups, limit uint64, options Options) (update *pb.TableUpdate, size uint64, err error) {
	p, err := newPlan(ctx, shard, request, options, func(p *Plan) error {
		update = new(pb.TableUpdate)
		return p.follow(held, update)
	})
	if err != nil || p.Empty() {
		return update, 0, err
	}
	snapshots, log := p.Size()
	size = snapshots + log
	if size > limit {
		return nil, 0, ErrOverLimit
	}
	if err := p.memory().take(int64(size)); err != nil {
		return nil, 0, err
	}
	return update, size, p.fill(update, held, size)
}

// follow plans a part for each group that has changed, and lists those in the update.
func (p *Plan) follow(held *pb.HeldGroups, update *pb.TableUpdate) (err error) {
	var changed []*pb.GroupUpdate
	group := func(index uint32) *store.Group { return p.table.Group(record.GroupID(held.Groups[index])) }
	for i := range uint32(len(held.Groups)) {
		switch g, version := group(i), record.Version(held.Versions[i]); {
		case g == nil || g.Closed():
			update.Closed = append(update.Closed, i)
		case version < g.Start || version > g.Version:
			return errNeverHad(p.table, held.Groups[i], held.Versions[i])
		case version < g.Version:
			changed = append(changed, &pb.GroupUpdate{Index: i, Version: uint64(g.Version)})
		}
	}
	if len(changed) == 0 {
		return nil
	}
	slices.SortFunc(changed, func(a, b *pb.GroupUpdate) int { return cmp.Compare(group(a.Index).Range.Low, group(b.Index).Range.Low) })
	update.Changed, p.units, p.blank = changed, make([]unit, 0, len(changed)), make([]part, len(changed))
	for _, c := range changed {
		if err := p.planAlone(group(c.Index), &start{version: record.Version(held.Versions[c.Index])}); err != nil {
			return err
		}
	}
	p.successors, err = p.shard.SuccessorsFor(p.request, p.position, clock.Now())
	return err
}

// fill writes the planned parts into an update, with all that goes with them.
func (p *Plan) fill(update *pb.TableUpdate, held *pb.HeldGroups, size uint64) (err error) {
	update.Digests = make([]uint64, len(held.Groups))
	for i, id := range held.Groups {
		if g := p.table.Group(record.GroupID(id)); g != nil {
			update.Digests[i] = g.Digest
		}
	}
	update.Start, err = proto.Marshal(p.tableStart())
	if err != nil {
		return err
	}
	next := p.nextWithoutCursors()
	slices.Sort(next.Models)
	if !slices.Equal(next.Models, p.request.Models) || next.SuccessorsAfter != p.request.SuccessorsAfter {
		update.Next, err = proto.Marshal(next)
		if err != nil {
			return err
		}
	}
	parts := bytes.NewBuffer(make([]byte, 0, int(size)+frameBytes*len(p.units)))
	w := wire.BorrowWriter(parts)
	defer wire.ReturnWriter(w)
	var frame pb.Part
	for i, u := range p.units {
		before, part := parts.Len(), u.parts[0]
		part.describe(&frame)
		if err := cmp.Or(p.writePart(w, part, &frame), w.Flush()); err != nil {
			return err
		}
		update.Changed[i].Part, update.Changed[i].Size = parts.Bytes()[before:], part.size()
	}
	p.shard.Metrics().ServedBytes.Add(float64(size))
	return nil
}
