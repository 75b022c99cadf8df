// Package audit checks a run's promises from what the tablets and the back office saw.
//
// Every receipt gives its upload's position in the region's history. With the workload, that fixes the contents of any
// range of keys at any position. The audit replays each region that way, from the generator and the protocol's
// definition of a digest, and compares every group that any tablet ended with, and every one that a live tablet committed:
//
//   - Its digest is that of exactly the writes up to its position, so none was lost, reordered or half applied.
//   - Its version has grown by one for each call that changed it, so none was doubled or skipped, and one version
//     has one content everywhere.
//   - Exactly the patches that replace an unseen value, or find no record, have met a conflict, and a call has
//     applied whole or not at all.
//   - It holds the tablet's own edits, and every write acknowledged before the tablet's link came up.
//
// A region in which some edit has no receipt cannot be replayed. Its copies are only compared with each other, and it counts as unchecked.
//
// What only a tablet can see, such as a gap in its log, is checked on the spot by a Witness.
package audit

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// Receipt is an acknowledgement.
type Receipt struct {
	Edits     []int // which of its writer's edits it answers, from 0
	Deferred  []int // others that were out of turn, and that a later receipt must answer
	Conflicts int   // how many of those met a conflict
	Aborted   int   // how many failed with another of their call
	Position  uint64
	At        time.Duration // when it arrived, counted from time 0
}

// Group is a group as a sync left it.
type Group struct {
	record.Range
	ID, Version, Position uint64
}

// Copy is all that a sync left of one table.
type Copy struct {
	Region, Type int
	Groups       []Group // in key order
	Digest       uint32  // the low bits of the sum of the groups' digests, which keeps a run's records small
}

// Trace is what one tablet saw.
type Trace struct {
	LinkUp             time.Duration
	Receipts           []Receipt // as they arrived
	Copies             []Copy    // none if it failed
	Commits            []Commits // of a live tablet
	Violations         []string
	Repairs, Snapshots int
	DictionaryBytes    int
	TablesRead         int // back from a full copy
}

// Evidence is everything that a run, or a part of one, saw.
type Evidence struct {
	Tablets map[int]*Trace
	Office  map[int][]Receipt // for each region, in the order of its feed
	// Before and After are every table's groups, just before time 0 and once everything was acknowledged.
	Before, After []Copy
}

// Findings are the result of a Check.
type Findings struct {
	Violations []string
	Unchecked  int // regions that could not be replayed
}

// Check looks for broken promises in a share of the regions and tablets. A write counts as acknowledged before a link-up only if it was so by more than
// clockError, which allows for parts on different machines.
func Check(w *workload.Workload, e *Evidence, share workload.Part, clockError time.Duration) Findings {
	var found violations
	sightings := map[int][]*sighting{}
	see := func(copies []Copy, who string, tablet int, since time.Duration) {
		for i := range copies {
			if c := &copies[i]; share.Has(max(c.Region, 0)) {
				sightings[c.Region] = append(sightings[c.Region], &sighting{Copy: c, who: who, tablet: tablet, since: since})
			}
		}
	}
	see(e.Before, "the survey before time 0", nobody, -workload.Forever)
	see(e.After, "the last survey", nobody, workload.Forever)
	for index, trace := range e.Tablets {
		who := fmt.Sprint("tablet ", index)
		for _, violation := range trace.Violations {
			if share.Has(index) {
				found.add("%s: %s", who, violation)
			}
		}
		see(trace.Copies, who, index, trace.LinkUp-clockError)
		for i := range trace.Commits {
			if c := &trace.Commits[i]; share.Has(max(c.Region, 0)) {
				sightings[c.Region] = append(sightings[c.Region], &sighting{commits: c, who: who + ", over its commits", tablet: nobody, since: -workload.Forever})
			}
		}
	}

	var workers errgroup.Group
	var unchecked atomic.Int64
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for region, seen := range sightings {
		delete(sightings, region) // so that it is freed once it is checked
		workers.Go(func() error {
			for _, s := range seen {
				if s.commits != nil {
					s.Copy = new(s.commits.unpack().Copy)
				}
			}
			if uploads, known := uploadsTo(w, region, e, &found); known {
				replay(w, region, uploads, seen, &found)
			} else {
				unchecked.Add(1)
				compare(w, uploads, seen, &found)
			}
			return nil
		})
	}
	_ = workers.Wait() // no worker fails
	slices.Sort(found.list)
	return Findings{found.list, int(unchecked.Load())}
}

// violations is safe for concurrent use.
type violations struct {
	mu   sync.Mutex
	list []string
}

func (v *violations) add(format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.list = append(v.list, fmt.Sprintf(format, args...))
}
