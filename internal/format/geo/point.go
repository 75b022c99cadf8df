// Package geo reads positions on the globe from records' fields, and relates them to geohashes, boxes and circles.
package geo

import (
	"cmp"
	"fmt"
	"math"
)

// A geohash has up to 64 bits, of which each character spells some.
const (
	BitsPerCharacter = 5
	LongestGeohash   = 64 / BitsPerCharacter
)

// Point is a position in degrees.
type Point struct{ Latitude, Longitude float64 }

// Check refuses a point that is not on the globe.
func (p Point) Check() error {
	if !(math.Abs(p.Latitude) <= 90 && math.Abs(p.Longitude) <= 180) {
		return fmt.Errorf("latitude %v and longitude %v are not WGS 84 degrees: check their order and the file's projection", p.Latitude, p.Longitude)
	}
	return nil
}

// Geohash returns the place of a point that has passed Check.
func (p Point) Geohash(characters int) string { return spell(p.Hash(), characters) }

// extent surrounds points.
type extent struct {
	low, high Point
	filled    bool
}

func (b *extent) add(p Point) {
	if !b.filled {
		*b = extent{p, p, true}
	}
	b.low = Point{min(b.low.Latitude, p.Latitude), min(b.low.Longitude, p.Longitude)}
	b.high = Point{max(b.high.Latitude, p.Latitude), max(b.high.Longitude, p.Longitude)}
}

func (b *extent) middle() Point {
	return Point{(b.low.Latitude + b.high.Latitude) / 2, (b.low.Longitude + b.high.Longitude) / 2}
}

func (b *extent) width() float64 { return b.high.Longitude - b.low.Longitude }

// MiddleOf returns the middle of the box around a geometry. One that crosses the 180th meridian has its box on the far side of the
// world, so its longitudes are counted eastwards from 0 to 360 instead.
func MiddleOf(geometry []byte) (at Point, known bool, err error) {
	var plain, eastward extent
	err = Positions(geometry, func(longitude, latitude float64) {
		plain.add(Point{latitude, longitude})
		eastward.add(Point{latitude, math.Mod(longitude+360, 360)})
	})
	err = cmp.Or(err, plain.low.Check(), plain.high.Check())
	if err != nil {
		return at, false, err
	}
	// Only a box round the whole world has all its positions on that meridian.
	if plain.width() <= 180 || eastward.width() == 0 && plain.low.Latitude != plain.high.Latitude {
		return plain.middle(), plain.filled, nil
	}
	if eastward.width() <= 90 {
		at = eastward.middle()
		at.Longitude = math.Remainder(at.Longitude, 360)
		return at, true, nil
	}
	// So wide a geometry could go either way round, but it surely passes through its own positions.
	middle, least := plain.middle(), math.Inf(1)
	err = Positions(geometry, func(longitude, latitude float64) {
		if distance := math.Hypot(longitude-middle.Longitude, latitude-middle.Latitude); distance < least {
			at, least = Point{latitude, longitude}, distance
		}
	})
	return at, true, err
}
