package scenario

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const minimal = "[type.a]\nshare = 1\n[cohort.c]\ntablets = 1500\n"

func TestDefaults(t *testing.T) {
	s, err := Parse([]byte(minimal+"[cohort.new]\ntablets = 1\noffline_h = []\ndrop_every_s = 0\n[arrival]\ncurve = [3, 4]\n"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	want := Cohort{Name: "c", Tablets: 1500, OfflineHours: []float64{8, 12}, Edits: []int{10, 50}, Need: []int{2, 8}, CallEdits: []int{1, 1},
		RTTMillis: 300, DownKbit: 1600, UpKbit: 768, DropEverySeconds: 180}
	if !reflect.DeepEqual(s.Cohorts[0], want) {
		t.Errorf("cohort = %+v, want %+v", s.Cohorts[0], want)
	}
	if fresh := s.Cohorts[1]; len(fresh.OfflineHours) != 0 || fresh.DropEverySeconds != 0 {
		t.Errorf("stated empty values were replaced by defaults: %+v", fresh)
	}
	if want := (Type{Name: "a", Share: 1, WriteShare: 1, RandomShare: 0.35, Bytes: 500}); s.Types[0] != want {
		t.Errorf("type = %+v, want %+v", s.Types[0], want)
	}
	if !reflect.DeepEqual(s.Arrival.Curve, []float64{3, 4}) || s.Window != 10*time.Minute || s.History() != 12*time.Hour {
		t.Errorf("curve %v, window %v, history %v", s.Arrival.Curve, s.Window, s.History())
	}
}

func TestScaling(t *testing.T) {
	text := minimal + `
[hot]
regions = 1
[[event]]
at = 0.5
kind = "split"
target = [4999, 3, "a"]
[[event]]
at = -1
kind = "kill"
target = [7, 2]
`
	for _, c := range []struct {
		options                       Options
		regions, tablets, hot, events int
		window                        time.Duration
		speed                         float64
	}{
		{Options{Scale: 0.009}, 45, 14, 1, 2, 15 * time.Second, 20},
		{Options{Scale: 0.1, NoFaults: true}, 500, 150, 1, 1, time.Minute, 1},
		{Options{Scale: 10}, 50_000, 15_000, 10, 2, 10 * time.Minute, 1},
		{Options{Window: 6 * time.Second}, 5000, 1500, 1, 2, 6 * time.Second, 1},
	} {
		s, err := Parse([]byte(text), c.options)
		if err != nil {
			t.Fatal(err)
		}
		got := []any{s.Data.Regions, s.Cohorts[0].Tablets, s.Hot.Regions, len(s.Events), s.Window, s.LinkSpeed}
		if want := []any{c.regions, c.tablets, c.hot, c.events, c.window, c.speed}; !reflect.DeepEqual(got, want) {
			t.Errorf("%+v: got %v, want %v", c.options, got, want)
		}
		if split := s.Events[len(s.Events)-1]; split.Region != 4999%c.regions {
			t.Errorf("%+v: the last event is %+v", c.options, split)
		}
	}
	if got := (Event{Servers: []int{7, 2, 3}}).Targets(5); !reflect.DeepEqual(got, []int{2, 3}) {
		t.Errorf("targets = %v", got)
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	event := func(kind, target string) string {
		return minimal + "[[event]]\nat = 0\nkind = '" + kind + "'\ntarget = " + target
	}
	for text, want := range map[string]string{
		minimal + "colour = 1":             "colour",
		"Scale = 3\n" + minimal:            "Scale",
		minimal + "edits = [5, 1]":         "cohort.c.edits",
		minimal + "down_kbit = 0":          "cohort.c.down_kbit",
		minimal + "rtt_ms = nan":           "cohort.c.rtt_ms",
		minimal + "need = 'x'":             "need",
		minimal + "[type.b]\nshare = 0.5":  "must sum to 1",
		minimal + "[type.b]":               "type.b.share is required",
		minimal + "[fleet]\ntablets = 10":  "fleet.tablets",
		event("melt", "[1]"):               "melt",
		event("kill", "['a']"):             "server numbers",
		event("split", "[0, 16, 'a']"):     "cell",
		event("merge", "[0, 0, 'absent']"): "absent",
	} {
		if _, err := Parse([]byte(text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: error %v does not name %q", text, err, want)
		}
	}
}

func TestAFaultAtThePeakReplacesTheFilesFaults(t *testing.T) {
	s, err := Load("../../../../scenarios/shift-change.toml", Options{PeakFault: KillZone, PeakFaultLasts: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if e := s.Events[0]; len(s.Events) != 1 || s.InWindow(e.At) != 150*time.Second || s.InWindow(e.Lasts) != 30*time.Second ||
		!slices.Equal(e.Targets(15), []int{0, 5, 10}) {
		t.Errorf("got %+v", s.Events)
	}
}

const withSites = minimal + `
[sites]
zones = { north-1 = [0, 1], b = [2, 3], c = [4] }
rtt_ms = { north-1-b = 18, c-north-1 = 40, b-c = 30 }
`

func TestErrorsOfSitesAndLiveTabletsNameTheKey(t *testing.T) {
	event := func(rest string) string { return withSites + "[[event]]\nat = 0\n" + rest }
	sites := func(old, changed string) string { return strings.Replace(withSites, old, changed, 1) }
	for text, want := range map[string]string{
		sites("c = [4]", "c = [3]"):                                   "each of the zones",
		sites("c = [4]", "c = [4], d = []"):                           "d has no zone",
		sites("c = [4]", "'c/d' = [4]"):                               "the name",
		sites(", b-c = 30", ""):                                       "one of b-c and c-b",
		sites("b-c = 30", "b-c = 30, c-b = 31"):                       "one of b-c and c-b",
		sites("b-c = 30", "b-c = 30, b-d = 1"):                        "b-d does not name",
		sites("b-c = 30", "b-c = -1"):                                 "sites.rtt_ms.b-c",
		withSites + "mbit = -1":                                       "sites.mbit",
		withSites + "jitter_ms = nan":                                 "sites.jitter_ms",
		minimal + "[sites]\nmbit = 1":                                 "sites.zones is required",
		event("kind = 'dark_site'\ntarget = [0]"):                     "sites of sites.zones",
		event("kind = 'kill_site'\ntarget = []"):                      "must list sites",
		event("kind = 'cut_sites'\ntarget = ['b']"):                   "two sites",
		event("kind = 'cut_sites'\ntarget = ['b', 'b']"):              "different sites",
		event("kind = 'site_delay'\ntarget = ['b']"):                  "needs rtt_ms",
		event("kind = 'restart'\ntarget = [1]\nrtt_ms = 5"):           "no other kind",
		minimal + "calls_per_h = 4":                                   "needs live = true",
		minimal + "live = true\ncall_edits = [0, 1]":                  "cohort.c.call_edits",
		minimal + "[dispatch]\ntype = 'a'\nper_s = 1":                 "cohort with live",
		minimal + "live = true\n[dispatch]\ntype = 'x'\nper_s = 1":    "dispatch.type",
		minimal + "live = true\n[dispatch]\ncurve = [0]":              "dispatch.curve",
		minimal + "[[notice]]\nat = 0.5":                              "notice 1: bytes",
		minimal + "[[notice]]\nat = 2\nbytes = 1":                     "notice 1: at",
		minimal + "[reference]\nrecords=0\n[[notice]]\nat=0\nbytes=1": "reference.records",
	} {
		if _, err := Parse([]byte(text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: error %v does not name %q", text, err, want)
		}
	}
}

func TestFaultsOfSitesHitTheirZones(t *testing.T) {
	s, err := Parse([]byte(withSites+"[[event]]\nat = 0\nkind = 'kill_site'\ntarget = ['north-1', 'c']"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if got := s.Events[0].Targets(10); !slices.Equal(got, []int{0, 1, 4, 5, 6, 9}) {
		t.Errorf("it kills %v", got)
	}
	if zone, far := s.Sites.ZoneName(6), s.Sites.LinkBetween(6, 9, 10, s.Events); zone != "north-1/z1" || far != (ServerLink{Distance: Distance{RTT: 40 * time.Millisecond}}) {
		t.Errorf("server 6 is in %s, and its link to server 9 is %+v", zone, far)
	}
	s, err = Parse([]byte(withSites), Options{PeakFault: CutSites, PeakFaultLasts: time.Second})
	if err != nil || !s.Sites.LinkBetween(1, 2, 5, s.Events).Cut || s.Sites.LinkBetween(1, 4, 5, s.Events).Cut {
		t.Errorf("a cut at the peak is %+v (%v)", s.Events, err)
	}
}

func TestEveryShippedScenarioLoads(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("there are no scenarios: ", err)
	}
	for _, path := range paths {
		for _, scale := range []float64{0.01, 1} {
			if s, err := Load(path, Options{Scale: scale, Seed: 77}); err != nil || s.Seed != 77 {
				t.Errorf("%s at scale %v, with another seed: %v", path, scale, err)
			}
		}
	}
}
