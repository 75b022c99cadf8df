package restore

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// lossesFile, in the new cluster's folder, says what the survivors may have lacked.
const lossesFile = "may-be-missing.txt"

// salvage makes a backup of the survivors, unless an earlier run has begun to empty them.
func (j *Job) salvage(ctx context.Context) (*backup.Backup, error) {
	dir := filepath.Join(j.Dir, pointFolder)
	if j.earlier.HandedOver && !j.Survivors.Unchanged(ctx) {
		b, err := backup.Open(dir)
		if err != nil {
			return nil, err
		}
		return b, b.CheckRecords(ctx)
	}
	j.Say("Reading the survivors into %s.", dir)
	b, losses, err := j.Survivors.Salvage(ctx, dir)
	if err != nil {
		return nil, err
	}
	WarnUnlogged(j, backup.AccessLogIn(b.Folder).NoteBackup(b))
	return b, j.tellLosses(losses, len(b.Shards))
}

func (j *Job) tellLosses(losses *backup.Losses, shards int) error {
	var text []byte
	for _, move := range losses.TornMoves {
		j.Warn("%s", move)
		text = fmt.Appendln(text, move)
	}
	var latest time.Time
	for _, shard := range losses.Shards {
		if shard.LastWrite.After(latest) {
			latest = shard.LastWrite
		}
		text = fmt.Appendf(text, "Shard %d may lack the writes after %s, also to new regions. It has %q.\n", shard.ID, describeWrite(shard.LastWrite), shard.Regions)
	}
	if text == nil {
		j.Say("The lost nodes could commit nothing by themselves, so the survivors have every acknowledged write.")
		return nil
	}
	path := filepath.Join(j.Dir, lossesFile)
	j.Say("%d of %d shards MAY LACK THEIR LAST WRITES: any after %s, or earlier if the survivors had fallen behind. %s has each one's time and regions.",
		len(losses.Shards), shards, describeWrite(latest), path)
	return os.WriteFile(path, text, 0o600)
}

func describeWrite(at time.Time) string {
	if at.IsZero() {
		return "the last trim"
	}
	return at.Format(time.RFC3339)
}

// enrol gives a new authority its nodes, and fails if one that has some has others.
func (j *Job) enrol() error {
	switch a := j.authority; {
	case j.Survivors == nil:
		return j.Enrol(a)
	case a.Members == nil:
		a.Succeed(j.Survivors.Former, j.Survivors.Members)
	case !slices.Equal(a.Members, j.Survivors.Members) || a.Succession.Former != j.Survivors.Former.Cluster.Epoch:
		return pki.OtherKeys(j.Dir)
	}
	return nil
}

// handOver is the step after which the survivors cannot go back to their cluster.
func (j *Job) handOver(ctx context.Context) error {
	j.HandedOver = true
	if err := j.backup.Sync(); err != nil {
		return err
	}
	if err := j.save(j.Dir); err != nil {
		return err
	}
	return j.Survivors.HandOver(ctx, j.authority, j.Waiting)
}
