package restore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// WarnUnlogged reports a failure to write an access log. The command has still done its work.
func WarnUnlogged(to Console, err error) {
	if err != nil {
		to.Warn("This is not in the access log, so a restore needs --audit: %v", err)
	}
}

// applyAccess makes the new cluster refuse all that the old one had come to refuse.
func (j *Job) applyAccess(genesis *cluster.Genesis) (carried backup.Carried, err error) {
	if j.unrelated() {
		genesis.ForgetAccess()
		j.Evidence = Evidence{Epoch: j.authority.Cluster.Epoch} // so its release has nothing to read
		return carried, nil
	}
	remains := backup.Remains{KeysChosen: j.KeysFrom != "" || j.laterEpoch() != 0, CopiesCurrent: j.AcceptCopies}
	for _, path := range j.Audits {
		if err := remains.Read(path); err != nil {
			return carried, err
		}
	}
	for _, folder := range j.oldFolders {
		if err := remains.ReadFolder(folder); err != nil {
			return carried, err
		}
	}
	carried, err = j.backup.CarryAccess(genesis, j.authority, &remains)
	if err == nil {
		err = j.noteEvidence(&remains)
	}
	if err != nil {
		return carried, err
	}
	if len(carried.Doubts) > 0 && !j.AcceptDoubt {
		return carried, fmt.Errorf("the new cluster could accept what the old one had stopped accepting:\n  %s\nPass --accept-outdated-access to go on all the same", strings.Join(carried.Doubts, "\n  "))
	}
	j.sayCarried(carried)
	if j.Revoked == "" {
		return carried, nil
	}
	names, err := readNames(j.Revoked)
	for _, name := range names {
		genesis.Revoke(name, clock.Now())
	}
	j.RevokedSum = namesSum(names)
	return carried, err
}

func (j *Job) sayCarried(carried backup.Carried) {
	if former := j.authority.Former; len(former) > 0 && former[len(former)-1].Epoch != j.backup.Cluster.Epoch {
		j.Say("The CA and operator credential are those of epoch %d. If that was only a trial, restore into a new folder with --keys-from.", former[len(former)-1].Epoch)
	}
	origin := j.backup.Origin
	if origin != nil && origin.Key != nil && (carried.AsOf.IsZero() || carried.AsOf.Equal(origin.AccessAsOf)) {
		j.Say("Token keys and revocations are the backup's latest, of %s.", origin.AccessAsOf.Format(time.RFC3339))
	} else if !carried.AsOf.IsZero() {
		j.Say("Token keys and revocations are those of %s, from an old node's %s.", carried.AsOf.Format(time.RFC3339), cluster.AccessFile)
	}
	switch {
	case len(j.Audits) > 0 || origin != nil && carried.Devices > 0:
		j.Say("Devices revoked or reinstated from the logs: %d", carried.Devices)
	case len(carried.Doubts) == 0 && origin == nil:
		j.Say("Token keys and revocations are the backup's, with the later changes in %s. If other operators made any, name their folders with --old-dir, or the old nodes' with --audit.",
			strings.Join(carried.Logs, " and "))
	}
	for _, name := range carried.Unsure {
		j.Say("Revoked, since it had no access before the backup started afresh: %s. Reinstate it, or order it erased again, if that is due.", j.Quote(name))
	}
	for _, e := range carried.Others {
		j.Say("Done after the backup, and not applied: %s %s %s", e.Time.Format(time.RFC3339), e.Action, j.Quote(e.Request))
	}
}

// laterEpoch is that of a restore which has gone on with the continuous backup, and so was no rehearsal. It is 0 if there is none.
func (j *Job) laterEpoch() uint64 {
	if j.backup.Origin == nil {
		return 0
	}
	return j.backup.Origin.LaterEpoch
}

// chosenEpoch returns the epoch whose keys the operator has chosen, or 0. Keys that an earlier run has made must be of that one.
func (j *Job) chosenEpoch(fresh bool) (uint64, error) {
	if j.KeysFrom == "" {
		return j.laterEpoch(), nil
	}
	keys, err := pki.LoadAuthority(j.KeysFrom)
	if err != nil {
		return 0, err
	}
	if former := j.authority.Former; !fresh && (len(former) == 0 || former[len(former)-1].Epoch != keys.Cluster.Epoch) {
		return 0, fmt.Errorf("%s already holds other keys than those of %s: name a new folder with --dir", j.Dir, j.KeysFrom)
	}
	return keys.Cluster.Epoch, nil
}

// findOldFolders returns those that were named, and the usual places unless they are another cluster's.
func (j *Job) findOldFolders() (folders []string, _ error) {
	b := j.backup
	var seen []os.FileInfo
	for i, folder := range slices.Concat(j.namedFolders(), []string{j.UsualDir, b.Folder, b.KeysFolder}) {
		named := i < len(j.namedFolders())
		info, err := os.Stat(folder)
		if err != nil && named {
			return nil, err
		}
		if err != nil || slices.ContainsFunc(seen, func(other os.FileInfo) bool { return os.SameFile(info, other) }) {
			continue
		}
		keys, err := pki.LoadAuthority(folder)
		other := err == nil && keys.Cluster.ID != b.Cluster.ID
		if other && named {
			return nil, fmt.Errorf("%s holds the keys of cluster %s, and the backup is of cluster %s", folder, keys.Cluster.ID, b.Cluster.ID)
		}
		// Nothing says whose a default folder without keys is.
		if !other && (named || folder != j.UsualDir || !errors.Is(err, pki.ErrNoAuthority)) {
			folders, seen = append(folders, folder), append(seen, info)
		}
	}
	return folders, nil
}
