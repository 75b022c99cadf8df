package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// clockSlack makes up for nodes' clocks that differ. Withdrawing again what the backup has withdrawn changes nothing.
const clockSlack = time.Minute

// Remains is what the old nodes' disks, or else the operator's own log, tell of access after a backup.
type Remains struct {
	states []*cluster.AccessState
	audit  []admin.AuditEntry
	ownLog bool // audit is an AccessLog that reaches back to the backup
	doubts []string
}

// Read adds one node's audit log and, if it lies beside that, its access file. path names the log or its folder.
func (r *Remains) Read(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		path = filepath.Join(path, admin.AuditFile)
	}
	entries, err := (&admin.Audit{Path: path}).Last(math.MaxInt)
	if err != nil {
		return err
	}
	r.audit = append(r.audit, entries...)
	state, err := cluster.ReadAccessState(filepath.Join(filepath.Dir(path), cluster.AccessFile))
	switch {
	case err == nil:
		r.states = append(r.states, state)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if len(entries) == 0 && (err != nil || !info.IsDir()) {
		return fmt.Errorf("%s is not an audit log", path)
	}
	return nil
}

// Carried says what CarryAccess did.
type Carried struct {
	// AsOf is the time of the access file whose keys and revocations replaced the backup's, if one did.
	AsOf time.Time
	// Devices counts those that the audit log revoked or reinstated.
	Devices int
	// Others are the logged changes that the operator has to judge.
	Others []admin.AuditEntry
	// Doubts are the reasons why the new cluster might accept what the old one had stopped accepting.
	Doubts []string
}

// CarryAccess brings a genesis's keys and revocations up to date: from the latest access file, and then from the audit
// logs, which may hold the last moment before a failure.
func (b *Backup) CarryAccess(genesis *cluster.Genesis, authority *pki.Authority, remains *Remains) (carried Carried, err error) {
	saved, err := b.settings()
	if err != nil {
		return carried, err
	}
	latest := &cluster.AccessState{Cluster: b.Cluster, Index: saved.Index, Time: b.Time}
	generation, complete := 0, remains.ownLog
	carried.Doubts = slices.Clone(remains.doubts)
	for _, state := range remains.states {
		if state.Cluster.ID != b.Cluster.ID {
			return carried, fmt.Errorf("an access file is from cluster %s, and the backup is of cluster %s", state.Cluster.ID, b.Cluster.ID)
		}
		generation, complete = max(generation, state.Generation), complete || state.Cluster.Epoch >= b.Cluster.Epoch
		if cmp.Or(cmp.Compare(state.Cluster.Epoch, latest.Cluster.Epoch), cmp.Compare(state.Index, latest.Index)) > 0 {
			latest = state
		}
	}
	if latest.Settings != nil {
		genesis.ReplaceAccess(latest)
		carried.AsOf = latest.Time
	}
	if generation > authority.Generation {
		carried.Doubts = append(carried.Doubts, "the certificates, the CA or the operator credential were changed after these keys were copied: name the cluster's latest folder with --old-dir")
	}

	audit := slices.SortedStableFunc(slices.Values(remains.audit), func(x, y admin.AuditEntry) int { return x.Time.Compare(y.Time) })
	if !complete && len(audit) == 0 {
		carried.Doubts = append(carried.Doubts, "nothing tells which devices were revoked, or keys retired, after the backup: "+
			"name an old node's data folder with --audit, or the folder that the backup was taken from with --old-dir")
	}
	// Taking the backup was itself logged, just before its time.
	if !complete && len(audit) > 0 && audit[0].Time.After(b.Time) {
		carried.Doubts = append(carried.Doubts, fmt.Sprintf("the audit log begins at %s, after the backup, so it may lack revocations: give its %s too", audit[0].Time.Format(time.RFC3339), cluster.AccessFile))
	}
	// Several nodes log each action.
	return carried, carried.replay(genesis, slices.Compact(audit), b.Time, latest.Time)
}

// replay applies what the log withdraws from shortly before known, which is when the genesis's access was current, and what it
// reinstates after that.
func (c *Carried) replay(genesis *cluster.Genesis, audit []admin.AuditEntry, backedUp, known time.Time) error {
	type order struct {
		verb string
		at   time.Time
	}
	orders := map[string][]order{} // each device's, since it was last reinstated
	for _, e := range audit {
		action, done := strings.TrimPrefix(e.Action, "POST /admin/v1/"), e.Status == http.StatusOK
		// An action that ended in 503 may have happened, and was wanted.
		wanted, recent := done || e.Status == http.StatusServiceUnavailable, e.Time.After(known.Add(-clockSlack))
		verb, ofDevices := strings.CutPrefix(action, "devices/")
		switch {
		case ofDevices && recent && (done || wanted && verb != "reinstate"):
			var names []string
			if json.Unmarshal([]byte(e.Request), &names) != nil {
				c.Doubts = append(c.Doubts, fmt.Sprintf("the audit log holds only the start of %q at %s: list the devices with --revoked", e.Action, e.Time.Format(time.RFC3339)))
			}
			for _, name := range names {
				if verb == "reinstate" {
					orders[name] = nil
				}
				orders[name] = append(orders[name], order{verb, e.Time})
			}
		case action == "keys/retire" && wanted && recent:
			var id string
			if err := json.Unmarshal([]byte(e.Request), &id); err != nil {
				continue // the cluster refused it too
			}
			if err := genesis.RetireKey(id); err != nil {
				return err
			}
		case action == "provider" && done && e.Time.After(known):
			// The old provider is no longer trusted, whatever took its place.
			if err := genesis.DropProvider(); err != nil {
				return err
			}
			c.Others = append(c.Others, e)
		case ofDevices, strings.HasPrefix(action, "keys/"), action == "provider", action == "tokens", strings.Contains(action, "backup/"):
		case done && e.Time.After(backedUp):
			c.Others = append(c.Others, e)
		}
	}
	for name, list := range orders {
		for _, o := range list {
			switch {
			case o.verb == "revoke":
				genesis.Revoke(name, o.at)
			case o.verb == "erase":
				genesis.OrderErase(name, o.at)
			case o.verb == "reinstate" && o.at.After(known):
				genesis.Reinstate(name)
			}
		}
	}
	c.Devices = len(orders)
	return nil
}
