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
}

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

// NoteSuccessors implements device.Store.
func (s *Store) NoteSuccessors(table record.Table, news []*pb.Successor) error {
	return s.write(lazy, func(t *tx) {
		all, last, epoch := t.successors(table), t.lastSuccessor(table), t.epoch()
		for _, each := range news {
			if each.Position > last {
				all = append(all, successor{epoch, each.Position, each.FreedAt, each.IdSum})
			}
		}
		t.saveSetting(successorsSetting(table), all[max(len(all)-2*wire.MaxSuccessors, 0):])
	})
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
		if each.IDSum == sum && each.Epoch == e.SeenIn && each.Position <= e.SeenAt {
			e.FreedAt = each.FreedAt
			return
		}
	}
}
