package decide

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file decides the rows of imports, so that importing a file again undoes no other writer's edit.

// importedRow is a row that has been evaluated, and is remembered if its upload commits.
type importedRow struct {
	edit    int
	imprint []byte // nil if the stored one stands
	kept    bool   // the record is unchanged, and is not as the row has it
}

type imprintName struct {
	table record.Table
	id    string
}

func (u *Upload) checkImport(e *pb.Edit) *pb.Error {
	if !replaces(e) || record.HasPrecondition(e) || e.SeenPlace != nil || len(u.calls) > 0 {
		return &pb.Error{Code: record.CodeInvalid, Message: "an imported row is a put without conditions, outside a call"}
	}
	return nil
}

// readImprints finds the last import of each row's record, and settles which id that record has.
func (b *Batch) readImprints(u *Upload) error {
	var ids map[string][]string // by type
	for i, e := range u.edits {
		if e.Import != nil && u.rejections[i] == nil {
			put(&ids, e.Type, append(ids[e.Type], e.Id))
			if e.Import.ComposedId != "" {
				ids[e.Type] = append(ids[e.Type], e.Import.ComposedId)
			}
		}
	}
	for typ, ids := range ids {
		table := record.Table{Region: u.Upload.Region, Type: typ}
		stored, err := b.Shard.Imprints(table, ids)
		if err != nil {
			return err
		}
		deleted, err := b.tombstonesOf(table, slices.DeleteFunc(ids, func(id string) bool { return stored[id] != nil })...)
		if err != nil {
			return err
		}
		last := func(id string) []byte {
			if newer := b.imprints[imprintName{table, id}]; newer != nil {
				return newer
			}
			return stored[id]
		}
		for i, e := range u.edits {
			if e.Import == nil || e.Type != typ || u.rejections[i] != nil {
				continue
			}
			e.Id, err = b.importedID(table, e, func(id string) bool { return last(id) != nil || deleted[id] != nil })
			if err != nil {
				return err
			}
			u.prepared[i].tombstone = deleted[e.Id]
			u.prepared[i].lastImport, err = parseImprint(last(e.Id))
			if err != nil {
				return fmt.Errorf("the last import of %s/%s: %w", table, e.Id, err)
			}
		}
	}
	return nil
}

// importedID returns a row's own id, unless only the composed spelling has been in use. Release 0.1.0 stored that one.
func (b *Batch) importedID(table record.Table, e *pb.Edit, remembered func(id string) bool) (string, error) {
	if e.Import.ComposedId == "" {
		return e.Id, nil
	}
	for _, id := range []string{e.Id, e.Import.ComposedId} {
		where, err := b.Shard.Locate(table, id)
		if err != nil || where.Exists || where.MovedTo != "" || remembered(id) {
			return id, err
		}
	}
	return e.Id, nil
}

// importRow returns what edit i, a row of a file, makes of its record.
func (r *run) importRow(i int, current recordState) (result record.Result) {
	e, row, last := r.u.edits[i], r.u.prepared[i].body, r.u.prepared[i].lastImport
	next := newImprint(row, e.Place, last)
	repeats := last != nil && bytes.Equal(next.row(), last.row())
	tombstone := r.u.prepared[i].tombstone
	switch {
	case current.movedTo == "" && (e.Import.Overwrite || last == nil && tombstone == nil && !current.Exists()):
		result = record.EvaluatePut(current.Record, e, row)
		if repeats {
			next.earlier = last.earlier
		}
	case repeats && last.carried && !e.Import.Overwrite:
		result, next = record.Result{Record: current.Record}, &imprint{last.entries, last.earlier, last.edited, false}
	case repeats && !e.Import.Overwrite, last == nil && !current.Exists() && bytes.Equal(tombstone, next.rowSum()):
		result, next = record.Result{Record: current.Record}, nil
	case e.Import.Exported && isRow(current.Record, row, e.Place) && !r.u.blind(e.Type):
		// An exported row matches the record whoever wrote its values, so the match does not show that an import wrote them.
		result, next = record.Result{Record: current.Record}, nil
	case current.movedTo != "":
		result = r.movedAway(e, current.movedTo, row)
	case !current.Exists():
		result.Conflicts = []*pb.Conflict{{Code: record.ConflictDeleted, Lost: fieldsOf(e, row), LostPlace: e.Place}}
	default:
		patch, lost := mergeRow(current.Record, row, e.Place, last, next, r.u.blind(e.Type))
		result = record.Evaluate(current.Record, patch, nil)
		if lost != nil && result.Rejection == nil {
			result.Conflicts = append(result.Conflicts, lost)
		}
	}
	imported := importedRow{edit: i, kept: !isRow(result.Record, row, e.Place) && result.Record.Hash() == current.Hash}
	if next != nil {
		imported.imprint = next.encode()
	}
	r.imported, r.held = append(r.imported, imported), r.held+len(imported.imprint)
	return result
}

func isRow(r record.Record, row record.Body, place *string) bool {
	return r.Exists() && bytes.Equal(r.Body, row) && (place == nil || record.SameValue(placeField(*place), placeField(r.Key.Place())))
}

// rememberImports stores the imprints of the rows that were not rejected. A row that lost is remembered too, so it makes one conflict only.
func (r *run) rememberImports() {
	for _, row := range r.imported {
		_, rejected := slices.BinarySearchFunc(r.receipt.Outcomes, uint32(row.edit), func(o *pb.Outcome, edit uint32) int {
			if o.Rejection != nil && o.Edit <= edit && edit <= o.Edit+o.More {
				return 0
			}
			if o.Edit > edit {
				return 1
			}
			return -1
		})
		if rejected {
			continue
		}
		if row.kept {
			r.receipt.Kept++
		}
		if e := r.u.edits[row.edit]; row.imprint != nil {
			r.setImprint(imprintName{record.Table{Region: r.u.Upload.Region, Type: e.Type}, e.Id}, row.imprint)
		}
	}
	r.imported = r.imported[:0]
}

func (b *Batch) setImprint(name imprintName, imprint []byte) {
	b.Entry.SetImprint(name.table, name.id, imprint)
	put(&b.imprints, name, imprint)
}

// carryImprint gives a record that has arrived the imprint that it had in its source, so that its next row is merged as it would be there.
func (b *Batch) carryImprint(a *pb.Arrival) error {
	p, err := parseImprint(a.Imprint)
	if p == nil {
		return err
	}
	p.carried = true
	b.setImprint(imprintName{record.Table{Region: a.Move.Target, Type: a.Move.Type}, a.Move.Id}, p.encode())
	return nil
}
