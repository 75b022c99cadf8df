package main

import (
	"github.com/pelletier/go-toml/v2"

	"github.com/grouplog/grouplog/scenarios"
)

const (
	scenarioFile  = "shift-change.toml"
	unlimitedKbit = 10_000_000
)

// variant is a change to the scenario that every system then plays.
type variant struct{ readOnly, saturate bool }

// text returns the changed scenario file.
func (v variant) text() ([]byte, error) {
	text, err := scenarios.Files.ReadFile(scenarioFile)
	if err != nil {
		return nil, err
	}
	var file map[string]any
	if err := toml.Unmarshal(text, &file); err != nil {
		return nil, err
	}
	for _, table := range file["cohort"].(map[string]any) {
		cohort := table.(map[string]any)
		cohort["slow_start"] = !v.saturate // as on real links. An unlimited one has no round trip for it to cost
		if v.readOnly {
			cohort["edits"] = []int{0, 0}
		}
		if v.saturate {
			cohort["rtt_ms"], cohort["drop_every_s"], cohort["down_kbit"], cohort["up_kbit"] = 0, 0, unlimitedKbit, unlimitedKbit
		}
	}
	return toml.Marshal(file)
}
