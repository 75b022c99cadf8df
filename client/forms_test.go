package client_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// open reads a record into a form. It is the zero Record if there is none.
func (a *app) open(ref client.Ref) client.Record {
	a.t.Helper()
	r, err := a.Get(a.t.Context(), ref)
	if !errors.Is(err, client.ErrNotFound) {
		must(a.t, err)
	}
	return r
}

// applyAsShown applies each edit by itself, as made from what a read returns just before.
func (a *app) applyAsShown(edits ...client.Edit) *app {
	a.t.Helper()
	for _, e := range edits {
		a.apply(e.From(a.open(e.Ref)))
	}
	return a
}

// saved returns the put of a form in which the user has changed these fields.
func saved(form client.Record, changes client.Fields) client.Edit {
	fields := maps.Clone(form.Fields)
	maps.Copy(fields, changes)
	return client.Put(seventeen, fields)
}

func officePatches(site *devicetest.Site, place string, pairs ...string) {
	site.Write("north", devicetest.Edit(pb.Edit_PATCH, "order", "17", place, pairs...))
}

// withOrder returns a tablet that has order 17, and has not read it.
func withOrder(t *testing.T) (*devicetest.Site, *app) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "status", `"open"`, "note", `""`))
	return site, newApp(t, configFor(site, "ana"), north, south).sync()
}

func officeCancels(site *devicetest.Site) {
	officePatches(site, "", "status", `"cancelled"`, "hazard", `"live wire"`)
}

const (
	merged    = `p {"hazard":"live wire","note":"on my way","status":"cancelled"}`
	unsure    = `conflict kept_server {"note":"on my way","status":"open"} {"hazard":null,"status":"open"}`
	overwrote = `conflict overwrote {"status":"claimed"} {"status":"cancelled"}`
)

var (
	onMyWay = client.Fields{"note": "on my way"}
	claim   = client.Patch(seventeen, client.Fields{"status": "claimed"})
)

func TestASavedFormKeepsWhatWasDownloadedBehindIt(t *testing.T) {
	t.Parallel()
	first := func(t *testing.T, records func(func(client.Record, error) bool)) client.Record {
		for r, err := range records {
			must(t, err)
			return r
		}
		return client.Record{}
	}
	for name, read := range map[string]func(*testing.T, *app) client.Record{
		"get":    func(_ *testing.T, a *app) client.Record { return a.open(seventeen) },
		"list":   func(t *testing.T, a *app) client.Record { return first(t, a.List(t.Context(), "north", "order")) },
		"select": func(t *testing.T, a *app) client.Record { return first(t, a.Select(t.Context(), "id = '17'")) },
		"query": func(t *testing.T, a *app) (r client.Record) {
			rows, err := a.Query(t.Context(), "SELECT fields, version(key, fields) FROM records")
			must(t, err)
			rows.Next()
			must(t, errors.Join(rows.Scan(&r.Fields, &r.Version), rows.Err(), rows.Close()))
			return r
		},
		"search": func(t *testing.T, a *app) client.Record {
			must(t, a.IndexText("order", "status"))
			found, err := a.Search(t.Context(), client.Search{Text: "open", Region: "north", Type: "order"})
			must(t, err)
			return append(found, client.Found{})[0].Record
		},
	} {
		for _, how := range []string{"read once", "redrawn", "named"} {
			t.Run(name+" "+how, func(t *testing.T) {
				site, a := withOrder(t)
				form := read(t, a)
				officeCancels(site)
				a.sync()
				put := saved(form, onMyWay)
				if how != "read once" {
					read(t, a)
				}
				if how == "named" {
					put = put.From(form)
				}
				if a.apply(put).sync(); how == "redrawn" {
					a.wantProblems(unsure)
					a.want(seventeen, "problem "+merged)
				} else {
					a.want(seventeen, "synced "+merged)
				}
			})
		}
	}
}

func TestEachEditOfAnOpenFormMeetsTheDownloadedChange(t *testing.T) {
	t.Parallel()
	const rest = `{"hazard":"live wire","note":"","status":"cancelled"}`
	for name, c := range map[string]struct {
		edit           client.Edit
		ref            client.Ref
		shown, problem string
	}{
		"patch":        {claim, seventeen, `problem q {"hazard":"live wire","note":"","status":"claimed"}`, overwrote},
		"other field":  {client.Patch(seventeen, onMyWay), seventeen, "synced q" + merged[1:], ""},
		"condition":    {claim.If(client.Fields{"status": "cancelled"}), seventeen, `synced q {"hazard":"live wire","note":"","status":"claimed"}`, ""},
		"delete":       {client.Delete(seventeen), seventeen, "problem q " + rest, "conflict changed null null"},
		"place":        {client.Patch(seventeen, nil).At("r"), seventeen, "problem r " + rest, "conflict overwrote null null"},
		"move":         {client.Move(seventeen, "south"), inTheSouth, "synced q " + rest, ""},
		"move's place": {client.Move(seventeen, "south").At("r"), inTheSouth, "synced r " + rest, "conflict overwrote null null"},
		"put's place":  {client.Put(seventeen, client.Fields{"status": "open", "note": ""}).At("p"), seventeen, "synced q " + rest, ""},
		"overwriting":  {client.Put(seventeen, client.Fields{}).Overwriting(), seventeen, "synced q {}", ""},
	} {
		for _, named := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", named), func(t *testing.T) {
				site, a := withOrder(t)
				edit, form := c.edit, a.open(seventeen)
				if named {
					edit = edit.From(form)
				}
				officePatches(site, "q", "status", `"cancelled"`, "hazard", `"live wire"`)
				a.sync().apply(edit).sync().want(c.ref, c.shown)
				if problems := a.wantProblems(c.problem); edit.Place != nil && c.problem != "" && *problems[0].LostPlace != "q" {
					t.Errorf("%+v", problems)
				}
			})
		}
	}
}

func TestAnAttachmentMeetsADownloadedOne(t *testing.T) {
	site, a := withOrder(t)
	a.open(seventeen)
	officePatches(site, "", "photo", `"theirs"`)
	_, err := a.sync().Attach(seventeen, "photo", "mine.jpg", strings.NewReader("mine"))
	must(t, err)
	if problems := a.sync().problems(); len(problems) != 1 || jsonOf(t, problems[0].Lost) != `{"photo":"theirs"}` {
		t.Errorf("%+v", problems)
	}
}

func TestACreateMergesWithARecordThatHasComeSinceTheAppFoundNone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"first sync", "log", "wider need", "redrawn", "named"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			site := devicetest.NewSite(t, 1)
			create := func() {
				site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "17", "p", "status", `"cancelled"`, "hazard", `"live wire"`))
			}
			a := newApp(t, configFor(site, "ana"), client.Need{Region: "north", Type: "order", Under: "a"})
			switch how {
			case "log":
				site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", "1", "p"))
				must(t, a.SetNeeds(north))
				a.sync()
			case "wider need":
				create()
				a.sync()
			}
			put, none := client.Put(seventeen, client.Fields{"status": "claimed"}), a.open(seventeen)
			must(t, a.SetNeeds(north))
			if how != "wider need" {
				create()
				a.sync()
			}
			want := []string{overwrote}
			switch how {
			case "named":
				a.open(seventeen)
				put = put.From(none)
			case "redrawn":
				a.open(seventeen)
				want = []string{`conflict kept_server {"status":"claimed"} {"hazard":null}`, `conflict overwrote {"hazard":"live wire","status":"claimed"} {"status":"cancelled"}`}
			}
			a.apply(put).sync().wantProblems(want...)
			a.want(seventeen, `problem p {"hazard":"live wire","status":"claimed"}`)
		})
	}
}

func TestASavedFormDoesNotBringBackARecordThatHasGone(t *testing.T) {
	t.Parallel()
	t.Run("deleted", func(t *testing.T) {
		site, a := withOrder(t)
		form := a.open(seventeen)
		officeDeletes(site)
		a.sync().apply(saved(form, onMyWay)).apply(saved(form, onMyWay).From(form), addHours(1)).sync().want(seventeen, "none")
		problems := a.problems()
		if a.problemCodes() != "put:deleted put:deleted add:aborted" {
			t.Fatalf("%+v", problems)
		}
		must(t, a.Resolve(problems[0].ID, problems[0].Edit))
		a.sync().want(seventeen, `problem  {"note":"on my way","status":"open"}`)
	})
	t.Run("with a condition that no record meets too", func(t *testing.T) {
		site, a := withOrder(t)
		form := a.open(seventeen)
		officeDeletes(site)
		a.sync().apply(saved(form, onMyWay).If(client.Fields{"crew": client.Absent}).From(form)).sync().want(seventeen, "none")
	})
	t.Run("behind a withdrawn put", func(t *testing.T) {
		site, a := withOrder(t)
		form := a.open(seventeen)
		officeDeletes(site)
		a.sync().apply(saved(form, nil).Overwriting()).withdrawFirst()
		a.apply(saved(form, onMyWay).From(form)).sync().want(seventeen, "none")
	})
	t.Run("back", func(t *testing.T) {
		site, a := withOrder(t)
		a.open(seventeen)
		officeMoves(site, "north", "south")
		a.sync().apply(client.Put(seventeen, client.Fields{"new": true}), addHours(1))
		officeMoves(site, "south", "north")
		a.sync().wantProblems(`conflict overwrote {"new":true} {"new":null,"note":"","status":"open"}`)
		a.want(seventeen, `problem p {"hours":1,"new":true}`)
	})
	t.Run("moved", func(t *testing.T) {
		site, a := withOrder(t)
		form := a.open(seventeen)
		officeCancels(site)
		officeMoves(site, "north", "south")
		a.sync().apply(saved(form, onMyWay).From(form)).sync().want(inTheSouth, "synced "+merged)
		a.apply(saved(form, client.Fields{"note": "late"})).sync().want(inTheSouth, "synced "+merged)
		if a.want(seventeen, "none"); a.problemCodes() != "put:moved" {
			t.Errorf("%+v", a.problems())
		}
	})
}

func TestADraftIsSafeAfterARestart(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"closed", "killed", "need dropped", "named"} {
		t.Run(how, func(t *testing.T) {
			site, a := withOrder(t)
			var draft client.Record
			must(t, json.Unmarshal([]byte(jsonOf(t, a.open(seventeen))), &draft))
			edit := claim
			switch how {
			case "killed":
				a = reopen(t, a.kill(), configFor(site, "ana"))
			case "need dropped":
				must(t, a.SetNeeds())
				must(t, a.sync().SetNeeds(north))
			case "named": // which even another store can take
				a, edit = newApp(t, configFor(site, "ana"), north), claim.From(draft)
			}
			officeCancels(site)
			a = a.as(configFor(site, "ana")).sync().as(configFor(site, "ana"))
			a.apply(edit).sync().wantProblems(overwrote)
		})
	}
}

func TestAValueThatIsSetBackOnPurposeIsNotDropped(t *testing.T) {
	site, a := withOrder(t)
	a.open(seventeen)
	officePatches(site, "", "status", `"cancelled"`)
	reopened := saved(a.sync().open(seventeen), client.Fields{"status": "open"})
	problem := a.apply(reopened).sync().wantProblems(`conflict kept_server {"note":"","status":"open"} {"status":"open"}`)[0]
	must(t, a.Resolve(problem.ID))
	// It may also be the old form again, so the other value is kept.
	a.apply(reopened).sync().wantProblems(`conflict overwrote {"note":"","status":"open"} {"status":"cancelled"}`)

	officePatches(site, "", "status", `"cancelled"`)
	a.sync().applyAsShown(reopened).sync().want(seventeen, `problem p {"note":"","status":"open"}`)
	if len(a.problems()) != 1 {
		t.Errorf("%+v", a.problems())
	}
}

func TestAFormThatIsSavedTwiceKeepsTheDownloadTwice(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		t.Run(fmt.Sprint(named), func(t *testing.T) {
			site, a := withOrder(t)
			form := a.open(seventeen)
			officeCancels(site)
			for _, note := range []string{"on", "on my", "on my way"} {
				put := saved(form, client.Fields{"note": note})
				if named {
					put = put.From(form)
				}
				if note != "on my" {
					a.sync()
				}
				a.apply(put)
			}
			a.sync().want(seventeen, "synced "+merged)
		})
	}
}

func TestAnEditBehindAWithdrawnOneStillMeetsTheDownloadedChange(t *testing.T) {
	site, a := withOrder(t)
	a.open(seventeen)
	officeCancels(site)
	a.sync().apply(client.Patch(seventeen, client.Fields{"status": "mine"})).apply(claim).withdrawFirst().sync().wantProblems(overwrote)
}

func TestAFormMeetsAChangeThatItsRecordHasTakenThroughAMove(t *testing.T) {
	t.Parallel()
	for _, synced := range []bool{false, true} {
		t.Run(fmt.Sprint(synced), func(t *testing.T) {
			site, a := withOrder(t)
			a.open(seventeen)
			officeCancels(site)
			if a.sync().apply(client.Move(seventeen, "south")); synced {
				a.sync()
			}
			a.apply(client.Patch(inTheSouth, claim.Fields)).sync().wantProblems(overwrote)
		})
	}
}

func TestARetryAppliesUnlessThereIsNewsSinceItsProblemWasShown(t *testing.T) {
	site, a := withOrder(t)
	a.open(seventeen)
	officeCancels(site)
	problem := a.sync().apply(client.Delete(seventeen)).sync().wantProblems("conflict changed null null")[0]
	officePatches(site, "", "note", `"keep it"`)
	must(t, a.sync().Resolve(problem.ID, problem.Edit))
	must(t, a.Resolve(a.sync().wantProblems("conflict changed null null")[0].ID))
	a.apply(client.Delete(seventeen)).sync().wantProblems()
	a.want(seventeen, "none")
}

func TestPuttingBackALostValueMeetsALaterOne(t *testing.T) {
	site, a := withOrder(t)
	officeCancels(site)
	a.apply(claim).sync()
	officePatches(site, "", "status", `"done"`)
	problem := a.sync().wantProblems(overwrote)[0]
	must(t, a.Resolve(problem.ID, client.Patch(seventeen, problem.Lost)))
	a.sync().wantProblems(`conflict overwrote {"status":"cancelled"} {"status":"done"}`)
}

func TestARecordThatOnlyTheTabletChangesMeetsNoConflict(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		t.Run(fmt.Sprint(named), func(t *testing.T) {
			site, a := withOrder(t)
			a = reopen(t, a.kill(), configFor(site, "ana"))
			form := a.open(seventeen)
			for i, e := range []client.Edit{
				claim, addHours(1), addHours(2), client.Patch(seventeen, client.Fields{"hours": 9, "status": "open"}).At("q"),
				saved(form, onMyWay).At("r"), saved(form, client.Fields{"note": "here"}), client.Delete(seventeen), saved(form, nil), client.Delete(seventeen),
			} {
				site.Write("north", devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint("other", i), "p"))
				if named {
					e = e.From(form)
				}
				if a.apply(e).view(); i%3 == 1 {
					site.Trim()
				}
				a.sync().wantProblems()
			}
			a.want(seventeen, "none")
		})
	}
}

func TestAnEditFromARecordWithAWithdrawnValueMeetsNoConflict(t *testing.T) {
	_, a := withOrder(t)
	form := a.apply(client.Patch(seventeen, client.Fields{"status": "mine"})).open(seventeen)
	a.withdrawFirst().apply(claim.From(form)).sync().wantProblems()
}

func TestAChangeFromBeforeTheFirstReadIsNoConflict(t *testing.T) {
	site, a := withOrder(t)
	officeCancels(site)
	a.sync().open(seventeen)
	a.apply(claim).sync().wantProblems()
}

func TestARequestSaysThatItsAuthorHasNotSeenADownloadedValue(t *testing.T) {
	j, a := newJudge(t)
	form := a.open(seventeen)
	j.publish(seventeen, "5")
	patch := client.Patch(seventeen, client.Fields{"hours": 2})
	a.sync().apply(saved(form, onMyWay)).apply(patch).apply(patch).sync()
	sent := j.requests()
	if edits := string(sent[0].Fields.Edits); strings.Contains(edits, "hours") {
		t.Errorf("the put is %s", edits)
	}
	if edits := string(sent[1].Fields.Edits); !strings.Contains(edits, `"seen":{"hours":{"_grouplog_replaced"`) {
		t.Errorf("the patch is %s", edits)
	}
	if fallbacks := string(sent[2].Fields.Fallbacks); strings.Contains(fallbacks, ":5") || fallbacks == "" {
		t.Errorf("the next falls back on %s", fallbacks)
	}
	j.decide(sent[1], "P0001")
	j.decide(sent[2], "P0001")
	problems := a.sync().problems()
	must(t, a.ResolveAll([]int64{problems[0].ID, problems[1].ID}, patch))
	if a.sync(); !strings.Contains(string(j.requests()[3].Fields.Edits), `"seen":{"hours":5}`) {
		t.Errorf("the retry is %s", j.requests()[3].Fields.Edits)
	}
}

func TestAVersionOfAnotherRecordIsRefused(t *testing.T) {
	_, a := withOrder(t)
	version := a.open(seventeen).Version
	for _, e := range []client.Edit{claim.FromVersion("17"), claim.FromVersion(version[:len(version)-12]), client.Put(order("north", 18), onMyWay).FromVersion(version)} {
		if err := a.Apply(e); client.Code(err) != "invalid_edit" {
			t.Errorf("%+v: %v", e, err)
		}
	}
}

func TestAFormOutlastsMoreDeletesThanTheStoreRemembers(t *testing.T) {
	site, a := withOrder(t)
	form := a.open(seventeen)
	officeDeletes(site)
	for _, op := range []pb.Edit_Op{pb.Edit_PUT, pb.Edit_DELETE} {
		a.sync()
		for batch := range 2 {
			edits := make([]*pb.Edit, 5001)
			for i := range edits {
				edits[i] = devicetest.Edit(op, "order", fmt.Sprint(batch, "-", i), "")
			}
			site.Write("north", edits...)
		}
	}
	a.sync().view()
	a.apply(saved(form, onMyWay)).apply(client.Put(order("north", "new"), onMyWay)).sync().want(seventeen, "none")
	if a.problemCodes() != "put:deleted" {
		t.Errorf("%+v", a.problems())
	}
}

func TestFormsThatRaceWithDownloadsLoseNothing(t *testing.T) {
	site, a := withOrder(t)
	stop, done := a.live(), make(chan struct{})
	const fields = 100
	go func() {
		defer close(done)
		for i := range fields {
			officePatches(site, "", fmt.Sprint("office", i), "true")
		}
	}()
	for turn, racing := 0, true; racing; turn++ {
		form := a.open(seventeen)
		select {
		case <-done:
			racing = false
		case <-time.After(time.Duration(turn%20) * time.Millisecond):
		}
		a.apply(saved(form, client.Fields{"note": turn}))
	}
	_ = stop()
	kept := a.sync().open(seventeen).Fields
	for _, p := range a.problems() {
		if p.Code == "overwrote" {
			maps.Copy(kept, p.Lost)
		}
	}
	for i := range fields {
		if kept[fmt.Sprint("office", i)] == nil {
			t.Errorf("field %d is gone", i)
		}
	}
}
