package decide

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/data/merge"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// After a restore, a file or an office program may bring back a total that includes adds and appends which their tablets have yet to
// offer again. So a record's imprint notes each number or list that they have set, and an add that is offered again says what its writer saw.
// A note outlasts its epoch: the backup that holds it may be restored before the tablet has returned.

func (l *Leader) restored() bool { return l.Epoch != nil && l.Epoch() > 1 }

func offeredAgain(u *Upload, i int) bool {
	op := u.edits[i].Op
	return (op == pb.Edit_ADD || op == pb.Edit_APPEND) && u.rejections[i] == nil &&
		slices.ContainsFunc(u.whole(i).Fields, func(f *pb.Field) bool { return f.Seen != nil })
}

// setsTotals reports whether an edit is the office's put or patch. A tablet's is held against what it saw, and meets a conflict otherwise.
func setsTotals(u *Upload, i int) bool {
	e, byProgram := u.edits[i], len(u.calls) == 0 && !u.firstVersion()
	if u.Reviewed && e.Op == pb.Edit_PUT && e.SeenHash != nil && *e.SeenHash == 0 { // its author saw no record, and so nobody's adds
		return false
	}
	return (e.Op == pb.Edit_PUT || e.Op == pb.Edit_PATCH) && u.rejections[i] == nil && u.step == nil && (u.Office || e.Import != nil || byProgram)
}

// readTotals finds the imprints of the records whose adds are offered again, or whose totals may be set.
func (b *Batch) readTotals(u *Upload) error {
	u.totals, u.noting = nil, nil
	if !b.leader.restored() {
		return nil
	}
	var ids map[string][]string // by type
	for i, e := range u.edits {
		switch {
		case offeredAgain(u, i):
			u.prepared[i].speculation = nil
		case setsTotals(u, i):
			put(&u.noting, nameOf(e), nil)
		default:
			continue
		}
		put(&ids, e.Type, append(ids[e.Type], e.Id))
	}
	u.findOnlyAdded()
	for typ, ids := range ids {
		table := record.Table{Region: u.Upload.Region, Type: typ}
		slices.Sort(ids)
		ids = slices.Compact(ids)
		stored, err := b.Shard.Imprints(table, ids)
		if err != nil {
			return err
		}
		for _, id := range ids {
			name, newest := recordName{typ, id}, b.newestImprint(imprintName{table, id}, stored)
			p, err := merge.ParseImprint(newest, table.Region)
			if err != nil {
				return fmt.Errorf("the last import of %s/%s: %w", table, id, err)
			}
			if p != nil {
				put(&u.totals, name, p.Total)
			}
			if _, noted := u.noting[name]; noted {
				u.noting[name] = newest
			}
		}
	}
	return nil
}

// findOnlyAdded finds the fields that an upload adds or appends to and does not set, in the records of which it sets others.
func (u *Upload) findOnlyAdded() {
	u.onlyAdded = nil
	for i, e := range u.edits {
		if _, noted := u.noting[nameOf(e)]; noted && u.rejections[i] == nil && (e.Op == pb.Edit_ADD || e.Op == pb.Edit_APPEND) {
			fields := u.onlyAdded[nameOf(e)]
			for _, f := range u.whole(i).Fields {
				put(&fields, f.Name, true)
			}
			put(&u.onlyAdded, nameOf(e), fields)
		}
	}
	for i, e := range u.edits {
		if fields := u.onlyAdded[nameOf(e)]; fields != nil && setsTotals(u, i) {
			for _, f := range u.whole(i).Fields {
				delete(fields, f.Name)
			}
		}
	}
}

// noteTotals notes what the call under way has set. It follows rememberImports, whose imprints it adds to.
func (r *run) noteTotals() {
	for _, t := range r.touched {
		stored, noted := r.u.noting[recordName{t.table.Name.Type, t.now.ID}]
		if !noted {
			continue
		}
		name := imprintName{t.table.Name, t.now.ID}
		last, _ := merge.ParseImprint(r.newestImprint(name, map[string][]byte{name.id: stored}), name.table.Region) // readTotals has read it
		if p := cmp.Or(last, new(merge.Imprint)); p.NoteTotals(t.before.Record, t.now.Body, r.u.onlyAdded[recordName{t.table.Name.Type, t.now.ID}]) {
			r.setImprint(name, p.Encode())
		}
	}
}
