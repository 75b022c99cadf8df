package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const foundingFormat = 1

// founding is how far this node has got in forming a cluster. It is on disk from when the node is prepared until it has
// a Raft log, since a founder that forgot it in a restart would count as a lost disk.
type founding struct {
	Genesis *cluster.Genesis `json:"genesis,omitempty"`
	// Committed means that every founder has the genesis.
	Committed bool `json:"committed,omitempty"`
}

func foundingPath(dir string) string { return filepath.Join(dir, "founding.json") }

func (f founding) save(dir string) error { return jsonfile.Write(foundingPath(dir), foundingFormat, f) }

func readFounding(dir string) (f founding, _ error) {
	if err := jsonfile.Read(foundingPath(dir), foundingFormat, &f); !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	return f, nil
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
	state, err := readFounding(n.Dir)
	if err != nil {
		return err
	}
	if !state.Committed {
		if _, err := n.FS.Stat(n.raftDir()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		state, err = n.awaitCommit(ctx, front, peers, state)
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
	err = replica.Bootstrap(n.FS, n.raftDir(), n.keyring.Identity().Node.ID, genesis.Placement(), genesis.Indexes)
	if err != nil && !errors.Is(err, replica.ErrBootstrapped) { // as it is after a crash just here
		return err
	}
	return founding{}.save(n.Dir)
}

// awaitCommit serves the founding routes until the operator commits the genesis, or a member dials.
func (n *Node) awaitCommit(ctx context.Context, front *front, peers net.Listener, state founding) (founding, error) {
	st, err := n.openStore(nil)
	if err != nil {
		return state, err
	}
	waiting, begin := context.WithCancel(ctx)
	defer begin()
	f := n.newFounder(n.Dir, n.keyring.Identity(), state, st, begin)
	routes := f.routes()
	const reason = "the data folder is empty: waiting for `grouplog init` or `restore`, or for a member of the cluster to call"
	routes.Handle("/", admin.Action(func(context.Context, any) error { return errors.New(reason) }))
	front.route(nil, admin.OnlyFor(n.keyring.Identity().Cluster.Name(), routes), func() cluster.Health { return cluster.Health{Faults: []string{reason}} })
	n.Logger.Info(reason)

	err = errors.Join(n.awaitPeer(waiting, begin, peers.(interruptible)), f.close())
	if err != nil || ctx.Err() != nil || f.state.Genesis == nil {
		return f.state, err
	}
	f.state.Committed = true
	return f.state, f.state.save(n.Dir)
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
