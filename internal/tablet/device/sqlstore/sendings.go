package sqlstore

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A recovery can keep an edit in a record that has moved, and lose its receipt; see decide/mended.go. So the store remembers what each
// epoch that has ended said of an edit: the position of its receipt, or 0 if it was sent and had none. The epoch is the cluster's.
const sendingsSchema = `
CREATE TABLE IF NOT EXISTS sendings (number INTEGER NOT NULL, epoch INTEGER NOT NULL, region TEXT NOT NULL, position INTEGER NOT NULL,
  in_copy INTEGER NOT NULL); -- the copy then had its record in that region
CREATE UNIQUE INDEX IF NOT EXISTS sendings_by_edit ON sendings (number, epoch);`

// hasOldReceipt is true of an edit that an earlier epoch has saved.
const hasOldReceipt = "EXISTS (SELECT 1 FROM sendings s WHERE s.number = edits.number AND s.position)"

// noteSendings is for the end of an epoch.
func (t *tx) noteSendings(ended uint64) {
	t.exec(`REPLACE INTO sendings SELECT number, ?, region, iif(epoch = ?, position, 0),
		EXISTS (SELECT 1 FROM stored s WHERE (s.region, s.type, s.id, s.layer) = (edits.region, edits.type, edits.id, 0)) FROM edits
		WHERE `+isMade+" AND NOT ("+isUnsent+")", ended, t.epoch())
}

func (t *tx) dropSendings() {
	t.exec("DELETE FROM sendings WHERE number < (SELECT coalesce(min(number), ?) FROM edits WHERE number > 0)", t.lastEdit()+1)
}

func (t *tx) sendings(e *editRow) (sent []*pb.Sending) {
	for r := range t.rows("SELECT epoch, position FROM sendings WHERE number = ? AND region = ?", e.number, e.Region) {
		sent = append(sent, &pb.Sending{Epoch: r.unsigned(0), Position: r.unsigned(1)})
	}
	return sent
}

// keepOverwritten lets a saved edit bring its conflict back, if it is recognised in its record.
func (t *tx) keepOverwritten(e *editRow, c *pb.Conflict) {
	if c.GetCode() == record.ConflictOverwrote && (c.Lost != nil || c.LostPlace != nil) {
		e.Overwrote = &pb.Conflict{Lost: c.Lost, LostPlace: c.LostPlace}
		t.rewrite(e)
	}
}

// tellSendings has an upload's edits say what the ended epochs did. Their overwritten values may fill it to a half.
func (t *tx) tellSendings(rows []*editRow) {
	last, room := t.lastOfEnded(), wire.MaxUploadSize/2
	for _, e := range rows {
		if e.number <= last {
			e.Sent = t.sendings(e)
			room -= proto.Size(e.Edit.Edit) - proto.Size(e.Overwrote)
		}
	}
	for _, e := range rows {
		if size := proto.Size(e.Overwrote); e.Sent != nil && size <= room {
			room -= size
		} else {
			e.Overwrote = nil
		}
	}
}

// NoteMended implements device.Store.
func (s *Store) NoteMended(mended []*pb.Whereabouts_Mended) error {
	return s.write(lazy, func(t *tx) {
		for _, m := range mended {
			name := device.RecordName{Table: record.Table{Region: m.Record.GetRegion(), Type: m.Record.GetType()}, ID: m.Record.GetId()}
			for _, e := range t.edits(ofRecord+" AND "+isUnanswered+" AND "+isMade, name) {
				sent := t.sendings(e)
				if slices.ContainsFunc(m.Mendings, func(m *pb.Mending) bool { return wire.KeptBy(m, sent, e.nonce) }) {
					t.noteKept(e)
				}
			}
			t.recompute(name)
		}
	})
}

// noteKept has reads take this epoch's copy to hold an edit. While they still show an older one that does not, only an add can say so, and needs to.
func (t *tx) noteKept(e *editRow) {
	if group, covered := t.overlayState.groups(e.table()).Covering(e.key); covered && group.Epoch < t.epoch() && !e.heldBy(group) {
		if e.accumulates() {
			t.noteApplied(e, 0)
		}
		return
	}
	t.setHeldIn(e, t.epoch())
	if e.Op == pb.Edit_MOVE {
		for _, arrival := range t.edits("number = ? AND op = ?", e.number+1, int(opArrival)) {
			t.noteKept(arrival)
		}
	}
}
