package cluster

import (
	"context"
	"log/slog"
	"maps"
	"reflect"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// AccessFile is the name of the file, in a node's data folder, that holds an AccessState.
const AccessFile = "access.json"

const accessFileFormat = 1

// AccessState is whom a node last knew the cluster to accept. A restore takes it from any disk that is left, so that
// nothing which was withdrawn after the backup comes back. Unlike the audit log it has no gaps and is never rotated.
type AccessState struct {
	Cluster pki.Charter `json:"cluster"`
	Index   uint64      `json:"index"` // of the meta shard
	Time    time.Time   `json:"time"`
	// Settings are the token keys, the identity provider, revocations, erase orders and erasures of records.
	Settings map[string][]byte `json:"settings"`
	// Generation is the latest that the node knew of, which every rotation of the CA or the operator credential raises.
	Generation int `json:"generation"`
	// KeysSum is the pki.Mark.Sum of that generation. Releases up to 0.3.0 wrote neither it, nor Node, nor Voters.
	KeysSum string      `json:"keys_sum,omitempty"`
	Node    peer.NodeID `json:"node,omitempty"`
	Voters  Voters      `json:"voters,omitzero"`
}

// Voters are the holders of the meta shard, a majority of which takes part in each change of access.
type Voters struct {
	placement.Replicas
	Nodes int `json:"nodes"` // in the whole cluster
}

// VotersIn returns a view's Voters.
func VotersIn(view *placement.View) Voters {
	if len(view.Placement) == 0 {
		return Voters{}
	}
	return Voters{view.Placement[placement.MetaShard], len(view.Nodes)}
}

// Position returns where the state stands in the cluster's history.
func (s *AccessState) Position() admin.Position {
	return admin.Position{Epoch: s.Cluster.Epoch, Index: s.Index}
}

// ReadAccessState reads a node's AccessFile.
func ReadAccessState(path string) (*AccessState, error) {
	state := new(AccessState)
	return state, jsonfile.Read(path, accessFileFormat, state)
}

func governsAccess(key string) bool {
	return key == accessKey || key == BackupKey || strings.HasPrefix(key, revokedPrefix) || strings.HasPrefix(key, erasePrefix) || strings.HasPrefix(key, holderPrefix) || isErasure(key)
}

func (u update) changesAccess() bool {
	for _, change := range u.Changes {
		for key := range change.Writes {
			if governsAccess(key) || key == trustKey {
				return true
			}
		}
	}
	return u.Whole != nil
}

// AccessState returns whom this node knows the cluster to accept.
func (c *Cluster) AccessState() AccessState {
	keys := c.config.Keyring.Trust().Mark()
	state := AccessState{Cluster: c.Charter(), Time: c.Now().UTC(), Generation: keys.Generation, KeysSum: keys.Sum, Node: c.Self().ID}
	state.Settings, state.Index = c.AllSettings()
	if view, err := ViewIn(state.Settings); err == nil { // the one that goes with the index
		state.Voters = VotersIn(&view)
	}
	maps.DeleteFunc(state.Settings, func(key string, _ []byte) bool { return !governsAccess(key) })
	return state
}

// saveAccess keeps the access file current. It is apart from follow, whose pulls must not wait for a disk.
func (c *Cluster) saveAccess(ctx context.Context) {
	var savedChanges uint64
	var savedKeys pki.Mark
	var savedVoters Voters
	for running := true; running; {
		changed := c.Changed()
		select {
		case <-ctx.Done():
			running = false
		case <-changed:
		case <-time.After(loops.OnGrid(2 * time.Second)): // for a new identity
		}
		changes, keys := c.accessChanges.Load(), c.config.Keyring.Trust().Mark()
		if changes == 0 || changes == savedChanges && keys == savedKeys && reflect.DeepEqual(VotersIn(c.View()), savedVoters) {
			continue
		}
		state := c.AccessState()
		if err := jsonfile.Write(c.config.AccessPath, accessFileFormat, state); err != nil {
			slog.Error("cannot save the keys and revocations for a restore", "error", err)
			continue
		}
		savedChanges, savedKeys, savedVoters = changes, keys, state.Voters
	}
}
