package flat

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Nobody can edit a geohash by hand. So an export notes the fields that a record's place is the geohash of, and the place follows them.

// Source is the nameMarks of a latitude's field and a longitude's, or twice that of Geometry.
type Source [2]uint32

const (
	// A shorter place may be a geohash, and surround two of the record's numbers, by chance.
	shortestGeohash = 4
	longestGeohash  = 12
	longestDegrees  = 100 // bytes, which saves parsing each note of each record
	// sourceMark starts the entries of a baseline that hold a Source. They come last, and are not sent to the server.
	sourceMark = 0
)

var geometrySource = Source{nameMark([]byte(Geometry)), nameMark([]byte(Geometry))}

// DegreesIn reads a JSON number or string as Degrees does.
func DegreesIn(value []byte) (float64, bool) {
	value = bytes.TrimSpace(value)
	if len(value) > longestDegrees || !bytes.ContainsAny(value, "0123456789") {
		return 0, false
	}
	if value[0] == '"' {
		value, _ = jsontext.AppendUnquote(nil, value) // what is not text is no number either
	}
	return Degrees(string(value))
}

// WithSources adds the record's geometry, and its only pair of coordinates, if its place is their geohash.
func (b Baseline) WithSources(r record.Record) Baseline {
	place := r.Key.Place()
	if len(place) < shortestGeohash || len(place) > longestGeohash || geohash.Validate(place) != nil {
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
		degrees, ok := DegreesIn(f.Value)
		if ok && cell.MinLat <= degrees && degrees <= cell.MaxLat {
			latitudes = append(latitudes, nameMark(f.Name))
		}
		if ok && cell.MinLng <= degrees && degrees <= cell.MaxLng {
			longitudes = append(longitudes, nameMark(f.Name))
		}
	}
	if len(latitudes) == 1 && len(longitudes) == 1 && latitudes[0] != longitudes[0] {
		sources = append(sources, Source{latitudes[0], longitudes[0]})
	}
	for _, s := range sources {
		if made, _ := s.place(r.Body, len(place)); made == place {
			for _, word := range [...]uint32{sourceMark, s[0], s[1]} {
				b = binary.LittleEndian.AppendUint32(b, word)
			}
		}
	}
	return b
}

// CutSources undoes WithSources.
func (b Baseline) CutSources() (_ Baseline, sources []Source) {
	for len(b) > 0 && binary.LittleEndian.Uint32(b[len(b)-markSize:]) == sourceMark {
		sources = append(sources, Source{binary.LittleEndian.Uint32(b[len(b)-8:]), binary.LittleEndian.Uint32(b[len(b)-4:])})
		b = b[:len(b)-markSize]
	}
	slices.Reverse(sources)
	return b, sources
}

// PlaceAfter returns the place of an exported row with these fields, which is another if one of its sources has left the exported one.
func PlaceAfter(exported string, sources []Source, body record.Body) (string, error) {
	for _, s := range sources {
		if place, err := s.place(body, min(len(exported), longestGeohash)); err != nil || place != "" && place != exported {
			return place, err
		}
	}
	return exported, nil
}

// place returns "" if the source's fields are missing or empty.
func (s Source) place(body record.Body, characters int) (string, error) {
	var degrees [2]float64
	var known [2]bool
	for f := range body.Fields() {
		axis := slices.Index(s[:], nameMark(f.Name))
		if text := string(f.Value); axis < 0 || f.Kind != pb.Field_JSON || text == "null" || text == `""` {
			continue
		}
		if s == geometrySource {
			at, known, err := MiddleOf(f.Value)
			if !known || err != nil {
				return "", err
			}
			return at.Geohash(characters), nil
		}
		degrees[axis], known[axis] = DegreesIn(f.Value)
		if !known[axis] {
			return "", fmt.Errorf("%q holds %.40s, which is not degrees written like -71.0587", f.Name, f.Value)
		}
	}
	if !known[0] || !known[1] {
		return "", nil
	}
	at := Point{degrees[0], degrees[1]}
	if err := at.Check(); err != nil {
		return "", err
	}
	return at.Geohash(characters), nil
}
