package office

import (
	"net/http"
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
		u.refused("404 not_found", resolve, choice, "Idempotency-Key", "another")
		u.refused("404 not_found", resolve, `{"fields":{"n":9}}`, "Idempotency-Key", id)
		rival.refused("404 not_found", resolve, choice, "Idempotency-Key", id)
	}
	u.shows(`{"n":1}`, "GET"+recordAt("b", "edited"), "")
}
