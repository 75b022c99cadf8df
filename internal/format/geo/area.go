package geo

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/mmcloughlin/geohash"
)

const (
	earthRadius = 6_371_008.8 // metres, the mean
	radians     = math.Pi / 180
)

// Distance returns the metres between two points on a sphere, which is within 0.6% of that on the Earth.
func Distance(a, b Point) float64 {
	north, east := math.Sin((b.Latitude-a.Latitude)*radians/2), math.Sin((b.Longitude-a.Longitude)*radians/2)
	haversine := north*north + math.Cos(a.Latitude*radians)*math.Cos(b.Latitude*radians)*east*east
	return 2 * earthRadius * math.Asin(min(math.Sqrt(haversine), 1))
}

// Area is a Box or a Circle.
type Area interface {
	// mayTouch is false only if the area has no point of the cell, also as the geohash encoder rounds.
	mayTouch(cell geohash.Box) bool
}

// Box includes its edges. It crosses the 180th meridian if West is greater than East.
type Box struct{ South, West, North, East float64 }

// Check refuses a box that is not on the globe.
func (b Box) Check() error {
	if b.South > b.North {
		return fmt.Errorf("the box's south, %v, is north of its north, %v", b.South, b.North)
	}
	return cmp.Or(checkDegrees(b.South, b.West), checkDegrees(b.North, b.East))
}

func checkDegrees(latitude, longitude float64) error {
	if (Point{latitude, longitude}).Check() != nil {
		return fmt.Errorf("a latitude is from -90 to 90 and a longitude from -180 to 180, not %v and %v", latitude, longitude)
	}
	return nil
}

// Contains reports whether a point is in the box.
func (b Box) Contains(p Point) bool {
	return b.overlaps(geohash.Box{MinLat: p.Latitude, MaxLat: p.Latitude, MinLng: p.Longitude, MaxLng: p.Longitude}, 0)
}

func (b Box) mayTouch(cell geohash.Box) bool { return b.overlaps(cell, 1e-7) }

func (b Box) overlaps(cell geohash.Box, margin float64) bool {
	eastOfWest, westOfEast := cell.MaxLng >= b.West-margin, cell.MinLng <= b.East+margin
	return cell.MaxLat >= b.South-margin && cell.MinLat <= b.North+margin &&
		(eastOfWest && westOfEast || b.West > b.East && (eastOfWest || westOfEast))
}

// Circle is the points within a Distance of its centre.
type Circle struct{ Latitude, Longitude, Radius float64 }

// Centre returns the circle's centre.
func (c Circle) Centre() Point { return Point{c.Latitude, c.Longitude} }

// Check refuses a circle that is not on the globe.
func (c Circle) Check() error {
	if !(c.Radius >= 0) {
		return fmt.Errorf("a radius is 0 metres or more, not %v", c.Radius)
	}
	return checkDegrees(c.Latitude, c.Longitude)
}

func (c Circle) mayTouch(cell geohash.Box) bool {
	const margin = 0.5 // metres; Distance rounds that much on the far side of the globe
	middle := middleOfCell(cell)
	toCorner := max(Distance(middle, Point{cell.MinLat, cell.MinLng}), Distance(middle, Point{cell.MaxLat, cell.MinLng}))
	return Distance(c.Centre(), middle) <= c.Radius+toCorner+margin
}

func middleOfCell(cell geohash.Box) (p Point) {
	p.Latitude, p.Longitude = cell.Center()
	return p
}

// Span is the geohashes of 64 bits from First to Last, both included.
type Span struct{ First, Last uint64 }

// Hash returns the geohash of 64 bits of a point that has passed Check.
func (p Point) Hash() uint64 {
	// The encoder's ranges leave out their upper ends.
	return geohash.EncodeInt(min(p.Latitude, 90-1e-9), min(p.Longitude, 180-1e-9))
}

func spell(hash uint64, characters int) string {
	return geohash.ConvertIntToString(hash>>(64-BitsPerCharacter*characters), uint(characters))
}

// Places returns the bounds, both included, of the span's geohashes as text.
func (s Span) Places() (first, last string) {
	return strings.TrimRight(spell(s.First, LongestGeohash), "0"), spell(s.Last, LongestGeohash)
}

// Cover returns ascending spans that include an area. They are made of at most so many cells, with geohashes of at most so many bits.
func Cover(area Area, mostCells, mostBits int) (spans []Span) {
	cells, bits := []uint64{0}, 0
	for ; bits < mostBits; bits++ {
		var halves []uint64
		for _, cell := range cells {
			for _, half := range [...]uint64{cell << 1, cell<<1 | 1} {
				if area.mayTouch(geohash.BoundingBoxIntWithPrecision(half, uint(bits+1))) {
					halves = append(halves, half)
				}
			}
		}
		if len(halves) > mostCells {
			break
		}
		cells = halves
	}
	for _, cell := range cells {
		first, last := cell<<(64-bits), (cell+1)<<(64-bits)-1
		if n := len(spans); n > 0 && spans[n-1].Last+1 == first {
			spans[n-1].Last = last
		} else {
			spans = append(spans, Span{first, last})
		}
	}
	return spans
}
