package chaos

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

// withRestores takes a backup during the second round, and restores it after the fourth. Half of the runs restore it again
// after the fifth, so that tablets offer the same edits to a third cluster.
func (r *run) withRestores(rounds [][]injection) [][]injection {
	restoring := []injection{{fault: fault{name: "restore", inject: restore}}}
	backUp := takeBackup
	if r.Continuous {
		backUp = awaitPoint
	} else if r.Survivors {
		backUp = saveForGood
	}
	rounds[1] = append(rounds[1], injection{fault: fault{name: "backup", inject: backUp}})
	if r.Seed/2%2 == 1 {
		rounds = slices.Insert(rounds, 5, restoring)
	}
	return slices.Insert(rounds, 4, restoring)
}

const leastRestoreRounds = 5

// takeBackup asks until it has one, as an operator's schedule would.
func takeBackup(ctx context.Context, r *run, _ injection) error {
	return r.await(ctx, "a backup should have been taken", func(ctx context.Context) error {
		if err := r.work.BeforeBackup(ctx); err != nil {
			return err
		}
		dir := filepath.Join(r.Dir, "backup")
		operator, err := r.distantAdmin()
		if err != nil {
			return err
		}
		for {
			authority, err := pki.LoadAuthority(r.cluster.Dir())
			if err != nil {
				return err
			}
			authority.Dial = r.cluster.Profile().Dial
			r.backup, err = backup.Take(ctx, operator, dir, backup.Options{Authority: authority})
			if err == nil || ctx.Err() != nil {
				return err
			}
			r.log.Print("the backup failed: ", err)
			pause(ctx, 200*time.Millisecond)
			if os.RemoveAll(dir) != nil {
				return err
			}
		}
	})
}

// restore kills every node under load, and forms a new cluster from the backup.
func restore(ctx context.Context, r *run, _ injection) error {
	r.checkNodes()
	if r.Survivors {
		if err := r.salvage(ctx); err != nil {
			return err
		}
	}
	if err := r.cluster.Close(); err != nil {
		return err
	}
	if r.Continuous {
		if err := r.assembleLatest(ctx); err != nil {
			return err
		}
	}
	r.restores++
	return r.startCluster(ctx)
}

func (r *run) clusterDir() string {
	if r.restores == 0 {
		return filepath.Join(r.Dir, "cluster")
	}
	return filepath.Join(r.Dir, fmt.Sprint("restored", r.restores))
}
