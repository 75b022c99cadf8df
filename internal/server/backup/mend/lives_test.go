package mend_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

var lifeSeeds = flag.Uint64("lives", 30, "how many stories of a recycled id to tear, beside those that have found bugs")

// forget drops a deleted record's redirect, as the router does before the id is used again. end is the position of the delete.
func (w *world) forget(region, id string, end record.Position) {
	w.do(region, func(b *decide.Batch) error {
		where, err := b.Shard.Locate(orders(region), id)
		if where.MovedTo != "" {
			b.Entry.Position = max(b.Entry.Position, end) + 1
			b.Entry.SetLocation(orders(region), id, store.Location{})
			b.Entry.SetEnd(orders(region), id, 1, b.Now)
		}
		return err
	})
}

// lives returns the regions of each record that has the id.
func (w *world) lives(id string) map[string][]string {
	found := map[string][]string{}
	for _, region := range regions {
		r, _, err := w.of(region).Get(orders(region), id)
		w.must(err)
		for f := range r.Body.Fields() {
			found[string(f.Value)] = append(found[string(f.Value)], region)
		}
	}
	return found
}

// Each record is created in any region, moves a few times, and is deleted, but for the last.
func TestTheRecordsThatHaveHadOneIDStayApart(t *testing.T) {
	t.Parallel()
	const id = "1"
	seeds := []uint64{76, 125, 249}
	for seed := range *lifeSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seeded(seed))
			var story []string
			var at, home string
			var born [shards]int
			var end record.Position
			deletes := map[string][2]int{} // each life's shard and entry
			tell := func(what string) { story = append(story, fmt.Sprint(what, " ", at, " ", w.lengths())) }
			last := 1 + w.IntN(5)
			for life := range last + 1 {
				at = regions[w.IntN(len(regions))]
				w.forget(at, id, end)
				w.put(at, id, life)
				passed := []string{at}
				home, born = at, w.lengths()
				tell(fmt.Sprint("create ", 100+life, " in"))
				for range w.IntN(4) {
					to := regions[(slices.Index(regions, at)+1+w.IntN(len(regions)-1))%len(regions)]
					if !slices.Contains(passed, to) {
						w.forget(to, id, end)
					}
					w.carry(w.edit(at, id, moveTo(id, to)))
					at, passed = to, append(passed, to)
					tell("move to")
				}
				if life < last {
					w.edit(at, id, &pb.Edit{Op: pb.Edit_DELETE})
					tell("delete in")
					end, deletes[fmt.Sprint(100+life)] = w.of(at).Counters().Position, [2]int{slices.Index(regions, at) % shards, len(w.of(at).log)}
				}
			}
			for range 12 {
				kept := w.lengths()
				for i := range kept {
					kept[i] -= w.IntN(kept[i]+1) * w.IntN(2)
				}
				t.Run(fmt.Sprint(kept), func(t *testing.T) {
					left := w.survivors(t, kept)
					faults := append(left.mend().Lost, left.check()...)
					lives := left.lives(id)
					for life, holders := range lives {
						if len(holders) > 1 {
							faults = append(faults, life+" is doubled")
						}
						if d, deleted := deletes[life]; deleted && kept[d[0]] >= d[1] {
							faults = append(faults, life+" is back after its delete")
						}
					}
					if i := slices.Index(regions, home) % shards; kept[i] >= born[i] && lives[fmt.Sprint(100+last)] == nil {
						faults = append(faults, "the last is lost")
					}
					if faults != nil {
						t.Errorf("%q, with %v, after %q", faults, lives, story)
					}
				})
			}
		})
	}
}
