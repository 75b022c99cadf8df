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
