package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/backup/shipper"
	"github.com/grouplog/grouplog/internal/server/files"
)

// lossesFile, in the new cluster's folder, says what the survivors may have lacked.
const lossesFile = "may-be-missing.txt"

// Recover is Run for a backup that is made of some survivors, with those as the new nodes. From, if set, is where their continuous backup is.
//
// The first of OldFolders is their cluster's. They keep their data until the new cluster is formed. Until then, an earlier run leaves nothing but its options.
func (j *Job) Recover(ctx context.Context, names []string) error {
	former, err := pki.LoadAuthority(j.OldFolders[0])
	if err != nil {
		return err
	}
	j.survivors, err = backup.NewSurvivors(former, names)
	if err != nil {
		return err
	}
	err = j.Run(ctx)
	switch a := j.authority; {
	case err == nil || j.Finished || !j.survivors.Isolated():
		return err
	case a != nil && (a.Formed || a.Committing):
		return fmt.Errorf("%w\nRun the command again to finish", err)
	}
	return fmt.Errorf("%w\nThe survivors still have their data. Run the command again, or restart them to go on in the old cluster", err)
}

// salvage is Open for survivors. It reports whether the new cluster has yet to get its keys.
func (j *Job) salvage(ctx context.Context, fresh bool) (_ *backup.Backup, needsKeys bool, err error) {
	dir, a := filepath.Join(j.Dir, pointFolder), j.authority
	if former := j.survivors.Former.Cluster; !fresh && (a.Succession.First == 0 || a.Cluster.ID != former.ID || a.Cluster.Epoch <= former.Epoch) {
		return nil, false, pki.OtherKeys(j.Dir)
	}
	if formed, err := j.isFormed(ctx); err != nil {
		return nil, false, err
	} else if formed {
		j.oldFolders = j.earlier.namedFolders()
		b, err := j.reopen(ctx, dir)
		return b, false, err
	}
	if err := j.survivors.Isolate(ctx); err != nil {
		return nil, false, err
	}
	j.carryOver(j.earlier)
	if !fresh {
		for _, folder := range j.likelyFolders() {
			WarnUnlogged(j, backup.AccessLogIn(folder).NoteAbandoned(a.Cluster.Epoch))
		}
		if err := errors.Join(os.RemoveAll(filepath.Join(j.Dir, backup.AccessLogFile)), a.Discard()); err != nil {
			return nil, false, err
		}
	}
	j.Say("Reading the survivors into %s.", dir)
	b, losses, err := j.survivors.Salvage(ctx, dir, func(settings map[string][]byte) (*backup.Continuous, error) { return j.openContinuous(ctx, settings) })
	if err != nil {
		return nil, false, err
	}
	if losses.Unread != nil && !j.AcceptDoubt {
		return nil, false, fmt.Errorf("the new cluster could accept what the old one had stopped accepting, since its continuous backup may have later revocations:\n  %w\n"+
			"Name that with --backup and --key, or pass --accept-outdated-access to go on without it", losses.Unread)
	}
	if lost := slices.Concat(losses.Lost, losses.Unreviewed); len(lost) > 0 && !j.AcceptLost {
		return nil, false, fmt.Errorf("a survivor has missed the moves of %d records, or their reviews, and no copy of them is left, perhaps since they were deleted:%s\n"+
			"Restore a backup that has them, or pass --accept-lost-records to go on without", len(lost), backup.Indented(lost))
	}
	WarnUnlogged(j, backup.AccessLogIn(b.Folder).NoteBackup(b))
	return b, true, errors.Join(b.Sync(), j.tellLosses(losses))
}

// reopen returns what an earlier run has salvaged. Its attachments are still in the continuous backup.
func (j *Job) reopen(ctx context.Context, dir string) (*backup.Backup, error) {
	b, err := backup.Open(dir)
	place := cmp.Or(j.From, j.earlier.Attachments)
	if err != nil || place == (chain.Target{}) {
		return b, err
	}
	_, continuous, err := backup.OpenAny(ctx, place)
	if err != nil || continuous == nil {
		return nil, errors.Join(fmt.Errorf("the attachments are in the continuous backup in %s: if that has moved, name it with --backup", place), err)
	}
	b.Origin = continuous.Attachments().Origin
	return b, nil
}

// likelyFolders may include one that is absent, or another cluster's.
func (j *Job) likelyFolders() []string { return append([]string{j.UsualDir}, j.namedFolders()...) }

// isFormed is cluster.ResolveFounding for survivors. One that has restarted refuses the commit as a formed node does, so only their
// status tells. If one that has been given up had committed, it stops when it meets the cluster that the others go on to form.
func (j *Job) isFormed(ctx context.Context) (bool, error) {
	a := j.authority
	givenUp := slices.ContainsFunc(a.Members, func(m pki.Member) bool { return !j.survivors.Has(m) })
	if !a.Committing && (!a.Formed || givenUp) {
		return a.Formed, nil
	}
	if runs, err := backup.Runs(ctx, a); err != nil || !runs {
		return false, err
	}
	return true, a.Update(func() error {
		a.Formed, a.Committing = true, false
		return nil
	})
}

// openContinuous first updates the settings from the operators' logs, since the survivors may have missed a `backup start`.
func (j *Job) openContinuous(ctx context.Context, settings map[string][]byte) (*backup.Continuous, error) {
	for _, folder := range j.likelyFolders() {
		var log backup.Remains
		if err := log.ReadFolder(folder); err != nil {
			return nil, err
		}
		logged, _ := log.LastPlace()
		shipper.TakeIfLater(settings, logged, j.survivors.Former.Cluster)
	}
	place := cmp.Or(j.From, shipper.TargetIn(settings))
	if place == (chain.Target{}) {
		if len(j.Audits) == 0 && !j.AcceptDoubt {
			return nil, backup.ErrNoWitness
		}
		return nil, nil
	}
	byHand, continuous, err := backup.OpenAny(ctx, place)
	if byHand != nil {
		err = errors.New("it was taken by hand")
	}
	if err == nil {
		err = continuous.FindKeys(j.Keys, j.namedFolders()...)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup in %s: %w", place, err)
	}
	j.Attachments = place
	return continuous, nil
}

func (j *Job) tellLosses(losses *backup.Losses) error {
	var text []byte
	for _, line := range slices.Concat(losses.Unreviewed, losses.Doubts) { // the last check adds the lost records
		j.Warn("%s", line)
		text = fmt.Appendln(text, line)
	}
	var latest time.Time
	for _, shard := range losses.Shards {
		if shard.LastWrite.After(latest) {
			latest = shard.LastWrite
		}
		text = fmt.Appendf(text, "Shard %d may lack the writes after %s, also to new regions. It has %q.\n", shard.ID, describeWrite(shard.LastWrite), shard.Regions)
	}
	path := filepath.Join(j.Dir, lossesFile)
	j.Say("The survivors MAY LACK THE LAST WRITES, settings and revocations: any after %s, or earlier if they had fallen behind. %s has each shard's time and regions.",
		describeWrite(latest), path)
	return os.WriteFile(path, text, 0o600)
}

// tellUnstored adds to the losses, since a file's upload is kept in another shard than its record, which may be further behind.
func (j *Job) tellUnstored(references []files.Reference) error {
	if len(references) == 0 {
		return nil
	}
	var lines []string
	for _, r := range references {
		lines = append(lines, fmt.Sprintf("The record %q of type %q in %q names the attachment %s, which has to be uploaded.", r.ID, r.Type, r.Region, r.Hash))
	}
	j.Warn("References to attachments that the new cluster lacks: %d. Tablets send their own, and the office must too. %s names them.", len(references), filepath.Join(j.Dir, lossesFile))
	return j.addLosses(lines)
}

func (j *Job) addLosses(lines []string) error {
	if len(lines) == 0 {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(j.Dir, lossesFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, strings.Join(lines, "\n"))
	return errors.Join(err, file.Close())
}

func describeWrite(at time.Time) string {
	if at.IsZero() {
		return "the last trim"
	}
	return at.Format(time.RFC3339)
}

// enrol gives a new authority its nodes, and fails if one that has some has others.
func (j *Job) enrol() error {
	switch a, s := j.authority, j.survivors; {
	case s == nil:
		return j.Nodes.Enrol(a)
	case a.Members == nil:
		a.Succeed(s.Former, s.Members)
	case !slices.EqualFunc(a.Members, s.Members, func(a, b pki.Member) bool { return a.ID == b.ID }):
		return fmt.Errorf("%s holds a cluster that has been formed of other nodes. To finish, name them all, also those that are down. "+
			"If too few are left, restore %s as a backup, which has no attachments", j.Dir, filepath.Join(j.Dir, pointFolder))
	}
	return nil
}
