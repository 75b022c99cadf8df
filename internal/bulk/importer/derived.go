package importer

import (
	"errors"
	"math"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/proto/pb"
)

var errDerivedMoved = errors.New("its geometry has been changed, but the export made that from its properties: change those likewise")

// dropDerivedGeometry drops a geometry that the export made from the record's fields. It fails if that would lose an edit:
// if the geometry is neither as it was exported, nor as the fields now have it.
func (v *values) dropDerivedGeometry() error {
	exported := v.take(flat.Derived)
	if isNull(exported) || string(exported) == `""` { // editors give every feature every property
		return nil
	}
	at := positionsOf(v.geometry)
	v.geometry = nil
	if text, err := jsontext.AppendUnquote(nil, exported); err == nil {
		exported = text
	}
	if len(at) > 0 && v.hasPositions(at, exported) || string(exported) != "true" && slices.EqualFunc(at, positionsOf(exported), sameDegrees) {
		return nil
	}
	return errDerivedMoved
}

// hasPositions reports whether the fields have these positions, as a geometry or as the two numbers of a point.
func (v *values) hasPositions(at []float64, mark []byte) bool {
	var source struct {
		Fields []string `json:"fields"`
	}
	// A mark of release 0.3.0 does not say which fields the point was made from.
	anyField := string(mark) == "true"
	named := json.Unmarshal(mark, &source) == nil && len(source.Fields) == 2
	var has [2]bool
	for _, f := range v.fields {
		stored := &pb.Field{Name: f.Name, Value: f.Value}
		if flat.Restore(stored) != nil || len(stored.Value) == 0 {
			continue
		}
		if stored.Name == flat.Geometry && slices.EqualFunc(at, positionsOf(stored.Value), sameDegrees) {
			return true
		}
		degrees, ok := geo.DegreesIn(stored.Value)
		for axis := range has {
			if ok && len(at) == 2 && sameDegrees(degrees, at[axis]) && (anyField || named && stored.Name == source.Fields[axis]) {
				has[axis] = true
			}
		}
	}
	return has[0] && has[1]
}

// positionsOf returns a geometry's longitudes and latitudes by turns, or none if it is not one.
func positionsOf(geometry []byte) (at []float64) {
	if geo.Positions(geometry, func(longitude, latitude float64) { at = append(at, longitude, latitude) }) != nil {
		return nil
	}
	return at
}

// sameDegrees allows for an editor that saves six decimals.
func sameDegrees(a, b float64) bool { return math.Abs(a-b) < 6e-7 }
