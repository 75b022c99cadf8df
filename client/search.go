package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/geo"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
)

// Index speeds up queries that compare or sort by field(fields, 'name'). With several fields, put first those that are compared for equality.
// It returns when the index is built; edits, reads and syncs go on meanwhile. The index stays in the store, so calling it again is cheap.
func (c *Client) Index(fields ...string) error {
	return c.use(func(o *opening) error { return o.store.Index(fields...) })
}

// DropIndex undoes Index.
func (c *Client) DropIndex(fields ...string) error {
	return c.use(func(o *opening) error { return o.store.DropIndex(fields...) })
}

// IndexText says in which fields of a type's records Search looks for words. It is built and kept like an Index.
// A call with other fields replaces the index, and one with none drops it.
func (c *Client) IndexText(typ string, fields ...string) error {
	return c.use(func(o *opening) error { return o.store.SetSearchIndex(sqlstore.Text, typ, fields) })
}

// IndexLocation says where Search finds the location of a type's records: in a latitude's field and a longitude's,
// or at the middle of one field's GeoJSON geometry. It is otherwise like IndexText.
func (c *Client) IndexLocation(typ string, fields ...string) error {
	return c.use(func(o *opening) error { return o.store.SetSearchIndex(sqlstore.Location, typ, fields) })
}

// Box is an area in WGS 84 degrees, with its edges. It crosses the 180th meridian if West is greater than East.
type Box struct {
	South float64 `json:"south"`
	West  float64 `json:"west"`
	North float64 `json:"north"`
	East  float64 `json:"east"`
}

// Circle is a point in WGS 84 degrees, and a radius in metres.
type Circle struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
	Radius    float64 `json:"radius"`
}

// Search describes the records that meet all the conditions that it gives. With no word and no area it finds none.
type Search struct {
	Region string // empty: any
	Type   string // empty: any that has the indexes

	// Text is what a user has typed. Each of its words must start a word of the record, whatever its case and accents.
	// Words in double quotes must be whole, and follow each other.
	Text string
	Box  *Box
	Near *Circle

	Where string // an SQL condition over the columns that Query describes
	Args  []any  // its parameters
	Limit int    // 0: all
}

// Found is a record that a search has found.
type Found struct {
	Record
	Distance float64 `json:"distance"` // metres from the centre of Search.Near
}

// Search returns the needed records with some words or in an area, with pending edits applied, as of one moment.
// The nearest come first, or without a circle those that match the text best. It waits for an index that is still being built.
func (c *Client) Search(ctx context.Context, s Search) ([]Found, error) {
	var hits []sqlstore.Found
	err := c.read(func(o *opening) (err error) {
		hits, err = o.store.Search(ctx, sqlstore.Search{
			Table: record.Table{Region: s.Region, Type: s.Type}, Text: s.Text, Box: (*geo.Box)(s.Box), Near: (*geo.Circle)(s.Near),
			Where: s.Where, Args: s.Args, Limit: s.Limit,
		})
		return err
	})
	found := make([]Found, len(hits))
	for i, h := range hits {
		found[i] = Found{Record{Ref: Ref{h.Table.Region, h.Table.Type, h.Key.ID()}, Place: h.Key.Place(), State: State(h.State)}, h.Distance}
		found[i].setBody(bytes.Clone(h.Body))
	}
	return found, err
}

// NeedsAround returns needs that cover a circle, and a little more, in a table whose places are geohashes of at least so many characters.
// An import makes them of 8 by default. The need with the centre comes first.
func NeedsAround(region, typ string, circle Circle, characters int) ([]Need, error) {
	const cells = 128 // which join into about 20 needs
	area := geo.Circle(circle)
	if err := area.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if characters < 1 || characters > geo.LongestGeohash {
		return nil, fmt.Errorf("%w: a geohash has 1 to %d characters, not %d", ErrInvalid, geo.LongestGeohash, characters)
	}
	var needs []Need
	for _, span := range geo.Cover(area, cells, characters*geo.BitsPerCharacter) {
		need, at := Need{Region: region, Type: typ}, len(needs)
		need.From, need.To = span.Places()
		if centre := area.Centre().Hash(); span.First <= centre && centre <= span.Last {
			at = 0
		}
		needs = slices.Insert(needs, at, need)
	}
	return needs, nil
}
