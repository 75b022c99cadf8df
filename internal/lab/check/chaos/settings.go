package chaos

import (
	"encoding/json"
	"time"

	"github.com/grouplog/grouplog/internal/lab/check/hooks"
)

// environment holds a node's settings. A run is short, and these make it compact its Raft log and apply its retention policy all the same.
func (r *run) environment(node int) []string {
	settings := map[string]any{"RaftRetainBytes": 2 << 20, "TrimPeriod": 500 * time.Millisecond}
	limits := map[string]any{}
	if r.Strained {
		if r.binary(node) == r.Server { // 0.2.0 refuses a setting that it does not know
			settings["BusyByTurns"] = true
		}
		settings["Probation"] = 500 * time.Millisecond // faults come so often that no node would ever be past the usual one
		// It works on only four syncs at once, and sheds tablets as soon as a few more are waiting.
		limits = map[string]any{"SlotsPerCore": 2, "ShortQueue": 5 * time.Millisecond, "LongQueue": 200 * time.Millisecond}
	}
	if r.Scarce {
		settings["Memory"], settings["OpenFiles"] = 128<<20, 1024
	}
	if r.Cramped || r.Scarce {
		limits = map[string]any{"MaxBuffers": 3 << 20}
	}
	if r.usesWorkers() && r.binary(node) == r.Server {
		limits["OwnConnections"] = -1
	}
	if r.hasThrong() && r.binary(node) == r.Server {
		limits["MaxLive"] = liveRoom
	}
	settings["Admission"] = limits
	text, _ := json.Marshal(settings) // it holds only plain values
	return []string{"GOMAXPROCS=2", hooks.SettingsVariable + "=" + string(text)}
}
