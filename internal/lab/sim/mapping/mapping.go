// Package mapping says what a workload's records are in grouplog: a cell is a place, a raw value is one field,
// an update or a create is a put, and the reference records live in the fleet's region.
package mapping

import (
	"strconv"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/proto/pb"
)

// Field names the one field of a record of raw bytes.
const Field = "v"

// Region returns the name of a region number.
func Region(region int) string {
	if region == workload.Reference {
		return record.FleetRegion
	}
	return "r" + strconv.Itoa(region)
}

// Key returns a record's key.
func Key(w *workload.Workload, k workload.Key) record.Key {
	return record.MakeKey(w.Place(int(k.Cell)), w.ID(k))
}

// Edits returns the edits that make these writes.
func Edits(w *workload.Workload, writes ...workload.Write) []*pb.Edit {
	edits := make([]*pb.Edit, len(writes))
	for i, write := range writes {
		place := w.Place(int(write.Cell))
		e := &pb.Edit{Type: w.TypeName(int(write.Type)), Id: w.ID(write.Key)}
		if write.Op != workload.Create {
			e.SeenPlace = &place
		}
		switch write.Op {
		case workload.Delete:
			e.Op = pb.Edit_DELETE
		case workload.PatchFields:
			e.Op, e.Fields = pb.Edit_PATCH, fields(w, write)
			for j, seen := range w.Changing(write.Key, write.Seen) {
				e.Fields[j].Seen = new(record.Field{Value: seen.Value}.Fingerprint())
			}
		default:
			e.Place, e.Fields = &place, fields(w, write)
		}
		edits[i] = e
	}
	return edits
}

func fields(w *workload.Workload, write workload.Write) []*pb.Field {
	if w.IsRaw(write.Key) {
		return []*pb.Field{{Name: Field, Kind: pb.Field_BYTES, Value: w.AppendValue(nil, write)}}
	}
	made := w.Fields(write)
	list, all := make([]*pb.Field, len(made)), make([]pb.Field, len(made))
	for i, f := range made {
		list[i], all[i].Name, all[i].Value = &all[i], f.Name, f.Value
	}
	return list
}

// Need is the wanted part of one table.
type Need struct {
	Table        record.Table
	Region, Type int            // the table, by the workload's numbers
	Ranges       []record.Range // in order
}

// Needs returns what a tablet with these patches asks for: the first patch's region first, the reference records last.
func Needs(w *workload.Workload, patches []workload.Patch) []Need {
	ranges := map[int][]record.Range{}
	for _, span := range w.Spans(patches) {
		ranges[span.Region] = append(ranges[span.Region], record.Places(w.Place(span.From), w.Place(span.To-1)))
	}
	var needs []Need
	for _, patch := range patches {
		if wanted, ok := ranges[patch.Region]; ok {
			needs = append(needs, needsIn(w, patch.Region, wanted)...)
			delete(ranges, patch.Region)
		}
	}
	return append(needs, Whole(w, workload.Reference)...)
}

// Whole returns the needs that cover all of a region.
func Whole(w *workload.Workload, region int) []Need {
	if region == workload.Reference && w.Reference.Records == 0 {
		return nil
	}
	return needsIn(w, region, []record.Range{{}})
}

func needsIn(w *workload.Workload, region int, ranges []record.Range) []Need {
	var needs []Need
	for _, t := range w.TypesIn(region) {
		needs = append(needs, Need{record.Table{Region: Region(region), Type: w.TypeName(t)}, region, t, ranges})
	}
	return needs
}
