package sqlstore

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file chooses the hand-ins that go next. One may overtake another, such as an absent user's, since the office needs its values.
// It then names that one, and the server keeps their reviews in order.
//
// A call in escrow has no other copy, so it stays if the office's list has no room. Its device_ms then says when it was last tried.

const (
	// handInsAtOnce bounds the calls that are read for one request.
	handInsAtOnce = 256
	// largeRetry is how often a large call that has found no room is sent again, unless its table is back.
	largeRetry = 24 * time.Hour
)

// vacatedByCall, with a call's number after it, selects the uploads in which a restored cluster may have applied that call.
const vacatedByCall = "SELECT 1 FROM vacated v CROSS JOIN uploads u ON u.number = v.upload WHERE v.number = "

// HandIns implements device.Store.
func (s *Store) HandIns(erasing bool, wanted func(device.HandIn) bool) (handIns []device.HandIn, err error) {
	err = s.read(func(t *tx) {
		handIns = t.dueHandIns(erasing, wanted)
		if erasing {
			waits := func(h device.HandIn) bool { return !wanted(h) || t.awaitsReceipt(h) }
			handIns = append(handIns, slices.DeleteFunc(t.erasedWork(), waits)...)
		}
		sights := t.sightsIn(t.epoch())
		for _, h := range handIns {
			for _, e := range h.List.Edits {
				sights.tell(Edit{h.Region, e})
			}
		}
	})
	return handIns, err
}

// PostponeHandIn implements device.Store.
func (s *Store) PostponeHandIn(call int64) error {
	return s.writeSparing(lazy, func(t *tx) {
		t.exec("UPDATE hand_ins SET device_ms = ? WHERE call = ? AND retained = 0", time.Now().UnixMilli(), call)
	})
}

func (t *tx) awaitsReceipt(h device.HandIn) bool {
	return t.number(vacatedByCall+"? AND NOT u.retained", h.Call) == 1
}

func (t *tx) dueHandIns(erasing bool, wanted func(device.HandIn) bool) (due []device.HandIn) {
	slow, tried, offered := slowHandIns{}, map[roomTrial]bool{}, sync.OnceValue(t.offeredEdits)
	for r := range t.rows("SELECT call, author, region, edits, device_ms FROM hand_ins WHERE retained = 0 AND server_ms IS NULL ORDER BY call") {
		h := device.HandIn{ChainID: device.ChainID{Author: r.ColumnText(1), Region: r.ColumnText(2)}, Call: r.ColumnInt64(0), List: new(pb.EditList), LeftOut: !r.null(4)}
		goes := wanted(h)
		if len(due) == handInsAtOnce || goes && t.awaitsReceipt(h) { // the later calls wait too, so that the list has them in order
			break
		}
		if decode(r.ColumnRawBlob(3), h.List) != nil || len(h.List.Calls) == 0 || len(h.List.Edits) == 0 {
			h.List.Reset() // it is damaged, so the server's refusal ends it
		} else if h.LeftOut && !erasing {
			goes = t.triesForRoom(h, time.UnixMilli(r.ColumnInt64(4)), tried) && goes
		}
		if goes {
			overtaken, waits := t.escrowBefore(h, offered(), wanted)
			h.After, goes = slow.before(h, overtaken), !waits
		}
		if goes {
			due = append(due, h)
		}
		if !goes || h.HasEscrow() || proto.Size(h.List) > device.LargeCall {
			slow.note(h)
		}
	}
	return due
}

// offeredEdits returns, by type and id, the numbers of the edits that an earlier epoch has saved and this one has yet to answer.
func (t *tx) offeredEdits() map[[2]string][]int64 {
	offered := map[[2]string][]int64{}
	for r := range t.rows("SELECT type, id, number FROM edits WHERE " + amongUndecided + " AND " + hasOldReceipt) {
		id := [2]string{r.ColumnText(0), r.ColumnText(1)}
		offered[id] = append(offered[id], r.ColumnInt64(2))
	}
	return offered
}

// escrowBefore finds a hand-in's earlier calls in escrow, which become hand-ins only once they are answered. It waits for those that the run
// can settle, since one that the backup holds is never listed. It overtakes those of absent users that are known to be lost.
func (t *tx) escrowBefore(h device.HandIn, offered map[[2]string][]int64, wanted func(device.HandIn) bool) (overtaken []uint64, waits bool) {
	var numbers []int64
	for _, e := range h.List.Edits {
		numbers = append(numbers, offered[[2]string{e.Type, e.Id}]...)
	}
	if len(numbers) == 0 {
		return nil, false
	}
	for _, e := range t.edits("number IN (SELECT value FROM json_each(?)) AND call < ?", asJSON{numbers}, h.Call) {
		if len(e.Escrow) == 0 {
			continue
		}
		if e.saved || wanted(device.HandIn{ChainID: device.ChainID{Author: e.author, Region: e.Region}, Call: e.call}) {
			return nil, true
		}
		if e.Region == h.Region { // another shard knows none of its ids
			overtaken = withID(overtaken, e.nonce-uint64(e.number-e.call))
		}
	}
	return overtaken, false
}

// roomTrial names the left-out calls for which the first one finds out whether there is room now.
type roomTrial struct {
	author string
	table  record.Table
}

func (t *tx) triesForRoom(h device.HandIn, last time.Time, tried map[roomTrial]bool) bool {
	trial := roomTrial{h.Author, Edit{h.Region, h.List.Edits[0]}.table()}
	rests := proto.Size(h.List) > device.LargeCall && len(t.groups[trial.table]) == 0 && time.Since(last).Abs() < largeRetry
	if rests || tried[trial] {
		return false
	}
	tried[trial] = true
	return true
}

// slowHandIns has, by record, the ids of the calls that later ones may overtake.
type slowHandIns map[device.RecordName][]uint64

func (s slowHandIns) note(h device.HandIn) {
	for _, e := range h.List.Edits {
		name := Edit{h.Region, e}.name()
		s[name] = withID(s[name], h.List.Calls[0].Id)
	}
}

func (s slowHandIns) before(h device.HandIn, ids []uint64) []uint64 {
	for _, e := range h.List.Edits {
		for _, id := range s[Edit{h.Region, e}.name()] {
			ids = withID(ids, id)
		}
	}
	return ids
}

// withID keeps, of too many, the first ones, among which is any create, and the latest.
func withID(ids []uint64, id uint64) []uint64 {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids[:min(len(ids), wire.MaxReviewAfter-1)], id)
}
