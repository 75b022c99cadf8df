package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// Carried says what CarryAccess did.
type Carried struct {
	// AsOf is the time of the access file whose keys and revocations replaced the backup's, if one did.
	AsOf time.Time
	// Logs names the operators' logs that had any entries.
	Logs []string
	// Devices counts those that the logs revoked or reinstated beyond that.
	Devices int
	// Others are the logged changes that the operator has to judge.
	Others []admin.AuditEntry
	// Unsure are the names that are revoked only because an abandoned chain had barred them.
	Unsure []string
	// Doubts are the reasons why the new cluster might accept what the old one had stopped accepting.
	Doubts []string

	merged          []admin.Position
	replayed        []string
	droppedProvider bool
}

const routePrefix = "POST /admin/v1/"

// CarryAccess brings a genesis's keys and revocations up to date: from the latest access file, and then from the other epochs'
// standings and all the logs.
//
// No clock orders them. A withdrawal is applied unless one of those states is known to have it, or it is known to have been undone.
// A reinstatement is applied only if it is known to be later than the latest.
func (b *Backup) CarryAccess(genesis *cluster.Genesis, authority *pki.Authority, remains *Remains) (carried Carried, err error) {
	saved, err := b.settings()
	if err != nil {
		return carried, err
	}
	backedUp := &cluster.AccessState{Cluster: b.Cluster, Index: saved.Index, Time: b.Time, Settings: saved.Values}
	latest := backedUp
	if b.Origin != nil {
		remains.addStates(b.Origin)
	}
	for _, w := range remains.nodes {
		switch state := w.state; {
		case state == nil:
		case state.Cluster.ID != b.Cluster.ID:
			return carried, fmt.Errorf("an access file is from cluster %s, and the backup is of cluster %s", state.Cluster.ID, b.Cluster.ID)
		case state.Position().Compare(latest.Position()) > 0:
			latest = state
		}
	}
	if latest != backedUp {
		genesis.ReplaceAccess(latest)
		carried.AsOf = latest.Time
	}
	for _, w := range remains.folders {
		if len(w.log) > 0 {
			carried.Logs = append(carried.Logs, w.path)
		}
	}
	remains.carryPlace(genesis, latest.Time)
	standings, err := remains.standings(backedUp, authority.Cluster.Epoch)
	if err != nil {
		return carried, err
	}
	for _, id := range standings.retired() {
		if err := genesis.RetireKey(id); err != nil {
			return carried, err
		}
	}
	carried.merged = standings.positions()
	given, absent := remains.sortFolders(slices.Concat(cluster.OperatorFolders(saved.Values), standings.folders(), remains.othersSince(b)))
	carried.Doubts = remains.doubts(b, authority, saved, latest, carried.merged, absent)
	// The folders' profiles work on the new cluster too. One drops out only if the operator goes on although told that it is missing.
	if slices.Contains(carried.Doubts, lackOfFolders(absent)) {
		absent = nil
	}
	genesis.SetOperatorFolders(slices.Concat(given, absent), b.Time)
	if err := remains.carryBackupFolders(genesis, b, authority.Dir()); err != nil {
		return carried, err
	}
	actions := remains.actions(b, backedUp.Position(), latest.Position(), standings)
	carried.replayed = skipReplayed(actions, standings.replayed())
	before := maps.Clone(genesis.Settings)
	if standings.succeeded(latest.Position()) {
		// That restore's standing refuses the same devices, in the epoch that may have reinstated them.
		genesis.Reinstate(cluster.Barred(before)...)
	}
	carried.replayDevices(genesis, actions)
	if err := carried.keepAbandoned(genesis, b.Origin); err != nil {
		return carried, err
	}
	genesis.AddHolders(holdersToCarry(standings, actions))
	genesis.KeepTimesOfRevocations(before)
	carried.Devices = cluster.CountChangedDevices(before, genesis.Settings)
	carried.Others = unappliedReinstatements(genesis, actions, b.Time)
	err = carried.replayRest(genesis, actions, b.Time)
	return carried, err
}

// keepAbandoned applies the withdrawals that the cluster may have lost. Whether it has undone one on purpose since is not known.
func (c *Carried) keepAbandoned(genesis *cluster.Genesis, origin *Origin) error {
	sure := cluster.Barred(genesis.Settings)
	for _, state := range cmp.Or(origin, new(Origin)).abandoned {
		whole, err := genesis.AddWithdrawals(state)
		if err != nil {
			return err
		}
		if !whole {
			c.Doubts = append(c.Doubts, "the cluster's disks may have gone back after "+state.Time.Format(time.RFC3339)+", when it had another identity provider or cutoff")
		}
	}
	c.Unsure = slices.DeleteFunc(cluster.Barred(genesis.Settings), func(name string) bool {
		_, found := slices.BinarySearch(sure, name)
		return found
	})
	return nil
}

// action is an entry of one or more logs, and what is known of its place among the others.
type action struct {
	admin.AuditEntry
	route     string
	lines     map[*witness]int
	reflected bool // a standing has what it did
	earlier   bool // the latest state itself has
	later     bool // it began after that state
	implied   bool // it is in no log, and stands for part of a standing
}

func (a *action) done() bool { return a.Status == http.StatusOK }

func (a *action) withdrawsDevices() bool {
	return a.route == "devices/revoke" || a.route == "devices/erase"
}

// devices returns the names in a request about devices, unless the log has cut it short.
func (a *action) devices() (names []string, whole bool) {
	whole = json.Unmarshal([]byte(a.Request), &names) == nil
	return names, whole
}

// wanted reports whether the action may have happened, as one that ended in 503 may.
func (a *action) wanted() bool {
	return a.done() || a.Status == statusAsked || a.Status >= http.StatusInternalServerError
}

// follows reports whether a is known to have begun after another action. A withdrawal's position is no earlier than its commit,
// and a reinstatement's is before that.
func (a *action) follows(other *action) bool {
	if a.Position.Known() && other.Position.Known() {
		return a.Position.Compare(other.Position) >= 0
	}
	shared := false
	for w, line := range a.lines {
		if otherLine, both := other.lines[w]; both {
			if line <= otherLine {
				return false
			}
			shared = true
		}
	}
	return shared
}

// undoes reports whether a reinstatement is known to have met a withdrawal. One of another epoch may not have: the earlier
// cluster can go on beside a restore, and withdraw access afterwards.
func (a *action) undoes(withdrawal *action) bool {
	apart := a.Position.Known() && withdrawal.Position.Known() && a.Position.Epoch != withdrawal.Position.Epoch
	return !apart && a.follows(withdrawal)
}

// actions merges the logs. Several nodes log each action.
func (r *Remains) actions(b *Backup, backedUp, latest admin.Position, standings standings) []*action {
	known, reached, all := map[admin.AuditEntry]*action{}, standings.positions(), standings.beside(latest)
	ofBackup := slices.DeleteFunc(slices.Clone(all), func(a *action) bool { return a.Position != backedUp })
	var shared []admin.AuditEntry
	for _, w := range r.nodes {
		shared = append(shared, w.log...)
	}
	positions := admin.Placed(shared)
	for _, w := range slices.Concat(r.nodes, r.folders) {
		begun, ended, found := w.around(b)
		for _, a := range ofBackup {
			if found {
				a.lines[w] = ended
			}
		}
		for i, e := range w.log {
			e.Position = cmp.Or(e.Position, positions[e])
			a := known[e]
			if a == nil {
				a = &action{AuditEntry: e, route: strings.TrimPrefix(e.Action, routePrefix), lines: map[*witness]int{}}
				known[e], all = a, append(all, a)
			}
			a.lines[w] = i
			if at := e.Position; at.Known() {
				a.reflected, a.earlier = reaches(reached, at), reaches([]admin.Position{latest}, at)
				a.later = at.Epoch == latest.Epoch && at.Compare(latest) >= 0
			} else {
				a.reflected = a.reflected || i < begun
				a.earlier = a.reflected && latest.Epoch == backedUp.Epoch
				a.later = a.later || i > ended && latest == backedUp
			}
		}
	}
	return all
}

// skipReplayed marks the withdrawals that an earlier restore took from a log as reflected, since its own epoch may have undone them.
// It returns their sums, and those of the withdrawals that are left for this restore.
func skipReplayed(actions []*action, earlier map[string]bool) []string {
	sums := maps.Clone(earlier)
	for _, a := range actions {
		if (a.withdrawsDevices() || a.route == "provider") && a.wanted() && !a.implied && !a.reflected {
			sum := a.sum()
			a.reflected, sums[sum] = earlier[sum], true
		}
	}
	return slices.Sorted(maps.Keys(sums))
}

// sum identifies an action. With a position, it is the same in a node's log as in an operator's.
func (a *action) sum() string {
	text := fmt.Appendln(nil, a.Action, a.Request, a.Position)
	if !a.Position.Known() {
		text = fmt.Appendln(text, a.Node, a.Time.UnixNano())
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(text))
}

func (c *Carried) replayDevices(genesis *cluster.Genesis, actions []*action) {
	withdrawals, reinstatements := map[string][]*action{}, map[string][]*action{}
	for _, a := range actions {
		names, whole := a.devices()
		switch {
		case a.withdrawsDevices() && a.wanted() && !a.reflected:
			if !whole && !hasTwin(a, actions) {
				c.Doubts = append(c.Doubts, fmt.Sprintf("the audit log holds only the start of %q at %s: list the devices with --revoked", a.Action, a.Time.Format(time.RFC3339)))
			}
			for _, name := range names {
				withdrawals[name] = append(withdrawals[name], a)
			}
		case a.route == "devices/reinstate" && a.done():
			for _, name := range names {
				reinstatements[auth.Lower(name)] = append(reinstatements[auth.Lower(name)], a)
			}
		}
	}
	var reinstated []string
	for name, list := range reinstatements {
		if slices.ContainsFunc(list, func(a *action) bool { return a.later }) {
			reinstated = append(reinstated, name)
		}
	}
	genesis.Reinstate(reinstated...)
	for name, list := range withdrawals {
		for _, a := range list {
			switch {
			case slices.ContainsFunc(reinstatements[auth.Lower(name)], func(r *action) bool { return r.undoes(a) }):
			case a.route == "devices/revoke":
				genesis.Revoke(name, a.Time)
			default:
				genesis.OrderErase(name, a.Time)
			}
		}
	}
}

// holdersToCarry returns the users who may still be meant by each name. They are refused only if the name is.
func holdersToCarry(standings standings, actions []*action) cluster.Holders {
	all := cluster.Holders{}
	for _, s := range standings {
		if !standings.outdated(s) {
			all.Add(s.Holders)
		}
	}
	for _, a := range actions {
		// The ids are stored just after their withdrawal's position, so a state that has the withdrawal may lack them.
		var logged cluster.Holders
		if a.route != holdersFound || json.Unmarshal([]byte(a.Request), &logged) != nil {
			continue
		}
		for _, r := range actions {
			if r.route == "devices/reinstate" && r.done() && r.undoes(a) {
				names, _ := r.devices()
				for _, name := range names {
					delete(logged, auth.Fold(name))
				}
			}
		}
		all.Add(logged)
	}
	return all
}

// unappliedReinstatements returns those that seem to be the last word on a device which stays refused. Clocks only choose what is listed.
func unappliedReinstatements(genesis *cluster.Genesis, actions []*action, backedUp time.Time) (entries []admin.AuditEntry) {
	withdrawn := map[string]time.Time{}
	for _, a := range actions {
		if a.withdrawsDevices() && a.wanted() && !a.implied {
			names, _ := a.devices()
			for _, name := range names {
				if a.Time.After(withdrawn[auth.Fold(name)]) {
					withdrawn[auth.Fold(name)] = a.Time
				}
			}
		}
	}
	barred := auth.NewBars(cluster.Barred(genesis.Settings)...)
	for _, a := range actions {
		if a.route != "devices/reinstate" || !a.done() || !a.Time.After(backedUp) {
			continue
		}
		names, _ := a.devices()
		names = slices.DeleteFunc(names, func(name string) bool {
			return !barred.Has(name) || !a.Time.After(withdrawn[auth.Fold(name)])
		})
		if len(names) > 0 {
			entry := a.AuditEntry
			request, _ := json.Marshal(names) // strings always encode
			entry.Request = string(request)
			entries = append(entries, entry)
		}
	}
	return entries
}

// hasTwin reports whether an operator's log has the whole of a request that a node's has cut short.
func hasTwin(cut *action, actions []*action) bool {
	return cut.Position.Known() && slices.ContainsFunc(actions, func(a *action) bool {
		return a.Position == cut.Position && a.Action == cut.Action && len(a.Request) > len(cut.Request) && strings.HasPrefix(a.Request, cut.Request)
	})
}

func (c *Carried) replayRest(genesis *cluster.Genesis, actions []*action, backedUp time.Time) error {
	provider, err := genesis.Provider()
	var dropping []admin.AuditEntry
	for i := 0; i < len(actions) && err == nil; i++ {
		switch a := actions[i]; {
		// A node of an earlier release answers a repeat, after another node has acted and died, with 404.
		case a.route == "keys/retire" && (a.wanted() || a.Status == http.StatusNotFound):
			var id string
			if json.Unmarshal([]byte(a.Request), &id) == nil && !a.earlier {
				err = genesis.RetireKey(id)
			}
		case a.route == "provider":
			replaced := slices.ContainsFunc(actions, func(next *action) bool {
				return next.route == a.route && next.done() && !next.implied && next.follows(a) && (next.Position != a.Position || !a.Position.Known())
			})
			// A node's log may have only the start of the request.
			if same := a.Request != "" && strings.HasPrefix(provider, a.Request); a.wanted() && !a.reflected && !replaced && !same {
				dropping = append(dropping, a.AuditEntry)
			}
		case "/admin/v1/"+a.route == cluster.ErasuresPath:
			if a.wanted() && !genesis.AddErasures(a.Request, a.Time) && !a.reflected && !hasTwin(a, actions) {
				c.Doubts = append(c.Doubts, fmt.Sprintf("the audit log holds only the start of an erasure at %s: order it again", a.Time.Format(time.RFC3339)))
			}
		case strings.HasPrefix(a.route, "devices/"), strings.HasPrefix(a.route, "keys/"), a.route == "tokens":
		case strings.Contains(a.route, "backup/"), strings.Contains(a.route, "init/"):
		case a.done() && a.Time.After(backedUp):
			c.Others = append(c.Others, a.AuditEntry)
		}
	}
	c.Others = append(c.Others, dropping...)
	slices.SortStableFunc(c.Others, func(x, y admin.AuditEntry) int { return x.Time.Compare(y.Time) })
	if err != nil || len(dropping) == 0 {
		return err
	}
	c.droppedProvider = true
	// The old provider is no longer trusted, whatever took its place.
	return genesis.DropProvider()
}
