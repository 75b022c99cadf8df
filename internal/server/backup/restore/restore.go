// Package restore forms a new cluster from a backup, in steps that can all be repeated after an interruption.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/cluster/forming"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// Console is where the operator is told what happens.
type Console interface {
	forming.Console
	// Quote makes another's text safe to print.
	Quote(text string) string
}

// Job is one run of a restore.
type Job struct {
	Options
	From chain.Target
	// Dir is the new cluster's folder, and UsualDir where the old one's may be.
	Dir, UsualDir string
	Copies        int
	Epoch         uint64
	// AsNew makes a cluster that is unrelated to the old one. KeysOnly stops once the nodes' identities are written.
	AsNew, KeysOnly bool
	// AcceptLost lets it go on although records are lost, doubled or damaged.
	AcceptLost bool
	// AcceptOld allows a backup that is older than tablets keep their edits.
	AcceptOld bool
	// AdmitTablets lets them in at once. Otherwise they are held, which an unrelated cluster does only for HoldTablets.
	AdmitTablets bool
	// Office is the device that may sync while tablets are held.
	Office string
	// Nodes are those of a restore. A recovery has its survivors.
	Nodes forming.Nodes
	Console

	waiting    func(pki.Member, error) error
	earlier    Options // of an earlier run into Dir
	backup     *backup.Backup
	authority  *pki.Authority
	oldFolders []string
	survivors  *backup.Survivors // set by Recover
}

// Run restores, or goes on where an earlier run has stopped.
func (j *Job) Run(ctx context.Context) (err error) {
	j.waiting = forming.SayWaiting(j)
	j.earlier, err = readOptions(j.Dir)
	if err != nil {
		return err
	}
	j.authority, err = pki.LoadAuthority(j.Dir)
	fresh := errors.Is(err, pki.ErrNoAuthority)
	if err != nil && !fresh {
		return err
	}
	formed := fmt.Errorf("%s holds the keys of a cluster that has been formed: name a new folder with --dir", j.Dir)
	if j.authority.Formed && (j.authority.Backup == "" || j.earlier.Finished) {
		return formed
	}
	if j.survivors != nil {
		j.backup, fresh, err = j.salvage(ctx, fresh)
	} else {
		j.backup, err = j.resume(ctx, fresh)
	}
	if err != nil {
		return err
	}
	j.backup.Scratch = j.Dir
	switch {
	case fresh || !j.authority.Formed:
		return j.form(ctx, fresh)
	case j.authority.Backup != j.backup.ID:
		return formed
	}
	a := j.authority
	if j.AsNew && !j.unrelated() || cmp.Or(j.Epoch, a.Cluster.Epoch) != a.Cluster.Epoch || cmp.Or(j.Copies, a.Copies) != a.Copies {
		return pki.OtherKeys(j.Dir)
	}
	if err := cmp.Or(j.enrol(), j.refuseLate(j.earlier)); err != nil {
		return err
	}
	j.Options = j.earlier
	return j.finish(ctx)
}

// resume opens the backup, and finds out whether an earlier run has formed the cluster.
func (j *Job) resume(ctx context.Context, fresh bool) (*backup.Backup, error) {
	if fresh { // a mistake in the nodes is reported before the download
		if err := j.Nodes.Enrol(j.authority); err != nil {
			return nil, err
		}
	}
	b, err := j.Open(ctx)
	if err == nil && !fresh && j.authority.Backup == b.ID {
		err = cluster.ResolveFounding(ctx, j.authority, j.waiting)
	}
	return b, err
}

func (j *Job) unrelated() bool { return j.authority.Cluster.ID != j.backup.Cluster.ID }

func (j *Job) form(ctx context.Context, fresh bool) error {
	j.carryOver(j.earlier)
	if err := j.settleKeys(fresh); err != nil {
		return err
	}
	genesis, err := j.backup.Genesis(j.authority)
	if err != nil {
		return err
	}
	carried, err := j.applyAccess(genesis)
	if err != nil {
		return err
	}
	j.HoldTablets = !j.AdmitTablets && (j.HoldTablets || j.earlier.HoldTablets || !j.unrelated())
	if j.HoldTablets {
		genesis.HoldTablets(j.Office)
	} else if !j.AcceptDoubt && !j.Rehearsal { // no release will follow
		if err := j.Evidence.checkEarlier(ctx, j.Dir); err != nil {
			return fmt.Errorf("leave out --hold-tablets=false, since %w", err)
		}
	}
	if !j.unrelated() || j.Rehearsal {
		if err := j.takeOver(ctx, genesis); err != nil {
			return err
		}
	}
	if fresh {
		if err := j.examine(ctx); err != nil {
			return err
		}
	}
	if err := j.saveFolder(); err != nil {
		return err
	}
	if err := j.summon(ctx, fresh); err != nil {
		return err
	}
	if j.KeysOnly {
		j.Say("Then run this command again without --keys-only.")
		return nil
	}
	if err := j.backup.Load(ctx, j.authority, genesis, j.waiting); err != nil {
		return err
	}
	// The logs come first, since nothing would tell a later run that they were skipped.
	if !j.unrelated() {
		WarnUnlogged(j, backup.AccessLogIn(j.Dir).NoteInherited(genesis, carried))
	}
	if !j.unrelated() && !j.Rehearsal {
		for _, folder := range j.oldFolders {
			WarnUnlogged(j, backup.AccessLogIn(folder).NoteRestore(j.Dir, j.authority.Cluster.Epoch))
		}
	}
	if err := forming.Form(ctx, j, j.authority, genesis); err != nil {
		return err
	}
	return j.finish(ctx)
}

// summon has the new cluster's nodes wait to be founded.
func (j *Job) summon(ctx context.Context, fresh bool) error {
	if j.survivors != nil {
		j.Say("Forming a cluster of them under epoch %d.", j.authority.Cluster.Epoch)
		return j.survivors.Offer(ctx, j.authority, j.waiting)
	}
	j.Say("Restoring %s under epoch %d.", j.backup, j.authority.Cluster.Epoch)
	if fresh {
		forming.SayHowToStart(j, j.authority, j.authority.Members...)
	}
	return nil
}

// settleKeys makes the new cluster's authority, or checks an earlier run's against this one's flags.
func (j *Job) settleKeys(fresh bool) (err error) {
	j.oldFolders, err = j.findOldFolders()
	if err != nil {
		return err
	}
	chosen, err := j.chosenEpoch(fresh)
	if err == nil && fresh {
		err = j.makeKeys(chosen)
	}
	if err != nil {
		return err
	}
	a := j.authority
	if j.AsNew && !j.unrelated() {
		return pki.OtherKeys(j.Dir)
	}
	if j.Epoch != 0 && (j.Epoch < a.Cluster.Epoch || !fresh && j.Epoch != a.Cluster.Epoch) {
		return fmt.Errorf("the epoch is %d: --epoch can only raise it, and only in a new folder", a.Cluster.Epoch)
	}
	a.Cluster.Epoch, a.Copies = cmp.Or(j.Epoch, a.Cluster.Epoch), cmp.Or(j.Copies, a.Copies)
	return j.enrol()
}

func (j *Job) makeKeys(chosen uint64) (err error) {
	if err := j.backup.CheckClock(clock.Now()); err != nil && j.Epoch == 0 {
		return err
	}
	if err := j.backup.CheckAge(clock.Now()); err != nil && !j.AsNew && !j.AcceptOld && j.survivors == nil {
		return err
	}
	if j.AsNew {
		j.authority, err = j.backup.UnrelatedAuthority(j.Dir, clock.Now())
	} else {
		j.authority, err = j.backup.NewAuthorityOf(chosen, j.Dir, clock.Now(), j.oldFolders...)
	}
	return err
}

// finish does what is left once the cluster has been formed.
func (j *Job) finish(ctx context.Context) error {
	if j.survivors != nil {
		j.Say("When there is time, copy each of %s over its node's identity file.", j.authority.IdentityPath("*"))
	}
	client, err := cluster.ClientOf(j.authority)
	if err != nil {
		return err
	}
	if err := cluster.Await(ctx, client, cluster.Serving, j.Progress()); err != nil {
		return err
	}
	lost := j.restoreFiles(ctx, client)
	if lost != nil && !errors.Is(lost, errFilesLost) {
		return lost
	}
	status, err := cluster.ReadStatus(ctx, client)
	if err == nil && status.Backups != nil && status.Backups.Paused && !j.Rehearsal {
		j.Say("Continuous backups are paused. Unless this is a rehearsal, start them again now:\n  grouplog backup start --profile %s", j.authority.ProfilePath())
	}
	if j.HoldTablets && (err != nil || status.TabletsHeld) {
		word := ""
		if j.survivors == nil && !j.Rehearsal && !j.unrelated() {
			word = ", run this with --replace, or with --rehearsal if the old cluster is to go on"
		}
		j.Say("Tablets are held off. Once the office has sent its writes again%s:\n  grouplog tablets release --profile %s", word, j.authority.ProfilePath())
	}
	j.Finished = true
	return errors.Join(j.save(j.Dir), Tidy(j.Dir), lost)
}
