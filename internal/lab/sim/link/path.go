package link

import (
	"math/rand/v2"
	"sort"
	"time"
)

// Path is what lies between the far end of a link and one server, over time. The zero value adds nothing.
type Path []Stretch

// Stretch is a path's state from a moment, counted from time 0, until the next one's. The first has always held.
type Stretch struct {
	From        time.Duration
	RTT, Jitter time.Duration // a round trip takes RTT, and up to Jitter more
	Dark        bool          // nothing gets through; never the last
}

// at returns the stretch that holds at a moment, and for how much longer the path then stays dark.
func (p Path) at(moment time.Duration) (s Stretch, dark time.Duration) {
	if len(p) == 0 {
		return s, 0
	}
	i := sort.Search(len(p)-1, func(i int) bool { return moment < p[i+1].From })
	for next := i; p[next].Dark; next++ {
		dark = p[next+1].From - moment
	}
	return p[i], dark
}

// DarkSpells counts the stretches in which nothing gets through.
func (p Path) DarkSpells() (n int) {
	for _, s := range p {
		if s.Dark {
			n++
		}
	}
	return n
}

// oneWay draws the time that a packet takes.
func (s Stretch) oneWay() time.Duration { return (s.RTT + rand.N(s.Jitter+1)) / 2 }
