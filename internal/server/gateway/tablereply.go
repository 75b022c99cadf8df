package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tableReply is what the planner has answered for one standpoint.
type tableReply struct {
	next   standpoint
	start  []byte // TableStart's message, but for its number and the two fields below; nil if nothing has changed
	digest *uint32
	bytes  uint64
	frames []byte // from there up to TableEnd
	heads  []head // of the groups that the device then holds, in their order; nil if their digests are not known
}

// A head is where a group stands after a reply.
type head struct {
	group, version, digest uint64
	part                   []byte // its frame and bytes, if it has one that commits by itself
	bytes                  uint64 // of its snapshot and log
	offset                 int    // of the part, among the frames
}

// whole returns the update for the standpoint that the reply was planned for.
func (r *tableReply) whole(from standpoint) *update {
	u := &update{from: from, next: r.next}
	if r.start != nil {
		u.payload = append(make([]byte, 0, len(r.start)+16+len(r.frames)), r.start...)
		u.finishStart(r.bytes, *cmp.Or(r.digest, new(uint32)), r.digest != nil)
		u.payload = append(u.payload, r.frames...)
	}
	return u
}

// readReplies takes an answer apart, given the request that follows for each table.
func readReplies(d dialect, following []*pb.TableRequest, frames []byte) ([]*tableReply, error) {
	replies := make([]*tableReply, len(following))
	for i, next := range following {
		replies[i] = &tableReply{next: d.at(next), heads: make([]head, len(next.Cursors))}
		for j, c := range sortedCursors(next) {
			replies[i].heads[j] = head{group: c.Group, version: c.Version, digest: c.Digest}
		}
	}
	return replies, fillReplies(replies, frames)
}

// fillReplies gives each table among the frames to the reply with its number.
func fillReplies(replies []*tableReply, frames []byte) error {
	rest := bytes.NewReader(frames)
	in := bufio.NewReaderSize(rest, 64)
	offset := func() int { return len(frames) - rest.Len() - in.Buffered() }
	var open *tableReply
	var part pb.Part
	for parts := 0; offset() < len(frames); {
		before := offset()
		kind, payload, err := wire.ReadFrame(in)
		switch {
		case err != nil:
		case kind == wire.TableStart:
			var start pb.TableStart
			if err := proto.Unmarshal(payload, &start); err != nil {
				return err
			}
			open, parts = replies[start.Table], offset()
			open.digest, open.bytes = start.Digest, start.EstimatedBytes
			start.Table, start.Digest, start.EstimatedBytes = 0, nil, 0
			open.start, err = proto.MarshalOptions{}.MarshalAppend([]byte{}, &start)
		case kind == wire.Part:
			if err := proto.Unmarshal(payload, &part); err != nil {
				return err
			}
			size := part.Snapshot.GetSize() - part.Snapshot.GetOffset() + part.LogSize
			_, err = in.Discard(int(size))
			if h := open.head(part.Group); h != nil && !part.Waits && part.Range == nil {
				h.part, h.bytes, h.offset, h.digest = frames[before:offset()], size, before, part.Digest
			}
		case kind == wire.TableEnd && open != nil:
			open.frames = frames[parts:before]
			open.checkDigests()
			open = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// head returns nil if the device does not hold the group after the reply.
func (r *tableReply) head(group uint64) *head {
	if i, found := slices.BinarySearchFunc(r.heads, group, func(h head, group uint64) int { return cmp.Compare(h.group, group) }); found {
		return &r.heads[i]
	}
	return nil
}

// checkDigests forgets the heads unless they add up. A node of 0.6.0 names no digests, and a wrong sum would tell a device of a fork.
func (r *tableReply) checkDigests() {
	var sum uint64
	for _, h := range r.heads {
		sum += h.digest
	}
	if r.digest != nil && *r.digest != uint32(sum) {
		r.heads = nil
	}
}
