package office

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	cel "github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/proto/pb"
)

func moveTo(id, region string) *pb.Edit {
	return &pb.Edit{Op: pb.Edit_MOVE, Type: "order", Id: id, MovedTo: region}
}

func TestAListedMoveOfAMovedRecord(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{})
	for name, run := range map[string]func(user){
		"dismissed": moveIsAppliedOrDismissed, "failed": failedMoveIsListedOnce, "author": moveKeepsItsAuthor, "there already": moveFindsItsRecordThere,
	} {
		t.Run(name, func(t *testing.T) { run(b.user(t, "desk", everything, everything)) })
	}
}

func moveIsAppliedOrDismissed(u user) {
	for round := range 10 {
		id := fmt.Sprint(round)
		u.travel(id, "a", "b")
		apply := u.strand("a", moveTo(id, "c"))
		var applied, dismissed int
		var clerks sync.WaitGroup
		clerks.Go(func() { applied, _ = u.call(apply, "", "Idempotency-Key", "apply"+id) })
		clerks.Go(func() {
			dismissed, _ = u.call("DELETE"+strings.TrimSuffix(strings.TrimPrefix(apply, "POST"), "/apply"), "", "Idempotency-Key", "dismiss"+id)
		})
		clerks.Wait()
		found, _ := u.call("GET"+recordAt("c", id), "")
		if found != applied || (applied == http.StatusOK) == (dismissed == http.StatusOK) {
			u.Fatalf("applying got %d, dismissing %d, and a read in the target %d", applied, dismissed, found)
		}
	}
}

// keepOut lets only the desk put orders into a region.
func (u user) keepOut(region string) {
	rule := cel.Rule{Type: "order", Name: region, Check: fmt.Sprintf(`region != %q || user == "desk"`, region), Message: "No."}
	u.operate(func() error { return u.bed.Admin().Call(u.Context(), http.MethodPost, rulebook.Path, rule, nil) })
	for _, address := range u.bed.Addrs() { // listing brings a node up to date
		u.operate(func() error { return u.bed.Admin().At(address).Call(u.Context(), http.MethodGet, PolicyPath, nil, nil) })
	}
}

func failedMoveIsListedOnce(u user) {
	u.keepOut("f")
	u.travel("1", "d", "e")
	apply := u.strand("d", moveTo("1", "f"))
	u.bed.user(u.T, "clerk", everything, everything).refused("409 rule", apply, "")
	u.bed.user(u.T, "local", everything, []string{"d/*", "e/*"}).refused("403 forbidden", apply, "")
	u.shows(`"refused":[]`, "GET /v1/refused?region=e", "")
	first := u.ok(apply, "", "Idempotency-Key", "once")
	u.shows(first, apply, "", "Idempotency-Key", "once")
	u.ok("GET"+recordAt("f", "1"), "")
	u.shows(`"refused":[]`, "GET /v1/refused?region=d", "")
}

func moveKeepsItsAuthor(u user) {
	u.keepOut("i")
	for _, id := range []string{"away", "back"} {
		u.travel(id, "g", "h")
		apply := u.strand("g", moveTo(id, "i"))
		if id == "back" {
			u.ok("POST"+recordAt("h", id)+"/move", `{"to":"g"}`)
		}
		_, cursor := u.drain("&type=order", FromNow)
		u.ok(apply, "")
		changes, _ := u.drain("&type=order", cursor)
		if len(changes) != 2 {
			u.Errorf("the feed has %+v", changes)
		}
		for _, c := range changes {
			if c.Author != "ana" || c.Writer != "desk" || c.Made.UnixMilli() != madeMS {
				u.Errorf("the feed has %+v", c)
			}
		}
	}
}

func moveFindsItsRecordThere(u user) {
	u.travel("1", "j", "k")
	apply := u.strand("j", moveTo("1", "l"))
	u.ok("POST"+recordAt("k", "1")+"/move", `{"to":"l"}`)
	u.shows(`"region":"l"`, apply, "")
	u.shows(`"refused":[]`, "GET /v1/refused?region=j", "")
}

// A crash leaves claims whose edits have applied. A delete or a move among them changes where the next review would look.
func TestReviewsGoOnAfterACrash(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1})
	u := b.user(t, "desk", everything, everything)
	const calls = 32
	name := func(prefix string, i int) string { return fmt.Sprint(prefix, i) }
	var applies [calls]string
	for i := range calls {
		u.travel(name("", i), name("from", i), "there")
		u.travel("sheet", name("from", i))
		edits := []*pb.Edit{{Op: pb.Edit_DELETE, Type: "order", Id: name("", i)}, addOne("sheet")}
		if i%4 == 0 {
			edits = []*pb.Edit{moveTo(name("", i), "target")}
		}
		applies[i] = u.strand(name("from", i), edits...)
	}
	_, cursor := u.drain("&region=there", FromNow)
	var clerks sync.WaitGroup
	for _, apply := range applies {
		clerks.Go(func() { u.once(http.MethodPost, strings.TrimPrefix(apply, "POST "), "") })
	}
	u.ok("GET /v1/feed?region=there&wait=30&cursor="+cursor, "")
	u.check(b.Kill(0))
	clerks.Wait()
	b.http.CloseIdleConnections()
	u.check(b.Start(0))
	u.check(b.WaitSettled(t.Context()))
	for i, apply := range applies {
		if status, reply := u.call(apply, ""); status != http.StatusOK && status != http.StatusNotFound {
			t.Fatalf("%s: %d %s", apply, status, reply)
		}
		u.refused("404 not_found", "GET"+recordAt("there", name("", i)), "")
		if i%4 == 0 {
			u.ok("GET"+recordAt("target", name("", i)), "")
		} else {
			u.shows(`{"n":1}`, "GET"+recordAt(name("from", i), "sheet"), "")
		}
	}
	u.shows(`"refused":[]`, "GET /v1/refused", "")
}
