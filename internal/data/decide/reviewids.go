package decide

import (
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/proto/pb"
)

// The office may still hold the ids of conflicts and listed calls that a restore has lost. So a restored cluster gives out other ones.

const (
	numbersPerEpoch = 1000    // an epoch is a time in milliseconds
	maxFirstNumber  = 1 << 62 // whatever epoch the operator has chosen
)

func (b *Batch) conflictID(edit int, c *pb.Conflict) store.ConflictID {
	id := store.ConflictID{Position: b.Entry.Position, Number: conflictNumber(edit, c)}
	if b.leader.restored() {
		id.Epoch = b.leader.Epoch()
	}
	return id
}

// numberItem takes the list's next number.
func (b *Batch) numberItem() {
	totals := b.refused.totals
	if b.leader.restored() {
		totals.Last = max(totals.Last, b.leader.Epoch()*numbersPerEpoch%maxFirstNumber)
	}
	totals.Last++
}
