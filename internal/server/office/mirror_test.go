package office

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// The mirror is the one that docs/office.md describes. The ids are few, so they are used again and again, in any region.
func TestAMirrorEqualsTheServerThoughIDsAreUsedAgain(t *testing.T) {
	t.Parallel()
	u := newBed(t, localcluster.Options{Nodes: 1, Shards: 8}).user(t, "desk", everything, everything)
	regions, random := []string{"a", "b", "c", "d"}, rand.New(rand.NewPCG(1, 2))
	mirror, cursor := map[[2]string]string{}, ""
	for step := range 300 {
		at := recordAt(regions[random.IntN(len(regions))], fmt.Sprint(random.IntN(3)))
		var status int
		switch random.IntN(3) {
		case 0:
			status, _ = u.call("PUT"+at, fmt.Sprintf(`{"fields":{"n":%d}}`, step))
		case 1:
			status, _ = u.call("DELETE"+at, "")
		default:
			status, _ = u.call("POST"+at+"/move", `{"to":"`+regions[random.IntN(len(regions))]+`"}`)
		}
		if status != http.StatusOK || random.IntN(4) > 0 {
			continue
		}
		for more := true; more; {
			page := get[Feed](u, "GET /v1/feed?limit=3"+cursor, "")
			for _, c := range page.Changes {
				mirror[[2]string{c.Region, c.ID}] = string(c.Fields)
				if c.Op == "delete" {
					delete(mirror, [2]string{c.Region, c.ID})
				}
			}
			cursor, more = "&cursor="+page.Cursor, page.More
		}
		server := map[[2]string]string{}
		for _, region := range regions {
			for _, r := range get[Records](u, "GET /v1/tables/"+region+"/order/records", "").Records {
				server[[2]string{region, r.ID}] = string(r.Fields)
			}
		}
		if !maps.Equal(mirror, server) {
			t.Fatalf("after step %d the mirror has %v, and the server %v", step, mirror, server)
		}
	}
}
