package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

// A node that catches up fills its disk faster than anything looks at it, and its state machines write only later. So the host counts
// the entries that they have yet to flush, and takes no more than the disk can hold.

const (
	// entryCopies is how often an entry is stored: in the log, and by its state machine.
	entryCopies = 2
	// smallAppend bytes are taken in any case, so that a shard whose disks are all full can still elect a leader.
	smallAppend = 64 << 10
)

type unflushed struct {
	bytes    int64
	flushing bool // to make room
}

// hasRoomFor reports whether the disk can hold an append's entries. If not, their leader sends them again.
func (h *Host) hasRoomFor(m *pb.Message) bool {
	entries := m.GetEntries()
	var size int64
	for _, e := range entries {
		size += int64(len(e.GetData()))
	}
	if h.cfg.Disk == nil || size <= smallAppend {
		return true
	}
	spare, kept := h.cfg.Disk.Space()
	if entries[len(entries)-1].GetIndex() <= m.GetCommit() { // or else every read may be waiting for this node to store it
		spare -= kept
	}
	u := &h.unflushed
	needed := entryCopies * (u.bytes + size)
	// A flush shows what the earlier entries really take. It begins early, so that a disk with room seldom refuses any.
	if needed > spare/2 && spare > 0 && u.bytes > 0 && !u.flushing {
		u.flushing = true
		h.flushMachines(func(map[*raftGroup]entryID) { u.flushing = false })
	}
	return needed <= spare
}

// flushMachines makes the state machines durable, and then tells done, under the lock, how far they had got.
func (h *Host) flushMachines(done func(flushed map[*raftGroup]entryID)) {
	applied, raftGroups := map[*raftGroup]entryID{}, h.ordered
	for _, g := range raftGroups {
		applied[g] = g.applied
	}
	h.wg.Go(func() {
		var flushes errgroup.Group
		for _, g := range raftGroups {
			flushes.Go(g.machine.Flush)
		}
		if err := flushes.Wait(); err != nil {
			h.fail(fmt.Errorf("flush the data store: %w", err))
		}
		if h.cfg.Disk != nil {
			h.cfg.Disk.Remeasure()
		}
		_ = h.locked(func() {
			h.unflushed.bytes = 0
			for _, g := range h.ordered {
				h.unflushed.bytes += g.log.bytesAfter(applied[g].index)
			}
			done(applied)
		})
	})
}

func (l *entryLog) bytesAfter(index uint64) (bytes int64) {
	for i := max(index+1, l.first); i < l.next(); i++ {
		bytes += int64(l.slot(i).size)
	}
	return bytes
}
