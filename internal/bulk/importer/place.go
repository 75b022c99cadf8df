package importer

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/internal/format/flat"
)

// DefaultGeohash gives cells of about 20 by 40 metres.
const DefaultGeohash = 8

type point struct{ latitude, longitude float64 }

func (p point) check() error {
	if math.Abs(p.latitude) > 90 || math.Abs(p.longitude) > 180 {
		return fmt.Errorf("latitude %v and longitude %v are not WGS 84 degrees: check their order and the file's projection", p.latitude, p.longitude)
	}
	return nil
}

// place returns the row's place, or nil to leave an existing record where it is.
func (m *Mapping) place(v *values) (*string, error) {
	if m.PlaceColumn != "" {
		place, err := v.label(m.PlaceColumn)
		return &place, err
	}
	var at point
	var known bool
	var err error
	if m.Latitude != "" {
		at, known, err = m.coordinates(v)
	} else if v.geometry != nil {
		at, known, err = middleOf(v.geometry)
	}
	err = cmp.Or(err, at.check())
	if !known || err != nil {
		return nil, err
	}
	// The encoder's ranges leave out their upper ends.
	place := geohash.EncodeWithPrecision(min(at.latitude, 90-1e-9), min(at.longitude, 180-1e-9), uint(cmp.Or(m.Geohash, DefaultGeohash)))
	return &place, nil
}

func (m *Mapping) coordinates(v *values) (at point, known bool, err error) {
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
		degrees[i], known = flat.Degrees(text)
		if !known {
			return at, false, fmt.Errorf("%q holds %.40q, which is not degrees written like -71.0587", column, text)
		}
	}
	if len(empty) == 1 {
		return at, false, fmt.Errorf("%q is empty and the other coordinate is not", empty[0])
	}
	return point{degrees[0], degrees[1]}, known, nil
}

// box surrounds points.
type box struct {
	low, high point
	filled    bool
}

func (b *box) add(p point) {
	if !b.filled {
		*b = box{p, p, true}
	}
	b.low = point{min(b.low.latitude, p.latitude), min(b.low.longitude, p.longitude)}
	b.high = point{max(b.high.latitude, p.latitude), max(b.high.longitude, p.longitude)}
}

func (b *box) middle() point {
	return point{(b.low.latitude + b.high.latitude) / 2, (b.low.longitude + b.high.longitude) / 2}
}

func (b *box) width() float64 { return b.high.longitude - b.low.longitude }

// middleOf returns the middle of the box around a geometry. One that crosses the 180th meridian has its box on the far side of the
// world, so its longitudes are counted eastwards from 0 to 360 instead.
func middleOf(geometry []byte) (at point, known bool, err error) {
	var plain, eastward box
	err = flat.Positions(geometry, func(longitude, latitude float64) {
		plain.add(point{latitude, longitude})
		eastward.add(point{latitude, math.Mod(longitude+360, 360)})
	})
	err = cmp.Or(err, plain.low.check(), plain.high.check())
	if err != nil {
		return at, false, err
	}
	// Only a box round the whole world has all its positions on that meridian.
	if plain.width() <= 180 || eastward.width() == 0 && plain.low.latitude != plain.high.latitude {
		return plain.middle(), plain.filled, nil
	}
	if eastward.width() <= 90 {
		at = eastward.middle()
		at.longitude = math.Remainder(at.longitude, 360)
		return at, true, nil
	}
	// So wide a geometry could go either way round, but it surely passes through its own positions.
	middle, least := plain.middle(), math.Inf(1)
	err = flat.Positions(geometry, func(longitude, latitude float64) {
		if distance := math.Hypot(longitude-middle.longitude, latitude-middle.latitude); distance < least {
			at, least = point{latitude, longitude}, distance
		}
	})
	return at, true, err
}
