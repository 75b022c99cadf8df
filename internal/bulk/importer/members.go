package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// An export in JSON has no header that would tell a deleted column from an emptied cell.

// withinMembers returns the part of a baseline that a JSON row speaks of. A missing member erases its field only if the user says so.
// Otherwise it is a deleted column, unless the file's first rows have it.
func (m *Mapping) withinMembers(baseline flat.Baseline, v *values) (flat.Baseline, error) {
	var deleted []uint32
	for _, mark := range baseline.Dropped(record.MakeBody(v.fields)) {
		name, elsewhere := m.members[mark]
		if !elsewhere {
			deleted = append(deleted, mark)
		} else if !m.meant(name) && !m.Overwrite {
			return nil, fmt.Errorf("it was exported with %q and lacks it now: give --edited %[1]q to erase that field, or remove it from every row to keep it", name)
		}
	}
	return baseline.Without(deleted), nil
}

// dropPadding leaves out the nulls with which a map program has given a feature all of its layer's columns,
// and the column that it has made of the feature's id.
func (m *Mapping) dropPadding(baseline flat.Baseline, id string, v *values) {
	exported := baseline.Index()
	for _, f := range slices.Clone(v.fields) {
		added := f.Kind == pb.Field_JSON && isNull(f.Value) || f.Name == "id" && flat.CellText(asField(f)) == id
		if v.feature && added && !exported.Named([]byte(f.Name)) && !m.meant(f.Name) {
			v.take(f.Name)
		}
	}
}

// filler matches what a format without nulls, such as MapInfo's, puts in a feature's empty columns.
var filler = regexp.MustCompile(`^(""|0(\.0+)?|false)$`)

// checkAdded rejects a feature with a new member that a map program may have made: by filling a column, or by changing its name.
func (m *Mapping) checkAdded(baseline flat.Baseline, v *values) error {
	const shapefileName, mapInfoName = 10, 31
	if !v.feature {
		return nil
	}
	exported := baseline.Index()
	for _, f := range v.fields {
		if exported.Named([]byte(f.Name)) || m.meant(f.Name) {
			continue
		}
		// A name is cut short, or gets underscores for what the format forbids.
		altered := len(f.Name) == shapefileName || len(f.Name) == mapInfoName || strings.Contains(f.Name, "_")
		if altered && len(baseline.Dropped(record.MakeBody(v.fields))) > 0 || filler.Match(f.Value) {
			return mayBeAdded(f.Name)
		}
	}
	return nil
}

// checkIDColumn rejects a row with the column that a map program makes of a feature's id when it saves a table.
func (m *Mapping) checkIDColumn(baseline flat.Baseline, id string, v *values) error {
	isID := func(f *pb.Field) bool { return f.Name == "id" && flat.CellText(asField(f)) == id }
	if baseline != nil && !m.meant("id") && slices.ContainsFunc(v.fields, isID) && !baseline.Index().Named([]byte("id")) {
		return mayBeAdded("id")
	}
	return nil
}

func mayBeAdded(name string) error {
	return fmt.Errorf("it was exported without %q, which a map program may have added: delete that column, or give --edited %[1]q if it is meant", name)
}

// membersOf returns the fields that a file's first rows have, or that the user has edited, by flat.NameMark.
func (m *Mapping) membersOf(s survey) map[uint32]string {
	members := map[uint32]string{}
	for _, column := range s.names {
		members[flat.NameMark([]byte(flat.FieldOf(column)))] = flat.FieldOf(column)
	}
	for _, name := range m.Edited {
		members[flat.NameMark([]byte(name))] = name
	}
	return members
}
