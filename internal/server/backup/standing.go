package backup

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

// standing is whom a cluster refused at one position: that of a backup, of a node's access file, or of a restore's first state.
//
// Each epoch is a branch of the history, and a later one need not know all that an earlier one did. So no standing outdates one of
// another epoch, unless a restore has taken that one in.
type standing struct {
	cluster.AccessSummary
	// A restore notes the positions of the standings that it merged, and whether a log made it drop the provider.
	Merged          []admin.Position `json:"merged,omitempty"`
	DroppedProvider bool             `json:"dropped_provider,omitempty"`
	// Replayed are the sums of the logged withdrawals that it, or a restore before it, took in beyond those positions.
	Replayed []string `json:"replayed,omitempty"`
	// Folders are the operators' folders that it listed.
	Folders []string `json:"folders,omitempty"`

	at   admin.Position
	time time.Time
}

// reaches reports whether one of the positions is at or past another, in its epoch.
func reaches(positions []admin.Position, at admin.Position) bool {
	return slices.ContainsFunc(positions, func(p admin.Position) bool { return p.Epoch == at.Epoch && p.Index >= at.Index })
}

// inherited returns the first state of the restored cluster whose folder this is. A restore that is run again notes it again.
func (w *witness) inherited() (standing, bool) {
	for _, e := range slices.Backward(w.log) {
		if e.Action == accessInherited {
			s := standing{at: e.Position, time: e.Time}
			err := json.Unmarshal([]byte(e.Request), &s)
			return s, err == nil
		}
	}
	return standing{}, false
}

type standings []standing

// standings lists the backup's and all others, but for an earlier run's of the restore that is forming this epoch.
func (r *Remains) standings(backedUp *cluster.AccessState, epoch uint64) (all standings, _ error) {
	states := []*cluster.AccessState{backedUp}
	for _, w := range r.nodes {
		if w.state != nil {
			states = append(states, w.state)
		}
	}
	for _, state := range states {
		summary, err := cluster.SummarizeAccess(state.Settings)
		if err != nil {
			return nil, err
		}
		all = append(all, standing{AccessSummary: summary, at: state.Position(), time: state.Time})
	}
	for _, w := range r.folders {
		if s, found := w.inherited(); found && s.at.Epoch != epoch {
			all = append(all, s)
		}
	}
	return all, nil
}

// positions returns how far the standings tell of each epoch.
func (all standings) positions() (positions []admin.Position) {
	for _, s := range all {
		positions = append(append(positions, s.at), s.Merged...)
	}
	slices.SortFunc(positions, func(p, q admin.Position) int { return q.Compare(p) })
	return slices.CompactFunc(positions, func(p, q admin.Position) bool { return p.Epoch == q.Epoch })
}

func (all standings) replayed() map[string]bool {
	sums := map[string]bool{}
	for _, s := range all {
		for _, sum := range s.Replayed {
			sums[sum] = true
		}
	}
	return sums
}

func (all standings) folders() (names []string) {
	for _, s := range all {
		names = append(names, s.Folders...)
	}
	return names
}

func (all standings) outdated(s standing) bool {
	return slices.ContainsFunc(all, func(other standing) bool {
		return other.at.Epoch == s.at.Epoch && other.at.Index > s.at.Index || reaches(other.Merged, s.at)
	})
}

// succeeded reports whether a restore's standing takes the place of the state at a position.
func (all standings) succeeded(at admin.Position) bool {
	return slices.ContainsFunc(all, func(s standing) bool { return reaches(s.Merged, at) && !all.outdated(s) })
}

// retired lists the token keys that any standing has retired. Releases up to 0.3.0 only dropped them.
func (all standings) retired() (ids []string) {
	for _, s := range all {
		ids = append(ids, s.Retired...)
		for _, later := range all {
			if later.at.Epoch == s.at.Epoch && later.at.Index > s.at.Index {
				ids = append(ids, slices.DeleteFunc(slices.Clone(s.Keys), func(id string) bool { return slices.Contains(later.Keys, id) })...)
			}
		}
	}
	return ids
}

// beside returns, as actions, what the other epochs' standings add to the latest state.
func (all standings) beside(latest admin.Position) (actions []*action) {
	for _, s := range all {
		if s.at == latest || all.outdated(s) {
			continue
		}
		add := func(route, request string) {
			entry := admin.AuditEntry{Time: s.time, Action: routePrefix + route, Request: request, Status: http.StatusOK, Position: s.at}
			actions = append(actions, &action{AuditEntry: entry, route: route, lines: map[*witness]int{}, implied: true})
		}
		for route, names := range map[string][]string{"devices/revoke": s.Revoked, "devices/erase": s.Erased} {
			request, _ := json.Marshal(names) // strings always encode
			add(route, string(request))
		}
		// A restore that began from an earlier part of the latest state's own history has only an earlier provider.
		news := slices.ContainsFunc(s.Merged, func(p admin.Position) bool { return !reaches([]admin.Position{latest}, p) })
		if news || s.DroppedProvider || len(s.Merged) == 0 {
			add("provider", s.Provider)
		}
	}
	return actions
}
