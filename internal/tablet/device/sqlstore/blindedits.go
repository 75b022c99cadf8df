package sqlstore

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Under format 2 an edit claimed to have seen its record even while the needs hid it, and nothing tells such an edit from others.
// The server then finds no conflict. So the store itself lists what each of those edits has replaced or deleted.

const blindSetting = "puts that may be blind" // and other edits

// noteBlindEdits leaves out those that lie on another unsaved edit, since that has put their record in view.
func (t *tx) noteBlindEdits() {
	var edits []int64
	for r := range t.rows("SELECT min(number) FROM edits WHERE " + isUnanswered + " GROUP BY region, type, id ORDER BY 1") {
		edits = append(edits, r.ColumnInt64(0))
	}
	t.saveSetting(blindSetting, edits)
}

// reportBlind comes after an upload's failed edits have left it.
func (v *verdicts) reportBlind(u *device.Upload, outcomes []*pb.Outcome) {
	var edits []int64
	v.setting(blindSetting, &edits)
	if len(edits) == 0 {
		return
	}
	told := map[int64]record.Body{}
	for o := range wire.EachOutcome(outcomes) {
		if int(o.Edit) < len(u.Edits) {
			told[u.Edits[o.Edit]] = record.MakeBody(o.Conflict.GetLost())
		}
	}
	for _, e := range v.edits(inUpload, u.ID) {
		at, blind := slices.BinarySearch(edits, e.number)
		if !blind {
			continue
		}
		edits = slices.Delete(edits, at, at+1)
		if lost := v.replacedBy(e, told[e.number]); len(lost) > 0 {
			v.addProblem(e, &pb.Outcome{Conflict: &pb.Conflict{Code: record.ConflictOverwrote, Lost: lost}}, false)
		}
	}
	v.saveSetting(blindSetting, edits)
}

// replacedBy returns the values that an edit expected to replace, but for the fields in which the server has found others.
// The copy still has them, since a receipt comes before the download that holds its upload.
func (v *verdicts) replacedBy(e *editRow, told record.Body) (lost []*pb.Field) {
	seen := v.inCopy(in(e.name(), cmp.Or(e.origin, e.Region))).record()
	if b := v.loadBase(e.base); b != nil {
		seen = b.Record
	}
	if e.Op == pb.Edit_DELETE && e.SeenHash != nil && *e.SeenHash == seen.Hash() {
		return record.Body(nil).Changes(seen.Body)
	} else if e.Op != pb.Edit_PATCH {
		return nil
	}
	for _, f := range e.Fields {
		if held := seen.Body.Get(f.Name); held.Kind != pb.Field_ABSENT && held.Fingerprint() == f.GetSeen() && told.Get(f.Name).Kind == pb.Field_ABSENT {
			lost = append(lost, &pb.Field{Name: f.Name, Kind: held.Kind, Value: held.Value})
		}
	}
	return lost
}
