package decide

import (
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/data/merge"
	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file reads and stores what the package merge needs to decide the rows of imports.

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
	if !flat.Baseline(e.Import.Baseline).Valid() {
		return &pb.Error{Code: record.CodeInvalid, Message: "the row's baseline is cut short"}
	}
	if len(e.Import.PlaceFields) > 2 {
		return &pb.Error{Code: record.CodeInvalid, Message: "a place is the geohash of one field or two"}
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
		last := func(id string) []byte { return b.newestImprint(imprintName{table, id}, stored) }
		for i, e := range u.edits {
			if e.Import == nil || e.Type != typ || u.rejections[i] != nil {
				continue
			}
			e.Id, err = b.importedID(table, e, func(id string) bool { return last(id) != nil || deleted[id] != nil })
			if err != nil {
				return err
			}
			u.prepared[i].tombstone = deleted[e.Id]
			u.prepared[i].lastImport, err = merge.ParseImprint(last(e.Id), table.Region)
			if err != nil {
				return fmt.Errorf("the last import of %s/%s: %w", table, e.Id, err)
			}
		}
	}
	return nil
}

// newestImprint prefers the batch's own to those that were read from the table.
func (b *Batch) newestImprint(name imprintName, stored map[string][]byte) []byte {
	if newer, found := b.imprints[name]; found {
		return newer
	}
	return stored[name.id]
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
func (r *run) importRow(i int, current recordState) record.Result {
	e, prepared := r.u.edits[i], &r.u.prepared[i]
	merged := merge.Row{
		Edit: e, Body: prepared.body, Region: r.u.Upload.Region, Blind: r.u.blind(e.Type), OldDeletes: e.Import.Unstamped && r.leader.OldDeletes != nil && r.leader.OldDeletes(),
		Current: current.Record, MovedTo: current.movedTo, Last: prepared.lastImport, Tombstone: prepared.tombstone,
	}.Merge()
	r.imported, r.held = append(r.imported, importedRow{i, merged.Imprint, merged.Kept}), r.held+len(merged.Imprint)
	return merged.Result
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
