package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Crowding is how many copies would fail together with one more.
type Crowding struct{ inSite, inZone int }

// With counts a copy on other, if it may fail together with one on n. A zone in no named site counts as a site of its own.
func (c Crowding) With(n, other Node) Crowding {
	if cmp.Or(n.Site(), n.Zone) == cmp.Or(other.Site(), other.Zone) {
		c.inSite++
	}
	if n.Zone == other.Zone {
		c.inZone++
	}
	return c
}

// Compare puts the safer place first. Sites matter more than zones.
func (c Crowding) Compare(other Crowding) int {
	return cmp.Or(cmp.Compare(c.inSite, other.inSite), cmp.Compare(c.inZone, other.inZone))
}

// siteSizes counts the nodes that take replicas, by site. Those in no named site are under "".
// All tie-breakers count as one, since no shard has more.
type siteSizes map[string]int

func (v *View) siteSizes() siteSizes {
	sizes, hasTieBreaker := siteSizes{}, false
	for _, n := range v.Nodes {
		if n.Leads() || n.TakesReplicas() && !hasTieBreaker {
			sizes[n.Site()]++
			hasTieBreaker = hasTieBreaker || n.TieBreaker
		}
	}
	return sizes
}

// spread reports whether the copies fit with no more than a minority in any site.
func (s siteSizes) spread(copies int) bool {
	room := 0
	for _, nodes := range s {
		room += min(nodes, copies/2)
	}
	return room >= copies
}

// Sites says which of the named sites may be lost, one at a time, once every replica is in its place, and which may not.
func (v *View) Sites() (mayLose, cannotLose []string) {
	sizes, copies := v.siteSizes(), v.Copies()
	for _, site := range slices.Sorted(maps.Keys(sizes)) {
		switch {
		case site == "":
		case sizes.spread(copies) || sizes[site] <= copies/2:
			mayLose = append(mayLose, site)
		default:
			cannotLose = append(cannotLose, site)
		}
	}
	return mayLose, cannotLose
}

// CheckTieBreakers refuses one that shares a site with a storage node, and so would be lost with it.
func (v *View) CheckTieBreakers() error {
	for _, n := range v.Nodes {
		for _, other := range v.Nodes {
			if n.TieBreaker && !other.TieBreaker && !other.Relay && n.Site() != "" && n.Site() == other.Site() {
				return fmt.Errorf("the tie-breaker %s and the storage node %s are both in site %s: a tie-breaker needs a site of its own", n.Name, other.Name, n.Site())
			}
		}
	}
	return nil
}
