package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// DefaultRate is the bytes per second that a backup reads from each node.
const DefaultRate = 100 << 20

const (
	copyBytes = 256 << 10
	// cutTimeout outlasts an election and a restart.
	cutTimeout = time.Minute
	mostCopies = 5
)

// Options say how to take a backup.
type Options struct {
	// Authority, if set, goes into the backup, so that it can be restored without the cluster's folder.
	Authority *pki.Authority
	Rate      int // default DefaultRate
	// Since is an earlier backup to take attachments from. The default is any in the same parent folder.
	Since string
	// Folder and KeysFolder are for the manifest.
	Folder, KeysFolder string
	// Beginning, if set, is told the id of each attempt before that reads anything.
	Beginning func(id string)
	// Retrying, if set, is told why an attempt has failed.
	Retrying func(error)
}

// taker is one run of Take.
type taker struct {
	Options
	client   *admin.Client
	backup   *Backup
	settings settings
	format   int // the cluster's
}

// share is the shards that one node has pinned.
type share struct {
	name   string
	client *admin.Client
	shards []*Shard
}

// Take backs a cluster up into dir, which must be new or empty. If a node fails meanwhile it starts again without it.
func Take(ctx context.Context, client *admin.Client, dir string, options Options) (*Backup, error) {
	if err := jsonfile.MakeDir(dir); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(dir); err != nil || len(entries) > 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s is not empty: each backup needs a folder of its own", dir))
	}
	t := &taker{Options: options, client: client, backup: &Backup{Manifest: Manifest{Folder: options.Folder, KeysFolder: options.KeysFolder}, dir: dir}}
	// A wrong credential, address or folder is reported at once.
	if err := t.readSettings(ctx); err != nil {
		return nil, err
	}
	if err := t.checkAuthority(ctx); err != nil {
		return nil, err
	}
	if err := t.retry(ctx); err != nil {
		return nil, errors.Join(err, t.discard())
	}
	// The operator must learn this while the cluster can still be mended. The folder stays, as it may hold the only copy.
	if _, err := t.backup.settings(); err != nil {
		return nil, fmt.Errorf("the backup in %s cannot be restored: %w", dir, err)
	}
	return t.backup, nil
}

// checkAuthority refuses keys that are not the ones in use, since a restore would bring them back.
func (t *taker) checkAuthority(ctx context.Context) error {
	a := t.Authority
	if a == nil {
		return nil
	}
	if a.Cluster != t.backup.Cluster {
		return fmt.Errorf("the folder holds the keys of cluster %s in epoch %d, and the nodes are cluster %s in epoch %d",
			a.Cluster.ID, a.Cluster.Epoch, t.backup.Cluster.ID, t.backup.Cluster.Epoch)
	}
	const advice = "copy the cluster's latest authority.json here, or keep it safe yourself and pass --without-ca"
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	p := a.Profile()
	p.Addresses = t.client.Addresses()
	client, err := admin.NewClient(p)
	if err != nil {
		return err
	}
	status, err := cluster.ReadStatus(ctx, client)
	if err != nil {
		return fmt.Errorf("the folder's CA and operator credential do not work on the cluster: %s: %w", advice, err)
	}
	for _, n := range status.Nodes {
		if n.Generation > a.Generation {
			return fmt.Errorf("the folder's keys are of generation %d, and %s has generation %d: %s", a.Generation, n.Name, n.Generation, advice)
		}
	}
	return nil
}

func (t *taker) retry(ctx context.Context) error {
	for copies, since := 0, clock.Now(); ; {
		copying, err := t.attempt(ctx)
		if copying {
			copies, since = copies+1, clock.Now()
		}
		if _, local := errors.AsType[*os.PathError](err); err == nil || local || ctx.Err() != nil || copies == mostCopies || clock.Since(since) > cutTimeout {
			return err
		}
		if t.Retrying != nil {
			t.Retrying(err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// discard empties the folder, so that the command can be run again.
func (t *taker) discard() error {
	entries, err := os.ReadDir(t.backup.dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(t.backup.path(entry.Name())))
	}
	return err
}

func (t *taker) attempt(ctx context.Context) (copying bool, err error) {
	b := t.backup
	b.ID = rand.Text()[:12]
	if t.Beginning != nil {
		t.Beginning(b.ID)
	}
	leaders, err := t.leaders(ctx)
	if err != nil {
		return false, err
	}
	defer t.callAll(context.WithoutCancel(ctx), leaders, releasePath, nil) //nolint:errcheck // a node that misses it gives up by itself
	if err := errors.Join(t.readSettings(ctx), t.cut(ctx, leaders)); err != nil {
		return false, err
	}
	group, copyCtx := errgroup.WithContext(ctx)
	for _, from := range leaders {
		group.Go(func() error {
			limit := rate.NewLimiter(rate.Limit(cmp.Or(t.Rate, DefaultRate)), copyBytes)
			for _, shard := range from.shards {
				if err := t.copy(copyCtx, from, shard, limit); err != nil {
					return fmt.Errorf("copy shard %d from %s: %w", shard.ID, from.name, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return true, err
	}
	if err := t.copyFiles(ctx); err != nil {
		return true, err
	}
	return true, b.finish(t.settings, t.Authority, t.format)
}

func (t *taker) readSettings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	var state clusterState
	if err := t.client.Call(ctx, http.MethodPost, fmt.Sprint(settingsPath, "?format=", cluster.Format), nil, &state); err != nil {
		return err
	}
	t.backup.Cluster, t.backup.Time, t.settings = state.Cluster, state.Time, settings{state.Settings, state.Index}
	view, err := cluster.ViewIn(state.Settings)
	t.format = view.Format
	return err
}

func (t *taker) leaders(ctx context.Context) (leaders []*share, err error) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	status, err := cluster.ReadStatus(ctx, t.client)
	if err != nil {
		return nil, err
	}
	if at := slices.IndexFunc(status.Shards, func(s cluster.ShardStatus) bool { return s.Leader == "" }); at >= 0 {
		return nil, fmt.Errorf("shard %d has no leader", status.Shards[at].Shard)
	}
	for _, n := range status.Nodes {
		if n.Up && n.Leaders > 0 {
			leaders = append(leaders, &share{name: n.Name, client: t.client.Reach(ctx, n.Name, n.AdminAddress())})
		}
	}
	return leaders, nil
}

// cut has the leaders pin every shard, as Source explains, and notes in the manifest and in their shares what they have pinned.
func (t *taker) cut(ctx context.Context, leaders []*share) error {
	pinned := make([]map[replica.ShardID]uint64, len(leaders))
	if err := t.callAll(ctx, leaders, holdPath, nil); err != nil {
		return err
	}
	if err := t.callAll(ctx, leaders, pinPath, pinned); err != nil {
		return err
	}
	t.backup.Shards = make([]Shard, dataShards(t.backup.Cluster))
	for i := range t.backup.Shards {
		shard := &t.backup.Shards[i]
		shard.ID, shard.Compressed = placement.FleetShard+replica.ShardID(i), formatFor(t.format) >= firstCompressedFormat
		at := slices.IndexFunc(pinned, func(indexes map[replica.ShardID]uint64) bool { return indexes[shard.ID] != 0 })
		if at < 0 {
			return fmt.Errorf("shard %d changed its leader, or was too slow to answer", shard.ID)
		}
		shard.Index, leaders[at].shards = pinned[at][shard.ID], append(leaders[at].shards, shard)
	}
	return nil
}

// callAll posts the backup's id to every node at once. replies, unless nil, receives their answers.
func (t *taker) callAll(ctx context.Context, nodes []*share, path string, replies []map[replica.ShardID]uint64) error {
	ctx, cancel := context.WithTimeout(ctx, 2*longestHold)
	defer cancel()
	failures := make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		var reply any
		if replies != nil {
			reply = &replies[i]
		}
		calls.Go(func() { failures[i] = node.client.Call(ctx, http.MethodPost, path, t.backup.ID, reply) })
	}
	calls.Wait()
	return errors.Join(failures...)
}

func (t *taker) copy(ctx context.Context, from *share, shard *Shard, limit *rate.Limiter) error {
	ctx, watched, stop := watch(ctx)
	defer stop()
	response, err := from.client.Do(ctx, http.MethodGet, fmt.Sprintf("%s?cut=%s&shard=%d", shardPath, t.backup.ID, shard.ID), nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	file, err := os.OpenFile(t.backup.path(shard.name()), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	sum := newSummer()
	paced := writerFunc(func(p []byte) (int, error) { return len(p), limit.WaitN(ctx, len(p)) })
	err = shard.compress(io.MultiWriter(file, sum), func(snapshot io.Writer) error {
		_, err := io.CopyBuffer(io.MultiWriter(snapshot, paced), watched(response.Body), make([]byte, copyBytes))
		return err
	})
	shard.File = sum.file()
	return errors.Join(err, file.Sync(), file.Close())
}
