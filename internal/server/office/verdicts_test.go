package office

import (
	"net/http"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

func TestARepeatedResolutionGetsItsFirstReceipt(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1})
	u, rival := b.user(t, "desk", everything, everything), b.user(t, "rival", everything, everything)
	for id, choice := range map[string]string{"edited": keepLost, "spared": keepCurrent} {
		resolve := u.strandedAdd(id, "a", "b")
		_, first := u.call(resolve, choice, "Idempotency-Key", id)
		if status, again := u.call(resolve, choice, "Idempotency-Key", id); status != http.StatusOK || again != first {
			t.Errorf("%s got %s, and then %d %s", choice, first, status, again)
		}
		u.refused("404 not_found", resolve, choice, "Idempotency-Key", "another "+id)
		u.refused("409 sequence_reused", resolve, `{"fields":{"n":9}}`, "Idempotency-Key", id)
		rival.refused("404 not_found", resolve, choice, "Idempotency-Key", id)
	}
	u.shows(`{"n":1}`, "GET"+recordAt("b", "edited"), "")
}

func TestAKeyServesOneRequestOfAnyKind(t *testing.T) {
	t.Parallel()
	u := newBed(t, localcluster.Options{Nodes: 1}).user(t, "desk", everything, everything)
	const key, reused, fields = "Idempotency-Key", "409 sequence_reused", `{"fields":{"n":7}}`
	first, second := u.strandedAdd("1", "a", "b"), u.strandedAdd("2", "a", "b")
	u.ok("PUT"+recordAt("a", "3"), fields, key, "of an edit")
	u.refused(reused, first, keepLost, key, "of an edit")
	u.ok(first, keepLost, key, "of a resolution")
	u.refused(reused, second, keepLost, key, "of a resolution")
	u.refused(reused, "PUT"+recordAt("a", "4"), fields, key, "of a resolution")
	u.shows(`{"n":0}`, "GET"+recordAt("b", "2"), "")
	u.refused("404 not_found", "GET"+recordAt("a", "4"), "")
}

func TestARepeatedReviewGetsItsFirstOutcomes(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1})
	u, outsider := b.user(t, "desk", everything, everything), b.user(t, "outsider", everything, []string{"elsewhere/*"})
	for _, region := range []string{"a", "b"} {
		u.ok("PUT"+recordAt("a", region), `{"fields":{"n":"planted"}}`)
		outsider.refused("403 forbidden", "POST /v1/uploads",
			`{"region":"a","sequence":1,"edits":[{"op":"patch","type":"order","id":"`+region+`","fields":{"n":2},"seen":{"fields":{"n":1}}}]}`)
		if region != "a" {
			u.ok("POST"+recordAt("a", region)+"/move", `{"to":"`+region+`"}`)
		}
		apply := "POST /v1/refused/a/" + get[RefusedList](u, "GET /v1/refused", "").Refused[0].ID + "/apply"
		first := u.ok(apply, "", "Idempotency-Key", region)
		if again := u.ok(apply, "", "Idempotency-Key", region); again != first || !strings.Contains(first, "planted") {
			t.Errorf("got %s, and then %s", first, again)
		}
		id := get[Conflicts](u, "GET /v1/conflicts", "").Conflicts[0].ID
		u.ok("POST /v1/conflicts/"+region+"/"+id+"/resolve", keepCurrent)
		if again := u.ok(apply, "", "Idempotency-Key", region); !strings.Contains(again, id) || strings.Contains(again, "planted") {
			t.Errorf("once its conflict is resolved, the repeat gets %s", again)
		}
	}
}
