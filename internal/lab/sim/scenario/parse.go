package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// file is the TOML form. Pointers tell a missing key from a zero in the tables whose names the file chooses.
type file struct {
	Scenario
	Type   map[string]typeTable   `toml:"type"`
	Cohort map[string]cohortTable `toml:"cohort"`
	Event  []eventTable           `toml:"event"`
	Notice []noticeTable          `toml:"notice"`
}

type noticeTable struct {
	At    *float64 `toml:"at"`
	Bytes *int     `toml:"bytes"`
}

type typeTable struct {
	Share       *float64 `toml:"share"`
	Bytes       *int     `toml:"bytes"`
	RandomShare *float64 `toml:"random_share"`
	WriteShare  *float64 `toml:"write_share"`
}

type cohortTable struct {
	Tablets      *int       `toml:"tablets"`
	OfflineHours *[]float64 `toml:"offline_h"`
	Edits        *[]int     `toml:"edits"`
	Need         *[]int     `toml:"need"`
	Moved        bool       `toml:"moved"`
	Live         bool       `toml:"live"`
	CallsPerHour float64    `toml:"calls_per_h"`
	CallEdits    *[]int     `toml:"call_edits"`
	RTT          *float64   `toml:"rtt_ms"`
	Down         *float64   `toml:"down_kbit"`
	Up           *float64   `toml:"up_kbit"`
	DropEvery    *float64   `toml:"drop_every_s"`
	SlowStart    bool       `toml:"slow_start"`
	SilentDrops  float64    `toml:"silent_drops"`
}

// Load reads a scenario file and applies the options.
func Load(path string, o Options) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(text, o)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads the text of a scenario and applies the options. An error names each key that is wrong.
func Parse(text []byte, o Options) (*Scenario, error) {
	f := file{Scenario: Scenario{
		Seed:      1,
		Data:      Data{Regions: 5000, Cells: 16, Records: 60_000_000},
		Reference: Reference{Records: 5000, WritesPerDay: 200},
		Fleet:     Fleet{Tablets: 180_000, Skew: 0.5},
		Writes:    Writes{HistoryPerDay: 40, OfficePerDay: 20, Mix: []float64{0.85, 0.1, 0.05}, Focus: 3, RetentionHours: 168},
		Hot:       Hot{TabletShare: 0.1, WriteShare: 0.4},
		Photos:    Photos{Count: 3, Bytes: []int64{3_000_000, 8_000_000}},
		Arrival:   Arrival{WindowSeconds: 600, Curve: []float64{1}},
		Dispatch:  Dispatch{Curve: []float64{1}},
	}}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f); err != nil {
		return nil, explain(err)
	}
	var p problems
	s := f.withDefaults(&p)
	s.check(&p)
	if err := errors.Join(p...); err != nil {
		return nil, err
	}
	return s, s.scale(o)
}

// explain adds the offending lines, which the TOML errors leave out of their plain message.
func explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("unknown key:\n%s", unknown.String())
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		return fmt.Errorf("%w\n%s", err, malformed.String())
	}
	return err
}

func (f *file) withDefaults(p *problems) *Scenario {
	s := &f.Scenario
	for _, name := range slices.Sorted(maps.Keys(f.Type)) {
		t := f.Type[name]
		p.require(t.Share != nil, "type.%s.share is required", name)
		share := orElse(t.Share, 0)
		s.Types = append(s.Types, Type{
			Name: name, Share: share, Bytes: orElse(t.Bytes, 500),
			RandomShare: orElse(t.RandomShare, 0.35), WriteShare: orElse(t.WriteShare, share),
		})
	}
	for _, name := range slices.Sorted(maps.Keys(f.Cohort)) {
		c := f.Cohort[name]
		p.require(c.Tablets != nil, "cohort.%s.tablets is required", name)
		s.Cohorts = append(s.Cohorts, Cohort{
			Name: name, Tablets: orElse(c.Tablets, 0), OfflineHours: orElse(c.OfflineHours, []float64{8, 12}),
			Edits: orElse(c.Edits, []int{10, 50}), Need: orElse(c.Need, []int{2, 8}), Moved: c.Moved,
			Live: c.Live, CallsPerHour: c.CallsPerHour, CallEdits: orElse(c.CallEdits, []int{1, 1}),
			RTTMillis: orElse(c.RTT, 300), DownKbit: orElse(c.Down, 1600), UpKbit: orElse(c.Up, 768),
			DropEverySeconds: orElse(c.DropEvery, 180), SlowStart: c.SlowStart, SilentDrops: c.SilentDrops,
		})
	}
	for i, n := range f.Notice {
		p.require(between(orElse(n.At, -1), 0, 1), "notice %d: at must be a fraction of the window, from 0 to 1", i+1)
		p.require(between(float64(orElse(n.Bytes, 0)), 1, maxNoticeBytes), "notice %d: bytes must be from 1 to %d", i+1, maxNoticeBytes)
		s.Notices = append(s.Notices, Notice{orElse(n.At, 0), orElse(n.Bytes, 0)})
	}
	slices.SortStableFunc(s.Notices, func(a, b Notice) int { return cmp.Compare(a.At, b.At) })
	for i, table := range f.Event {
		s.Events = append(s.Events, table.event(s, fmt.Sprintf("event %d", i+1), p))
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return s
}

func orElse[T any](value *T, fallback T) T {
	if value == nil {
		return fallback
	}
	return *value
}
