package scenario

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"
)

// Zones is how many zones there are. Server i is in zone i modulo this.
const Zones = 5

// Sites says where the zones are. Without any, all servers and tablets are at one site, which has no name.
type Sites struct {
	Zones        map[string][]int   `toml:"zones"`
	RTTMillis    map[string]float64 `toml:"rtt_ms"` // by two names and a hyphen
	JitterMillis float64            `toml:"jitter_ms"`
	Mbit         float64            `toml:"mbit"`        // 0 is no limit
	TieBreaker   string             `toml:"tie_breaker"` // the site whose servers only break ties
}

// Of returns the site that a server is at, or that a region is nearest to.
func (s Sites) Of(number int) string {
	for name, zones := range s.Zones {
		if slices.Contains(zones, number%Zones) {
			return name
		}
	}
	return ""
}

// BreaksTies reports whether a server is a tie-breaker.
func (s Sites) BreaksTies(server int) bool { return s.TieBreaker != "" && s.Of(server) == s.TieBreaker }

// ZoneName is a server's zone, as the cluster is told it.
func (s Sites) ZoneName(server int) string {
	if site := s.Of(server); site != "" {
		return fmt.Sprint(site, "/z", server%Zones)
	}
	return fmt.Sprint("z", server%Zones)
}

// Distance is what lies between two sites.
type Distance struct {
	RTT, Jitter time.Duration // a round trip takes up to Jitter more
	Dark        bool          // one of the two has gone silent
}

// Distance returns what lies between two sites while these faults are in force. Of two delays, the longer counts.
func (s Sites) Distance(a, b string, faults []Event) (d Distance) {
	rtt, delayed := s.RTTMillis[a+"-"+b]+s.RTTMillis[b+"-"+a], false // only one of them is there
	for _, e := range faults {
		switch {
		case !slices.Contains(e.Sites, a) && !slices.Contains(e.Sites, b):
		case e.Kind == DarkSite:
			d.Dark = true
		case e.Kind == SiteDelay && (!delayed || e.RTTMillis > rtt):
			rtt, delayed = e.RTTMillis, true
		}
	}
	if a != b {
		d.RTT, d.Jitter = time.Duration(rtt*float64(time.Millisecond)), time.Duration(s.JitterMillis*float64(time.Millisecond))
	}
	return d
}

// ServerLink is the state of the link between two servers.
type ServerLink struct {
	Distance
	Cut, Slow bool
}

// LinkBetween returns the link between two of so many servers while these faults are in force.
func (s Sites) LinkBetween(from, to, servers int, faults []Event) ServerLink {
	if from == to {
		return ServerLink{}
	}
	a, b := s.Of(from), s.Of(to)
	link := ServerLink{Distance: s.Distance(a, b, faults)}
	link.Cut = link.Dark
	for _, e := range faults {
		targets := e.Targets(servers)
		hitsFrom, hitsTo := slices.Contains(targets, from), slices.Contains(targets, to)
		switch {
		case e.Kind == Cut && hitsFrom && hitsTo, e.Kind == CutSites && hitsFrom && hitsTo && a != b, e.Kind == Partition && hitsFrom != hitsTo:
			link.Cut = true
		case e.Kind == Slow && (hitsFrom || hitsTo):
			link.Slow = true
		}
	}
	return link
}

var siteName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,31}$`)

func (s Sites) check(p *problems) {
	p.require(s.TieBreaker == "" || s.Zones[s.TieBreaker] != nil && len(s.Zones) > 1, "sites.tie_breaker must name one of several sites of sites.zones, not %q", s.TieBreaker)
	if s.Zones == nil {
		p.require(s.RTTMillis == nil && s.JitterMillis == 0 && s.Mbit == 0, "sites.zones is required in [sites]")
		return
	}
	p.inRange("sites.jitter_ms", s.JitterMillis, 0, maxMillis)
	p.require(s.Mbit == 0 || between(s.Mbit, 0.001, 1e9), "sites.mbit must be from 0.001 up, or 0 for no limit, not %.10g", s.Mbit)
	names, unused := slices.Sorted(maps.Keys(s.Zones)), maps.Clone(s.RTTMillis)
	var zones []int
	for i, a := range names {
		p.require(siteName.MatchString(a), "sites.zones: the name %q must be up to 32 letters, digits, _ and -", a)
		p.require(len(s.Zones[a]) > 0, "sites.zones: %s has no zone", a)
		zones = append(zones, s.Zones[a]...)
		for _, b := range names[:i] {
			_, forth := unused[b+"-"+a]
			_, back := unused[a+"-"+b]
			p.require(forth != back, "sites.rtt_ms needs exactly one of %s-%s and %s-%s", b, a, a, b)
			delete(unused, b+"-"+a)
			delete(unused, a+"-"+b)
		}
	}
	slices.Sort(zones)
	p.require(slices.Equal(zones, []int{0, 1, 2, 3, 4}), "sites.zones must list each of the zones 0 to %d once, not %v", Zones-1, zones)
	for _, pair := range slices.Sorted(maps.Keys(s.RTTMillis)) {
		_, stray := unused[pair]
		p.require(!stray, "sites.rtt_ms: %s does not name two sites of sites.zones", pair)
		p.inRange("sites.rtt_ms."+pair, s.RTTMillis[pair], 0, maxMillis)
	}
}
