package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// Remains is what the old nodes' disks and the operators' folders tell of access after a backup. A restore takes all of it together.
type Remains struct {
	// KeysChosen is set if the operator has said which epoch's CA and operator credential count.
	KeysChosen bool
	// CopiesCurrent is set if the operator has said that no folder has been used since it was copied.
	CopiesCurrent bool

	nodes, folders []*witness
}

// witness is one node's disk, or one operator's folder.
type witness struct {
	path  string // of its log
	log   []admin.AuditEntry
	state *cluster.AccessState // a node's, if it has one
	keys  *pki.Authority       // a folder's, likewise
	// backedUp marks a state from a continuous backup, which stands for no node's disk.
	backedUp bool
}

func addWitness(list []*witness, w *witness) []*witness {
	same := func(other *witness) bool {
		a, errA := filepath.Abs(other.path)
		b, errB := filepath.Abs(w.path)
		return a == b && errA == nil && errB == nil
	}
	if slices.ContainsFunc(list, same) {
		return list
	}
	return append(list, w)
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
	// A log's older part is read with it, and is no second node.
	if whole, older := strings.CutSuffix(path, admin.AuditFile+".1"); older {
		path = whole + admin.AuditFile
	}
	w := &witness{path: path}
	w.log, err = (&admin.Audit{Path: path}).Last(math.MaxInt)
	if err != nil {
		return err
	}
	state, err := cluster.ReadAccessState(filepath.Join(filepath.Dir(path), cluster.AccessFile))
	switch {
	case err == nil:
		w.state = state
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if len(w.log) == 0 && (err != nil || !info.IsDir()) {
		return fmt.Errorf("%s is not an audit log", path)
	}
	r.nodes = addWitness(r.nodes, w)
	return nil
}

// ReadFolder adds an operator's folder: its access log, and the generation of its keys. It may have neither.
func (r *Remains) ReadFolder(dir string) (err error) {
	log := AccessLogIn(dir)
	w := &witness{path: log.file.Path}
	w.log, err = log.entries()
	if err != nil {
		return err
	}
	if keys, err := pki.LoadAuthority(dir); err == nil {
		w.keys = keys
	} else if !errors.Is(err, pki.ErrNoAuthority) {
		return err
	}
	r.folders = addWitness(r.folders, w)
	return nil
}

func (w *witness) find(action, request string) int {
	return slices.IndexFunc(w.log, func(e admin.AuditEntry) bool { return e.Action == action && e.Request == request })
}

// around divides a log at a backup. The backup has what the entries before begun did, and those from ended on are later than it.
func (w *witness) around(b *Backup) (begun, ended int, found bool) {
	if taken := w.find(backupTaken, b.ID); taken >= 0 {
		return max(w.find(backupBegun, b.ID), 0), taken, true
	}
	hold := w.find("POST "+holdPath, strconv.Quote(b.ID))
	if hold < 0 {
		return 0, len(w.log), false
	}
	// The settings are read once to try the connection, and again just before the hold. An entry follows what its action did.
	begun = hold
	for reads := 0; begun > 0 && reads < 2; {
		begun--
		if strings.HasPrefix(w.log[begun].Action, "POST "+settingsPath) {
			reads++
		}
	}
	return begun, hold, true
}

// doubts gives the reasons why the remains may lack a withdrawal of access. saved are the backup's settings, latest is the latest state,
// reached is how far the standings tell of each epoch, and absent are the operators' folders that were not given.
func (r *Remains) doubts(b *Backup, authority *pki.Authority, saved settings, latest *cluster.AccessState, reached []admin.Position, absent []string) (doubts []string) {
	epochs := []uint64{latest.Cluster.Epoch, authority.Cluster.Epoch}
	for _, w := range r.folders {
		if w.keys != nil && w.keys.Cluster != authority.Cluster {
			epochs = append(epochs, w.keys.Cluster.Epoch)
			// Releases up to 0.3.0 did not note what a restore began with.
			if epoch := w.keys.Cluster.Epoch; w.keys.Formed && epoch > b.Cluster.Epoch && !reaches(reached, admin.Position{Epoch: epoch}) {
				doubts = append(doubts, fmt.Sprintf("%s is of a later restore, and does not say whom that refused: name a data folder of its nodes with --audit", filepath.Dir(w.path)))
			}
		}
	}
	// unseen reports whether nothing tells of the cluster that a restore formed. Earlier releases noted no epoch.
	unseen := func(epoch uint64, afterBackup bool) bool {
		if epoch == 0 {
			return afterBackup && !slices.ContainsFunc(epochs, func(e uint64) bool { return e > b.Cluster.Epoch && e != authority.Cluster.Epoch })
		}
		return epoch > latest.Cluster.Epoch && !slices.Contains(epochs, epoch)
	}
	for _, w := range r.folders {
		_, ended, _ := w.around(b)
		for i, e := range w.log {
			if e.Action == clusterRestored && unseen(e.Position.Epoch, i > ended) {
				doubts = append(doubts, fmt.Sprintf("the cluster has since been restored into %s, and %s lacks what was changed there: name that folder too with --old-dir", e.Request, w.path))
			}
		}
	}
	if gap := r.gapInKeys(b, authority); gap != "" {
		doubts = append(doubts, gap)
	}
	ofNodes, ofFolders := r.gapInNodes(b, saved), r.gapInFolders(b, latest, absent)
	if b.Salvaged {
		ofFolders = cmp.Or(ofFolders, ErrNoWitness.Error())
	}
	switch {
	case ofNodes == "" || ofFolders == "" || b.Origin != nil && b.Origin.complete:
		return slices.Compact(doubts)
	case len(r.nodes) == 0:
		return append(doubts, ofFolders)
	}
	return append(doubts, ofNodes, ofFolders)
}

// gapInFolders is gapInNodes for the operators' logs.
func (r *Remains) gapInFolders(b *Backup, latest *cluster.AccessState, absent []string) string {
	kept := slices.IndexFunc(r.folders, func(w *witness) bool { return w.find(backupTaken, b.ID) >= 0 })
	if kept < 0 {
		return "nothing tells which devices were revoked, or keys retired, after the backup: " +
			"name the old nodes' data folders with --audit, or the folder that the backup was taken from with --old-dir"
	}
	logged := map[string]bool{}
	for _, w := range r.folders {
		first, _ := w.inherited()
		all := slices.Concat(first.Revoked, first.Erased)
		for _, e := range w.log {
			var names []string
			_ = json.Unmarshal([]byte(e.Request), &names) // only requests about devices are lists
			all = append(all, names...)
		}
		for _, name := range all {
			logged[name] = true
		}
	}
	for _, name := range cluster.Barred(latest.Settings) {
		if !logged[name] {
			return fmt.Sprintf("%s lacks the revocation of %q, so it may lack later ones too: name the other operators' folders with --old-dir", r.folders[kept].path, name)
		}
	}
	return cmp.Or(lackOfFolders(absent), r.gapInCopies(), r.gapInMarks(b))
}

// gapInCopies names a log that is only a copy. Nothing in it tells whether its original has gone on.
func (r *Remains) gapInCopies() string {
	given := map[string]bool{"": true}
	for _, w := range r.folders {
		given[identityOf(w.path)] = true
	}
	for _, w := range r.folders {
		if !r.CopiesCurrent && slices.ContainsFunc(w.log, func(e admin.AuditEntry) bool { return !given[e.From] }) {
			return fmt.Sprintf("%s is a copy that ends at %s, so it may lack later revocations: name the original with --old-dir, or the old nodes' folders with --audit, "+
				"or pass --accept-copies if no original has been used since it was copied", w.path, w.log[len(w.log)-1].Time.Format(time.RFC3339))
		}
	}
	return ""
}

func lackOfFolders(absent []string) string {
	if len(absent) == 0 {
		return ""
	}
	return fmt.Sprintf("access was also managed from %s, and may have been withdrawn there since the backup: name those folders with --old-dir, or the old nodes' with --audit", strings.Join(absent, ", "))
}

// sortFolders returns the names under which the given folders have managed access, and the listed names that are not among them.
func (r *Remains) sortFolders(listed []string) (given, absent []string) {
	for _, w := range r.folders {
		for _, e := range w.log {
			if e.Action == folderNamed {
				given = append(given, e.Request)
			}
		}
	}
	absent = slices.DeleteFunc(slices.Sorted(slices.Values(listed)), func(name string) bool { return slices.Contains(given, name) })
	return given, slices.Compact(absent)
}

func (b *Backup) position(saved settings) admin.Position {
	return admin.Position{Epoch: b.Cluster.Epoch, Index: saved.Index}
}
