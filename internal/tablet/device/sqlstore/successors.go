package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A record may have taken the id of a deleted one. If a restore brings that one back, only the store can say that its edits
// are not for it. So it keeps what downloads tell of such successors; see store.StrangerByRestore.

type successor struct {
	Epoch, Position, FreedAt uint64
	IDSum                    uint32
	// Any stands for those that the store has missed or forgotten. After Position and up to FreedAt, any id may have passed on.
	Any bool `json:",omitempty"`
}

// mostSuccessors bounds those that are kept of a table.
const mostSuccessors = 2 * wire.MaxSuccessors

func successorsSetting(table record.Table) string {
	return "successors in " + table.Region + "/" + table.Type
}

func (t *tx) successors(table record.Table) (all []successor) {
	t.setting(successorsSetting(table), &all)
	return all
}

// lastSuccessor returns TableRequest.successors_after.
func (t *tx) lastSuccessor(table record.Table) uint64 {
	all := t.successors(table)
	if n := len(all); n > 0 && all[n-1].Epoch == t.epoch() {
		return all[n-1].Position
	}
	return 0
}

// successions says when a table's ids have last passed on in this epoch.
type successions struct {
	bySum map[uint32]record.Position
	any   record.Position
}

func (t *tx) successions(table record.Table) (s successions) {
	all := t.successors(table)
	if len(all) == 0 {
		return s
	}
	s.bySum = map[uint32]record.Position{}
	for epoch := t.epoch(); len(all) > 0; all = all[1:] {
		if each := all[0]; each.Epoch == epoch && each.Any {
			s.any = record.Position(each.FreedAt)
		} else if each.Epoch == epoch {
			s.bySum[each.IDSum] = record.Position(each.Position)
		}
	}
	return s
}

func (s successions) names(id string) bool { return s.bySum != nil && s.bySum[wire.IDSum(id)] != 0 }

// NoteSuccessors implements device.Store.
func (s *Store) NoteSuccessors(table record.Table, news []*pb.Successor) error {
	return s.write(lazy, func(t *tx) {
		all, last, epoch := t.successors(table), t.lastSuccessor(table), t.epoch()
		// A full list may have lost its start. The server leaves out those that have come since it planned the reply.
		if len(news) > wire.MaxSuccessors*3/4 && news[0].Position > last {
			all = append(all, successor{Epoch: epoch, Position: last, FreedAt: news[0].Position, Any: true})
		}
		for _, each := range news {
			if each.Position > last {
				all = append(all, successor{Epoch: epoch, Position: each.Position, FreedAt: each.FreedAt, IDSum: each.IdSum})
			}
		}
		t.saveSetting(successorsSetting(table), bounded(all))
	})
}

// bounded returns the latest successors, behind one for each epoch that stands for the others.
func bounded(all []successor) (kept []successor) {
	first := max(len(all)-mostSuccessors, 0)
	for i, each := range all[:first] {
		if i == first-1 || all[i+1].Epoch != each.Epoch {
			kept = append(kept, successor{Epoch: each.Epoch, FreedAt: max(each.Position, each.FreedAt), Any: true})
		}
	}
	return append(kept, all[first:]...)
}

// sights completes what edits say of where their records were seen, as they are about to leave the store.
type sights struct {
	*tx
	present uint64 // the epoch, which they leave out
	known   map[record.Table][]successor
}

func (t *tx) sightsIn(epoch uint64) sights { return sights{t, epoch, map[record.Table][]successor{}} }

func (s sights) tell(e Edit) {
	if e.SeenIn == s.present || e.SeenIn == 0 {
		e.SeenIn = 0
		return
	}
	e.Region = cmp.Or(e.Followed.GetOrigin(), e.Region)
	all, loaded := s.known[e.table()]
	if !loaded {
		all = s.successors(e.table())
		s.known[e.table()] = all
	}
	sum := wire.IDSum(e.Id)
	for _, each := range slices.Backward(all) {
		if (each.Any || each.IDSum == sum) && each.Epoch == e.SeenIn && each.Position <= e.SeenAt {
			e.FreedAt = each.FreedAt
			return
		}
	}
}
