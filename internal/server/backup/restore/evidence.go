package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

const evidencePatience = 30 * time.Second

// Evidence is where a restore has read the old cluster's withdrawals of access, by full paths, and which it has found.
type Evidence struct {
	Audits  []string     `json:"audits,omitempty"`
	Folders []string     `json:"folders,omitempty"`
	Place   chain.Target `json:"place,omitzero"`
	// From is the backup's epoch, Followed is for chain.Repository.Follow, and Epoch is the new cluster's.
	From     uint64 `json:"from"`
	Followed uint64 `json:"followed,omitempty"`
	Epoch    uint64 `json:"epoch"`
	// Sums are those of backup.Remains.Withdrawals.
	Sums []string `json:"sums"`
	// Held is set if the backup's cluster was never released, so that its own check is still due. Earlier is for that, if it was found.
	Held    bool      `json:"held,omitempty"`
	Earlier *Evidence `json:"earlier,omitempty"`
}

func (j *Job) noteEvidence(remains *backup.Remains) error {
	found, err := remains.Withdrawals(j.authority.Cluster.Epoch, j.Dir)
	full := func(path string) string {
		path, unknown := filepath.Abs(path)
		err = cmp.Or(err, unknown)
		return path
	}
	e := Evidence{From: j.backup.Cluster.Epoch, Followed: j.FromEpoch, Epoch: j.authority.Cluster.Epoch, Sums: slices.Sorted(maps.Keys(found))}
	for _, path := range j.Audits {
		e.Audits = append(e.Audits, full(path))
	}
	for _, path := range j.oldFolders {
		if full(path) != full(j.Dir) { // as it is in a second run into the usual folder
			e.Folders = append(e.Folders, full(path))
		}
	}
	if j.backup.Origin != nil {
		e.Place = j.From
		if j.survivors != nil {
			e.Place, e.Followed = j.Attachments, e.From
		}
		if e.Place.Bucket == nil {
			e.Place.Path = full(e.Place.Path)
		}
	}
	held, unread := j.backup.TabletsHeld()
	e.Held = held
	for _, folder := range j.oldFolders {
		// The release refuses if none can be read.
		if options, _ := readOptions(folder); held && options.Evidence.Epoch == e.From {
			e.Earlier = &options.Evidence
		}
	}
	j.Evidence = e
	return cmp.Or(err, unread)
}

// CheckNoLaterWithdrawal fails if the evidence of the restore into a folder, under an epoch, has gained one since or cannot be read,
// or if the folder is another.
func CheckNoLaterWithdrawal(ctx context.Context, dir string, epoch uint64) error {
	options, err := readOptions(dir)
	e := options.Evidence
	if err != nil {
		return err
	}
	if e.Epoch != epoch {
		return fmt.Errorf("cannot look for later withdrawals of access by the old cluster, since %s does not tell where this restore read them: "+
			"give the --profile in the restore's own folder, or repeat any here and pass --accept-outdated-access", filepath.Join(dir, optionsFile))
	}
	return e.check(ctx, dir)
}

func (e Evidence) check(ctx context.Context, dir string) error {
	var remains backup.Remains
	unread := []error{e.readPlace(ctx, &remains, dir)}
	for _, path := range e.Audits {
		unread = append(unread, remains.Read(path))
	}
	for _, folder := range e.Folders {
		_, gone := os.Stat(folder) // ReadFolder takes that for a folder without a log
		unread = append(unread, gone, remains.ReadFolder(folder))
	}
	found, err := remains.Withdrawals(e.Epoch, dir)
	for _, sum := range e.Sums {
		delete(found, sum)
	}
	if err != nil || len(found) == 0 {
		return cmp.Or(err, ctx.Err(), refuseUnread(unread), e.checkEarlier(ctx, dir))
	}
	again := "Restore again"
	if e.Place != (chain.Target{}) { // whose newest point may by now be the held cluster's
		again += fmt.Sprint(" with --from-epoch ", e.From)
	}
	return fmt.Errorf("the old cluster has withdrawn access since this restore read it (%d changes):%s\n%s, or repeat those here and pass --accept-outdated-access",
		len(found), backup.Indented(slices.Sorted(maps.Values(found))), again)
}

// refuseUnread does not take a source that cannot be read for one with nothing new.
func refuseUnread(failures []error) error {
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("cannot look again for withdrawals of access by the old cluster:%s\nPut that back, or repeat any withdrawals here and pass --accept-outdated-access",
			backup.Indented(strings.Split(err.Error(), "\n")))
	}
	return nil
}

func (e Evidence) checkEarlier(ctx context.Context, dir string) error {
	switch {
	case !e.Held:
		return nil
	case e.Earlier == nil:
		return fmt.Errorf("cannot look for withdrawals of access by the cluster before epoch %d, which was restored but never released: "+
			"restore again with that restore's folder as --old-dir, or repeat any here and pass --accept-outdated-access", e.From)
	}
	return e.Earlier.check(ctx, dir)
}

func (e Evidence) readPlace(ctx context.Context, into *backup.Remains, dir string) error {
	if e.Place == (chain.Target{}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, evidencePatience)
	defer cancel()
	_, place, err := backup.OpenAny(ctx, e.Place)
	if err != nil || place == nil {
		return err
	}
	err = place.FindKeys(nil, append([]string{dir}, e.Folders...)...)
	if err == nil && e.Followed != 0 {
		err = place.Follow(ctx, e.Followed)
	}
	if err != nil {
		return err
	}
	return into.ReadPlace(ctx, place, e.From)
}
