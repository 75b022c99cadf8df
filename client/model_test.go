package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// plainRecords is the model: what the manual says that edits do, when nobody else writes.
type plainRecords map[client.Ref]map[string]int

func (m plainRecords) apply(e client.Edit) {
	if m[e.Ref] == nil {
		m[e.Ref] = map[string]int{"edited while it did not exist": 1}
	}
	switch e.Op {
	case client.OpPut:
		m[e.Ref] = map[string]int{}
	case client.OpDelete:
		delete(m, e.Ref)
	case client.OpMove:
		m[client.Ref{Region: e.To, Type: e.Type, ID: e.ID}] = m[e.Ref]
		delete(m, e.Ref)
	default:
	}
	for name, value := range e.Fields {
		switch n, isNumber := value.(int); {
		case !isNumber:
			delete(m[e.Ref], name)
		case e.Op == client.OpAdd:
			m[e.Ref][name] += n
		default:
			m[e.Ref][name] = n
		}
	}
}

// randomEdit is one that applies to what the app sees. A put keeps most of that, as the save of a form does.
// An id that has ever been moved is not used for another record, since a create would follow the first.
func (a *app) randomEdit(random *rand.Rand, regions [2]string, moved map[int]bool) client.Edit {
	id, at := random.IntN(2), 0
	for moved[id] && a.sees(order(regions[0], id)) == "none" && a.sees(order(regions[1], id)) == "none" {
		id += 2
	}
	if a.sees(order(regions[1], id)) != "none" {
		at = 1
	}
	ref, field := order(regions[at], id), string(rune('a'+random.IntN(3)))
	r, err := a.Get(a.t.Context(), ref)
	if errors.Is(err, client.ErrNotFound) {
		return client.Put(ref, client.Fields{field: random.IntN(10)})
	}
	var shown map[string]int
	must(a.t, errors.Join(err, r.Fields.Decode(&shown)))
	switch kind := random.IntN(20); {
	case kind < 9:
		form := client.Fields{}
		for name, n := range shown {
			form[name] = n
		}
		form[field] = random.IntN(10)
		if kind == 0 {
			delete(form, field)
		}
		return client.Put(ref, form)
	case kind < 13:
		return client.Patch(ref, client.Fields{field: random.IntN(10)})
	case kind < 14:
		return client.Patch(ref, client.Fields{field: client.Absent})
	case kind < 16:
		return client.Add(ref, client.Fields{field: 1 + random.IntN(3)})
	case kind < 18:
		return client.Delete(ref)
	}
	moved[id] = true
	return client.Move(ref, regions[1-at])
}

// siteWithRule returns once its rule for orders binds, which refuses this field's value.
func siteWithRule(t *testing.T, check, field, value string) *devicetest.Site {
	site := devicetest.NewSite(t, 1)
	must(t, site.Admin().Call(site.Ctx, http.MethodPost, rulebook.Path, rules.Rule{Type: "order", Name: "sane", Check: check, Message: "refused"}, nil))
	site.Eventually("the rule binds", func() bool {
		return len(site.Write("other", devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(rand.Int()), "", field, value)).Outcomes) > 0
	})
	return site
}

// Two users share a tablet, and nobody else writes. Whichever calls are refused or withdrawn, the records must end as the others make them.
func TestRecordsEndAsTheSavedCallsMakeThem(t *testing.T) {
	// Not parallel, or its subtests would queue behind other tests while the site's time runs out.
	site := siteWithRule(t, "new == null || !has(new.a) || new.a < 8", "a", "9")
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playCalls(t, site, seed)
		})
	}
}

func playCalls(t *testing.T, site *devicetest.Site, seed uint64) {
	random, regions := rand.New(rand.NewPCG(seed, 0)), [2]string{fmt.Sprint("left ", seed), fmt.Sprint("right ", seed)}
	needs := []client.Need{{Region: regions[0], Type: "order"}, {Region: regions[1], Type: "order"}}
	users, user := []string{"ana", "ben"}, 0
	a := newApp(t, configFor(site, users[user]), needs...).sync()
	trySync := func() {
		if err := a.Sync(t.Context()); err != nil && !errors.Is(err, client.ErrEditsWait) {
			t.Fatal(err)
		}
	}
	var made []int64
	calls, moved, story := map[int64]client.Edit{}, map[int]bool{}, new(strings.Builder)
	for range 60 {
		unsaved, err := a.Unsaved()
		must(t, err)
		switch step := random.IntN(20); {
		case step < 14:
			e := a.randomEdit(random, regions, moved)
			a.apply(e)
			unsaved, err = a.Unsaved()
			must(t, err)
			id := unsaved[len(unsaved)-1].ID
			made, calls[id] = append(made, id), e
			fmt.Fprintln(story, id, jsonOf(t, e))
		case step < 16 && len(unsaved) > 0:
			if call := unsaved[random.IntN(len(unsaved))]; !call.Sent {
				must(t, a.Withdraw(call.ID))
				delete(calls, call.ID)
				fmt.Fprintln(story, "withdraw", call.ID)
			}
		case step < 17:
			user = 1 - user
			a = a.as(configFor(site, users[user]))
			fmt.Fprintln(story, users[user])
		case step < 18:
			a = a.loseReceipts(site, users[user])
			fmt.Fprintln(story, "lose the receipts")
		default:
			trySync()
			fmt.Fprintln(story, "sync")
		}
	}
	for turn := 0; turn == 0 || a.status().Unsaved > 0; turn++ {
		if turn > len(made) {
			t.Fatalf("edits still wait: %+v\n%s", a.status(), story)
		}
		a = a.as(configFor(site, users[turn%2]))
		trySync()
	}

	problems, err := a.Problems()
	must(t, err)
	for _, p := range problems {
		fmt.Fprintln(story, "problem", p.Call, p.Code, jsonOf(t, p.Lost))
		delete(calls, p.Call)
	}
	want, got := plainRecords{}, plainRecords{}
	for _, id := range made {
		if e, saved := calls[id]; saved {
			want.apply(e)
		}
	}
	for r, err := range newApp(t, configFor(site, "cy"), needs...).sync().Select(t.Context(), "true") {
		var fields map[string]int
		must(t, errors.Join(err, r.Fields.Decode(&fields)))
		got[r.Ref] = fields
	}
	if !maps.EqualFunc(got, want, maps.Equal) {
		t.Errorf("the server has\n%v, not\n%v, after\n%s", got, want, story)
	}
}
