package check

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// nodeState is all that one node tells of the run's regions, as JSON texts by what they are of.
type nodeState map[string]string

// compareNodes has each node tell its groups, with their versions and digests, its open conflicts and its refused calls. A node answers
// from its own replica where it has one, so replicas that have diverged differ here even if no client has noticed.
// The server may still regroup a table meanwhile, so only a difference that lasts counts.
func (w *Workload) compareNodes(ctx context.Context, addresses []string) error {
	const rounds = 3
	var difference string
	for range rounds {
		var states []nodeState
		for _, address := range addresses {
			var state nodeState
			if err := retry(ctx, func() (err error) { state, err = w.readState(ctx, address); return err }); err != nil {
				return failed("a reader of "+address, err)
			}
			states = append(states, state)
		}
		difference = firstDifference(addresses, states)
		if difference == "" {
			w.Add("nodes compared", len(states))
			w.verifyConflictsAreOpen(states[0])
			return nil
		}
	}
	w.Violate(Agree, "%s", difference)
	return nil
}

func firstDifference(addresses []string, states []nodeState) string {
	for i, state := range states {
		for _, what := range slices.Sorted(maps.Keys(state)) {
			if first := states[0][what]; state[what] != first || len(state) != len(states[0]) {
				return fmt.Sprintf("%s has %d things and %s as %.300s, but %s has %d and %.300s",
					addresses[0], len(states[0]), what, first, addresses[i], len(state), state[what])
			}
		}
	}
	return ""
}

func conflictName(region, id string) string { return fmt.Sprintf("conflict %s of %s", id, region) }

func (w *Workload) readState(ctx context.Context, address string) (nodeState, error) {
	state := nodeState{}
	get := func(path string, out any) error {
		return w.office(ctx, address, officeCall{who: w.auditor, method: http.MethodGet, path: path, out: out})
	}
	for _, region := range w.allRegions {
		for _, typ := range append(slices.Clone(types), parcelType) {
			var list struct{ Groups []jsonGroup }
			if err := get(fmt.Sprint("tables/", table{region, typ}, "/groups"), &list); err != nil {
				return nil, err
			}
			state[fmt.Sprint("the groups of ", table{region, typ})] = fmt.Sprintf("%+v", list.Groups)
		}
		// A receipt names a refused call by its id with a prefix.
		for path, prefix := range map[string]string{"conflicts": "", "refused": "refused-"} {
			for query := (url.Values{"region": {region}, "limit": {"1000"}}); ; {
				var page struct {
					Conflicts, Refused []json.RawMessage
					Next               string
				}
				if err := get(path+"?"+query.Encode(), &page); err != nil {
					return nil, err
				}
				for _, text := range append(page.Conflicts, page.Refused...) {
					var item struct{ ID string }
					_ = json.Unmarshal(text, &item) // without an id it matches no receipt
					state[conflictName(region, prefix+item.ID)] = strings.TrimSpace(string(text))
				}
				query.Set("after", page.Next)
				if page.Next == "" {
					break
				}
			}
		}
	}
	return state, nil
}

// verifyConflictsAreOpen checks that the office can still see every conflict that a receipt has named, unless it has been resolved.
// So it must a refused call, but in the fitters' regions, whose calls are reviewed and then judged by where they have ended.
func (w *Workload) verifyConflictsAreOpen(state nodeState) {
	h := w.history
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, u := range h.uploads {
		for _, o := range u.receipt.GetOutcomes() {
			id := o.Conflict.GetId()
			switch open, resolved := state[conflictName(u.region, id)] != "", h.resolved[conflictName(u.region, id)]; {
			case open && resolved:
				h.violateLocked(Resolutions, "%v met the conflict %s, which is still listed after its resolution", u, id)
			case id != "" && !open && !resolved && (!o.Listed || slices.Contains(w.allRegions, u.region)):
				h.violateLocked(NothingVanishes, "%v met the conflict %s, which the office cannot see", u, id)
			}
		}
	}
}
