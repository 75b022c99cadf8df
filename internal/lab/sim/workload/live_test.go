package workload

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

func connectedDay(t *testing.T) *Workload {
	s, err := scenario.Load("../../../../scenarios/connected-day.toml", scenario.Options{Scale: 0.025, Samples: records.BuiltIn()})
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

func TestLiveWritesComeAtTheirRates(t *testing.T) {
	w := connectedDay(t)
	var live []*Tablet
	calls, edits := 0, 0
	for _, tablet := range w.TabletsOf(Part{}) {
		if tablet.Live {
			live, calls, edits = append(live, tablet), calls+len(tablet.Calls), edits+len(w.Edits(tablet))
		}
	}
	// 3,750 tablets make 4 calls an hour for ten minutes, with 3 edits in each.
	if len(live) != 3750 || math.Abs(float64(calls)/2500-1) > 0.06 || math.Abs(float64(edits)/float64(calls)/3-1) > 0.04 {
		t.Errorf("%d live tablets make %d calls with %d edits", len(live), calls, edits)
	}
	dispatched, office := 0, 0
	for region := range w.Data.Regions {
		dispatched, office = dispatched+len(w.dispatched[region]), office+len(w.OfficeWrites(region))
		for _, write := range w.dispatched[region] {
			wanted := slices.ContainsFunc(live, func(t *Tablet) bool { return w.covers(t.Need[:1], region, int(write.Cell)) })
			if !wanted || w.TypeName(int(write.Type)) != "work_order" || write.At > w.Window {
				t.Fatalf("dispatched %+v", write)
			}
		}
	}
	// 100 a second for the 15 s that are played, beside 7,500 tablets' 60 a day for ten minutes.
	if dispatched != 1500 || office != 1500+3125 {
		t.Errorf("%d dispatches among %d writes of the office", dispatched, office)
	}
	notices := slices.DeleteFunc(w.OfficeWrites(Reference), func(write Write) bool { return !w.IsNotice(write.Key) })
	if len(notices) != 2 || notices[1].At != 7500*time.Millisecond || len(w.AppendValue(nil, notices[1])) != 1000 || w.ID(notices[0].Key) == w.ID(notices[1].Key) {
		t.Errorf("the notices are %+v", notices)
	}
}

func TestAPathAddsTheWayFromTheNearestSiteAndGoesDarkWithItsServer(t *testing.T) {
	w := connectedDay(t)
	const ms, from, until = time.Millisecond, 4500 * time.Millisecond, 10_500 * time.Millisecond
	far := link.Stretch{RTT: 40 * ms, Jitter: 2 * ms}
	for _, c := range []struct {
		server  int
		nearest string
		way     link.Stretch
		dark    bool
	}{{5, "a", link.Stretch{}, true}, {5, "c", far, true}, {9, "a", far, false}, {5, "", link.Stretch{}, true}, {7, "", link.Stretch{}, false}} {
		want := link.Path{c.way, c.way, c.way}
		want[0].From, want[1].From, want[2].From, want[1].Dark = -Forever, from, until, c.dark
		if got := w.PathTo(c.server, c.nearest); !slices.Equal(got, want) {
			t.Errorf("from %q to server %d: %+v", c.nearest, c.server, got)
		}
	}
}
