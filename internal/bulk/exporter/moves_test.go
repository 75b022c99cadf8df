package exporter

import (
	"context"
	"errors"
	"strconv"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// skewedFeed has one record that goes from region 0 to 1, 2 and on, by three moves during each call. A cursor lists how far each
// region's shard was read: the odd ones at the end of the call, and the others at its start.
type skewedFeed struct {
	Cluster
	moves int
}

func (f *skewedFeed) Departures(_ context.Context, cursor string, visit func(record.Table, string, string)) (string, error) {
	last, err := strconv.Atoi("0" + cursor)
	for from := range f.moves + 3 {
		if skew := from % 2 * 3; cursor != "" && from >= last+skew && from < f.moves+skew {
			visit(record.Table{Region: strconv.Itoa(from)}, "truck", strconv.Itoa(from+1))
		}
	}
	f.moves += 3
	return strconv.Itoa(f.moves - 3), err
}

func TestARecordHasOneTrailThoughShardsAreReadAtDifferentMoments(t *testing.T) {
	for before := range 2 {
		feed := &skewedFeed{moves: before}
		began, err := startNow(t.Context(), feed)
		if err != nil {
			t.Fatal(err)
		}
		feed.moves += 10
		if all, err := began.trails(t.Context(), feed); err != nil || len(all) != 1 {
			t.Errorf("%v: %v", err, all)
		}
	}
}

// olderNodes has one record that went from region 0 to 1 and, once the first trail has been read, to 2. It does not say where records go.
type olderNodes struct {
	Cluster
	readings int
}

func (c *olderNodes) Departures(_ context.Context, _ string, visit func(record.Table, string, string)) (string, error) {
	for from := range min(1+c.readings/2, 2) {
		visit(record.Table{Region: strconv.Itoa(from)}, "truck", strconv.Itoa(from+1))
	}
	c.readings++
	return "", nil
}

func (c *olderNodes) Follow(_ context.Context, t record.Table, id string) (record.Table, record.Record, error) {
	if t.Region != "2" {
		return t, record.Record{}, wire.ErrTrailEnds
	}
	return t, record.Record{Key: record.MakeKey("", id)}, nil
}

func TestAMovedRecordIsFoundThoughNodesDoNotSayWhereItWent(t *testing.T) {
	var c Copy
	err := c.settleMoves(t.Context(), new(olderNodes), start{})
	if err != nil || len(c.moved) != 1 || len(c.moved[record.Table{Region: "2"}]) != 1 || len(c.outdated) != 3 {
		t.Errorf("%v: %+v", err, c)
	}
}

// restlessRecords has records that went from region 0 to 1. Record n can be read only after the trails have been read n+1 times.
type restlessRecords struct {
	Cluster
	calls int
}

const restless = 3

func (c *restlessRecords) Departures(_ context.Context, _ string, visit func(record.Table, string, string)) (string, error) {
	for n := range restless {
		visit(record.Table{Region: "0"}, strconv.Itoa(n), "1")
	}
	c.calls++
	return "", nil
}

func (c *restlessRecords) Follow(_ context.Context, t record.Table, id string) (record.Table, record.Record, error) {
	if t.Region != "1" || id != strconv.Itoa(c.calls/2-1) {
		return t, record.Record{}, wire.ErrTrailEnds
	}
	return t, record.Record{Key: record.MakeKey("", id)}, nil
}

func TestMovingRecordsNeedNotAllBeFoundInOneReading(t *testing.T) {
	var c Copy
	err := c.settleMoves(t.Context(), new(restlessRecords), start{})
	if err != nil || len(c.moved[record.Table{Region: "1"}]) != restless || len(c.outdated) != 2*restless {
		t.Errorf("%v: %+v", err, c)
	}
	err = c.settleMoves(t.Context(), &restlessRecords{calls: 2}, start{})
	if !errors.Is(err, wire.ErrTrailEnds) {
		t.Errorf("with a record that is never found: %v", err)
	}
}
