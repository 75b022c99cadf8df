package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// founder serves the routes by which the operator's command forms a cluster, and keeps what it is sent in a folder.
type founder struct {
	dir       string
	identity  *pki.Identity
	relay     bool
	loader    *backup.Loader
	prepared  *atomic.Uint64 // the Node's
	committed func()
	// waiting ends at the commit, or when the founder is closed.
	waiting context.Context
	stop    context.CancelFunc

	mu    sync.Mutex // guards state until then
	state founding
}

func (n *Node) newFounder(dir string, identity *pki.Identity, state founding, into *store.Store, committed func()) *founder {
	f := &founder{dir: dir, identity: identity, relay: n.Relay, prepared: n.prepared, state: state, committed: committed}
	f.waiting, f.stop = context.WithCancel(context.Background())
	f.loader = backup.NewLoader(f.waiting, into, identity.Cluster.Epoch)
	return f
}

// close closes the store. The state no longer changes afterwards.
func (f *founder) close() error {
	f.mu.Lock()
	f.stop()
	f.mu.Unlock()
	return f.loader.Close()
}

func (f *founder) routes() *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle(backup.LoadPath, f.loader)
	routes.Handle("POST "+cluster.PreparePath, admin.JSONUpTo(cluster.MaxGenesisBytes, f.prepare))
	routes.Handle("GET "+cluster.PreparePath, admin.JSON(f.isPrepared))
	routes.Handle("POST "+cluster.CommitPath, admin.Action(f.commit))
	return routes
}

func (f *founder) updateLocked(next founding) error {
	err := next.save(f.dir)
	if err == nil {
		f.state = next
	}
	return err
}

func (f *founder) prepare(_ context.Context, offered *cluster.Genesis) (none cluster.Prepared, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting.Err() != nil {
		return none, errFormed
	}
	if err := f.check(offered); err != nil {
		return none, err
	}
	f.prepared.Store(offered.Cluster.Epoch)
	return cluster.Prepared{Format: cluster.Format}, f.updateLocked(founding{Genesis: offered})
}

func (f *founder) isPrepared(context.Context, struct{}) (bool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting.Err() != nil {
		return false, errInTransition
	}
	return f.state.Genesis != nil, nil
}

func (f *founder) commit(context.Context, struct{}) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.state.Genesis == nil {
		return errors.New("this node's data folder has been emptied since it was prepared")
	}
	if f.waiting.Err() != nil {
		return errInTransition
	}
	if err := f.updateLocked(founding{f.state.Genesis, true}); err != nil {
		return err
	}
	f.stop()
	f.committed()
	return nil
}

func (f *founder) check(genesis *cluster.Genesis) error {
	id := f.identity
	if genesis == nil || genesis.Cluster != id.Cluster || !slices.ContainsFunc(genesis.View.Nodes, func(m placement.Node) bool { return m.Member == id.Node }) ||
		len(genesis.View.Placement) != int(placement.FirstRegionShard)+id.Cluster.Shards {
		return wire.Refuse(wire.CodeMalformed, "its identity file is not from this run of init or restore")
	}
	if f.relay && !id.Node.Relay {
		return wire.Refuse(wire.CodeImpossible, "it runs with --relay, but init lists it as a storage node")
	}
	for shard, holders := range genesis.Placement() {
		if shard != placement.MetaShard && slices.Contains(holders, id.Node.ID) {
			if err := f.loader.Holds(shard, genesis.Indexes[shard]); err != nil {
				return err
			}
		}
	}
	return nil
}
