package importer

import (
	"errors"
	"math"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/flat"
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
	if len(at) > 0 && v.hasPositions(at) || string(exported) != "true" && slices.EqualFunc(at, positionsOf(exported), sameDegrees) {
		return nil
	}
	return errDerivedMoved
}

// hasPositions reports whether the fields have these positions, as a geometry or as the two numbers of a point.
func (v *values) hasPositions(at []float64) bool {
	var numbers []float64
	for _, f := range v.fields {
		stored := &pb.Field{Name: f.Name, Value: f.Value}
		if flat.Restore(stored) != nil || len(stored.Value) == 0 {
			continue
		}
		if stored.Name == flat.Geometry && slices.EqualFunc(at, positionsOf(stored.Value), sameDegrees) {
			return true
		}
		text, _ := scalar(stored.Name, stored.Value) // a list has no text
		if degrees, ok := flat.Degrees(text); ok {
			numbers = append(numbers, degrees)
		}
	}
	has := func(degrees float64) bool {
		return slices.ContainsFunc(numbers, func(n float64) bool { return sameDegrees(n, degrees) })
	}
	return len(at) == 2 && has(at[0]) && has(at[1])
}

// positionsOf returns a geometry's longitudes and latitudes by turns, or none if it is not one.
func positionsOf(geometry []byte) (at []float64) {
	if flat.Positions(geometry, func(longitude, latitude float64) { at = append(at, longitude, latitude) }) != nil {
		return nil
	}
	return at
}

// sameDegrees allows for an editor that saves six decimals.
func sameDegrees(a, b float64) bool { return math.Abs(a-b) < 6e-7 }
