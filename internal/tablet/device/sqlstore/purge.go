package sqlstore

import (
	"errors"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/versions"
	"github.com/grouplog/grouplog/proto/pb"
)

// discard deletes, ahead of a commit and in small transactions, the bulk of what that commit drops. One transaction would need
// as much free space as it frees. The groups are first marked for repair, so that a crash midway leaves none that passes for whole.
func (s *Store) discard(c *device.Commit) error {
	table := c.Table.Name
	if err := s.discardDeparted(c); err != nil || len(c.Unstage) == 0 && len(c.Drop) == 0 {
		return err
	}
	err := s.write(lazy, func(t *tx) {
		for _, group := range c.Unstage {
			t.exec("DELETE FROM stages WHERE "+ofStage, table, group)
		}
		for _, keys := range c.Drop {
			t.noteRange(table, keys, versions.Forgotten)
		}
		for _, g := range c.Remove {
			if slices.ContainsFunc(c.Drop, g.Range.Overlaps) {
				g.Repair = true
				t.saveGroup(table, g)
			}
		}
	})
	if err == nil {
		const unstaged = "region = ?1 AND type = ?2 AND number NOT IN (SELECT number FROM stages WHERE region = ?1 AND type = ?2)"
		err = s.deleteInBatches(c, "staged", "length(content)", unstaged, table)
	}
	for i := 0; i < len(c.Drop) && err == nil; i++ {
		err = s.deleteInBatches(c, "stored", "length(body)", inRange+" AND layer = 0 AND NOT tangled", table, c.Drop[i])
	}
	return err
}

func (t *tx) saveGroup(table record.Table, g device.Group) {
	t.exec("REPLACE INTO groups VALUES (?, ?, ?, ?, ?)", table, g.Range, asJSON{storedGroup{g, g.Range.High == aboveAll}})
}

// purge removes what is left of a table whose copy is gone. Unsaved edits and problems stay, since the app has yet to deal with them.
// Saved edits stay for a restore, without their values if their author has lost access to the table.
func (t *tx) purge(c *device.Commit, dirty ids) {
	table := c.Table.Name
	t.touch(table)
	maps.Copy(dirty, t.tangled(table, record.Range{}))
	t.exec("DELETE FROM dictionaries WHERE region = ? AND type = ?", table)
	if c.Denied {
		for id := range t.departed(table) {
			t.forgetDeparted(device.RecordName{Table: table, ID: id})
		}
		t.voidSaved(table, c.EscrowKey)
		t.endCreations(table)
	}
	t.refresh(table, dirty)
}

// voidSaved leaves of the user's saved edits to a table only the names of their records, and the rest in escrow. If a restored cluster lacks one,
// its call fails whole, the app hears of it, and the office is handed it. The table's other edits lose their bases, which hold its values.
func (t *tx) voidSaved(table record.Table, escrowKey []byte) {
	sights := t.sightsIn(0) // escrow is opened only in a later epoch
	for _, e := range t.edits("region = ? AND type = ?", table) {
		if !e.saved {
			t.freeze(e)
			continue
		}
		t.settle(e)
		if e.author == t.user && e.Op != opLost {
			sights.tell(e.Edit)
			t.void(e, escrow(e, escrowKey))
		}
	}
}

// escrow returns nil without a sound key. The values have to go all the same.
func escrow(e *editRow, key []byte) []byte {
	kept := proto.CloneOf(e.Edit.Edit)
	if kept.Followed != nil { // it is listed where it has applied, and its positions are of other regions
		kept.SeenAt, kept.Followed = 0, nil
	}
	sealed, _ := wire.Escrow(key, e.Region, kept)
	return sealed
}

// handInEscrowed is for edits that have just become problems. The later calls to their records follow them to the office:
// if those applied first, the review would undo them.
func (v *verdicts) handInEscrowed(rows []*editRow) {
	var last int64
	handed := map[int64]bool{}
	for _, e := range rows {
		if len(e.Escrow) == 0 || e.call == last {
			continue
		}
		last = e.call
		if whole := v.handInsOf(slices.Concat(failedCalls(v.problemsWhere("call = ?", e.call))...)); len(whole) == 1 {
			whole[0].List.Calls[0].Reason = record.CodeLostByRestore
			v.exec("DELETE FROM hand_ins WHERE call = ?", e.call) // retainListed has left these edits out
			handed[e.call] = v.keepHandIn(whole[0], false)
		}
	}
	for _, e := range rows {
		if !handed[e.call] {
			continue
		}
		v.reviewed[[2]string{e.Type, e.Id}] = true
		if !e.decides && e.Op != opArrival { // remove has seen to the others
			v.block(e, false)
		}
	}
}

// voided is the outcome of such an edit.
var voided = &pb.Outcome{Rejection: &pb.Error{
	Code: record.CodeForbidden, Message: "a restore has lost this edit, and its values were taken from this device when its author lost access to the table: the office may have them for review",
}}

// forgetDeleted takes deleted and overwritten values out of the write-ahead log. If a query is in the way, its end does that.
func (s *Store) forgetDeleted() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queries.holdDeleted.Store(true) // first, since that query may end meanwhile
	if err := s.tryEmptyLog(); !errors.Is(err, sqlite3.BUSY) {
		s.queries.holdDeleted.Store(false)
	}
}

// afterReading does not make the reader wait for a commit.
func (s *Store) afterReading() {
	if s.queries.holdDeleted.CompareAndSwap(true, false) {
		go s.forgetDeleted()
	}
}
