package erasures

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

// Plan is what an erasure would take.
type Plan struct {
	Published bool `json:"published,omitempty"` // PostgreSQL owns the type
	// Regions have held the record. Taken have too, but another record has the id there now, so they are left alone.
	Regions []string `json:"regions"`
	Taken   []string `json:"taken,omitempty"`
	// Known says that the cluster has any trace of the record.
	Known bool `json:"known"`
	// In is the region that has the record now, and Fields are those that it would lose.
	In     string   `json:"in,omitempty"`
	Fields []string `json:"fields,omitempty"`
	// These count the items that would lose values.
	Conflicts int `json:"conflicts"`
	Calls     int `json:"calls"`
	Requests  int `json:"requests"`
}

// sought asks a shard about an erasure's record in one region, or without one, in all that it has.
type sought struct {
	Erasure *pb.Erasure
	Region  string
	From    string // the region whose redirect leads there, if one does
	Counts  bool
}

// sighting is what one region has under the id.
type sighting struct {
	Region                     string
	Known, Exists, Moving      bool
	MovedTo                    string
	Ended                      bool     // the record that came by the redirect has been deleted
	Former                     []string // the regions that the id's last record has been moved out of
	Fields                     []string
	Conflicts, Calls, Requests int
}

func lookOn(ctx context.Context, local *route.Local, all []sought) (found [][]sighting, err error) {
	var tables []record.Table
	if slices.ContainsFunc(all, func(q sought) bool { return q.Region == "" }) {
		tables, err = local.Tables()
	}
	found = make([][]sighting, len(all))
	for i := 0; i < len(all) && err == nil; i++ {
		q, among := all[i], tables
		if q.Region != "" {
			among = []record.Table{{Region: q.Region, Type: q.Erasure.Type}}
		}
		erased := erasure.NewSet(q.Erasure)
		for _, name := range among {
			var seen sighting
			switch {
			case err != nil:
			case name.Type == q.Erasure.Type:
				seen, err = sight(local.Shard, name, q)
			case q.Counts && erased.HoldsRequests(name):
				var requests []record.Record
				requests, err = decide.RequestsWith(ctx, local.Shard, name, erased)
				seen.Requests = len(requests)
			}
			if seen.Known || seen.Requests > 0 || q.Region != "" {
				found[i] = append(found[i], seen)
			}
		}
	}
	return found, err
}

func sight(shard *store.Shard, name record.Table, q sought) (seen sighting, _ error) {
	id, scope := q.Erasure.Id, erasure.Scope{Whole: len(q.Erasure.Fields) == 0, Fields: q.Erasure.Fields}
	current, movedTo, getErr := shard.Get(name, id)
	tombstones, tombstoneErr := shard.Tombstones(name, store.HashIDs(id))
	hops, hopsErr := shard.Hops(name, id)
	arrived, arrivedErr := shard.Arrived(name, id)
	moves, err := shard.Moves()
	if err := cmp.Or(getErr, tombstoneErr, hopsErr, arrivedErr, err); err != nil {
		return seen, err
	}
	seen = sighting{Region: name.Region, Exists: current.Exists(), MovedTo: movedTo, Known: current.Exists() || movedTo != "" || len(tombstones) > 0}
	seen.Moving = slices.ContainsFunc(moves, func(m *pb.Move) bool {
		return m.Id == id && m.Type == name.Type && m.Submission.Upload.Region == name.Region
	})
	for i := 0; i < len(hops) && (arrived || !seen.Exists && movedTo == ""); i++ {
		seen.Former = append(seen.Former, hops[i].Source)
	}
	for f := range current.Body.Fields() {
		if scope.Takes(string(f.Name), f.Kind, f.Value) {
			seen.Fields = append(seen.Fields, string(f.Name))
		}
	}
	if q.From != "" {
		seen.Ended, err = shard.EndedSinceArrival(name, id, q.From)
	}
	if !q.Counts || err != nil || q.Region == "" && !seen.Known {
		return seen, err
	}
	err = shard.Conflicts(name.Region, store.ConflictID{}, true, func(_ string, c *pb.Conflict) error {
		if c.Type == name.Type && c.Record == id && (scope.Conflict(c) || scope.Whole) {
			seen.Conflicts++
		}
		return nil
	})
	err = cmp.Or(err, shard.Refused(0, func(_ uint64, item *pb.Refused) error {
		takes := func(e *pb.Edit) bool { return e.Type == name.Type && e.Id == id && (scope.Edit(e) || scope.Whole) }
		if item.Region == name.Region && slices.ContainsFunc(item.Edits, takes) {
			seen.Calls++
		}
		return nil
	}))
	seen.Known = seen.Known || seen.Conflicts+seen.Calls > 0
	return seen, err
}

var errMoving = wire.Refuse(wire.CodeUnavailable, "the record is being moved")

// tracing is the search for one erasure's regions. It follows the redirects to the record, and then its moves back.
type tracing struct {
	Plan
	erasure *pb.Erasure
	asked   map[string]bool
	next    []sought
}

// trace returns a plan for each erasure. With counts it also searches the conflicts, calls and requests.
func (s *Service) trace(ctx context.Context, orders []*pb.Erasure, counts bool) ([]Plan, error) {
	all := make([]*tracing, len(orders))
	for i, e := range orders {
		all[i] = &tracing{Plan: Plan{Published: e.Published}, erasure: e, asked: map[string]bool{}}
		if e.Published { // the connector takes a row to another region by a put and a delete, which leave no redirect
			all[i].next = []sought{{Erasure: e, Counts: counts}}
		} else {
			all[i].ask(e.Region, "", counts)
		}
	}
	for slices.ContainsFunc(all, func(t *tracing) bool { return len(t.next) > 0 }) {
		if err := s.traceStep(ctx, all); err != nil {
			return nil, err
		}
	}
	plans := make([]Plan, len(all))
	for i, t := range all {
		slices.Sort(t.Regions)
		plans[i] = t.Plan
	}
	return plans, nil
}

func (t *tracing) ask(region, from string, counts bool) {
	if !t.asked[region] {
		t.asked[region], t.next = true, append(t.next, sought{t.erasure, region, from, counts})
	}
}

func (s *Service) traceStep(ctx context.Context, all []*tracing) error {
	questions, askers := map[replica.ShardID][]sought{}, map[replica.ShardID][]*tracing{}
	for _, t := range all {
		for _, q := range t.next {
			shards := s.router.Shards()
			if q.Region != "" {
				shards = []replica.ShardID{s.router.ShardOf(q.Region)}
			}
			for _, id := range shards {
				questions[id], askers[id] = append(questions[id], q), append(askers[id], t)
			}
		}
		t.next = nil
	}
	shards := slices.Sorted(maps.Keys(questions))
	answers := make([][][]sighting, len(shards))
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(shardsAtOnce)
	for i, id := range shards {
		work.Go(func() (err error) {
			answers[i], err = s.look(ctx, id, questions[id])
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return err
	}
	for i, id := range shards {
		for n, sightings := range answers[i] {
			for _, seen := range sightings {
				if seen.Moving {
					return errMoving
				}
				askers[id][n].take(questions[id][n], seen)
			}
		}
	}
	return nil
}

func (t *tracing) take(q sought, seen sighting) {
	t.Requests += seen.Requests
	if seen.Region == "" {
		return
	}
	// A former region keeps the id as a redirect while the record lives. Anything else there came after its delete.
	ahead := q.Region == "" || q.Region == t.erasure.Region || q.From != "" && !seen.Ended
	if !ahead && (seen.Exists || seen.MovedTo != "" && (seen.Ended || !t.asked[seen.MovedTo])) {
		t.Taken = append(t.Taken, seen.Region)
		return
	}
	t.Regions, t.Known = append(t.Regions, seen.Region), t.Known || seen.Known
	t.Conflicts, t.Calls = t.Conflicts+seen.Conflicts, t.Calls+seen.Calls
	if seen.Exists {
		t.In, t.Fields = seen.Region, seen.Fields
	}
	switch {
	case q.Region == "":
	case ahead && seen.MovedTo != "":
		t.ask(seen.MovedTo, seen.Region, q.Counts)
	case ahead || q.From != "":
		for _, region := range seen.Former {
			t.ask(region, "", q.Counts)
		}
	}
}
