package office

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// Both kinds take two commits in the shard that lists them, with one in another shard between.
func TestVerdictsOutlastAHandOverOfTheirShard(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 4, Copies: 3, Shards: 16})
	u := b.user(t, "desk", everything, everything)
	var desks sync.WaitGroup
	var stop atomic.Bool
	defer func() {
		stop.Store(true)
		desks.Wait()
	}()
	// An election on a busy machine may leave the outcome open. A hand-over does not.
	decide := func(request, body string) {
		status, first := u.send(request, body)
		reply := first
		if status == http.StatusServiceUnavailable {
			status, reply = u.call(request, body)
		}
		if status != http.StatusOK && (status != http.StatusNotFound || reply == first || strings.Contains(first, replica.ErrNotLeader.Error())) {
			t.Errorf("%s got %s, and in the end %s", request, first, reply)
		}
	}
	for desk := range 16 {
		id, here, there := fmt.Sprint(desk), fmt.Sprint("here-", desk), fmt.Sprint("there-", desk)
		u.ok("PUT"+recordAt(here, id), `{"fields":{"n":0}}`, "Idempotency-Key", "put")
		u.ok("POST"+recordAt(here, id)+"/move", `{"to":"`+there+`"}`, "Idempotency-Key", "move")
		local := b.user(t, "local", everything, []string{here + "/*"})
		desks.Go(func() {
			rounds := 0
			for ; !stop.Load(); rounds++ {
				key := fmt.Sprint(id, "-", rounds)
				add := fmt.Sprintf(`{"region":%q,"edits":[{"op":"add","type":"order","id":%q,"fields":{"n":1}}]}`, here, id)
				met := get[Receipt](u, "POST /v1/uploads", add, "Idempotency-Key", key)
				decide("POST /v1/conflicts/"+here+"/"+met.Outcomes[0].Conflict.ID+"/resolve", keepLost)

				local.ok("PUT"+recordAt(here, key), `{"fields":{}}`, "Idempotency-Key", "put"+key)
				local.refused("403 forbidden", "POST"+recordAt(here, key)+"/move", `{"to":"`+there+`"}`, "Idempotency-Key", "move"+key)
				decide("POST /v1/refused/"+here+"/"+get[RefusedList](u, "GET /v1/refused?region="+here, "").Refused[0].ID+"/apply", "")
				u.ok("GET"+recordAt(there, key), "")
			}
			u.shows(fmt.Sprintf(`{"n":%d}`, rounds), "GET"+recordAt(there, id), "")
			u.shows(`"conflicts":[]`, "GET /v1/conflicts?region="+here, "")
		})
	}
	for node := range 2 {
		for _, order := range []string{"drain", "undrain"} {
			u.operate(func() error {
				return b.Admin().Call(t.Context(), http.MethodPost, "/admin/v1/nodes/"+order, cluster.NodeRequest{Name: b.Name(node)}, nil)
			})
			time.Sleep(time.Second)
		}
		u.check(b.WaitSettled(t.Context()))
	}
}
