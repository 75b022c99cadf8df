package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// loadsPerNode lets one shard arrive while another is synced to disk.
const loadsPerNode = 3

// NewAuthority returns the keys of a cluster that continues the backup's, to be kept in dir. They are the latest among the
// backup's copy and those in the old cluster's folders.
func (b *Backup) NewAuthority(dir string, now time.Time, oldFolders ...string) (*pki.Authority, error) {
	return b.NewAuthorityOf(0, dir, now, oldFolders...)
}

// NewAuthorityOf is NewAuthority with the latest keys of one epoch, or of any if that is 0.
//
// The new epoch is the time in milliseconds, since nothing but the clock can know of every earlier restore.
func (b *Backup) NewAuthorityOf(chosen uint64, dir string, now time.Time, oldFolders ...string) (*pki.Authority, error) {
	if b.Authority != nil {
		oldFolders = append(slices.Clone(oldFolders), b.dir)
	}
	var old []*pki.Authority
	epoch := b.epochAt(now)
	for _, folder := range oldFolders {
		keys, err := pki.LoadAuthority(folder)
		switch {
		case errors.Is(err, pki.ErrNoAuthority): // another operator's folder has only a profile and a log
			continue
		case err != nil:
			return nil, err
		case keys.Cluster.ID != b.Cluster.ID:
			return nil, fmt.Errorf("%s holds the keys of cluster %s, and the backup is of cluster %s", folder, keys.Cluster.ID, b.Cluster.ID)
		case chosen == 0 || keys.Cluster.Epoch == chosen:
			old = append(old, keys)
		}
		epoch = max(epoch, keys.Cluster.Epoch+1)
	}
	if old == nil {
		return nil, errors.New("this backup was taken without the CA's key: name the old cluster's folder with --old-dir")
	}
	return b.latestKeys(old).Successor(dir, epoch, b.ID), nil
}

// UnrelatedAuthority returns the keys of a cluster of its own for the backup's records, with a new id, CA and operator credential.
func (b *Backup) UnrelatedAuthority(dir string, now time.Time) (*pki.Authority, error) {
	keys, err := pki.NewAuthority(dir, b.epochAt(now), b.Cluster.Shards, nil)
	if err == nil {
		keys.Backup = b.ID
	}
	return keys, err
}

func (b *Backup) epochAt(now time.Time) uint64 {
	return max(uint64(now.UnixMilli()), b.Cluster.Epoch+1)
}

// CheckClock refuses a time that is before the backup's, since an epoch picked by it may be below an earlier restore's.
func (b *Backup) CheckClock(now time.Time) error {
	if now.Before(b.Time.Add(-time.Minute)) {
		return fmt.Errorf("this machine's clock is behind the backup's time, %s: set it, since it picks the new epoch. If it is right, pass --epoch %d",
			b.Time.Format(time.RFC3339), now.Add(time.Hour).UnixMilli())
	}
	return nil
}

// CheckAge refuses a backup whose later edits tablets may no longer have.
func (b *Backup) CheckAge(now time.Time) error {
	if age := now.Sub(b.Time); age > wire.DefaultRetain {
		return fmt.Errorf("the backup is %.1f days old, and tablets keep saved edits for %d days unless their app has raised Config.Retain, so those in between would be lost: restore a later one, or pass --accept-old-backup",
			age.Hours()/24, wire.DefaultRetain/(24*time.Hour))
	}
	return nil
}

// Genesis returns the first state of the cluster that authority describes: its own nodes, and the backup's settings and shards.
func (b *Backup) Genesis(authority *pki.Authority) (*cluster.Genesis, error) {
	if authority.Backup != b.ID {
		return nil, errors.New("the folder holds the keys of another cluster or restore: name a new one with --dir")
	}
	saved, err := b.settings()
	if err != nil {
		return nil, err
	}
	genesis, err := cluster.InheritedGenesis(authority, saved.Values)
	if err != nil {
		return nil, err
	}
	genesis.Indexes = map[replica.ShardID]uint64{}
	for _, shard := range b.Shards {
		genesis.Indexes[shard.ID] = shard.Index
	}
	return genesis, nil
}

// AdminAddresses lists where operators reached the nodes of the backup's cluster.
func (b *Backup) AdminAddresses() (addresses []string, _ error) {
	saved, err := b.settings()
	if err != nil {
		return nil, err
	}
	view, err := cluster.ViewIn(saved.Values)
	for _, n := range view.Nodes {
		addresses = append(addresses, n.AdminAddress())
	}
	return addresses, err
}

// Restoration is cluster.InheritedRestoration for the backup's cluster.
func (b *Backup) Restoration() (*cluster.Restoration, error) {
	saved, err := b.settings()
	return cluster.InheritedRestoration(saved.Values), err
}

// TabletsHeld reports whether the backup's cluster was itself restored, and not yet released.
func (b *Backup) TabletsHeld() (bool, error) {
	saved, err := b.settings()
	return cluster.TabletsHeldIn(saved.Values), err
}

// Load sends each node the shards that it is to hold and lacks, after which cluster.Found can form the cluster.
// It waits for the nodes as that does, and sets the genesis's floor from their answers.
func (b *Backup) Load(ctx context.Context, authority *pki.Authority, genesis *cluster.Genesis, waiting func(pki.Member, error) error) error {
	client, err := admin.NewClient(authority.Profile())
	if err != nil {
		return err
	}
	var mu sync.Mutex
	inTurn := func(m pki.Member, why error) error {
		mu.Lock()
		defer mu.Unlock()
		return waiting(m, why)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range authority.Members {
		todo := make(chan Shard, len(b.Shards))
		for _, shard := range b.Shards {
			if slices.Contains(genesis.View.Holders(shard.ID), m.ID) {
				todo <- shard
			}
		}
		close(todo)
		for range loadsPerNode {
			group.Go(func() error {
				for shard := range todo {
					var loaded loadedShard
					send := func() error { return b.send(ctx, client.At(m.AdminAddress()), authority.Cluster.Epoch, shard, &loaded) }
					if err := cluster.RetryUntilAnswered(ctx, m, inTurn, send); err != nil {
						return err
					}
					mu.Lock()
					genesis.Floor = max(genesis.Floor, loaded.Revision)
					mu.Unlock()
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (b *Backup) send(ctx context.Context, node *admin.Client, epoch uint64, shard Shard, loaded *loadedShard) error {
	ctx, watched, stop := watch(ctx)
	defer stop()
	path := loadPath(epoch, shard)
	err := node.Call(ctx, http.MethodGet, path, nil, loaded)
	if admin.Code(err) != record.CodePrecondition {
		return err
	}
	if shard.Compressed {
		// No backup has the meta shard, so every node holds it empty, and answers.
		if err := node.Call(ctx, http.MethodGet, loadPath(epoch, Shard{ID: placement.MetaShard}), nil, loaded); err != nil {
			return err
		} else if !loaded.Decompresses {
			return wire.Refuse(wire.CodeImpossible, "it %s", cluster.TooOld)
		}
	}
	err = b.read(shard.name(), func(r io.Reader) error { return node.Put(ctx, path, watched(r), loaded) })
	if _, local := errors.AsType[*os.PathError](err); local {
		return wire.Refuse(wire.CodeImpossible, "%v", err) // waiting for the node will not mend it
	}
	return err
}

func loadPath(epoch uint64, shard Shard) string {
	described, _ := json.Marshal(shard) // it has only numbers and text
	return fmt.Sprintf("%s?epoch=%d&shard=%s", LoadPath, epoch, url.QueryEscape(string(described)))
}
