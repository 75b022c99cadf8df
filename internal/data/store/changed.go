package store

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// keptChanges covers some seconds of a storm, and so a change of leader.
const keptChanges = 512

// recentChanges names the tables that the latest entries changed. It goes by Raft index, so any replica can take over from another.
type recentChanges struct {
	after uint64 // it has all since this index
	list  []tableChange
	next  chan struct{} // nil unless someone waits
}

type tableChange struct {
	index uint64
	table record.Table
}

func (c *recentChanges) add(index uint64, table record.Table) {
	if len(c.list) == 2*keptChanges {
		c.after = c.list[keptChanges-1].index
		c.list = slices.Delete(c.list, 0, keptChanges)
	}
	c.list = append(c.list, tableChange{index, table})
	c.wake()
}

// restart forgets all up to an index.
func (c *recentChanges) restart(index uint64) {
	c.after, c.list = index, nil
	c.wake()
}

func (c *recentChanges) wake() {
	if c.next != nil {
		close(c.next)
		c.next = nil
	}
}

// Changed says which tables' groups the entries up to Applied have changed.
type Changed struct {
	Applied uint64
	Tables  []record.Table // may repeat
	Unknown bool           // any may have
}

// ChangedSince tells of the entries after an index. next is closed at the next change, or when the replica is replaced or destroyed.
func (s *Shard) ChangedSince(index uint64) (_ Changed, next <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.changes
	if c.next == nil {
		c.next = make(chan struct{})
	}
	changed := Changed{Applied: s.applied, Unknown: index < c.after || index > s.applied}
	for _, change := range slices.Backward(c.list) {
		if changed.Unknown || change.index <= index {
			break
		}
		changed.Tables = append(changed.Tables, change.table)
	}
	return changed, c.next
}
