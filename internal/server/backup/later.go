package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/cluster"
)

// The old cluster can come back and withdraw access after a restore has read its remains. So those are read again before tablets are let in.

// Withdrawals describes what the remains tell of epochs before one, by a sum that stays the same when they are read again.
// That epoch's own folder is dir.
func (r *Remains) Withdrawals(before uint64, dir string) (map[string]string, error) {
	found := map[string]string{}
	add := func(text string, identity ...any) {
		found[fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendln([]byte(text), identity...)))] = text
	}
	for _, w := range r.nodes {
		if w.state == nil || w.state.Cluster.Epoch >= before {
			continue
		}
		summary, err := cluster.SummarizeAccess(w.state.Settings)
		if err != nil {
			return nil, err
		}
		for what, names := range map[string][]string{"revoked": summary.Revoked, "ordered to erase": summary.Erased, "retired as a token key": summary.Retired} {
			for _, name := range names {
				add(fmt.Sprintf("%q was %s", name, what))
			}
		}
		add("the identity provider or its cutoff was changed", summary.Provider)
		add("the CA or the operator credential was rotated", w.state.Generation)
	}
	repeated := r.confirmedIn(before, dir)
	for _, w := range r.folders {
		for _, e := range w.log {
			// Without a position, a call may have reached either cluster. Once the new one has confirmed the same, it does not matter which.
			if !e.Position.Known() && repeated[[2]string{e.Action, e.Request}].After(e.Time) {
				continue
			}
			a := action{AuditEntry: e, route: strings.TrimPrefix(e.Action, routePrefix)}
			if a.wanted() && e.Position.Epoch < before && (a.withdrawsDevices() || slices.Contains([]string{"keys/retire", "provider", "erasures", keysRotated}, a.route)) {
				add(fmt.Sprintf("%s %s %.200q", e.Time.Format(time.RFC3339), a.route, e.Request), a.sum())
			}
		}
	}
	return found, nil
}

// confirmedIn returns when an epoch last confirmed each action and request, by the logs of the folders and of its own.
func (r *Remains) confirmedIn(epoch uint64, dir string) map[[2]string]time.Time {
	entries, _ := AccessLogIn(dir).entries() // one that cannot be read only confirms less
	for _, w := range r.folders {
		entries = append(entries, w.log...)
	}
	last := map[[2]string]time.Time{}
	for _, e := range entries {
		if call := [2]string{e.Action, e.Request}; e.Status == http.StatusOK && e.Position.Epoch == epoch && e.Time.After(last[call]) {
			last[call] = e.Time
		}
	}
	return last
}

// ReadPlace adds the latest access of an epoch and of later ones, as CarryAccess does for a point of it.
func (r *Remains) ReadPlace(ctx context.Context, from *Continuous, epoch uint64) error {
	origin := new(Origin)
	_, err := from.readAccess(ctx, origin, epoch, &settings{Values: map[string][]byte{}})
	r.addStates(origin)
	return cmp.Or(err, origin.Unread)
}

func (r *Remains) addStates(origin *Origin) {
	for _, state := range origin.states {
		r.nodes = append(r.nodes, &witness{state: state, backedUp: true})
	}
}
