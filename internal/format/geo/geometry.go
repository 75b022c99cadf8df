package geo

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

// Positions visits the positions of a GeoJSON geometry, which must be valid JSON. Members that GeoJSON does not define hold none.
func Positions(geometry []byte, visit func(longitude, latitude float64)) error {
	return geometryReader{jsontext.NewDecoder(bytes.NewBuffer(geometry), jsontext.AllowDuplicateNames(true)), visit}.geometry()
}

type geometryReader struct {
	*jsontext.Decoder
	visit func(longitude, latitude float64)
}

// inside reads a list or an object, with one call of read for each element or member. null counts as empty.
func (r geometryReader) inside(open, end jsontext.Kind, what string, read func() error) error {
	token, err := r.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return err
	}
	if token.Kind() != open {
		return errors.New(what)
	}
	for r.PeekKind() != end {
		if r.PeekKind() == 0 {
			return io.ErrUnexpectedEOF
		}
		if err := read(); err != nil {
			return err
		}
	}
	_, err = r.ReadToken()
	return err
}

func (r geometryReader) geometry() error {
	return r.inside('{', '}', "its geometry is not a GeoJSON object", func() error {
		name, err := r.ReadToken()
		if err != nil {
			return err
		}
		switch name.String() {
		case "coordinates":
			return r.coordinates()
		case "geometries":
			return r.inside('[', ']', `its geometry's "geometries" is not a list`, r.geometry)
		}
		return r.SkipValue()
	})
}

// coordinates reads a position, or a list of any depth of them.
func (r geometryReader) coordinates() error {
	var position [2]float64
	numbers := 0
	err := r.inside('[', ']', `its geometry's "coordinates" is not a list`, func() error {
		if numbers == 0 && r.PeekKind() == '[' {
			return r.coordinates()
		}
		value, err := r.ReadValue()
		numbers++
		if err != nil || numbers > len(position) {
			return err
		}
		var ok bool
		position[numbers-1], ok = Degrees(string(bytes.Trim(value, `"`)))
		if !ok {
			return fmt.Errorf("its geometry has the coordinate %.40s, which is not a number", value)
		}
		return nil
	})
	switch {
	case err != nil || numbers == 0:
		return err
	case numbers == 1:
		return errors.New("its geometry has a position with a longitude and no latitude")
	}
	r.visit(position[0], position[1])
	return nil
}
