package replica

import (
	"slices"
	"time"
)

// On a node that is short of CPU every message and every fsync waits for a core, for up to half a second. Timeouts that suit a quiet
// node would then end elections and hand-overs that are going well, and blame its disk. journal/steady-leaders.md has the figures.
const (
	// starvedStep is what one message or write may take there, and starvedElection the four in a row that elect a leader.
	starvedStep     = 600 * time.Millisecond
	starvedElection = 4 * starvedStep
)

func (h *Host) tickStarved() {
	h.starved = h.cfg.Transport.Starved(h.self)
	for _, r := range h.peers {
		r.starved = h.cfg.Transport.Starved(r.node)
	}
}

// ifStarved returns an allowance if any voter is short of CPU, and otherwise zero.
func (g *raftGroup) ifStarved(allowance time.Duration) time.Duration {
	starved := func(id replicaID) bool {
		r := g.h.remotes[id.node()]
		return r != nil && r.starved
	}
	if g.h.starved || slices.ContainsFunc(g.members.voters, starved) {
		return allowance
	}
	return 0
}
