package sqlstore

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// An erasure takes its values out of every edit and problem that was made without knowing of it, in place. None changes its state:
// what is left of an edit is sent, retained or shown as before, and the server skips one that has nothing left to do.

// erasedFilesSetting lists the attachments that those values named, until their bytes are gone too.
const erasedFilesSetting = "erased files"

// TablesWithWork implements device.Store.
func (s *Store) TablesWithWork() (unanswered map[record.Table]bool, err error) {
	const query = `SELECT DISTINCT region, type, 0 FROM edits INDEXED BY edits_by_id UNION SELECT region, type, 0 FROM problems
		UNION SELECT region, type, 0 FROM requested UNION SELECT region, type, 1 FROM late
		UNION SELECT region, type, 1 FROM edits INDEXED BY edits_unanswered WHERE ` + isUnanswered
	unanswered = map[record.Table]bool{}
	err = s.read(func(t *tx) {
		for r := range t.rows(query) {
			unanswered[r.table(0)] = unanswered[r.table(0)] || r.ColumnBool(2)
		}
		note := func(region string, e *pb.Edit) bool {
			if table := (record.Table{Region: region, Type: e.Type}); !unanswered[table] {
				unanswered[table] = false
			}
			return false
		}
		t.changeShelf(note)
		t.changeHandIns(note)
	})
	return unanswered, err
}

// CarryOut implements device.Store.
func (s *Store) CarryOut(erased *erasure.Set, cluster device.Cluster) error {
	defer s.forgetDeleted() // the log also has the rows that downloads have taken out of the copy
	return s.write(lazy, func(t *tx) {
		t.saveSetting("cluster", cluster)
		if erased == nil {
			return
		}
		x := &eraser{tx: t, Set: erased, epoch: cluster.Epoch, changed: map[device.RecordName]bool{}}
		t.setting(erasedFilesSetting, &x.files)
		x.inEdits()
		x.inProblems()
		x.inLatePatches()
		x.inRequests()
		t.changeShelf(x.inEdit)
		t.changeHandIns(x.inEdit)
		x.inDeparted()
		for name := range x.changed {
			t.touch(name.Table)
			t.recompute(name)
		}
		if len(x.files) > 0 {
			t.saveSetting(erasedFilesSetting, slices.Compact(slices.Sorted(slices.Values(x.files))))
		}
	})
}

// ErasedFiles passes to drop the attachments that erased values have named, and forgets them unless that fails.
func (s *Store) ErasedFiles(drop func(hashes []string) error) error {
	var hashes []string
	if err := s.read(func(t *tx) { t.setting(erasedFilesSetting, &hashes) }); err != nil || len(hashes) == 0 {
		return err
	}
	if err := drop(hashes); err != nil {
		return err
	}
	defer s.forgetDeleted()
	return s.write(lazy, func(t *tx) {
		var now []string
		t.setting(erasedFilesSetting, &now)
		t.saveSetting(erasedFilesSetting, slices.DeleteFunc(now, func(hash string) bool { return slices.Contains(hashes, hash) }))
	})
}

type eraser struct {
	*tx
	*erasure.Set
	epoch   uint64
	changed map[device.RecordName]bool // those that are to be shown anew
	files   []string
}

// scopeOf returns what an edit that was made for one of these regions is too late for.
func (x *eraser) scopeOf(e *pb.Edit, regions ...string) erasure.Scope {
	return x.Where(e.Type, e.Id, func(order *pb.Erasure) bool {
		return slices.ContainsFunc(append(regions, e.Followed.GetOrigin(), e.MovedTo), func(region string) bool { return erasure.Reaches(order, region) }) &&
			erasure.Late(order, e, regions[0], x.epoch, 0)
	})
}

// take changes an edit, which may be nil.
func (x *eraser) take(scope erasure.Scope, e *pb.Edit) bool {
	if e == nil {
		return false
	}
	named := Edit{Edit: e}.Files()
	var found bool
	if e.Type == request.Type {
		var body record.Body
		body, found = x.Request(record.MakeBody(e.Fields), erasure.Every)
		for i := 0; found && i < len(e.Fields); i++ {
			e.Fields[i].Value = body.Get(e.Fields[i].Name).Value
		}
	} else {
		found = scope.Edit(e)
	}
	if found {
		x.files = append(x.files, named...)
	}
	return found
}

func (x *eraser) inEdit(region string, e *pb.Edit) bool { return x.take(x.scopeOf(e, region), e) }

// named returns the records in one of the store's tables that have an erasure in any region.
func (x *eraser) named(table string) []device.RecordName {
	return slices.DeleteFunc(x.names("SELECT DISTINCT region, type, id FROM "+table), func(name device.RecordName) bool { return x.Of(name.Type, name.ID) == nil })
}

func (x *eraser) inEdits() {
	for _, name := range x.named("edits") {
		for _, e := range x.edits(ofRecord, name) {
			scope := x.scopeOf(e.Edit.Edit, e.Region, e.origin, e.goesTo)
			if scope.Empty() {
				continue
			}
			x.take(scope, e.Edit.Edit)
			x.take(scope, e.asked)
			x.inBase(scope, e.base)
			x.eraseEdit(e, scope)
			x.changed[name] = true
		}
	}
}

// eraseEdit stores an edit that has lost values, and takes them out of its other columns.
func (t *tx) eraseEdit(e *editRow, scope erasure.Scope) {
	if moving, found := scope.Body(e.moving); found {
		t.exec("UPDATE edit_values SET moving = ? WHERE number = ?", blob(moving), e.number)
	}
	if pinned, found := scope.Body(e.pinned); found {
		t.setPinned(e, pinned)
	}
	if e.Op != opArrival {
		t.rewrite(e)
	}
	if scope.Whole {
		t.forgetPlace(e)
	}
}

func (x *eraser) inBase(scope erasure.Scope, number int64) {
	if b := x.loadBase(number); b != nil {
		if r, found := scope.Record(b.Record); found {
			x.exec("UPDATE bases SET key = ?, body = ? WHERE number = ?", r.Key, blob(r.Body), number)
		}
	}
}

func (x *eraser) inProblems() {
	for _, name := range x.named("problems") {
		for _, p := range x.problemsWhere(ofRecord, name) {
			scope := x.scopeOf(p.Edit.Edit, name.Region)
			if scope.Empty() {
				continue
			}
			x.take(scope, p.Edit.Edit)
			scope.Conflict(p.Outcome.Conflict)
			x.exec("UPDATE problems SET edit = ?, outcome = ? WHERE number = ?", p.Edit.Edit, p.Outcome, p.Number)
			x.changeEdits("failed_drafts", "draft", "number = ? AND draft IS NOT NULL", func(e *pb.Edit) bool { return x.take(scope, e) }, p.Number)
			for _, other := range x.problemsWhere("call = ?", p.Call) {
				if rejection := other.Outcome.Rejection; erasure.QuotesValues(rejection.GetCode()) {
					rejection.Message = erasure.Message
					x.exec("UPDATE problems SET outcome = ? WHERE number = ?", other.Outcome, other.Number)
				}
			}
			x.touch(name.Table)
		}
	}
}

// inLatePatches leaves such a patch's own field, which is still being made.
func (x *eraser) inLatePatches() {
	for _, name := range x.named("late") {
		for _, l := range x.latePatches(ofRecord, name) {
			x.inBase(x.scopeOf(l.Edit.Edit, name.Region), l.base)
		}
	}
}

func (x *eraser) inRequests() {
	for _, name := range x.named("requested") {
		scope := x.In(name.Table, name.ID)
		take := func(e *pb.Edit) bool { return x.take(scope, e) }
		x.changeEdits("requested", "edit", ofRecord, take, name)
		x.changeEdits("requested", "asked", ofRecord+" AND asked IS NOT NULL", take, name)
		const carrying = "FROM requests WHERE number IN (SELECT request FROM requested WHERE " + ofRecord + ")"
		x.changeEdits("requests", "put", "number IN (SELECT number "+carrying+")", take, name)
		x.changeEdits("edit_values", "edit", "number IN (SELECT number FROM edits WHERE type = '"+request.Type+"' AND id IN (SELECT id "+carrying+"))", take, name)
		for _, put := range x.names("SELECT region, type, id FROM edits WHERE type = '"+request.Type+"' AND id IN (SELECT id "+carrying+")", name) {
			x.changed[put] = true
		}
		for _, each := range x.namesakes(name) {
			x.redraw(each)
		}
	}
}

// inDeparted drops the rows that have outlasted their groups for the sake of an edit, and that no download will change.
func (x *eraser) inDeparted() {
	for _, name := range x.named("departed") {
		scope := x.In(name.Table, name.ID)
		for _, c := range x.copies(name) {
			if _, found := scope.Record(c.Record); found && c.departed {
				x.forgetDeparted(name)
				x.changed[name] = true
			}
		}
	}
}

// changeEdits passes to change the edits in a column, and stores those for which it reports true.
func (t *tx) changeEdits(table, column, where string, change func(*pb.Edit) bool, args ...any) {
	changed := map[int64]*pb.Edit{}
	for r := range t.rows("SELECT number, "+column+" FROM "+table+" WHERE "+where, args...) {
		e := new(pb.Edit)
		r.message(1, e)
		if change(e) {
			changed[r.ColumnInt64(0)] = e
		}
	}
	for number, e := range changed {
		t.exec("UPDATE "+table+" SET "+column+" = ? WHERE number = ?", e, number)
	}
}

// changeShelf and changeHandIns are likewise. A damaged row is never used, and is passed over.
func (t *tx) changeShelf(change func(region string, e *pb.Edit) bool) {
	changeRows(t, "shelf", "edit", change)
}

func (t *tx) changeHandIns(change func(region string, e *pb.Edit) bool) {
	changeRows(t, "hand_ins", "edits", func(region string, list *pb.EditList) (changed bool) {
		for _, e := range list.Edits {
			changed = cmp.Or(change(region, e), changed)
		}
		return changed
	})
}

func changeRows[M any, P interface {
	*M
	proto.Message
}](t *tx, table, column string, change func(region string, message P) bool) {
	changed := map[int64]P{}
	for r := range t.rows("SELECT rowid, region, " + column + " FROM " + table) {
		if message := P(new(M)); decode(r.ColumnRawBlob(2), message) == nil && change(r.ColumnText(1), message) {
			changed[r.ColumnInt64(0)] = message
		}
	}
	for rowid, message := range changed {
		t.exec("UPDATE "+table+" SET "+column+" = ? WHERE rowid = ?", message, rowid)
	}
}
