package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// sighting is somebody's copy of a table.
type sighting struct {
	*Copy
	commits  *Commits // if set, Copy is made of these when the region has its turn
	who      string
	tablet   int
	since    time.Duration // it must hold what was acknowledged before this
	expected uint64        // the sum of its groups' digests in the model
}

func (s *sighting) broke(w *workload.Workload, found *violations, format string, args ...any) {
	found.add("%s: %s/%s %s", s.who, mapping.Region(s.Region), w.TypeName(s.Type), fmt.Sprintf(format, args...))
}

// stop is a group that somebody held.
type stop struct {
	*Group
	by *sighting
}

// stopsOf returns them in order of position.
func stopsOf(sightings []*sighting) (stops []stop) {
	for _, s := range sightings {
		for i := range s.Groups {
			stops = append(stops, stop{&s.Groups[i], s})
		}
	}
	slices.SortStableFunc(stops, func(a, b stop) int { return cmp.Compare(a.Position, b.Position) })
	return stops
}

// replay plays a region's uploads into the model, and stops at each position at which somebody held a group.
func replay(w *workload.Workload, region int, uploads []upload, sightings []*sighting, found *violations) {
	stops := stopsOf(sightings)
	checkFreshness(w, uploads, stops, found)
	m := newModel(w, region, sightings)
	for _, at := range stops {
		for ; len(uploads) > 0 && uploads[0].Position <= at.Position; uploads = uploads[1:] {
			u := &uploads[0]
			switch want := m.applyUpload(u); {
			case u.Conflicts < want.conflicts || u.Conflicts > want.conflicts+want.doubtful:
				found.add("%s: the upload at %d was told of %d conflicts, but meets %d", mapping.Region(region), u.Position, u.Conflicts, want.conflicts)
			case u.Aborted != want.aborted:
				found.add("%s: the upload at %d was told of %d aborted edits, but has %d", mapping.Region(region), u.Position, u.Aborted, want.aborted)
			}
		}
		t := m.tables[at.by.Type]
		g := t.groups[at.ID]
		at.by.expected += t.digest(g)
		if g.firstSeen == nil {
			g.firstSeen, g.base = at.by, at.Version-g.changes
		}
		if g.Range != at.Range {
			at.by.broke(w, found, "group %d covers %q, but %q elsewhere", at.ID, at.Range, g.Range)
		} else if want := g.base + g.changes; at.Version != want {
			at.by.broke(w, found, "group %d is at version %d, but the uploads since %s saw it make %d", at.ID, at.Version, g.firstSeen.who, want)
			g.firstSeen, g.base = at.by, at.Version-g.changes // one doubled upload is one violation
		}
	}
	for _, s := range sightings {
		if uint32(s.expected) != s.Digest {
			s.broke(w, found, "does not hold what was written")
		}
	}
}

// checkFreshness needs no model, so it holds however many uploads are unknown.
func checkFreshness(w *workload.Workload, uploads []upload, stops []stop, found *violations) {
	lastOwn := map[int]uint64{}
	for _, u := range uploads {
		if u.tablet != nobody {
			lastOwn[u.tablet] = u.Position
		}
	}
	for _, at := range stops {
		for len(uploads) > 0 && uploads[0].Position <= at.Position {
			uploads = uploads[1:]
		}
		if u := firstLacking(w, uploads, at.by, at.Group, lastOwn[at.by.tablet]); u != nil {
			at.by.broke(w, found, "group %d is at position %d and lacks the upload at %d, acknowledged at %v", at.ID, at.Position, u.Position, u.At)
		}
	}
}

// firstLacking returns an upload, among those after a group's position, that the group should have held.
func firstLacking(w *workload.Workload, later []upload, s *sighting, g *Group, lastOwn uint64) *upload {
	for i := 0; i < len(later) && (later[i].earliest < s.since || later[i].Position <= lastOwn); i++ {
		u := &later[i]
		due := u.At < s.since || u.tablet == s.tablet && u.tablet != nobody
		if due && slices.ContainsFunc(u.writes, func(write workload.Write) bool {
			return int(write.Type) == s.Type && g.Contains(mapping.Key(w, write.Key))
		}) {
			return u
		}
	}
	return nil
}
