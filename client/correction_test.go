package client_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// The server's value wins every conflict, so a false one would show in the record too.
func TestNobodyConflictsWithTheirOwnFailedEdit(t *testing.T) {
	// Not parallel, or its subtests would queue behind other tests while the site's time runs out.
	site := devicetest.NewSite(t, 1)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, office.PolicyPath, office.Rule{Type: "order", Winner: office.WinnerServer}, nil))
	failing := map[string]func(client.Ref, int) client.Edit{
		"patch": func(r client.Ref, n int) client.Edit {
			return client.Patch(r, client.Fields{"n": n}).At(string(rune('a' + n)))
		},
		"add": func(r client.Ref, n int) client.Edit { return client.Add(r, client.Fields{"n": n}) },
	}
	for name, edit := range failing {
		for then, want := range map[string]string{"patch": `z {"n":9}`, "delete": "none", "patch against a rival": `z {"n":7}`} {
			t.Run(name+" then "+then, func(t *testing.T) {
				t.Parallel()
				region := name + " " + then
				meter, gone := order(region, "meter"), order(region, "gone")
				site.Write(region, devicetest.Edit(pb.Edit_PUT, "order", "meter", "p", "n", "1"), devicetest.Edit(pb.Edit_PUT, "order", "gone", "p"))
				a := newApp(t, configFor(site, "ana"), client.Need{Region: region, Type: "order"}).sync()
				site.Write(region, devicetest.Edit(pb.Edit_DELETE, "order", "gone", ""))
				for n := 2; n <= 3; n++ {
					a.apply(edit(meter, n), client.Add(gone, client.Fields{"n": 1}))
				}
				failed := 4
				if then == "patch against a rival" {
					site.Write(region, devicetest.Edit(pb.Edit_PATCH, "order", "meter", "", "n", "7"))
					failed++
				}
				if then == "delete" {
					a.apply(client.Delete(meter))
				} else {
					a.apply(client.Patch(meter, client.Fields{"n": 9}).At("z"))
					want = "problem " + want
				}
				if problems := a.sync().problems(); len(problems) != failed {
					t.Errorf("%+v", problems)
				}
				a.want(meter, want)
			})
		}
	}
}

var loneSeeds = flag.Uint64("lone.seeds", 40, "how many histories TestALoneWriterMeetsNoConflict plays")

// anyEdit is one that applies to what the app sees.
func (a *app) anyEdit(random *rand.Rand, ref client.Ref) client.Edit {
	field, value := string(rune('a'+random.IntN(3))), random.IntN(4)
	form, shown := client.Fields{}, map[string]int{}
	r, err := a.Get(a.t.Context(), ref)
	if !errors.Is(err, client.ErrNotFound) {
		must(a.t, errors.Join(err, r.Fields.Decode(&shown)))
	}
	for name, n := range shown {
		form[name] = n
	}
	form[field] = value
	kind := random.IntN(12)
	if kind < 2 {
		delete(form, field)
	}
	e := client.Put(ref, form)
	switch {
	case err != nil || kind < 4:
	case kind < 5:
		e = e.Overwriting()
	case kind < 7:
		e = client.Patch(ref, client.Fields{field: value})
	case kind < 8:
		e = client.Patch(ref, client.Fields{field: client.Absent})
	case kind < 11:
		e = client.Add(ref, client.Fields{field: value})
	case value == 0:
		return client.Delete(ref).Overwriting()
	default:
		return client.Delete(ref)
	}
	if random.IntN(4) == 0 {
		e = e.At(string(rune('p' + random.IntN(3))))
	}
	return e
}

// With no other writer there is nobody to conflict with, whichever calls fail or are withdrawn.
func TestALoneWriterMeetsNoConflict(t *testing.T) {
	// Not parallel, or its subtests would queue behind other tests while the site's time runs out.
	site := siteWithRule(t, "new == null || !has(new.refused)", "refused", "true")
	for seed := range *loneSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, region, story := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint(seed), new(strings.Builder)
			ref := order(region, "meter")
			a := newApp(t, configFor(site, "ana"), client.Need{Region: region, Type: "order"})
			calls := map[int64][]client.Edit{}
			for call := range 24 {
				switch step := random.IntN(16); step {
				case 0:
					a.sync()
					fmt.Fprintln(story, "sync")
				case 1:
					a = a.loseReceipts(site, "ana")
					fmt.Fprintln(story, "lose the receipts")
				case 2:
					unsaved, err := a.Unsaved()
					must(t, err)
					if unsaved = slices.DeleteFunc(unsaved, func(c client.Call) bool { return c.Sent }); len(unsaved) > 0 {
						id := unsaved[random.IntN(len(unsaved))].ID
						must(t, a.Withdraw(id))
						delete(calls, id)
						fmt.Fprintln(story, "withdraw", id)
					}
				default:
					edits := []client.Edit{a.anyEdit(random, ref)}
					if step%5 == 0 && edits[0].Op != client.OpDelete {
						edits = append(edits, a.anyEdit(random, ref))
					}
					if random.IntN(3) == 0 {
						edits = append(edits, client.Put(order(region, call), client.Fields{"refused": true}))
					}
					a.apply(edits...)
					unsaved, err := a.Unsaved()
					must(t, err)
					id := unsaved[len(unsaved)-1].ID
					calls[id] = edits
					fmt.Fprintln(story, id, jsonOf(t, edits))
				}
			}
			for _, p := range a.sync().problems() {
				if p.Kind == "conflict" {
					t.Fatalf("call %d met %s over %s, after\n%s", p.Call, p.Code, jsonOf(t, p.Lost), story)
				}
				delete(calls, p.Call)
			}
			want, got := plainRecords{}, map[string]int(nil)
			for _, id := range slices.Sorted(maps.Keys(calls)) {
				for _, e := range calls[id] {
					want.apply(e)
				}
			}
			for r, err := range a.List(t.Context(), region, "order") {
				must(t, errors.Join(err, r.Fields.Decode(&got)))
			}
			if !reflect.DeepEqual(got, want[ref]) {
				t.Errorf("the record is %v, not %v, after\n%s", got, want[ref], story)
			}
		})
	}
}
