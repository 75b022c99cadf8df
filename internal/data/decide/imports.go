package decide

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/format/flat"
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
			u.prepared[i].lastImport, err = parseImprint(last(e.Id), table.Region)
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
func (r *run) importRow(i int, current recordState) (result record.Result) {
	e, prepared := r.u.edits[i], &r.u.prepared[i]
	last := cmp.Or(prepared.lastImport, new(imprint))
	row := rowImport{
		Edit: e, body: prepared.body, region: r.u.Upload.Region, current: current.Record, cells: cellsOf(current.Record, prepared.body, e.Place),
		creates: !current.Exists() && current.movedTo == "" && prepared.lastImport == nil && prepared.tombstone == nil,
		blind:   r.u.blind(e.Type), short: !r.leader.Latest() && (prepared.lastImport == nil || len(last.entries) > 0),
	}
	row.replaces = row.creates || e.Import.Overwrite && current.movedTo == ""
	var next []byte
	var repeats bool
	if e.Import.Exported {
		next, repeats = row.mergeExported(*last)
	} else {
		next, repeats = row.mergeFiled(last, prepared.tombstone)
	}
	switch resaved := row.checkResaved(); {
	case resaved != nil:
		result = record.Result{Record: current.Record, Rejection: resaved}
	case row.replaces:
		result = record.EvaluatePut(current.Record, e, row.body)
	case current.Exists() && !e.Import.Exported && last.movedInto(row.region) && row.mayBeAnother():
		result = record.Result{Record: current.Record, Rejection: errMovedIn}
	case current.Exists():
		result = applyCells(current.Record, row.cells, row.placing())
	case repeats && !e.Import.Overwrite:
	case current.movedTo != "" && e.Import.Overwrite:
		result = r.movedAway(e, current.movedTo, row.body)
	case current.movedTo != "":
		result.Conflicts = []*pb.Conflict{row.changesLost(current.movedTo)}
	default:
		result.Conflicts = []*pb.Conflict{{Code: record.ConflictDeleted, Lost: fieldsOf(e, row.body), LostPlace: e.Place}}
	}
	kept := !isRow(result.Record, row.body, e.Place) && result.Record.Hash() == current.Hash
	r.imported, r.held = append(r.imported, importedRow{i, next, kept}), r.held+len(next)
	return result
}

var errMovedIn = &pb.Error{
	Code: record.CodeIDTaken, Message: "another writer has moved a record with this id to the region: give --ids unique if the row is that record",
}

// rowImport is a row and its record.
type rowImport struct {
	*pb.Edit
	body    record.Body
	region  string
	current record.Record
	cells   []cell

	creates  bool // the region has never had the id
	replaces bool // the row becomes the record
	blind    bool
	short    bool // the imprint must be one that release 0.3.0 can read
}

// mergeFiled merges a row that is not an export's. It returns the next imprint, or nil if the stored one stands,
// and whether the row is the record's last one again.
func (row *rowImport) mergeFiled(last *imprint, tombstone []byte) (_ []byte, repeats bool) {
	m := rowMerge{last: last, replaces: row.replaces, blind: row.blind}
	if !row.replaces && !row.current.Exists() {
		m.blind = true // a record that is gone agrees with nothing
	}
	m.mergeInherited(row.cells, row.current.Key.Place())
	next := &m.next
	if !row.replaces && !row.current.Exists() {
		swept := !last.known && len(tombstone) > 0
		if m.repeats || swept && (bytes.Equal(tombstone, next.rowSum()) || bytes.Equal(tombstone, shortSum(shortRow(row.cells, noPlace)))) {
			return nil, true
		}
	}
	row.notePlace(next)
	next.region = xxhash.Sum64String(row.region)
	next.placed = last.placed && next.region == last.region || row.replaces && !row.current.Exists()
	if row.short {
		place := noPlace
		if len(last.entries) > 0 {
			place = entry(last.entries)
		}
		next.entries = shortRow(row.cells, place)
		if m.repeats {
			next.earlier = last.earlier
		}
		return next.encodeShort(row.region), m.repeats
	}
	if encoded := next.encode(); !bytes.Equal(encoded, last.encode()) {
		return encoded, m.repeats
	}
	return nil, m.repeats
}

// changesLost is the conflict of a merged row whose record has moved. Its other cells say nothing new, and would undo later edits.
func (row *rowImport) changesLost(movedTo string) *pb.Conflict {
	lost := &pb.Conflict{Code: record.ConflictMoved, MovedTo: movedTo}
	for _, c := range row.cells {
		switch {
		case c.verdict == cellStays:
		case c.isPlace():
			lost.LostPlace = row.Place
		default:
			lost.Lost = append(lost.Lost, c.given.Proto())
		}
	}
	return lost
}

// mayBeAnother reports whether a merged row may be of another record than the one that has been moved to its region and id.
func (row *rowImport) mayBeAnother() bool {
	return row.Import.IdsMayRepeat && slices.ContainsFunc(row.cells, func(c cell) bool {
		return c.verdict != cellStays && (row.Import.RegionField == "" || string(c.given.Name) != row.Import.RegionField)
	})
}

// checkResaved rejects an exported row that a spreadsheet has edited. Only here is the exported value known, if the record still has it.
func (row *rowImport) checkResaved() *pb.Error {
	if !row.Import.MayBeResaved || row.blind {
		return nil
	}
	exported := sync.OnceValue(flat.Baseline(row.Import.Baseline).Index)
	for _, c := range row.cells {
		if !c.identical() && flat.Resaved(c.held, c.given) && !record.SameValue(c.given, c.held) && exported().Had(c.held) {
			// The remedy comes first, since a receipt keeps only maxMessageBytes.
			return &pb.Error{Code: record.CodeInvalid, Message: fmt.Sprintf(
				"seems reformatted by a spreadsheet (open it as text, or use --verbatim): %.40q holds %s",
				c.given.Name, c.given.Value)}
		}
	}
	return nil
}

// mergeExported is mergeFiled for an export's row, which counts as a repeat if it has not been edited.
func (row *rowImport) mergeExported(next imprint) (_ []byte, repeats bool) {
	origin, corrections := next.origin, next.corrections
	switch hash := record.Hash(record.MakeKey(row.GetPlace(), row.Id), row.body); {
	case row.creates, row.replaces && origin != 0:
		next.origin = hash
	case row.replaces:
	case hash == origin && len(row.Import.Baseline) == 0:
		repeats = true
	default:
		if hash == origin {
			next.origin = 0 // no later row of the original, so its unedited cells say nothing
		}
		repeats = !next.mergeExport(row.cells, row.Import.Baseline, row.region, row.blind)
		next.origin = origin
	}
	if row.short || !row.replaces && !row.current.Exists() || next.origin == origin && bytes.Equal(next.corrections, corrections) {
		return nil, repeats
	}
	return next.encode(), repeats
}

func isRow(r record.Record, row record.Body, place *string) bool {
	return r.Exists() && bytes.Equal(r.Body, row) && (place == nil || record.SameValue(flat.PlaceField(*place), flat.PlaceField(r.Key.Place())))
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
