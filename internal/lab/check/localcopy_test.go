package check

import (
	"slices"
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

// Groups 1 and 2 hold p00 and p01. Group 3 holds p02 and, outside the need, p03. One record goes from place to place.
func TestALocalCopyMayDifferOnlyByRecordsThatAreBetweenGroups(t *testing.T) {
	type at struct{ group, position uint64 } // a version is named by a position at which it holds
	spans := map[uint64]span{1: {"", "p01"}, 2: {"p01", "p02"}, 3: {"p02", ""}}
	for name, c := range map[string]struct {
		way           []string // its place at positions 1, 2 and so on; empty once it is deleted
		since         uint64
		held, claimed []at // before, and at the read
		before, shown int  // the positions of the copies that the app saw, or 0
		broken        bool
	}{
		"kept in view as it leaves":     {way: []string{"p00", "p01"}, since: 1, held: []at{{1, 1}}, claimed: []at{{1, 2}, {2, 1}}, shown: 1},
		"missing as it leaves":          {way: []string{"p00", "p01"}, since: 1, held: []at{{1, 1}}, claimed: []at{{1, 2}, {2, 1}}, broken: true},
		"shown where it has arrived":    {way: []string{"p00", "p01"}, since: 1, claimed: []at{{1, 1}, {2, 2}}, shown: 2},
		"older than where it arrived":   {way: []string{"p00", "p01"}, since: 1, held: []at{{1, 1}}, claimed: []at{{1, 2}, {2, 2}}, shown: 1, broken: true},
		"deleted before the last sync":  {way: []string{"p00", ""}, since: 2, held: []at{{1, 1}}, claimed: []at{{1, 2}}, shown: 1, broken: true},
		"kept as it never was held":     {way: []string{"p00", "p00", "p01"}, since: 1, held: []at{{1, 1}}, claimed: []at{{1, 3}, {2, 1}}, shown: 2, broken: true},
		"newer than its group's claim":  {way: []string{"p00", "p02"}, since: 1, held: []at{{3, 2}}, claimed: []at{{1, 1}, {3, 1}}, shown: 2, broken: true},
		"in a group that has gone back": {way: []string{"p00", "p00"}, since: 2, claimed: []at{{1, 1}}, shown: 1, broken: true},
		"known to have left the need":   {way: []string{"p00", "p03"}, since: 1, claimed: []at{{1, 1}, {3, 2}}},
		"and to have gone on":           {way: []string{"p00", "p03", "p01"}, since: 1, held: []at{{3, 2}}, claimed: []at{{1, 1}, {3, 3}}},
		"and its group was dropped":     {way: []string{"p00", "p03"}, since: 1, held: []at{{3, 2}}, claimed: []at{{1, 1}}},
		"never seen outside the need":   {way: []string{"p00", "p03", "p01"}, since: 1, claimed: []at{{1, 1}, {3, 3}}, broken: true},
		"nor in a dropped group":        {way: []string{"p00", "p03"}, since: 1, held: []at{{3, 1}, {2, 2}}, claimed: []at{{1, 1}}, broken: true},
		"gone after it was first shown": {way: []string{"p00", "p01"}, held: []at{{1, 1}}, claimed: []at{{1, 2}}, before: 1, broken: true},
	} {
		h, m := newHistory(), model{}.table(table{})
		copies := []map[string]uint64{nil}
		for i, place := range c.way {
			var r row
			if place != "" {
				r = row{key: keyOf(place, "a"), hash: 1 << i}
			}
			m.set(uint64(i+1), "a", r)
			copies = append(copies, map[string]uint64{r.key: r.hash})
		}
		view := tabletView{span: span{"", "p03"}, since: c.since, hashes: copies[c.shown], earlier: &tabletView{hashes: copies[c.before]}}
		for _, v := range slices.Concat(c.held, c.claimed) {
			id := groupID{number: v.group}
			h.ranges[id], view.until = spans[v.group], max(view.until, v.position)
			view.sent = append(view.sent, sentPart{versionID{id, v.position}, m.timeline(spans[v.group]).at(v.position), v.position})
		}
		for _, v := range c.claimed {
			view.cursors = append(view.cursors, &pb.Cursor{Group: v.group, Version: v.position})
		}
		h.verifyLocalCopy(localCopy{view, m, h.ranges})
		h.verifyEveryRecordShows(m, view)
		h.verifyNoRecordGoesBack(m, view)
		if h.report.Passed() == c.broken {
			t.Errorf("%s: the violations are %v", name, h.report.Violations)
		}
	}
}
