package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// Survivors are the running nodes that are left of a cluster without a quorum.
type Survivors struct {
	Former  *pki.Authority
	Members []pki.Member
	client  *admin.Client
}

// NewSurvivors finds the nodes with these names in a cluster's folder.
func NewSurvivors(former *pki.Authority, names []string) (s *Survivors, err error) {
	s = &Survivors{Former: former}
	for _, name := range names {
		if !slices.ContainsFunc(former.Members, func(m pki.Member) bool { return m.Name == name }) {
			return nil, fmt.Errorf("%s knows of no node %q: give the names that `grouplog status` shows", former.Dir(), name)
		}
	}
	s.Members = slices.DeleteFunc(slices.Clone(former.Members), func(m pki.Member) bool { return !slices.Contains(names, m.Name) })
	s.client, err = cluster.ClientOf(former)
	if err != nil {
		return nil, err
	}
	s.client.Signature, err = former.Sign(textToSign(former.Cluster))
	return s, err
}

func (s *Survivors) has(name string) bool {
	return slices.ContainsFunc(s.Members, func(m pki.Member) bool { return m.Name == name })
}

// ask makes one call to each of some nodes at once.
func ask[Out any](ctx context.Context, s *Survivors, nodes []pki.Member, method, path string) (map[pki.Member]Out, error) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	answers, failures := rpc.Broadcast(ctx, nodes, func(ctx context.Context, m pki.Member, _ struct{}) (out Out, err error) {
		err = s.client.At(m.AdminAddress()).Call(ctx, method, path, nil, &out)
		return out, err
	}, struct{}{})
	for m, err := range failures {
		return answers, fmt.Errorf("node %s: %w", m.Name, err)
	}
	return answers, nil
}

const statusPath = "/admin/v1/status"

// Unchanged reports whether all still run as nodes of the former cluster, which may so have gone on since any earlier Salvage.
func (s *Survivors) Unchanged(ctx context.Context) bool {
	_, err := ask[cluster.Status](ctx, s, s.Members, http.MethodGet, statusPath)
	return err == nil
}

// check refuses unless these nodes are all that is left, have some copy of every shard, and cannot go on as they are. It changes nothing.
func (s *Survivors) check(ctx context.Context) error {
	seen, err := ask[cluster.Status](ctx, s, s.Members, http.MethodGet, statusPath)
	if err != nil {
		return fmt.Errorf("every survivor must be running: %w", err)
	}
	stillUp := func(name string) error {
		return fmt.Errorf("%s is still running: name it as a survivor too, or stop it for good", name)
	}
	lost := slices.DeleteFunc(slices.Clone(s.Former.Members), func(m pki.Member) bool { return s.has(m.Name) })
	answering, _ := ask[cluster.Status](ctx, s, lost, http.MethodGet, statusPath) // none should
	for m := range answering {
		return stillUp(m.Name)
	}
	for _, status := range seen {
		for _, n := range status.Nodes {
			if n.Up && !s.has(n.Name) {
				return stillUp(n.Name)
			}
			if n.Generation > s.Former.Generation {
				return fmt.Errorf("%s has later keys than %s: name the cluster's latest folder with --old-dir", n.Name, s.Former.Dir())
			}
		}
		if !slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return shard.SpareFailures < 0 }) {
			return errors.New("every shard has a quorum, so nothing need be lost: take the other nodes out with `grouplog node remove`")
		}
		for _, shard := range status.Shards[placement.FleetShard:] { // every node has the settings
			if !slices.ContainsFunc(slices.Concat(shard.Holders, shard.MovingTo), s.has) {
				return errNoCopy(shard.Shard)
			}
		}
	}
	return nil
}

func errNoCopy(shard replica.ShardID) error {
	return fmt.Errorf("no survivor has a copy of shard %d: restore a backup instead", shard)
}

// Salvage isolates the survivors, and makes a Backup in dir of the most that they have of each shard.
// That includes entries which they do not know to be committed, since the lost nodes may have acknowledged those.
func (s *Survivors) Salvage(ctx context.Context, dir string) (*Backup, *Losses, error) {
	if err := s.check(ctx); err != nil {
		return nil, nil, err
	}
	folder, err := filepath.Abs(s.Former.Dir())
	if err := errors.Join(err, jsonfile.MakeDir(dir)); err != nil {
		return nil, nil, err
	}
	b := &Backup{Manifest: Manifest{Cluster: s.Former.Cluster, Time: clock.Now().UTC(), Folder: folder, Salvaged: true}, dir: dir}
	left, err := ask[remnant](ctx, s, s.Members, http.MethodPost, isolatePath)
	if err != nil {
		return nil, nil, err
	}
	var saved settings
	for _, r := range left {
		if r.Settings.Index >= saved.Index {
			saved = r.Settings
		}
	}
	view, err := cluster.ViewIn(saved.Values)
	if err != nil {
		return nil, nil, err
	}
	var losses *Losses
	err = withScratchStore(dir, func(scratch *store.Store) error {
		err := b.eachShard(ctx, scratch, func(ctx context.Context, _ *Shard, into *store.Shard) error { return s.fetch(ctx, left, into) })
		if err != nil {
			return err
		}
		losses, err = findLosses(scratch, b.Cluster, func(shard replica.ShardID) bool { return s.hadEveryCommit(&view, shard) })
		if err != nil {
			return err
		}
		return b.eachShard(ctx, scratch, func(_ context.Context, shard *Shard, from *store.Shard) error { return b.writeShard(shard, from) })
	})
	if err != nil {
		return nil, nil, err
	}
	b.ID = b.salvagedID()
	return b, losses, b.finish(saved, s.Former, view.Format)
}

// salvagedID is the same for a second run that finds the same, which can so go on with the first one's keys.
func (b *Backup) salvagedID() string {
	text := []byte(b.Cluster.Name())
	for _, shard := range b.Shards {
		text = fmt.Appendln(text, shard.Index)
	}
	return strings.ToUpper(fmt.Sprintf("%.6x", sha256.Sum256(text)))
}

// hadEveryCommit reports whether the lost nodes were too few to commit anything in a shard by themselves.
func (s *Survivors) hadEveryCommit(view *placement.View, shard replica.ShardID) bool {
	holders := view.Names(view.Holders(shard))
	return view.Placement[shard].Target == nil && len(holders)-placement.Count(holders, s.has) < placement.Majority(len(holders))
}

func (b *Backup) eachShard(ctx context.Context, scratch *store.Store, do func(context.Context, *Shard, *store.Shard) error) error {
	return b.makeShards(ctx, func(ctx context.Context, shard *Shard) error {
		stored, err := scratch.Shard(uint16(shard.ID))
		if err != nil {
			return err
		}
		return do(ctx, shard, stored)
	})
}

// fetch copies a shard from the node whose log goes furthest.
func (s *Survivors) fetch(ctx context.Context, left map[pki.Member]remnant, into *store.Shard) error {
	id := replica.ShardID(into.ID())
	var best pki.Member
	var end replica.LogEnd
	for m, r := range left {
		if r.Ends[id].Later(end) {
			best, end = m, r.Ends[id]
		}
	}
	if end.Index == 0 {
		return errNoCopy(id)
	}
	err := s.read(ctx, best, fmt.Sprintf("%s?shard=%d", snapshotPath, id), func(body io.Reader) error { return into.Restore(0, body) })
	if err != nil {
		return err
	}
	return s.read(ctx, best, fmt.Sprintf("%s?shard=%d&after=%d&through=%d", entriesPath, id, into.Applied(), end.Index), func(body io.Reader) error {
		for into.Applied() < end.Index {
			run, err := chain.ReadRun(body)
			if err == nil {
				err = applyRun(into, run, body)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Survivors) read(ctx context.Context, from pki.Member, path string, use func(io.Reader) error) error {
	ctx, watched, stop := watch(ctx)
	defer stop()
	response, err := s.client.At(from.AdminAddress()).Do(ctx, http.MethodGet, path, nil)
	if err == nil {
		err = errors.Join(use(watched(response.Body)), response.Body.Close())
	}
	if err != nil {
		return fmt.Errorf("read %s from %s: %w", path, from.Name, err)
	}
	return nil
}

var errRestarting = errors.New("it is starting again with its new identity")

// HandOver gives each survivor its identity in the cluster that succeeds theirs. It then waits to be founded, as with an empty folder.
func (s *Survivors) HandOver(ctx context.Context, next *pki.Authority, waiting func(pki.Member, error) error) error {
	for _, m := range s.Members {
		identity, err := next.Identity(m.Name)
		if err != nil {
			return err
		}
		err = cluster.RetryUntilAnswered(ctx, m, waiting, func() error {
			return cmp.Or(s.client.At(m.AdminAddress()).Call(ctx, http.MethodPost, succeedPath, identity, nil), errRestarting)
		})
		if !admin.OtherCluster(err) { // as it is once it has started again
			return err
		}
	}
	return nil
}
