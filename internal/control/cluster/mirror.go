package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// mirror is this node's copy of the meta shard's table. It never goes back. Only follow writes it.
type mirror struct {
	mu      sync.RWMutex
	table   *table
	changed chan struct{}

	viewVersion uint64 // of the row that Cluster.view was read from
}

func mirrorPath(dir string) string { return filepath.Join(dir, "mirror") }

func (c *Cluster) follow(ctx context.Context) error {
	c.adoptView(&placement.View{})
	c.adoptAccess(ctx)
	timeout := pullTimeout
	return c.puller.run(ctx, pullSource{
		timeout: func(last error) time.Duration {
			// A large table on a slow link needs longer, which cannot hurt once tokens are refused anyway.
			if c.verifier.Current() {
				timeout = pullTimeout
			} else if errors.Is(last, context.DeadlineExceeded) && !c.host.Holds(placement.MetaShard) {
				timeout = min(timeout+time.Second, 30*time.Second)
			}
			return timeout
		},
		fetch: c.fetch,
		take: func(u update, began time.Time) (failed, fatal error) {
			if !u.Founded {
				return errors.Join(errors.New("the cluster is being founded"), c.proposeFounding(ctx)), nil
			}
			if err := c.absorb(ctx, u); err != nil {
				return nil, err
			}
			c.verifier.Confirm(began)
			return nil, nil
		},
	})
}

// fetch gets what the mirror lacks, as of a moment after the call.
func (c *Cluster) fetch(ctx context.Context) (update, error) {
	c.mirror.mu.RLock()
	since := c.mirror.table.Index
	c.mirror.mu.RUnlock()
	if c.host.Holds(placement.MetaShard) {
		return c.readReplica(ctx, since)
	}
	source, ok := c.metaSource()
	if !ok {
		return update{}, peer.ErrUnreachable
	}
	return call[update](ctx, c, source, methodPull, since)
}

// metaSource picks a connected node that is likely to hold the meta shard.
func (c *Cluster) metaSource() (peer.NodeID, bool) {
	candidates := slices.Clone(c.Holders(placement.MetaShard))
	if leader, ok := c.host.Leader(placement.MetaShard); ok {
		candidates = append(candidates, leader)
	} else if len(candidates) == 0 {
		candidates = slices.Collect(maps.Keys(c.config.Keyring.Identity().Seeds))
	}
	candidates = c.linked(candidates)
	if len(candidates) == 0 {
		return 0, false
	}
	return candidates[rand.N(len(candidates))], true
}

func (c *Cluster) readReplica(ctx context.Context, since uint64) (update, error) {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	if err := c.host.Barrier(ctx, placement.MetaShard); err != nil {
		return update{}, err
	}
	u := c.machine.since(since)
	if u.Index < since {
		return update{}, fmt.Errorf("the meta replica is at %d, behind the mirror at %d", u.Index, since)
	}
	return u, nil
}

// absorb puts an update into the mirror, and acts on it. An error stops the node.
func (c *Cluster) absorb(ctx context.Context, u update) error {
	m := &c.mirror
	// Pulls overlap, so another may have brought some or all of this.
	if u.Index < m.table.Index {
		return nil
	}
	u.Changes = slices.DeleteFunc(u.Changes, func(ch change) bool { return ch.Index <= m.table.Index })
	m.mu.Lock()
	if u.Whole != nil {
		m.table = u.Whole
	}
	for _, change := range u.Changes {
		m.table.write(change)
	}
	m.table.Index, m.table.Floor = u.Index, u.Floor
	m.mu.Unlock()
	if u.Whole == nil && len(u.Changes) == 0 {
		return nil
	}

	c.forgetProof()
	if m.table.Rows[viewKey].Version != m.viewVersion {
		old := c.View()
		if err := c.loadView(); err != nil {
			return err
		}
		c.adoptView(old)
		// Only the view is saved: after a restart it says whom to dial, and they supply the rest.
		saved := table{Rows: map[string]row{viewKey: m.table.Rows[viewKey]}}
		if err := jsonfile.Replace(mirrorPath(c.config.Dir), encode(saved)); err != nil {
			return err
		}
	}
	if u.changesAccess() {
		c.adoptAccess(ctx)
		c.accessChanges.Add(1)
	}
	m.mu.Lock()
	close(m.changed)
	m.changed = make(chan struct{})
	m.mu.Unlock()
	return c.checkOwnRole()
}

func (c *Cluster) loadView() error {
	view := new(placement.View)
	if r, ok := c.mirror.table.Rows[viewKey]; ok {
		if err := json.Unmarshal(r.Value, view); err != nil {
			return fmt.Errorf("read the cluster's nodes and placement: %w", err)
		}
		if view.Format > Format {
			return fmt.Errorf("the cluster has format %d, and this release knows format %d: start the node with the later release", view.Format, Format)
		}
		c.mirror.viewVersion = r.Version
	}
	c.usual.Store(new(sync.OnceValues(func() (usual, successors []peer.NodeID) {
		usual = placement.UsualLeaders(view)
		return usual, placement.Successors(view, usual)
	})))
	c.view.Store(view)
	return nil
}

// adoptView keeps a connection to each node in the view, and to no other.
func (c *Cluster) adoptView(old *placement.View) {
	view := c.View()
	for id := range c.config.Keyring.Identity().Seeds {
		if id != c.self && len(view.Nodes) == 0 {
			c.transport.Connect(id)
		}
	}
	for _, n := range view.Nodes {
		if c.lacksFormat(n.ID, peerFormat(view)) {
			c.transport.Forget(n.ID) // it connected just before the upgrade, and is refused when it dials again
		}
		if n.ID != c.self {
			c.transport.Connect(n.ID)
		}
		if was, _ := old.Node(n.ID); len(old.Nodes) > 0 && was.State != n.State {
			slog.Info("a node changed state", "name", n.Name, "state", n.State)
		}
	}
	if view.Format == Format && len(old.Nodes) > 0 && old.Format < Format {
		slog.Info("the upgrade is complete", "format", view.Format)
	}
	for _, id := range view.Removed {
		c.transport.Forget(id)
	}
}
