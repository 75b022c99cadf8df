package flat

import (
	"encoding/binary"
	"slices"

	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Nobody can edit a geohash by hand. So an export notes the fields that a record's place is the geohash of, and the place follows them.

// Source is the NameMarks of a latitude's field and a longitude's, or twice that of Geometry.
type Source [2]uint32

const (
	// A shorter place may be a geohash, and surround two of the record's numbers, by chance.
	shortestGeohash = 4
	// sourceMark starts the entries of a baseline that hold a Source. They come last, and are not sent to the server.
	sourceMark = 0
)

var geometrySource = Source{NameMark([]byte(Geometry)), NameMark([]byte(Geometry))}

// withSources adds the record's geometry, and its only pair of coordinates, if its place is their geohash.
func (b Baseline) withSources(r record.Record) Baseline {
	place := r.Key.Place()
	if len(place) < shortestGeohash || len(place) > geo.LongestGeohash || geohash.Validate(place) != nil {
		return b
	}
	cell := geohash.BoundingBox(place)
	var sources []Source
	var latitudes, longitudes []uint32
	for f := range r.Body.Fields() {
		if f.Kind != pb.Field_JSON {
			continue
		}
		if string(f.Name) == Geometry {
			sources = append(sources, geometrySource)
		}
		degrees, ok := geo.DegreesIn(f.Value)
		if ok && cell.MinLat <= degrees && degrees <= cell.MaxLat {
			latitudes = append(latitudes, NameMark(f.Name))
		}
		if ok && cell.MinLng <= degrees && degrees <= cell.MaxLng {
			longitudes = append(longitudes, NameMark(f.Name))
		}
	}
	if len(latitudes) == 1 && len(longitudes) == 1 && latitudes[0] != longitudes[0] {
		sources = append(sources, Source{latitudes[0], longitudes[0]})
	}
	for _, s := range sources {
		if made, _ := Geohash(s.in(r.Body), len(place)); made == place {
			for _, word := range [...]uint32{sourceMark, s[0], s[1]} {
				b = binary.LittleEndian.AppendUint32(b, word)
			}
		}
	}
	return b
}

// cutSources undoes withSources.
func (b Baseline) cutSources() (_ Baseline, sources []Source) {
	for len(b) > 0 && binary.LittleEndian.Uint32(b[len(b)-markSize:]) == sourceMark {
		sources = append(sources, Source{binary.LittleEndian.Uint32(b[len(b)-8:]), binary.LittleEndian.Uint32(b[len(b)-4:])})
		b = b[:len(b)-markSize]
	}
	slices.Reverse(sources)
	return b, sources
}

// PlaceAfter returns the place of an exported row with these fields, which is another if one of its sources has left the exported one,
// and the names of the fields that it is the geohash of, if any.
func PlaceAfter(exported string, sources []Source, body record.Body) (place string, names []string, err error) {
	for _, s := range sources {
		fields := s.in(body)
		place, err = Geohash(fields, len(exported))
		if err != nil {
			return "", nil, err
		}
		if place == "" || place == exported && names != nil {
			continue
		}
		names = nil
		for _, f := range fields {
			names = append(names, string(f.Name))
		}
		if place != exported {
			return place, names, nil
		}
	}
	return exported, names, nil
}

// in returns the source's fields.
func (s Source) in(body record.Body) []record.Field {
	fields := []record.Field{{Kind: pb.Field_ABSENT}, {Kind: pb.Field_ABSENT}}
	for f := range body.Fields() {
		if axis := slices.Index(s[:], NameMark(f.Name)); axis >= 0 {
			fields[axis] = f
		}
	}
	if s == geometrySource {
		return fields[:1]
	}
	return fields
}

// Geohash returns the place of a geometry, or of a latitude and a longitude. It returns "" if one is missing or empty.
func Geohash(fields []record.Field, characters int) (string, error) {
	at, known, err := geo.PointOf(fields)
	if !known {
		return "", err
	}
	return at.Geohash(min(characters, geo.LongestGeohash)), nil
}
