package importer

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/geo"
)

// DefaultGeohash gives cells of about 20 by 40 metres.
const DefaultGeohash = 8

// place returns the row's place, or nil to leave an existing record where it is, and the fields that it is the geohash of.
func (m *Mapping) place(v *values) (_ *string, fields []string, err error) {
	if m.PlaceColumn != "" {
		place, err := v.label(m.PlaceColumn)
		return &place, nil, err
	}
	var at geo.Point
	var known bool
	if m.Latitude != "" {
		at, known, err = m.coordinates(v)
		fields = []string{m.Latitude, m.Longitude}
	} else if v.geometry != nil {
		at, known, err = geo.MiddleOf(v.geometry)
		fields = []string{flat.Geometry}
	}
	err = cmp.Or(err, at.Check())
	if !known || err != nil {
		return nil, nil, err
	}
	return new(at.Geohash(cmp.Or(m.Geohash, DefaultGeohash))), fields, nil
}

func (m *Mapping) coordinates(v *values) (at geo.Point, known bool, err error) {
	var degrees [2]float64
	var empty []string
	for i, column := range [2]string{m.Latitude, m.Longitude} {
		text, err := scalar(column, v.get(column))
		if err != nil {
			return at, false, err
		}
		if strings.TrimSpace(text) == "" {
			empty = append(empty, column)
			continue
		}
		degrees[i], known = geo.Degrees(text)
		if !known {
			return at, false, fmt.Errorf("%q holds %.40q, which is not degrees written like -71.0587", column, text)
		}
	}
	if len(empty) == 1 {
		return at, false, fmt.Errorf("%q is empty and the other coordinate is not", empty[0])
	}
	return geo.Point{Latitude: degrees[0], Longitude: degrees[1]}, known, nil
}
