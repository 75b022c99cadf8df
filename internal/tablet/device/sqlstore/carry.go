package sqlstore

import (
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A put travels as a patch of what it changes, so it relies on the earlier edits of its record for its other fields.
// It is sealed only when those have been answered, and reworked if they failed (see rework.go), or else in one upload with them.
// There they must be patches, and the put carries their fields too: setting a field again changes nothing if they applied.

// carry adds those fields to the puts among an upload's edits, and returns the puts that it has changed.
func carry(upload []*editRow) (changed []*editRow) {
	if !slices.ContainsFunc(upload, func(e *editRow) bool { return e.asked != nil }) {
		return nil
	}
	type setting struct {
		seen *uint64 // what the field holds if the call fails
		call int64
	}
	records := map[device.RecordName]map[string]setting{}
	for _, e := range upload {
		set := records[e.name()]
		if set == nil || e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE {
			set = map[string]setting{}
			records[e.name()] = set
		}
		for _, f := range e.Fields {
			if e.Op == pb.Edit_PATCH && !e.decides {
				set[f.Name] = setting{f.Seen, e.call}
			} else {
				delete(set, f.Name)
			}
		}
		if e.asked == nil {
			continue
		}
		fields := slices.DeleteFunc(e.leftOut(slices.Collect(maps.Keys(set))), func(f *pb.Field) bool { return set[f.Name].call == e.call })
		for _, f := range fields {
			f.Seen = set[f.Name].seen
		}
		if len(fields) > 0 && len(e.Fields)+len(fields) <= record.MaxFields {
			e.Fields, changed = append(e.Fields, fields...), append(changed, e)
		}
	}
	return changed
}

// leftOut returns, in order, the values that a put asks for in those of these fields which its patch does not name.
func (e *editRow) leftOut(names []string) (fields []*pb.Field) {
	named, asked := byName(e.Fields), byName(e.asked.Fields)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if f := asked[name]; named[name] == nil && f != nil {
			fields = append(fields, &pb.Field{Name: name, Kind: f.Kind, Value: f.Value})
		} else if named[name] == nil {
			fields = append(fields, &pb.Field{Name: name, Kind: pb.Field_ABSENT})
		}
	}
	return fields
}

func byName(fields []*pb.Field) map[string]*pb.Field {
	named := make(map[string]*pb.Field, len(fields))
	for _, f := range fields {
		named[f.Name] = f
	}
	return named
}

// keepCarried stores the puts of an upload that has just been sealed as they are sent.
func (t *tx) keepCarried(upload record.Sequence) {
	const hasPut = "SELECT 1 FROM edits CROSS JOIN edit_values USING (number) WHERE upload = ? AND op = ? AND length(asked) > 0"
	if t.number(hasPut, upload, int(pb.Edit_PATCH)) == 1 {
		for _, e := range carry(t.edits("upload = ?", upload)) {
			t.rewrite(e)
		}
	}
}
