package scenario

import (
	"slices"
)

// Kind names what an event does.
type Kind string

// The kinds of event.
const (
	Kill      Kind = "kill"
	Wipe      Kind = "wipe"
	Restart   Kind = "restart"
	Pause     Kind = "pause"
	Partition Kind = "partition"
	Cut       Kind = "cut"
	Slow      Kind = "slow"
	SlowDisk  Kind = "slow_disk"
	KillZone  Kind = "kill_zone"
	KillSite  Kind = "kill_site"
	DarkSite  Kind = "dark_site"
	CutSites  Kind = "cut_sites"
	SiteDelay Kind = "site_delay"
	Split     Kind = "split"
	Merge     Kind = "merge"
)

// Faults are the kinds that IsFault.
var Faults = []Kind{Kill, Wipe, Restart, Pause, Partition, Cut, Slow, SlowDisk, KillZone, KillSite, DarkSite, CutSites, SiteDelay}

// IsFault tells faults from regroupings.
func (k Kind) IsFault() bool { return k != Split && k != Merge }

// IsOfNetwork reports whether a fault acts on the links between servers.
func (k Kind) IsOfNetwork() bool {
	return k == Partition || k == Cut || k == Slow || k.IsOfSites() && k != KillSite
}

// IsOfSites reports whether a fault's targets are sites.
func (k Kind) IsOfSites() bool {
	return k == KillSite || k == DarkSite || k == CutSites || k == SiteDelay
}

// Event is a fault or a regrouping. At and Lasts are fractions of the window.
type Event struct {
	At, Lasts float64
	Kind      Kind

	Servers      []int    // faults: servers, or zones for those of zones and sites; see Targets
	Sites        []string // faults of sites
	RTTMillis    float64  // site_delay
	Region, Cell int      // split and merge
	Type         string   // split and merge
}

// BeforeWindow reports whether the event belongs after the history and before time 0.
func (e Event) BeforeWindow() bool { return e.At < 0 }

// Targets returns the distinct servers that a fault hits in a cluster of the given size.
func (e Event) Targets(servers int) (targets []int) {
	if e.Kind == KillZone || e.Kind.IsOfSites() {
		for server := range servers {
			if slices.ContainsFunc(e.Servers, func(zone int) bool { return zone%Zones == server%Zones }) {
				targets = append(targets, server)
			}
		}
		return targets
	}
	for _, server := range e.Servers {
		if !slices.Contains(targets, server%servers) {
			targets = append(targets, server%servers)
		}
	}
	return targets
}

type eventTable struct {
	At     *float64 `toml:"at"`
	Kind   Kind     `toml:"kind"`
	Target []any    `toml:"target"`
	Lasts  *float64 `toml:"lasts"`
	RTT    *float64 `toml:"rtt_ms"`
}

func (t eventTable) event(s *Scenario, name string, p *problems) Event {
	e := Event{At: orElse(t.At, 0), Kind: t.Kind, Lasts: orElse(t.Lasts, 0.1), RTTMillis: orElse(t.RTT, 0)}
	p.require(t.At != nil, "%s: at is required", name)
	p.require(e.At == -1 || between(e.At, 0, 1000), "%s: at must be -1 or a fraction of the window from 0 up", name)
	p.require(between(e.Lasts, 0, 1000), "%s: lasts must be from 0 to 1000 windows", name)
	p.require(t.Kind == SiteDelay == (t.RTT != nil), "%s: a site_delay needs rtt_ms, and no other kind takes it", name)
	p.inRange(name+": rtt_ms", e.RTTMillis, 0, maxMillis)
	switch {
	case t.Kind.IsOfSites():
		for _, target := range t.Target {
			site, _ := target.(string)
			p.require(s.Sites.Zones[site] != nil && !slices.Contains(e.Sites, site), "%s: target must list different sites of sites.zones, and has %#v", name, target)
			e.Sites, e.Servers = append(e.Sites, site), append(e.Servers, s.Sites.Zones[site]...)
		}
		p.require(len(e.Sites) > 0, "%s: target must list sites", name)
		p.require(t.Kind != CutSites || len(e.Sites) == 2, "%s: the target of cut_sites must be two sites", name)
		p.require(t.Kind != SiteDelay || len(e.Sites) == 1, "%s: the target of a site_delay must be one site", name)
	case slices.Contains(Faults, t.Kind):
		for _, target := range t.Target {
			if server, ok := target.(int64); ok && server >= 0 {
				e.Servers = append(e.Servers, int(server))
			}
		}
		p.require(len(e.Servers) > 0 && len(e.Servers) == len(t.Target), "%s: target must list server numbers", name)
		p.require(t.Kind != Cut || len(e.Servers) == 2, "%s: the target of a cut must be two servers", name)
	case t.Kind == Split || t.Kind == Merge:
		if len(t.Target) != 3 {
			p.require(false, `%s: target must be [region, cell, "type"]`, name)
			break
		}
		region, isRegion := t.Target[0].(int64)
		cell, isCell := t.Target[1].(int64)
		e.Type, _ = t.Target[2].(string)
		e.Region, e.Cell = int(region), int(cell)
		p.require(isRegion && region >= 0, "%s: target must start with a region number", name)
		p.require(isCell && cell >= 0 && e.Cell < s.Data.Cells, "%s: target's cell must be from 0 to %d", name, s.Data.Cells-1)
		p.require(s.TypeNumber(e.Type) >= 0, "%s: target names no type of this file: %v", name, t.Target[2])
	default:
		p.require(false, "%s: kind must be split, merge or one of %v, not %q", name, Faults, t.Kind)
	}
	return e
}
