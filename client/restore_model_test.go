package client_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// Two users append to records, while any of the backups so far is restored, and often too soon for both to return.
// Each append applies by itself, unless the office moves the records about. Then the office is given those that do not.
func TestEachAppendComesBackOnceAndInOrderWhateverIsRestored(t *testing.T) {
	t.Parallel()
	for run := range uint64(6) {
		seed, moving := run%4, run < 4
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			random, regions, users := rand.New(rand.NewPCG(seed, 35)), [2]string{"north", "south"}, [2]string{"ana", "ben"}
			type places [3]int // by record
			site, where, made := devicetest.NewSite(t, 1), places{}, [3][]int{}
			move := func(id int) {
				if !moving {
					return
				}
				site.Write(regions[where[id]], &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: fmt.Sprint(id), MovedTo: regions[1-where[id]]})
				where[id] = 1 - where[id]
			}
			for id := range where {
				site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(id), "", "log", "[0]"))
				made[id] = []int{0}
				move(id) // so that each region knows of it
			}
			var restores []func()
			backUp := func() {
				restore, then := site.BackUp(), where
				restores = append(restores, func() { site, where = restore(), then })
			}
			backUp()
			tablet := newApp(t, only(site, "ana"), north, south).sync()
			for step := 1; step <= 60; step++ {
				switch id, choice := random.IntN(len(where)), random.IntN(20); {
				case step%15 == 0:
					restores[random.IntN(len(restores))]()
					move(id)
				case choice < 2:
					backUp()
				case choice < 4:
					move(id)
				case choice < 11:
					tablet = tablet.returnsTo(site, users[random.IntN(2)])
				default:
					for _, region := range regions {
						if ref := order(region, id); tablet.sees(ref) != "none" {
							tablet.apply(logs(ref, step))
							made[id] = append(made[id], step)
							break
						}
					}
				}
				tablet.wantEachOnceInOrder(len(where))
			}
			for turn := 0; turn < 2 || tablet.status().Unsaved > 0 && turn < 60; turn++ {
				tablet = tablet.returnsTo(site, users[turn%2])
				tablet.wantEachOnceInOrder(len(where))
			}
			tablet = tablet.returnsTo(site, "ana").returnsTo(site, "ben").sync()
			if !moving {
				tablet.wantProblems()
			}
			listed, parked := map[string]int{}, map[string]bool{}
			for _, c := range listedCalls(t, site) {
				listed[string(c.Edits[0].Fields["log"])]++
			}
			for _, p := range tablet.problems() {
				if parked[jsonOf(t, p.Edit.Fields["log"])] = true; p.Kind != client.Parked {
					t.Errorf("a problem is %+v", p)
				}
			}
			for id, log := range made {
				applied := slices.DeleteFunc(log, func(step int) bool {
					if item := fmt.Sprint(step); listed[item] > 1 || listed[item] == 1 && !parked[item] {
						t.Errorf("%s is listed %d times, and parked: %v", item, listed[item], parked[item])
					}
					return listed[fmt.Sprint(step)] > 0
				})
				r, err := tablet.Get(t.Context(), order(regions[where[id]], id))
				if want := jsonOf(t, applied); err != nil || jsonOf(t, r.Fields["log"]) != want {
					t.Errorf("record %d has %s (%v), and should have %s", id, jsonOf(t, r.Fields), err, want)
				}
			}
		})
	}
}

// wantEachOnceInOrder wants so many records in view, and no item of their logs twice or out of order.
func (a *app) wantEachOnceInOrder(records int) {
	a.t.Helper()
	for r, err := range a.Select(a.t.Context(), "1") {
		must(a.t, err)
		var log []int
		must(a.t, json.Unmarshal([]byte(jsonOf(a.t, r.Fields["log"])), &log))
		if !slices.Equal(log, slices.Compact(slices.Sorted(slices.Values(log)))) {
			a.t.Fatalf("%s shows %v", r.Ref, log)
		}
	}
	if a.count("SELECT count(DISTINCT id) FROM records") != records {
		a.t.Fatalf("the tablet shows %q", a.view())
	}
}
