package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// resend makes each problem's edit again, and returns those that fail, with whether their record was not found.
func (a *app) resend() (failures []string) {
	for _, p := range a.problems() {
		if err := a.Resolve(p.ID, p.Edit); err != nil {
			failures = append(failures, fmt.Sprint(p.Edit.ID, " ", errors.Is(err, client.ErrNotFound)))
			must(a.t, a.Resolve(p.ID))
		}
	}
	return failures
}

func TestAResentEditWithoutAnAuthorMeetsOthersChanges(t *testing.T) {
	t.Parallel()
	site := devicetest.NewSite(t, 1)
	write := func(op pb.Edit_Op, note string, ids ...string) {
		for _, id := range ids {
			site.Write("north", devicetest.Edit(op, "order", id, "", "note", note))
		}
	}
	write(pb.Edit_PUT, `"old"`, "patched", "put", "deleted", "gone", "calm", "calmly deleted")
	config, failing := withFailingToken(configFor(site, "ana"))
	a, hers := newApp(t, config, north).sync(), client.Fields{"note": "hers"}
	failing.Store(true)
	for _, id := range []string{"patched", "calm"} {
		a.apply(client.Patch(order("north", id), client.Fields{"note": "first"})).apply(client.Patch(order("north", id), hers))
	}
	a.apply(client.Put(order("north", "put"), hers)).apply(client.Put(order("north", "gone"), hers)).apply(client.Put(order("north", "new"), hers))
	a.apply(client.Delete(order("north", "deleted"))).apply(client.Delete(order("north", "calmly deleted")))
	write(pb.Edit_PATCH, `"leak"`, "patched", "put", "deleted")
	write(pb.Edit_PUT, `"leak"`, "new")
	site.Write("north", devicetest.Edit(pb.Edit_DELETE, "order", "gone", ""))
	failing.Store(false)
	got := a.sync().resend()
	for _, p := range a.sync().problems() {
		got = append(got, fmt.Sprint(p.Edit.ID, " ", p.Code, " ", jsonOf(t, p.Lost["note"])))
	}
	if want := []string{"gone true", `patched overwrote "leak"`, `put overwrote "leak"`, `new overwrote "leak"`, "deleted changed null"}; !slices.Equal(got, want) {
		t.Errorf("the outcomes are %q, not %q", got, want)
	}
	a.want(order("north", "calm"), `synced  {"note":"hers"}`)
	a.want(order("north", "calmly deleted"), "none")
	a.want(order("north", "deleted"), `problem  {"note":"leak"}`)
}

func TestAResentRequestWithoutAnAuthorSaysWhatItFirstSaw(t *testing.T) {
	j, a := newJudge(t)
	config, failing := withFailingToken(j.user("ana"))
	a = a.as(config)
	failing.Store(true)
	a.apply(client.Patch(seventeen, client.Fields{"hours": 5}))
	j.publish(seventeen, "2")
	failing.Store(false)
	if failures := a.sync().resend(); failures != nil {
		t.Fatal(failures)
	}
	a.sync()
	if all := j.requests(); len(all) != 1 || !strings.Contains(string(all[0].Fields.Edits), `"seen":{"hours":1}`) {
		t.Errorf("the requests are %s", jsonOf(t, all))
	}
}

func TestAResentPutBehindAnotherClaimsNoValueThatHasComeSince(t *testing.T) {
	j, a := newJudge(t)
	config, failing := withFailingToken(j.user("ana"))
	a = a.as(config)
	failing.Store(true)
	a.apply(client.Put(seventeen, client.Fields{"hours": 5})).apply(client.Put(seventeen, client.Fields{"hours": 5, "done": true}))
	j.publish(seventeen, "2")
	failing.Store(false)
	if failures := a.sync().resend(); failures != nil {
		t.Fatal(failures)
	}
	a.sync()
	all := j.requests()
	if fallbacks := string(all[1].Fields.Fallbacks); !strings.Contains(fallbacks, `"seen":{"hours":5}`) || strings.Contains(fallbacks, `"seen":{"hours":2}`) {
		t.Errorf("if the first is refused, the second goes by %s", fallbacks)
	}
}
