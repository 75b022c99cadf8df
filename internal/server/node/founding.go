package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup"
)

const foundingFormat = 1

// founding is how far this node has got in forming a cluster. It is on disk from when the node is prepared until it has
// a Raft log, since a founder that forgot it in a restart would count as a lost disk.
type founding struct {
	Genesis *cluster.Genesis `json:"genesis,omitempty"`
	// Committed means that every founder has the genesis.
	Committed bool `json:"committed,omitempty"`
}

func (n *Node) foundingPath() string { return filepath.Join(n.Dir, "founding.json") }

func (n *Node) saveFounding(f founding) error {
	return jsonfile.Write(n.foundingPath(), foundingFormat, f)
}

var (
	errFormed       = wire.Refuse(wire.CodeImpossible, "it is already part of a formed cluster")
	errInTransition = errors.New("this node is starting or stopping")
)

// awaitCluster returns at once if the node has a Raft log. One with an empty disk cannot know by itself
// whether its cluster is new or has a history, so it waits: `grouplog init` hands it a genesis, or a
// member dials it, and it joins with nothing.
func (n *Node) awaitCluster(ctx context.Context, front *front, peers net.Listener) error {
	n.Operator.Handle("/admin/v1/init/", admin.Action(func(context.Context, any) error { return errFormed }))
	var state founding
	if err := jsonfile.Read(n.foundingPath(), foundingFormat, &state); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !state.Committed {
		if _, err := n.FS.Stat(n.raftDir()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		err := n.awaitCommit(ctx, front, peers, &state)
		if err != nil || ctx.Err() != nil {
			return err
		}
	}
	genesis := state.Genesis
	if genesis == nil {
		n.Logger.Info("joining the cluster with an empty disk")
		return nil
	}
	n.Logger.Info("founding the cluster")
	if err := genesis.Save(n.clusterDir()); err != nil {
		return err
	}
	err := replica.Bootstrap(n.FS, n.raftDir(), n.keyring.Identity().Node.ID, genesis.Placement(), genesis.Indexes)
	if err != nil && !errors.Is(err, replica.ErrBootstrapped) { // as it is after a crash just here
		return err
	}
	return n.saveFounding(founding{})
}

// awaitCommit serves the founding routes until the operator commits the genesis, or a member dials.
func (n *Node) awaitCommit(ctx context.Context, front *front, peers net.Listener, state *founding) (err error) {
	st, err := n.openStore()
	if err != nil {
		return err
	}
	waiting, begin := context.WithCancel(ctx)
	loader := backup.NewLoader(waiting, st, n.keyring.Identity().Cluster.Epoch)
	defer func() {
		begin()
		err = errors.Join(err, loader.Close())
	}()
	var mu sync.Mutex // guards state while waiting
	update := func(next founding) error {
		err := n.saveFounding(next)
		if err == nil {
			*state = next
		}
		return err
	}
	routes := http.NewServeMux()
	routes.Handle(backup.LoadPath, loader)
	routes.Handle("POST "+cluster.PreparePath, admin.JSONUpTo(cluster.MaxGenesisBytes, func(_ context.Context, offered *cluster.Genesis) (none cluster.Prepared, _ error) {
		mu.Lock()
		defer mu.Unlock()
		if waiting.Err() != nil {
			return none, errFormed
		}
		if err := n.checkGenesis(offered, loader); err != nil {
			return none, err
		}
		return cluster.Prepared{Format: cluster.Format}, update(founding{Genesis: offered})
	}))
	routes.Handle("GET "+cluster.PreparePath, admin.JSON(func(context.Context, struct{}) (prepared bool, _ error) {
		mu.Lock()
		defer mu.Unlock()
		if waiting.Err() != nil {
			return false, errInTransition
		}
		return state.Genesis != nil, nil
	}))
	routes.Handle("POST "+cluster.CommitPath, admin.Action(func(context.Context, struct{}) error {
		mu.Lock()
		defer mu.Unlock()
		if state.Genesis == nil {
			return errors.New("this node's data folder has been emptied since it was prepared")
		}
		if waiting.Err() != nil {
			return errInTransition
		}
		if err := update(founding{state.Genesis, true}); err != nil {
			return err
		}
		begin()
		return nil
	}))
	const reason = "the data folder is empty: waiting for `grouplog init` or `restore`, or for a member of the cluster to call"
	routes.Handle("/", admin.Action(func(context.Context, any) error { return errors.New(reason) }))
	front.route(nil, admin.OnlyFor(n.keyring.Identity().Cluster.Name(), routes), func() cluster.Health { return cluster.Health{Faults: []string{reason}} })
	n.Logger.Info(reason)

	err = n.awaitPeer(waiting, begin, peers.(interruptible))
	if err != nil || ctx.Err() != nil {
		return err
	}
	mu.Lock()
	defer mu.Unlock()
	if state.Genesis == nil {
		return nil
	}
	return update(founding{state.Genesis, true})
}

func (n *Node) checkGenesis(genesis *cluster.Genesis, loader *backup.Loader) error {
	id := n.keyring.Identity()
	if genesis == nil || genesis.Cluster != id.Cluster || !slices.ContainsFunc(genesis.View.Nodes, func(m placement.Node) bool { return m.Member == id.Node }) ||
		len(genesis.View.Placement) != int(placement.FirstRegionShard)+id.Cluster.Shards {
		return wire.Refuse(wire.CodeMalformed, "its identity file is not from this run of init or restore")
	}
	if n.Relay && !id.Node.Relay {
		return wire.Refuse(wire.CodeImpossible, "it runs with --relay, but init lists it as a storage node")
	}
	for shard, holders := range genesis.Placement() {
		if shard != placement.MetaShard && slices.Contains(holders, id.Node.ID) {
			if err := loader.Holds(shard, genesis.Indexes[shard]); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitPeer calls found when a member of the cluster connects, and returns once ctx has ended. Only
// members of a formed cluster dial. They are hung up on, and dial again.
func (n *Node) awaitPeer(ctx context.Context, found func(), listener interruptible) error {
	var greetings sync.WaitGroup
	greetings.Go(func() {
		<-ctx.Done()
		_ = listener.SetDeadline(clock.Now()) // fails only if the listener is closed, which also ends Accept
	})
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(time.Millisecond)
			continue
		}
		greetings.Go(func() {
			defer func() { _ = conn.Close() }()
			ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			if tls.Server(conn, n.keyring.PeerTLS()).HandshakeContext(ctx) == nil {
				found()
			}
		})
	}
	greetings.Wait()
	return listener.SetDeadline(time.Time{})
}
