package sqlstore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// handInsAtOnce bounds the calls that are read for one request.
const handInsAtOnce = 256

// knownToOffice reports whether the office has an edit's values, or is to be given them.
func knownToOffice(o *pb.Outcome) bool { return o.Listed || o.Conflict.GetId() != "" }

// handIn keeps a call that is about to become a problem for the office, and reports whether it could. See device/handins.go.
func (t *tx) handIn(rows []*editRow) bool {
	first, list := rows[0], &pb.EditList{Nonce: rows[0].nonce}
	for _, e := range rows {
		if e.Op >= 0 {
			list.Edits = append(list.Edits, e.made().Edit)
		}
	}
	region := first.Region
	if first.hops == hopsOfArrivedMove { // the office is given the move that the app made
		move := proto.CloneOf(first.Edit.Edit)
		move.Op, move.MovedTo, move.Followed = pb.Edit_MOVE, first.Region, nil
		region, list.Edits = first.origin, []*pb.Edit{move}
	}
	if len(list.Edits) == 0 || first.author == "" || first.author == Undecided || proto.Size(list) > wire.MaxUploadSize/2 {
		return false
	}
	t.exec("REPLACE INTO hand_ins VALUES (?, ?, ?, ?, ?)", first.call, first.author, region, first.time.UnixMilli(), list)
	return true
}

// HandIns implements device.Store.
func (s *Store) HandIns(erasing bool, wanted func(device.HandIn) bool) (handIns []device.HandIn, err error) {
	err = s.read(func(t *tx) {
		for r := range t.rows("SELECT call, author, region, time_ms, edits FROM hand_ins ORDER BY call") {
			h := device.HandIn{ChainID: device.ChainID{Author: r.ColumnText(1), Region: r.ColumnText(2)}, Call: r.ColumnInt64(0), TimeMS: r.ColumnInt64(3)}
			if wanted(h) && len(handIns) < handInsAtOnce {
				h.List = new(pb.EditList)
				if decode(r.ColumnRawBlob(4), h.List) != nil {
					h.List.Reset() // it is damaged, so the server's refusal ends it
				}
				handIns = append(handIns, h)
			}
		}
		if erasing {
			handIns = append(handIns, slices.DeleteFunc(t.erasedWork(), func(h device.HandIn) bool { return !wanted(h) })...)
		}
	})
	return handIns, err
}

// EndHandIn implements device.Store.
func (s *Store) EndHandIn(h device.HandIn) error {
	return s.write(lazy, func(t *tx) {
		if h.Problems == nil {
			t.exec("DELETE FROM hand_ins WHERE call = ?", h.Call)
		}
		for _, number := range h.Problems {
			for r := range t.rows("UPDATE problems SET parked = 1, outcome = ? WHERE number = ? RETURNING region, type", takenForErase, number) {
				t.touch(r.table(0))
			}
		}
	})
}
