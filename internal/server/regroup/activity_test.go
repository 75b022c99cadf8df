package regroup

import (
	"math"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
)

func TestNoWriteIsMissingFromTheRatesThatAreShown(t *testing.T) {
	group := func(id record.GroupID, logBytes float64) Group {
		return Group{ID: id, Group: costmodel.Group{LogBytes: logBytes, RawBytes: 1000}}
	}
	var a activity
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		what    string
		groups  []Group
		written float64
		want    []float64
	}{
		{"an idle table's first burst", []Group{group(1, 9000), group(2, 9000)}, 6000, []float64{300, 300}},
		{"a write to one group", []Group{group(1, 9000), group(2, 15000)}, 6000, []float64{300, 900}},
		{"its split", []Group{group(1, 9000), group(3, 0), group(4, 0)}, 0, []float64{300, 450, 450}},
		{"a merge, and a write", []Group{group(5, 600), group(4, 0)}, 600, []float64{810, 450}},
	} {
		a.note(orders, step.groups, step.written, now)
		for i, r := range a.rates(orders, step.groups, now) {
			if math.Abs(r.shown-step.want[i]) > 0.01 {
				t.Errorf("after %s, group %d shows %v B/s, not %v", step.what, step.groups[i].ID, r.shown, step.want[i])
			}
		}
	}
}
