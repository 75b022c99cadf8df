package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

// Entries can fill a disk faster than anything looks at it, and the state machines write only later. So the host counts the entries
// that they have yet to flush, and takes no more than the disk can hold, whether it leads or follows. Every write passes here,
// with its true size.

const (
	// entryCopies is how often an entry is stored: in the log, and by its state machine.
	entryCopies = 2
	// smallAppend bytes are taken in any case, so that a shard whose disks are all full can still elect a leader, and trim its log.
	smallAppend = 64 << 10
)

type unflushed struct {
	bytes    int64
	flushing bool // to make room
}

// hasRoomFor reports whether the disk can hold an append's entries. If not, their leader sends them again.
func (h *Host) hasRoomFor(m *pb.Message) bool {
	var size int64
	var last uint64
	for _, e := range m.GetEntries() {
		size, last = size+int64(len(e.GetData())), e.GetIndex()
	}
	return h.hasRoom(size, last > m.GetCommit()) // every read may be waiting for this node to store an entry that is not committed
}

// hasRoom reports whether the disk can hold so many more bytes of entries. Only urgent ones may take the space that it keeps.
func (h *Host) hasRoom(size int64, urgent bool) bool {
	if h.cfg.Disk == nil || size == 0 {
		return true
	}
	spare, kept := h.cfg.Disk.Space()
	if !urgent {
		spare -= kept
	}
	u := &h.unflushed
	needed := entryCopies * (u.bytes + size)
	// A flush shows what the earlier entries really take. It begins early, so that a disk with room seldom refuses any.
	if needed > spare/2 && spare > 0 && u.bytes > 0 && max(u.bytes, size) > smallAppend && !u.flushing {
		u.flushing = true
		h.flushMachines(func(map[*raftGroup]entryID) { u.flushing = false })
	}
	return needed <= spare || size <= smallAppend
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
