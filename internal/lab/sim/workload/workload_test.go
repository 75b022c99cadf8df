package workload

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/scenarios"
)

func parse(t testing.TB, text []byte, o scenario.Options) *Workload {
	t.Helper()
	s, err := scenario.Parse(text, o)
	if err != nil {
		t.Fatal(err)
	}
	return New(s)
}

func shipped(t testing.TB, name string, o scenario.Options) *Workload {
	t.Helper()
	text, err := scenarios.Files.ReadFile(name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	return parse(t, text, o)
}

// The rows are the table "Expected means per tablet" in scenarios/FORMAT.md.
func TestExpectedMeans(t *testing.T) {
	longtest.Only(t)
	type row struct {
		tablets                         string
		edits, up, need, region, median float64
	}
	for name, rows := range map[string][]row{
		"shift-change":         {{"all", 30, 7.6, 220, 430, 2.6}},
		"return-after-21-days": {{"returning_weak", 450, 114, 3800, 7000, 38}, {"weak_link", 30, 7.6, 340, 670, 4.2}},
		"storm-region":         {{"hot", 30, 7.6, 1240, 2470, 13}, {"elsewhere", 30, 7.6, 195, 380, 3.0}},
		"first-sync":           {{"new_weak", 0, 0, 2900, 5200, 27}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := shipped(t, name, scenario.Options{Scale: 0.1})
			floors := w.Floors(w.TabletsOf(Part{}))
			for _, want := range rows {
				var got row
				var seconds []float64
				for i, tablet := range w.Tablets {
					area := map[bool]string{true: "hot", false: "elsewhere"}[w.IsHot(tablet.Home())]
					if slices.Contains([]string{"all", area, w.Cohorts[tablet.Cohort].Name}, want.tablets) {
						got.edits += float64(tablet.EditCount)
						got.up += float64(floors[i].UpBytes) / 1000
						got.need += float64(floors[i].NeedBytes) / 1000
						got.region += float64(floors[i].RegionBytes) / 1000
						seconds = append(seconds, floors[i].Region.Seconds())
					}
				}
				slices.Sort(seconds)
				n := float64(len(seconds))
				within := func(what string, got, want, share float64) {
					t.Logf("%s: %.1f (table %v)", what, got, want)
					if math.Abs(got-want) > share*want {
						t.Errorf("%s is more than %v%% off", what, share*100)
					}
				}
				within(want.tablets+" edits", got.edits/n, want.edits, 0.05)
				within(want.tablets+" up kB", got.up/n, want.up, 0.05)
				within(want.tablets+" need kB", got.need/n, want.need, 0.05)
				within(want.tablets+" region kB", got.region/n, want.region, 0.05)
				within(want.tablets+" median floor", seconds[len(seconds)/2], want.median, 0.1)
			}
		})
	}
}

const small = `
[data]
regions = 10
cells = 5
records = 1000
[type.a]
share = 0.7
[type.b]
share = 0.3
bytes = 40
[reference]
records = 30
writes_per_day = 900
[fleet]
tablets = 200
[writes]
retention_h = 10
office_per_day = 300
[hot]
regions = 2
[arrival]
curve = [0, 3, 1]
[cohort.stays]
tablets = 60
need = [3, 2]
[cohort.moves]
tablets = 60
moved = true
need = [2, 4]
[cohort.fresh]
tablets = 20
offline_h = []
`

func allWrites(w *Workload, region int) []Write {
	writes := slices.Collect(w.Starting(region))
	writes = slices.AppendSeq(writes, w.HistoryFeed(region).Until(0))
	writes = append(writes, w.OfficeWrites(region)...)
	for _, t := range w.Editors(region) {
		writes = append(writes, w.Edits(t)...)
	}
	return writes
}

func TestFloorsMatchAPlainReplay(t *testing.T) {
	w := parse(t, []byte(small), scenario.Options{})
	floors := w.Floors(w.TabletsOf(Part{}))
	for _, tablet := range w.Tablets {
		var want int64
		for _, span := range append(w.Spans(tablet.Need), Span{Reference, 0, 1}) {
			newest := map[Key]Write{}
			for _, write := range allWrites(w, span.Region) {
				old, seen := newest[write.Key]
				if write.At < tablet.LinkUp && int(write.Cell) >= span.From && int(write.Cell) < span.To && (!seen || write.At >= old.At) {
					newest[write.Key] = write
				}
			}
			for _, write := range newest {
				holds := tablet.Synced && tablet.Offline <= 10*time.Hour && w.covers(tablet.Held, span.Region, int(write.Cell))
				if holds && write.At > -tablet.Offline || !holds && write.Op != Delete {
					want += w.FloorBytes(write)
				}
			}
		}
		if got := floors[tablet.Index].NeedBytes; got != want {
			t.Fatalf("tablet %+v needs %d bytes, want %d", tablet, got, want)
		}
	}
}

func TestPartsAndReadersChangeNothing(t *testing.T) {
	whole := parse(t, []byte(small), scenario.Options{})
	crowded := parse(t, []byte(small), scenario.Options{Readers: 3})
	if len(crowded.Tablets) != 3*len(whole.Tablets) || !reflect.DeepEqual(crowded.Tablets[:len(whole.Tablets)], whole.Tablets) {
		t.Error("added readers changed the tablets")
	}
	floors := whole.Floors(whole.TabletsOf(Part{}))
	regions := 0
	for index := range 3 {
		part := Part{index, 3}
		tablets := whole.TabletsOf(part)
		for i, floor := range crowded.Floors(tablets) {
			if floor != floors[tablets[i].Index] {
				t.Fatalf("tablet %d has another floor in part %d", tablets[i].Index, index)
			}
		}
		for _, region := range whole.Regions(part) {
			regions++
			if !slices.Equal(allWrites(whole, region), allWrites(crowded, region)) {
				t.Fatalf("region %d has other writes with more readers", region)
			}
		}
	}
	if regions != 11 {
		t.Errorf("the parts hold %d regions", regions)
	}
}

func TestWrites(t *testing.T) {
	w := parse(t, []byte(small), scenario.Options{})
	var history, hotHistory, window, hotWindow float64
	for region := range w.Data.Regions {
		created := map[[2]any]bool{}
		for _, write := range allWrites(w, region) {
			name := [2]any{write.Type, w.ID(write.Key)}
			if created[name] == (write.Op == Create) {
				t.Fatalf("%+v creates a record twice, or changes one that never existed", write)
			}
			created[name] = true
			hot := map[bool]int{true: 1}[w.IsHot(region)]
			if write.At >= 0 {
				window, hotWindow = window+1, hotWindow+float64(hot)
			} else if write.At > -w.History() {
				history, hotHistory = history+1, hotHistory+float64(hot)
			}
		}
	}
	if math.Abs(hotHistory/history-0.4) > 0.001 || math.Abs(hotWindow/window-0.4) > 0.001 {
		t.Errorf("the hot area has %.3f of the history and %.3f of the window", hotHistory/history, hotWindow/window)
	}
	if got := int(history) - w.history.storm; got != 200*40/2 {
		t.Errorf("%d background writes in the history", got)
	}
	for _, tablet := range w.Tablets {
		if tablet.LinkUp < w.Window/3 || tablet.LinkUp >= w.Window {
			t.Fatalf("a link comes up at %v", tablet.LinkUp)
		}
	}
}

func TestValuesAreRandomThenFixed(t *testing.T) {
	w := parse(t, []byte(small), scenario.Options{})
	for write := range w.Starting(3) {
		value, mean := w.AppendValue([]byte("x"), write)[1:], w.Types[write.Type].Bytes
		random := int(math.Ceil(0.35 * float64(len(value))))
		if len(value) < mean/2 || len(value) > mean*3/2 || !bytes.HasPrefix(w.types[write.Type].text, value[random:]) ||
			w.FloorBytes(write) != int64(random+16) {
			t.Fatalf("%+v has the value %x", write, value)
		}
	}
}

func BenchmarkFloorsAtScale1(b *testing.B) {
	for b.Loop() {
		w := shipped(b, "shift-change", scenario.Options{})
		w.Floors(w.TabletsOf(Part{}))
	}
}

func TestNarrowingKeepsOnlyAPartsOwnWrites(t *testing.T) {
	whole, narrowed := shipped(t, "connected-day", scenario.Options{Scale: 0.001}), shipped(t, "connected-day", scenario.Options{Scale: 0.001})
	for _, region := range whole.Regions(Part{}) {
		narrowed.OfficeWrites(region)
	}
	part := Part{Index: 0, Count: 3}
	narrowed.Narrow(part)
	for _, tablet := range whole.TabletsOf(Part{}) {
		if got := narrowed.Edits(tablet); part.Has(tablet.Index) && !slices.Equal(got, whole.Edits(tablet)) || !part.Has(tablet.Index) && got != nil {
			t.Errorf("tablet %d has %d edits left", tablet.Index, len(got))
		}
	}
	for _, region := range whole.Regions(Part{}) {
		own, got := slices.Contains(whole.Regions(part), region), narrowed.OfficeWrites(region)
		if own && !slices.Equal(got, whole.OfficeWrites(region)) || !own && got != nil {
			t.Errorf("region %d has %d writes left", region, len(got))
		}
	}
}
