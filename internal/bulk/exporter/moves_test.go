package exporter

import (
	"context"
	"strconv"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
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

// reusedID has had a record go from a to b, and be deleted. Two others with its id have then come there, from c and d.
type reusedID struct{ Cluster }

func (reusedID) Departures(_ context.Context, cursor string, visit func(record.Table, string, string)) (string, error) {
	for _, move := range []string{"ab", "ca", "db"} {
		if cursor == "before" {
			visit(record.Table{Region: move[:1]}, "truck", move[1:])
		}
	}
	return "now", nil
}

func (reusedID) Follow(_ context.Context, t record.Table, id string) ([]string, record.Record, error) {
	return map[string][]string{"a": {"a"}, "b": {"b"}, "c": {"c", "a"}, "d": {"d", "b"}}[t.Region], record.Record{Key: record.MakeKey("", id)}, nil
}

func TestRecordsWhoseTrailsADeletedOneJoinsAreBothExported(t *testing.T) {
	var c Copy
	if err := c.settleMoves(t.Context(), reusedID{}, start{"before", "before"}); err != nil || len(c.moved) != 2 {
		t.Errorf("%v: %v", err, c.moved)
	}
}
