package merge

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// placing is where a merged row puts its record, and the place in its conflict. Either may be nil.
type placing struct{ applied, lost *string }

// placing follows the verdicts of the cells. A place that is a geohash says nothing by itself, though:
// it goes with the coordinates that the record is left with, unless another writer has put the record elsewhere.
func (row *merger) placing() (p placing) {
	if row.Place == nil {
		return p
	}
	verdict, held, sources := row.cells[0].verdict, row.Current.Key.Place(), row.placeSources()
	applied, lost := sources.have(cellApplies), sources.have(cellLoses)
	if verdict == cellStays && !applied && !lost {
		return p
	}
	// geohash takes the row's value of the cells that have one of these verdicts, and the record's of the others.
	geohash := func(verdicts ...cellVerdict) string { return sources.geohash(len(*row.Place), verdicts) }
	if row.Blind || *row.Place == "" || geohash(cellStays, cellApplies, cellLoses) != *row.Place {
		switch {
		case verdict == cellApplies && !lost:
			p.applied = row.Place
		case verdict != cellStays:
			p.lost = row.Place
		}
		return p
	}
	merged, follows := geohash(cellApplies), row.cells[0].own || held != "" && held == geohash()
	mayMove := verdict == cellApplies && (applied || !lost) || follows && applied
	if mayMove && merged != "" {
		p.applied, held = &merged, merged
	}
	// What the row asks for, which a resolver may give it.
	wanted := cmp.Or(geohash(cellApplies, cellLoses), *row.Place)
	if wanted != held && (verdict != cellStays || follows && lost) {
		p.lost = &wanted
	}
	return p
}

// notePlace corrects a merged row's imprint for where its placing leaves the record.
func (row *merger) notePlace(next *Imprint) {
	if row.Place == nil {
		return
	}
	next.strayed, next.ownPlace = false, 0
	if row.replaces || !row.Current.Exists() {
		return
	}
	c := row.cells[0]
	left := c.held.Fingerprint()
	if applied := row.placing().applied; applied != nil {
		left = flat.PlaceField(*applied).Fingerprint()
	}
	own, asGiven := c.own || left != c.held.Fingerprint(), left == c.given.Fingerprint()
	if own && !asGiven {
		next.strayed, next.ownPlace = true, left
	}
	if at, found := slices.BinarySearchFunc(next.columns, column{name: placeName}, byName); found {
		next.columns[at].written = own && asGiven
	}
}

// sources are the cells that a row's place is the geohash of.
type sources []cell

func (row *merger) placeSources() (s sources) {
	for _, name := range row.Import.PlaceFields {
		at := slices.IndexFunc(row.cells, func(c cell) bool { return string(c.given.Name) == name })
		if at < 0 || row.cells[at].given.Kind != pb.Field_JSON {
			return nil
		}
		s = append(s, row.cells[at])
	}
	return s
}

func (s sources) have(verdict cellVerdict) bool {
	return slices.ContainsFunc(s, func(c cell) bool { return c.verdict == verdict })
}

// geohash returns "" if the values are no point on the globe.
func (s sources) geohash(characters int, given []cellVerdict) string {
	fields := make([]record.Field, len(s))
	for i, c := range s {
		fields[i] = c.held
		if slices.Contains(given, c.verdict) {
			fields[i] = c.given
		}
	}
	place, _ := flat.Geohash(fields, characters)
	return place
}
