package backup

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

// AccessLogFile is the name of an AccessLog, beside the operator's profile.
const AccessLogFile = "access.log"

// These actions have no route. Their request is a backup's id, and a folder.
const (
	backupTaken     = "backup/taken"
	clusterRestored = "backup/restored"
)

// AccessLog is an operator's own record of backups and of changes of access. A restore needs it when no node's disk is left.
type AccessLog struct{ file *admin.Audit }

// AccessLogIn returns the log in a folder, which need not have one yet.
func AccessLogIn(dir string) AccessLog {
	return AccessLog{&admin.Audit{Path: filepath.Join(dir, AccessLogFile)}}
}

func (l AccessLog) add(action, request string, status int) error {
	return l.file.Append(admin.AuditEntry{Time: clock.Now().UTC(), Action: action, Request: request, Status: status})
}

// NoteCall records a POST to an operator's route, unless its outcome is a refusal.
func (l AccessLog) NoteCall(path string, in any, outcome error) error {
	request, err := json.Marshal(in)
	switch {
	case err != nil || admin.Refused(outcome):
		return err
	case outcome != nil:
		return l.add("POST "+path, string(request), http.StatusServiceUnavailable)
	}
	return l.add("POST "+path, string(request), http.StatusOK)
}

// NoteBackup records that the log was being kept when a backup was taken.
func (l AccessLog) NoteBackup(b *Backup) error { return l.add(backupTaken, b.ID, http.StatusOK) }

// NoteRestore records that later changes are made in another folder. It starts no log.
func (l AccessLog) NoteRestore(dir string) error {
	if entries, err := l.file.Last(1); err != nil || len(entries) == 0 {
		return err
	}
	return l.add(clusterRestored, dir, http.StatusOK)
}

// ReadAccessLog takes an operator's log in place of the nodes' files. genesis is as the backup has it.
func (r *Remains) ReadAccessLog(l AccessLog, b *Backup, genesis *cluster.Genesis) error {
	entries, err := l.file.Last(math.MaxInt)
	if err != nil {
		return err
	}
	taken := slices.IndexFunc(entries, func(e admin.AuditEntry) bool { return e.Action == backupTaken && e.Request == b.ID })
	if taken < 0 {
		return nil
	}
	logged := map[string]bool{}
	for i, e := range entries {
		var names []string
		_ = json.Unmarshal([]byte(e.Request), &names) // only requests about devices are lists
		for _, name := range names {
			logged[name] = true
		}
		if e.Action == clusterRestored && i > taken {
			r.doubts = append(r.doubts, fmt.Sprintf("the cluster has since been restored into %s, and %s lacks what was changed there", e.Request, l.file.Path))
		}
	}
	barred := genesis.Barred()
	if i := slices.IndexFunc(barred, func(name string) bool { return !logged[name] }); i >= 0 {
		r.doubts = append(r.doubts, fmt.Sprintf("%s lacks the revocation of %q, so it may lack later ones too", l.file.Path, barred[i]))
	}
	r.audit, r.ownLog = append(r.audit, entries...), true
	return nil
}
