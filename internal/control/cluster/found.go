package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/rpc"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

// The operator routes of a node that is not yet part of a cluster. Founding takes two steps, so that
// no node starts before all have the same Genesis. By GET, PreparePath says whether the node has one.
const (
	PreparePath = "/admin/v1/init/prepare"
	CommitPath  = "/admin/v1/init/commit"
)

// MaxGenesisBytes bounds a Genesis as JSON. Its settings become one Raft entry, and later travel in one message between nodes.
const MaxGenesisBytes = replica.MaxEntry - 1<<20

// commitPatience is how long a founding waits for a silent node once another has committed.
const commitPatience = 2 * time.Second

// ErrFormed refuses to form a cluster twice.
var ErrFormed = errors.New("this cluster has already been formed: a node with an empty disk rejoins by itself, and a new cluster needs a new folder")

// Genesis is a new cluster's first state.
type Genesis struct {
	Cluster pki.Charter    `json:"cluster"`
	View    placement.View `json:"view"`
	// Settings are its first settings. If they hold no token key, Found adds one.
	Settings map[string][]byte `json:"settings"`
	// Indexes, after a restore, say at which Raft entry each shard's data stands.
	Indexes map[replica.ShardID]uint64 `json:"indexes,omitempty"`
	// Floor, after a restore, is the highest revision in any shard, and so at least that of every delete.
	Floor uint64 `json:"floor,omitempty"`
}

// Prepared is a node's answer to a Genesis.
type Prepared struct {
	Format int `json:"format"`
}

// TooOld is said of a node that cannot take a backup's data.
const TooOld = "runs a release that is too old for this backup: start it with this one"

// NewGenesis spreads a new cluster's shards over its members.
func NewGenesis(authority *pki.Authority) (*Genesis, error) {
	if authority.Backup != "" {
		return nil, errors.New("these are the keys of an unfinished restore: run `grouplog restore` again")
	}
	return newGenesis(authority, Tuning{placement.DefaultCopies, placement.DefaultDeadAfter})
}

func newGenesis(authority *pki.Authority, defaults Tuning) (*Genesis, error) {
	view := placement.View{MaxCopies: defaults.MaxCopies, DeadAfter: defaults.DeadAfter}
	for _, m := range authority.Members {
		view.Nodes = append(view.Nodes, placement.Node{Member: m, State: placement.Active})
	}
	if err := (Tuning{authority.Copies, authority.DeadAfter}).apply(&view); err != nil {
		return nil, err
	}
	if err := view.CheckTieBreakers(); err != nil {
		return nil, err
	}
	if shards := authority.Cluster.Shards; shards < 1 || shards > placement.MaxShards {
		return nil, fmt.Errorf("a cluster has 1 to %d shards, not %d", placement.MaxShards, shards)
	}
	if copies := max(authority.Copies, 1); view.Copies() < copies {
		return nil, fmt.Errorf("%d storage nodes are too few for %d copies", placement.Count(view.Nodes, placement.Node.Leads), copies)
	}
	view.Placement = make([]placement.Replicas, int(placement.FirstRegionShard)+authority.Cluster.Shards)
	placement.PlaceAll(&view)
	return &Genesis{Cluster: authority.Cluster, View: view, Settings: map[string][]byte{}}, nil
}

// Found forms the cluster. It waits for every member to be running with an empty data folder, and
// meanwhile tells waiting which one it lacks.
func Found(ctx context.Context, authority *pki.Authority, genesis *Genesis, waiting func(pki.Member, error) error) error {
	if authority.Formed {
		return ErrFormed
	}
	client, err := admin.NewClient(authority.Profile())
	if err != nil {
		return err
	}
	if genesis.Settings[accessKey] == nil {
		genesis.Settings[accessKey], err = json.Marshal(accessSettings{Keys: []auth.Key{auth.NewKey()}})
		if err != nil {
			return err
		}
	}
	genesis.Settings[escrowKey] = orNewSecret(genesis.Settings[escrowKey])
	// The first round may take the operator an hour; the second catches a node that lost its disk meanwhile, and sets the format.
	needed := genesis.View.Format // by a backup's data
	for range 2 {
		format := Format
		for _, m := range authority.Members {
			var prepared Prepared
			prepare := func() error { return client.At(m.AdminAddress()).Call(ctx, "POST", PreparePath, genesis, &prepared) }
			if err := RetryUntilAnswered(ctx, m, waiting, prepare); err != nil {
				return err
			}
			if prepared.Format < needed {
				return fmt.Errorf("node %s %s", m.Name, TooOld)
			}
			format = min(format, prepared.Format)
		}
		genesis.View.Format = format
	}
	if err := noteFounding(authority, false); err != nil {
		return err
	}
	// One node is enough: the others commit when it dials them.
	err = RetryUntilAnswered(ctx, authority.Members[0], waiting, func() error { return client.Call(ctx, "POST", CommitPath, nil, nil) })
	// A refusal means that an earlier try got through, and its answer was lost.
	if err != nil && admin.Code(err) != wire.CodeImpossible {
		return err
	}
	// But it may die before it has dialled. A node that fails here has begun already, or is dialled when it returns.
	telling, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	rpc.Broadcast(telling, authority.Members, func(ctx context.Context, m pki.Member, none struct{}) (struct{}, error) {
		return none, client.At(m.AdminAddress()).Call(ctx, "POST", CommitPath, nil, nil)
	}, struct{}{})
	return noteFounding(authority, true)
}

// Serving suits Await: it waits until every shard has a leader.
func Serving(s *Status) string {
	if slices.ContainsFunc(s.Shards, func(s ShardStatus) bool { return s.Leader == "" }) {
		return Unsettled(s)
	}
	return ""
}

func noteFounding(authority *pki.Authority, formed bool) error {
	return authority.Update(func() error {
		authority.Formed = authority.Formed || formed
		authority.Committing = !authority.Formed
		return nil
	})
}

// ResolveFounding finds out whether a Found that was interrupted at its commit has formed the cluster, and if so saves that.
// It waits for the nodes as that does. Call it before changing an authority that has been loaded.
func ResolveFounding(ctx context.Context, authority *pki.Authority, waiting func(pki.Member, error) error) error {
	if !authority.Committing {
		return nil
	}
	client, err := ClientOf(authority)
	if err != nil {
		return err
	}
	ask := func(m pki.Member) (prepared bool, err error) {
		err = client.At(m.AdminAddress()).Call(ctx, "GET", PreparePath, nil, &prepared)
		return prepared, err
	}
	formed := func(m pki.Member) bool {
		_, err := ask(m)
		return admin.Code(err) == wire.CodeImpossible
	}
	var emptied error
	for _, m := range authority.Members {
		var prepared bool
		err := RetryUntilAnswered(ctx, m, waiting, func() (err error) {
			prepared, err = ask(m)
			// Any node's yes will do, so a cluster that serves is not kept waiting for one that is down.
			if err != nil && slices.ContainsFunc(authority.Members, formed) {
				return wire.Refuse(wire.CodeImpossible, "formed")
			}
			return err
		})
		switch {
		case admin.Code(err) == wire.CodeImpossible:
			return noteFounding(authority, true)
		case err != nil:
			return err
		case !prepared:
			// Forming it again could start another history under the same epoch.
			emptied = fmt.Errorf("the data folder of %s has been emptied, and this cluster may have been formed before that: start again with a new folder", m.Name)
		}
	}
	return emptied
}

// RetryUntilAnswered repeats a call to a founding node until the node accepts or refuses it, and tells waiting of each other failure.
func RetryUntilAnswered(ctx context.Context, m pki.Member, waiting func(pki.Member, error) error, call func() error) error {
	for {
		err := call()
		if err == nil {
			return nil
		}
		if !admin.Refused(err) {
			if stop := waiting(m, err); stop != nil {
				return stop
			}
			if loops.Sleep(ctx, retryEvery) {
				continue
			}
		}
		return fmt.Errorf("node %s: %w", m.Name, err)
	}
}

// Placement lists each shard's first replicas, for replica.Bootstrap.
func (g *Genesis) Placement() map[replica.ShardID][]peer.NodeID {
	holders := map[replica.ShardID][]peer.NodeID{}
	for shard, p := range g.View.Placement {
		holders[replica.ShardID(shard)] = p.Holders
	}
	return holders
}

// Save puts the genesis where Open finds it, as the mirror's first content.
func (g *Genesis) Save(dir string) error {
	view, err := json.Marshal(g.View)
	if err != nil {
		return err
	}
	first := table{Floor: g.Floor}
	first.write(change{Writes: g.Settings})
	first.write(change{Writes: map[string][]byte{viewKey: view}})
	if err := jsonfile.MakeDir(dir); err != nil {
		return err
	}
	return jsonfile.Replace(mirrorPath(dir), encode(first))
}

// proposeFounding puts the genesis into the meta shard's log, where later replicas will find it.
// Every founder tries, and the first wins.
func (c *Cluster) proposeFounding(ctx context.Context) error {
	genesis := c.List("")
	if genesis[accessKey] == nil {
		return nil
	}
	// The floor goes first, since the cluster serves as soon as it has settings.
	if floor := c.mirror.table.Floor; floor > 0 {
		if _, err := c.propose(ctx, change{Floor: floor}); err != nil {
			return err
		}
	}
	_, err := c.propose(ctx, change{ID: rand.Uint64(), Writes: genesis})
	return err
}
