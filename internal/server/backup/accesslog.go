package backup

import (
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

// AccessLogFile is the name of an AccessLog, beside the operator's profile.
const AccessLogFile = "access.log"

// These actions have no route.
const (
	backupBegun     = "backup/begun"     // the request is a backup's id
	backupTaken     = "backup/taken"     // likewise
	clusterRestored = "backup/restored"  // the new cluster's folder; the position has its epoch
	epochAbandoned  = "backup/abandoned" // nothing; the position has the epoch of a restore that formed no cluster
	accessInherited = "backup/inherited" // the standing that a restored cluster began with
	folderNamed     = "backup/folder"    // what the cluster is told that this folder is called
	othersListed    = "backup/others"    // a cluster.BackupFolder; the position has its epoch
	holdersFound    = "backup/holders"   // cluster.Holders, of a withdrawal at the same position
	placeSet        = "backup/place"     // the value of cluster.BackupKey, or nothing
	keysRotated     = "backup/rotated"   // the generation of the keys
)

// statusAsked marks a call that is about to be made. Its outcome follows, unless the command dies.
const statusAsked = http.StatusProcessing

// AccessLog is an operator's own record of backups and of changes of access. A restore needs it when no node's disk is left.
type AccessLog struct{ file *admin.Audit }

// AccessLogIn returns the log in a folder, which need not have one yet.
func AccessLogIn(dir string) AccessLog {
	return AccessLog{&admin.Audit{Path: filepath.Join(dir, AccessLogFile)}}
}

func (l AccessLog) add(action, request string, status int, at admin.Position) error {
	return l.append(admin.AuditEntry{Time: clock.Now().UTC(), Action: action, Request: request, Status: status, Position: at})
}

func (l AccessLog) append(entry admin.AuditEntry) error {
	err := l.file.Append(entry)
	if err == nil {
		l.mark(entry.Time)
	}
	return err
}

func (l AccessLog) note(action, request string) error {
	return l.add(action, request, http.StatusOK, admin.Position{})
}

// Call records a POST to an operator's route before call makes it, and then how it ended. A log that cannot be written
// does not stop the call.
func (l AccessLog) Call(path string, in any, call func() (cluster.AccessChange, error)) (outcome, unlogged error) {
	request, err := json.Marshal(in)
	if err != nil {
		return err, nil
	}
	unlogged = l.add("POST "+path, string(request), statusAsked, admin.Position{})
	done, outcome := call()
	status := http.StatusOK
	if outcome != nil {
		status = admin.Status(outcome)
	}
	if err := l.add("POST "+path, string(request), status, done.Position); err == nil {
		unlogged = nil // either entry tells a restore enough
	}
	if len(done.Holders) > 0 {
		holders, _ := json.Marshal(done.Holders) // strings always encode
		unlogged = errors.Join(unlogged, l.add(holdersFound, string(holders), http.StatusOK, done.Position))
	}
	return outcome, unlogged
}

// name is what the log's folder is called: its machine and path when it was first named. It keeps that if it is moved, or mounted
// in a container with another host name. A copy gets a name of its own, since the two logs part.
func (l AccessLog) name() (string, error) {
	entries, _ := l.file.Last(math.MaxInt) // whoever needs the log reports this
	identity := identityOf(l.file.Path)
	for _, e := range entries {
		if e.From == identity && identity != "" {
			return e.Node, nil
		}
	}
	host, err := os.Hostname()
	dir, unknown := filepath.Abs(filepath.Dir(l.file.Path))
	name := host + ":" + dir
	return strings.ToValidUTF8(name[:min(len(name), admin.MaxFolderBytes)], ""), errors.Join(err, unknown)
}

// addNamed is for an entry that gives out the folder's name, which it ties to this very file.
func (l AccessLog) addNamed(name, action, request string, at admin.Position) error {
	file, err := os.OpenFile(l.file.Path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	entry := admin.AuditEntry{Time: clock.Now().UTC(), Node: name, From: identityOf(l.file.Path), Action: action, Request: request, Status: http.StatusOK, Position: at}
	return errors.Join(file.Close(), l.append(entry))
}

// NoteFolder returns the folder's name for admin.Client.Folder. The log keeps each, so that a restore knows it wherever it is by then.
// The name holds even if the log cannot be written.
func (l AccessLog) NoteFolder() (string, error) {
	name, err := l.name()
	if err != nil {
		return "", err
	}
	entries, err := l.file.Last(math.MaxInt)
	if err != nil || (&witness{log: entries}).find(folderNamed, name) >= 0 {
		return name, err
	}
	return name, l.addNamed(name, folderNamed, name, admin.Position{})
}

// NoteBeginning records that an attempt at a backup begins, which will so hold all that the log has by now.
func (l AccessLog) NoteBeginning(id string) error { return l.note(backupBegun, id) }

// NoteBackup records that the log was being kept when a backup was taken.
func (l AccessLog) NoteBackup(b *Backup) error { return l.note(backupTaken, b.ID) }

// NotePlace records where continuous backups go from now on, for a restore of a backup that is older than that.
func (l AccessLog) NotePlace(setting []byte) error { return l.note(placeSet, string(setting)) }

// NoteRotation records that keys of an earlier generation must not come back.
func (l AccessLog) NoteRotation(generation int) error {
	return l.note(keysRotated, strconv.Itoa(generation))
}

// NoteInherited starts the log of a restored cluster with whom it refuses. A later restore may have no other evidence of that.
func (l AccessLog) NoteInherited(genesis *cluster.Genesis, carried Carried) error {
	summary, err := cluster.SummarizeAccess(genesis.Settings)
	if err != nil {
		return err
	}
	name, err := l.name()
	if err != nil {
		return err
	}
	request, err := json.Marshal(standing{
		AccessSummary: summary, Merged: carried.merged, DroppedProvider: carried.droppedProvider, Replayed: carried.replayed,
		Folders: cluster.OperatorFolders(genesis.Settings),
	})
	return errors.Join(err, l.addNamed(name, accessInherited, string(request), admin.Position{Epoch: genesis.Cluster.Epoch}))
}

// NoteRestore records that later changes are made in another folder, under a new epoch. It starts no log.
func (l AccessLog) NoteRestore(dir string, epoch uint64) error {
	if entries, err := l.file.Last(1); err != nil || len(entries) == 0 {
		return err
	}
	return l.add(clusterRestored, dir, http.StatusOK, admin.Position{Epoch: epoch})
}

// NoteAbandoned takes back a NoteRestore, if the log has it.
func (l AccessLog) NoteAbandoned(epoch uint64) error {
	entries, err := l.entries()
	if err != nil || !slices.ContainsFunc(entries, func(e admin.AuditEntry) bool { return e.Action == clusterRestored && e.Position.Epoch == epoch }) {
		return err
	}
	return l.add(epochAbandoned, "", http.StatusOK, admin.Position{Epoch: epoch})
}

// entries returns the log without the announcements of calls whose outcome it has, and of restores that were abandoned.
func (l AccessLog) entries() ([]admin.AuditEntry, error) {
	entries, err := l.file.Last(math.MaxInt)
	ended, abandoned := map[[2]string]int{}, map[uint64]bool{}
	var kept []admin.AuditEntry
	for _, e := range slices.Backward(entries) {
		if e.Action == epochAbandoned {
			abandoned[e.Position.Epoch] = true
		} else if e.Action == clusterRestored && abandoned[e.Position.Epoch] {
			continue
		}
		call := [2]string{e.Action, e.Request}
		if e.Status != statusAsked {
			ended[call]++
		} else if ended[call] > 0 {
			ended[call]--
			continue
		}
		kept = append(kept, e)
	}
	slices.Reverse(kept)
	return kept, err
}
