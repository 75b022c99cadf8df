package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

// statusPatience is how long a node without a quorum may take to give its status.
const statusPatience = 10 * time.Second

// Survivors is the command's way to the running nodes that are left of a cluster without a quorum.
type Survivors struct {
	Former  *pki.Authority
	Members []pki.Member
	client  *admin.Client
	ends    map[pki.Member]logEnds // set by Isolate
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

// Has reports whether a node is one of them.
func (s *Survivors) Has(node pki.Member) bool {
	return slices.ContainsFunc(s.Members, func(m pki.Member) bool { return m.ID == node.ID })
}

// ask makes one call to each of some nodes at once.
func ask[Out any](ctx context.Context, client *admin.Client, nodes []pki.Member, method, path string, patience time.Duration) (map[pki.Member]Out, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers, failures := rpc.Broadcast(ctx, nodes, func(ctx context.Context, m pki.Member, _ struct{}) (out Out, err error) {
		err = client.At(m.AdminAddress()).Call(ctx, method, path, nil, &out)
		return out, err
	}, struct{}{})
	for m, err := range failures {
		return answers, fmt.Errorf("node %s: %w", m.Name, err)
	}
	return answers, nil
}

func askStatus(ctx context.Context, client *admin.Client, nodes []pki.Member) (map[pki.Member]cluster.Status, error) {
	return ask[cluster.Status](ctx, client, nodes, http.MethodGet, "/admin/v1/status", statusPatience)
}

// Runs reports whether any node answers as a member of this authority's cluster.
func Runs(ctx context.Context, authority *pki.Authority) (bool, error) {
	client, err := cluster.ClientOf(authority)
	if err != nil {
		return false, err
	}
	client.Signature, err = authority.Sign(textToSign(authority.Cluster))
	if err != nil {
		return false, err
	}
	answering, _ := askStatus(ctx, client, authority.Members) // the others are down, or in another cluster
	return len(answering) > 0, ctx.Err()
}

// check refuses unless these nodes are all that is left, and cannot go on as they are. It changes nothing on them.
func (s *Survivors) check(ctx context.Context) error {
	seen, err := askStatus(ctx, s.client, s.Members)
	if admin.OtherCluster(err) {
		return fmt.Errorf("%s is not the folder of the cluster that those nodes are in now: name that one first with --old-dir", s.Former.Dir())
	} else if err != nil {
		return fmt.Errorf("every survivor must be running, with its data: %w", err)
	}
	stillUp := func(name string) error {
		return fmt.Errorf("%s is still running: name it as a survivor too, or stop it for good", name)
	}
	answering, _ := askStatus(ctx, s.client, slices.DeleteFunc(slices.Clone(s.Former.Members), s.Has)) // none should
	for m := range answering {
		return stillUp(m.Name)
	}
	var outdated []string
	for i, m := range s.Members {
		for _, n := range seen[m].Nodes {
			if n.ID == m.ID && strings.HasPrefix(n.Version, "0.5.") { // it would apply mended records' edits twice
				outdated = append(outdated, n.Name)
			}
			if n.Up && !s.Has(n.Member) {
				return stillUp(n.Name)
			}
			if n.Generation > s.Former.Generation {
				return fmt.Errorf("%s has later keys than %s: name the cluster's latest folder first with --old-dir", n.Name, s.Former.Dir())
			}
			if n.ID == m.ID && n.Relay { // the folder does not know of `serve --relay`
				s.Members[i].Relay = true
			}
		}
		if !slices.ContainsFunc(seen[m].Shards, func(shard cluster.ShardStatus) bool { return shard.SpareFailures < 0 }) {
			return errors.New("every shard has a quorum, so nothing need be lost: take the other nodes out with `grouplog node remove`")
		}
	}
	if outdated != nil {
		return fmt.Errorf("release 0.5.0 would misread what this one recovers: upgrade %s by restarting each with this program", strings.Join(outdated, " and "))
	}
	if !slices.ContainsFunc(s.Members, func(m pki.Member) bool { return !m.Relay && !m.TieBreaker }) {
		return errors.New("a cluster needs a storage node, and only tie-breakers or relays are left: restore a backup instead")
	}
	return nil
}

// Isolate cuts the survivors off from tablets and from each other, unless the cluster has a better way on.
func (s *Survivors) Isolate(ctx context.Context) (err error) {
	if err := s.check(ctx); err != nil {
		return err
	}
	s.ends, err = ask[logEnds](ctx, s.client, s.Members, http.MethodPost, isolatePath, silence)
	return err
}

// Isolated reports whether Isolate has cut any off.
func (s *Survivors) Isolated() bool { return len(s.ends) > 0 }

// furthest returns the survivor whose log of a shard goes furthest.
func (s *Survivors) furthest(shard replica.ShardID) (best pki.Member, end replica.LogEnd) {
	for i := range s.Members {
		m := s.Members[(i+int(shard))%len(s.Members)] // so that they share the work
		if own := s.ends[m][shard]; own.Later(end) {
			best, end = m, own
		}
	}
	return best, end
}

// fetch copies the most that they have of a shard. That includes entries which they do not know to be committed, since the lost nodes
// may have acknowledged those.
func (s *Survivors) fetch(ctx context.Context, shard replica.ShardID, into replica.StateMachine) error {
	from, end := s.furthest(shard)
	if end.Index == 0 {
		return fmt.Errorf("no survivor has a copy of shard %d: restore a backup instead", shard)
	}
	err := s.read(ctx, from, fmt.Sprintf("%s?shard=%d", snapshotPath, shard), func(body io.Reader) error {
		var index uint64
		if err := binary.Read(body, binary.BigEndian, &index); err != nil {
			return err
		}
		return into.Restore(index, body)
	})
	if err != nil {
		return err
	}
	return s.read(ctx, from, fmt.Sprintf("%s?shard=%d&after=%d&through=%d", entriesPath, shard, into.Applied(), end.Index), func(body io.Reader) error {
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

// Offer gives each survivor its identity in the cluster that is to succeed theirs. It then waits to be founded, as an empty node does.
func (s *Survivors) Offer(ctx context.Context, next *pki.Authority, waiting func(pki.Member, error) error) error {
	for _, m := range s.Members {
		identity, err := next.Identity(m.Name)
		if err != nil {
			return err
		}
		err = cluster.RetryUntilAnswered(ctx, m, waiting, func() error {
			return s.client.At(m.AdminAddress()).Call(ctx, http.MethodPost, offerPath, offer{identity, s.ends[m]}, nil)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
