package scenario

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/records"
)

// Options are the choices of one run. The zero value plays the file as written.
type Options struct {
	Scale    float64       // the factor s; 0 means 1
	Window   time.Duration // play the window in this time; 0 derives it from the scale
	Seed     int64         // in place of the file's; 0 keeps that
	Readers  int           // this many times the reconnects; 0 means 1
	NoFaults bool          // leave out the file's faults
	// PeakFault, if set, replaces the file's faults by one of this kind, at the peak of the arrivals.
	PeakFault      Kind
	PeakFaultLasts time.Duration
	// HarshLinks gives every link slow start, and makes every drop silent.
	HarshLinks bool
	Samples    *records.Samples // make values from these; nil makes them raw bytes
}

const (
	shortestWindowShare = 0.025
	fastLinksUpToScale  = 0.01
	fastLinkSpeed       = 20
)

func (s *Scenario) scale(o Options) error {
	s.Scale, s.Readers, s.Samples = cmp.Or(o.Scale, 1), cmp.Or(o.Readers, 1), o.Samples
	s.Seed = cmp.Or(o.Seed, s.Seed)
	var p problems
	p.inRange("the scale", s.Scale, 1e-9, maxCount/float64(max(s.Data.Regions, s.Fleet.Tablets)))
	p.inRange("the number of readers", float64(s.Readers), 1, 1000)
	p.require(o.Window >= 0, "the window must not be negative")
	p.require(o.PeakFault == "" || slices.Contains(Faults, o.PeakFault) && o.PeakFaultLasts > 0, "the fault at the peak must last some time, and be one of %v", Faults)
	p.require(!o.PeakFault.IsOfSites() || len(s.Sites.Zones) > 1, "the fault %s needs a scenario with two sites or more", o.PeakFault)
	if len(p) > 0 {
		return errors.Join(p...)
	}

	times := func(n int) int { return Round(float64(n) * s.Scale) }
	s.Data.Regions = max(1, times(s.Data.Regions))
	s.Data.Records = int64(Round(float64(s.Data.Records) * s.Scale))
	s.Fleet.Tablets = times(s.Fleet.Tablets)
	if s.Hot.Regions > 0 {
		s.Hot.Regions = max(1, times(s.Hot.Regions))
	}
	for i := range s.Cohorts {
		c := &s.Cohorts[i]
		c.Tablets = times(c.Tablets)
		if o.HarshLinks {
			c.SlowStart, c.SilentDrops = true, 1
		}
	}
	for i := range s.Events {
		s.Events[i].Region %= s.Data.Regions
	}
	if o.NoFaults || o.PeakFault != "" {
		s.Events = slices.DeleteFunc(s.Events, func(e Event) bool { return e.Kind.IsFault() })
	}

	played := s.Arrival.WindowSeconds * min(1, max(s.Scale, shortestWindowShare))
	s.Window = cmp.Or(o.Window, time.Duration(played*float64(time.Second)).Round(time.Microsecond))
	if o.PeakFault != "" {
		s.addPeakFault(o.PeakFault, o.PeakFaultLasts)
	}
	s.LinkSpeed = 1
	if s.Scale <= fastLinksUpToScale {
		s.LinkSpeed = fastLinkSpeed
	}
	return nil
}

// peakDelayMillis is the round trip of a site_delay at the peak.
const peakDelayMillis = 200

// addPeakFault strikes server 0 or its zone or site, or the link from that to the next.
func (s *Scenario) addPeakFault(kind Kind, lasts time.Duration) {
	curve := s.Arrival.Curve
	e := Event{
		Kind: kind, Servers: []int{0}, Lasts: float64(lasts) / float64(max(s.Window, 1)),
		At: (float64(slices.Index(curve, slices.Max(curve))) + 0.5) / float64(len(curve)),
	}
	if kind == Cut {
		e.Servers = []int{0, 1}
	}
	if kind.IsOfSites() {
		e.Sites = []string{s.Sites.Of(0)}
		for zone := 1; kind == CutSites && len(e.Sites) < 2; zone++ {
			e.Sites = slices.Compact(append(e.Sites, s.Sites.Of(zone)))
		}
		e.Servers = nil
		for _, site := range e.Sites {
			e.Servers = append(e.Servers, s.Sites.Zones[site]...)
		}
	}
	if kind == SiteDelay {
		e.RTTMillis = peakDelayMillis
	}
	s.Events = append(s.Events, e)
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}
