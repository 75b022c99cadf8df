package cluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// scrubsPath names the nodes that have not read their stored data through within a time, and has them do so.
const scrubsPath = "/admin/v1/status/unscrubbed"

func (c *Cluster) mountScrubs(operator *http.ServeMux) {
	ask := QuickBroadcast(c, methodScrub, func(_ context.Context, within time.Duration) (bool, error) {
		return c.ScrubSince == nil || c.ScrubSince(clock.Now().Add(-within)), nil
	})
	operator.HandleFunc("GET "+scrubsPath, func(w http.ResponseWriter, r *http.Request) {
		within, err := time.ParseDuration(r.URL.Query().Get("within"))
		if err != nil {
			admin.Reply(w, nil, wire.Refuse(wire.CodeMalformed, "within: %v", err))
			return
		}
		scrubbed, _ := ask(r.Context(), within)
		view, pending := c.View(), []string{}
		for _, n := range view.Nodes {
			holds := slices.ContainsFunc(view.Placement, func(p placement.Replicas) bool { return p.Includes(n.ID) })
			if holds && !scrubbed[n.Name] {
				pending = append(pending, n.Name)
			}
		}
		admin.Reply(w, pending, nil)
	})
}

// AfterScrub suits Await. It adds to pending that every node has found its stored data whole since this call, because an operator
// who waits is about to rely on each copy, and the last scrub may be a day old.
func AfterScrub(ctx context.Context, client *admin.Client, pending func(*Status) string) func(*Status) string {
	began := clock.Now()
	return func(status *Status) string {
		var names []string
		err := client.Call(ctx, http.MethodGet, fmt.Sprintf("%s?within=%dms", scrubsPath, clock.Since(began).Milliseconds()), nil, &names)
		switch reason := pending(status); {
		case reason != "" || status.Time.IsZero(): // a new command may reach a node of 0.5.0, which gives no time and has no such route
			return reason
		case err != nil:
			return err.Error()
		case len(names) > 0:
			return strings.Join(names, ", ") + ": checking the stored data for damage"
		}
		return ""
	}
}
