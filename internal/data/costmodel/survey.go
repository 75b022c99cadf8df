package costmodel

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/grouplog/grouplog/internal/format/record"
)

const (
	// Beside the edges of needs, a survey offers about this many cuts in a table, and at least cutsPerGroup in a group.
	cutsPerTable = 512
	cutsPerGroup = 16
	// leastGrain is the fewest bytes between two such cuts: a smaller group could not earn its upkeep.
	leastGrain = 512
)

// cell is a run of keys that no layout divides.
type cell struct {
	group    int  // index of the present group that holds it
	existing bool // a present group starts here
	byID     bool // it starts inside a place
	// gap numbers the space between two keys in which the cell starts, by the records before it.
	gap int
	// places counts the changes of place inside the cell, and newPlace tells of one at its start.
	places   int
	newPlace bool
	records  int
	load
	demand
}

// edge is one end of a sampled need.
type edge struct {
	key    record.Key
	low    bool
	demand int // index in the sample
	// gap is as in cell, or 0 where no cut could help: at the table's ends, inside a place, and in a group that was not scanned.
	gap int
}

func edgesOf(sample Sample) []edge {
	var edges []edge
	for i := range sample {
		for r := range sample[i].Need.Ranges() {
			if r.Low != "" {
				edges = append(edges, edge{key: r.Low, low: true, demand: i})
			}
			if r.High != "" {
				edges = append(edges, edge{key: r.High, demand: i})
			}
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.key, b.key) })
	return edges
}

// surveyor walks a table's keys once, and starts a cell wherever a cut might pay.
type surveyor struct {
	lows  []record.Key
	cells []cell
	ahead []edge // the edges not yet passed
	seen  int    // records passed
}

func (m Model) survey(t Table, edges []edge) ([]record.Key, []cell) {
	s := surveyor{ahead: edges}
	var tableBytes float64
	for i := range t {
		tableBytes += t[i].Bytes
	}
	for i := range t {
		g := &t[i]
		s.start(g.Range.Low, cell{group: i, existing: true, newPlace: i > 0 && !InsidePlace(g.Range.Low)})
		if g.Keys == nil {
			s.pass(g.Range.EndsAfter)
			s.cells[len(s.cells)-1].records, s.seen = g.Records, s.seen+g.Records
			continue
		}
		pieces := max(cutsPerGroup, cutsPerTable*g.Bytes/max(tableBytes, 1))
		byID := g.ByID || m.Oversized(g) || m.Hot(g)
		if byID {
			pieces = max(4*cutsPerGroup, cutsPerGroup*m.fill(g.Bytes, g.RawBytes))
		} else {
			pieces = max(1, min(pieces, g.Bytes/leastGrain))
		}
		s.scan(g, g.RawBytes/pieces, byID)
	}
	for i := range edges {
		if edges[i].gap == s.seen {
			edges[i].gap = 0
		}
	}
	return s.lows, s.cells
}

// scan divides one group. Away from the edges of needs, its cells hold about grain raw bytes. An edge inside a
// place is no reason for a cut: boundaries there are the server's to remove, without evidence of needs.
func (s *surveyor) scan(g *Group, grain float64, byID bool) {
	var previous, place record.Key
	var sincePlaceCut float64
	for key, size := range g.Keys {
		samePlace := previous != "" && strings.HasPrefix(string(key), string(place))
		edges := s.pass(func(k record.Key) bool { return k <= key })
		if samePlace {
			edges = nil
		} else {
			place = key[:len(key.Place())+1]
		}
		for i := range edges {
			edges[i].gap = s.seen
		}
		switch current := &s.cells[len(s.cells)-1]; {
		case previous == "":
			s.serve(edges, g.Range.Low, false)
		case len(edges) > 0, !samePlace && sincePlaceCut >= grain, byID && current.raw+float64(size) > grain:
			cut := separator(previous, key)
			s.serve(edges, cut, true)
			s.start(cut, cell{group: current.group, newPlace: !samePlace})
			s.serve(edges, cut, false)
			if !samePlace {
				sincePlaceCut = 0
			}
		case !samePlace:
			current.places++
		}
		current := &s.cells[len(s.cells)-1]
		current.records, current.raw = current.records+1, current.raw+float64(size)
		previous, sincePlaceCut, s.seen = key, sincePlaceCut+float64(size), s.seen+1
	}
	edges := s.pass(g.Range.EndsAfter)
	for i := range edges {
		edges[i].gap = s.seen
		if edges[i].low {
			s.startEmpty(edges[i].key)
		}
	}
}

func (s *surveyor) pass(reached func(record.Key) bool) (passed []edge) {
	n := 0
	for n < len(s.ahead) && reached(s.ahead[n].key) {
		n++
	}
	passed, s.ahead = s.ahead[:n], s.ahead[n:]
	return passed
}

// serve offers cuts at those edges that a cut in the same gap does not serve: a need that starts before the cut, or
// ends after it, still overlaps the group on the other side.
func (s *surveyor) serve(edges []edge, cut record.Key, before bool) {
	for _, e := range edges {
		if e.low == before && e.key != cut && e.key < cut == before {
			s.startEmpty(e.key)
		}
	}
}

// AboveAllKeys reports whether a boundary has no key after it. A need may name one, but a table must not be cut there:
// tablets before 0.4.0 store the byte 0xff for "no bound", and cannot sync such a table.
func AboveAllKeys(boundary record.Key) bool { return boundary >= "\xff" }

func (s *surveyor) startEmpty(key record.Key) {
	if key > s.lows[len(s.lows)-1] && len(key) <= record.MaxNameSize+1 && !InsidePlace(key) && !AboveAllKeys(key) {
		s.start(key, cell{group: s.cells[len(s.cells)-1].group})
	}
}

func (s *surveyor) start(low record.Key, c cell) {
	c.gap, c.byID = s.seen, InsidePlace(low)
	s.lows, s.cells = append(s.lows, low), append(s.cells, c)
}

// separator returns the shortest prefix of next that sorts after previous. Needs that end with the earlier place, or
// start with any prefix of the later one, all stay on their own side of it.
func separator(previous, next record.Key) record.Key {
	n := 0
	for n < len(previous) && previous[n] == next[n] {
		n++
	}
	for n++; n < len(next) && !utf8.RuneStart(next[n]); {
		n++
	}
	return record.Key(strings.Clone(string(next[:n])))
}
