package importer

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/mmcloughlin/geohash"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// point is a latitude and a longitude, whose ranges do not overlap.
type point [2]float64

var axes = [2]string{"lat", "lon"}

func (p point) geohash() string { return geohash.EncodeWithPrecision(p[0], p[1], DefaultGeohash) }

// located is a record's coordinates and its place.
type located struct {
	point
	place string
}

func (l located) inStep() bool { return l.place == l.geohash() }

type placeExport struct {
	text   string
	taken  located
	edited point
}

// placeModel is importModel for a record whose place is the geohash of its coordinates.
type placeModel struct {
	importModel
	rows    []point // of the nightly file, as they were imported
	own     string  // the place that a file gave the record, until one finds it elsewhere
	exports []placeExport
}

func (m *placeModel) located() (l located) {
	_, r := m.find()
	for axis, name := range axes {
		var err error
		l.point[axis], err = strconv.ParseFloat(strings.Trim(string(r.Body.Get(name).Value), `"`), 64)
		m.Check(err)
	}
	l.place = r.Key.Place()
	return l
}

// shift changes one coordinate: to a usual value, to a new one, or by too little to change the geohash.
func (m *placeModel) shift(p point) (_ point, axis int) {
	axis = m.random.IntN(2)
	least := float64(10 + 90*axis)
	p[axis] = []float64{least, least + 1, least + 2 + float64(len(m.log))/2, p[axis] + 1.0/(1<<20)}[m.random.IntN(4)]
	return p, axis
}

func quotedDegrees(p point, axis int) string { return strconv.Quote(fmt.Sprint(p[axis])) }

func (m *placeModel) edit() {
	p, axis := m.shift(m.located().point)
	e := &pb.Edit{Op: pb.Edit_PATCH, Type: m.typ, Id: "1", Fields: []*pb.Field{{Name: axes[axis], Value: []byte(quotedDegrees(p, axis))}}}
	e.Place = []*string{nil, nil, nil, new(p.geohash()), new(p.geohash()), new("shed")}[m.random.IntN(6)]
	m.Edit("east", e)
	m.log = append(m.log, fmt.Sprint("a tablet leaves ", m.located()))
}

func (m *placeModel) loadRow(row point, overwrite bool) *Report {
	m.rows = append(m.rows, row)
	return m.load(fmt.Sprintf("id,lat,lon\n1,%v,%v\n", row[0], row[1]), Mapping{Type: m.typ, Region: "east", Latitude: "lat", Longitude: "lon", Overwrite: overwrite})
}

func (m *placeModel) importFile(row point, overwrite bool) {
	before, last := m.located(), m.rows[len(m.rows)-1]
	report := m.loadRow(row, overwrite)
	now, own := m.located(), before.place == m.own
	m.log = append(m.log, fmt.Sprint("it leaves ", now))
	if now.place != before.place {
		m.own = now.place
	} else if !own {
		m.own = ""
	}
	if overwrite {
		m.require(now == located{row, row.geohash()}, "--overwrite left something")
		return
	}
	lost := false
	for axis := range row {
		lost = lost || row[axis] != last[axis] && row[axis] != now.point[axis]
	}
	follows := now.point != before.point && (own || before.inStep())
	m.require(row != last || now == before && report.Shortfall() == nil, "the same row did something")
	m.require(!lost || report.Shortfall() != nil, "a coordinate was ignored")
	m.require(lost || !own || report.Shortfall() == nil, "nobody has contradicted the file")
	m.require(!follows || now.inStep(), "the record has not followed its coordinates")
	m.require(now.place == before.place || now.inStep(), "the record has gone where its coordinates are not")
	m.require(now.place == before.place || own || follows || before.place == last.geohash(), "the file undid another writer's place")
}

func (m *placeModel) export() {
	e := placeExport{text: m.exported(), taken: m.located(), edited: m.located().point}
	if p, axis := m.shift(e.edited); m.random.IntN(3) > 0 {
		e.text, e.edited = strings.Replace(e.text, quotedDegrees(e.edited, axis), quotedDegrees(p, axis), 1), p
	}
	m.exports = append(m.exports, e)
}

func (m *placeModel) importExport(e placeExport) {
	before := m.located()
	report := m.load(e.text, Mapping{})
	now := m.located()
	m.log = append(m.log, fmt.Sprint("it leaves ", now))
	for axis, taken := range e.taken.point {
		m.require(e.edited[axis] == taken || now.point[axis] == e.edited[axis] || report.Shortfall() != nil, "the correction was ignored")
	}
	follows := now.point != before.point && e.taken.inStep() && before.inStep()
	m.require(e.edited != e.taken.point || now == before && report.Shortfall() == nil, "an untouched export did something")
	m.require(!follows || now.inStep(), "the record has not followed its coordinates")
	m.require(now.place == before.place || now.inStep(), "the record has gone where its coordinates are not")
	m.require(now.place == before.place || follows || before.place == e.taken.place, "the export undid another writer's place")
}

func (m *placeModel) step() {
	row := m.rows[len(m.rows)-1]
	switch n := m.random.IntN(20); {
	case n < 4:
		m.edit()
	case n < 7: // the file catches up
		axis := m.random.IntN(2)
		row[axis] = m.located().point[axis]
		m.importFile(row, false)
	case n < 12:
		row, _ = m.shift(row)
		m.importFile(row, false)
	case n < 14:
		m.importFile(row, m.random.IntN(2) == 0)
	case n < 16:
		m.importFile(m.rows[m.random.IntN(len(m.rows))], false)
	case n < 18 || m.exports == nil:
		m.export()
	default:
		m.importExport(m.exports[m.random.IntN(len(m.exports))])
	}
}

func TestNoMixOfImportsPartsARecordFromItsCoordinates(t *testing.T) {
	shard := decidetest.New(t, 1, 32<<20)
	for seed := range *modelSeeds {
		m := &placeModel{importModel: importModel{shardSender: shardSender{shard, t, fmt.Sprint("seed", seed)}, random: rand.New(rand.NewPCG(seed, 0))}}
		m.loadRow(point{10, 100}, false)
		m.own = m.located().place
		for range 25 {
			m.step()
		}
	}
}
