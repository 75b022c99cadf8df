package cluster

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

// A restore must stop the old cluster, and a rehearsal must not. Only the operator knows which it is, and may say so with an Intent.
// That is demanded unless the old nodes are seen to be down. Then it takes the word of both sides: the restored cluster gives its proof
// only once it has let the tablets in and gone on with the backups, and the old one heeds that only if it was out of service when
// the restore was made. See journal/takeover.md.

const (
	takeoverKey  = OwnPrefix + "takeover"
	methodWasOut = "cluster.was-out"
)

// Intent is what a restore is for, if the operator has said.
type Intent string

const (
	// Rehearse stops no old node, and is final.
	Rehearse Intent = "rehearse"
	// Replace stops each, whether or not it was in service.
	Replace Intent = "replace"
)

// Restoration is what a restored cluster knows of the one before it.
type Restoration struct {
	Intent Intent `json:"intent,omitempty"`
	// OldNodes are their addresses for operators.
	OldNodes []string `json:"old_nodes"`
	// Undated is set if the epoch is not a time at which the old nodes had to be stopped, so that they cannot go by it.
	Undated bool `json:"undated,omitempty"`
	// Outlived is set if they have been seen with a quorum, or have been out of reach, since their revocations were read.
	Outlived bool `json:"outlived,omitempty"`
}

// takeoverSetting has the proofs under the operator credential of the restore, since the old nodes know no later one.
type takeoverSetting struct {
	Restoration
	Restored uint64 `json:"restored"`
	Replaced uint64 `json:"replaced"`
}

type takeover struct {
	proof  atomic.Pointer[func() uint64] // worked out when first needed after a change of settings
	rivals chan uint64                   // epochs that have taken over
	askOut func(context.Context, uint64) (map[string]bool, []string)
}

// TakeOver gives a restored cluster the proofs that can stop the old one.
func (g *Genesis) TakeOver(authority *pki.Authority, r Restoration) {
	g.Settings[takeoverKey], _ = json.Marshal(takeoverSetting{r, authority.RestoreProof(), authority.ReplaceProof()}) // it always encodes
}

// takeoverSetting is nil unless the cluster was restored.
func (c *Cluster) takeoverSetting() *takeoverSetting {
	value, _ := c.Get(takeoverKey)
	return decodeTakeover(value)
}

func decodeTakeover(value []byte) (setting *takeoverSetting) {
	if json.Unmarshal(value, &setting) != nil {
		return nil
	}
	return setting
}

// IsRehearsal reports whether the operator has said so.
func (c *Cluster) IsRehearsal() bool {
	setting := c.takeoverSetting()
	return setting != nil && setting.Intent == Rehearse
}

// InheritedRestoration returns what a cluster with these settings passes on to its survivors, or nil if it was not restored.
func InheritedRestoration(settings map[string][]byte) *Restoration {
	switch setting := decodeTakeover(settings[takeoverKey]); {
	case setting == nil:
		return nil
	case setting.Intent == Replace || setting.Intent == "" && !setting.Outlived && settings[holdKey] == nil: // a release has settled that
		return &Restoration{Intent: Replace}
	default:
		setting.Undated = true
		return &setting.Restoration
	}
}

func (c *Cluster) setIntent(ctx context.Context, intent Intent) error {
	return UpdateJSON(ctx, c, takeoverKey, func(setting *takeoverSetting) error {
		switch {
		case intent != Rehearse && intent != Replace:
			return wire.Refuse(wire.CodeMalformed, "the intent must be %q or %q", Rehearse, Replace)
		case setting.Replaced == 0:
			return wire.Refuse(wire.CodeImpossible, "only a cluster that this release has restored can be a rehearsal or a replacement")
		case intent == Replace && setting.Intent == Rehearse:
			return wire.Refuse(wire.CodeImpossible, "a rehearsal lacks the real cluster's later writes and revocations, and cannot replace it: restore again")
		case intent == Rehearse && c.restoreProof() != 0:
			return wire.Refuse(wire.CodeImpossible, "this cluster has already taken over: stop it, and start the real nodes with --ignore-epoch %d", c.Charter().Epoch)
		}
		setting.Intent = intent
		return nil
	})
}

// Proof returns what shows earlier epochs that this one has taken their place, or 0 if it has not.
func (c *Cluster) Proof() uint64 {
	return (*c.takeover.proof.Load())()
}

func (c *Cluster) forgetProof() { c.takeover.proof.Store(new(sync.OnceValue(c.currentProof))) }

func (c *Cluster) currentProof() uint64 {
	proof, succession := c.restoreProof(), c.Identity().Succession
	// Tablets carry one proof. That of Replace stops the survivors' lost nodes too, and those from before their restore.
	if succession.First != 0 && (proof == 0 || proof != c.takeoverSetting().Replaced) {
		return succession.Proof
	}
	return proof
}

func (c *Cluster) restoreProof() uint64 {
	setting := c.takeoverSetting()
	if setting == nil || setting.Intent == Rehearse || c.TabletsHeld() {
		return 0
	}
	switch backups := c.backupStatus(); {
	case setting.Intent == Replace: // the backups cannot go on while the old cluster still adds to them
		return setting.Replaced
	case backups != nil && backups.Paused:
		return 0
	case setting.Undated && !setting.Outlived:
		return setting.Replaced
	}
	return setting.Restored
}

// HearOfEpoch stops this cluster if a number holds another's Proof. It reports whether this node expects that.
func (c *Cluster) HearOfEpoch(epoch, number uint64) bool {
	switch id := c.Identity(); {
	case id.IsSucceededBy(epoch, number):
		c.End(epoch)
		return true
	case epoch <= c.config.IgnoredEpoch:
	case id.IsReplacedBy(epoch, number):
		c.end(Ended{By: epoch, Restored: true})
		return true
	case id.IsRestoredAs(epoch, number):
		c.takeover.consider(epoch)
		return c.yieldsTo(epoch)
	}
	return false
}

func (t *takeover) consider(epoch uint64) {
	select {
	case t.rivals <- epoch:
	default:
	}
}

// yieldsTo is for an epoch that is the time of its restore.
func (c *Cluster) yieldsTo(epoch uint64) bool {
	return epoch > c.config.IgnoredEpoch && c.service.wasOut(time.UnixMilli(int64(epoch)))
}

func (c *Cluster) serveTakeover() {
	c.takeover.askOut = QuickBroadcast(c, methodWasOut, func(_ context.Context, epoch uint64) (bool, error) { return c.yieldsTo(epoch), nil })
}

func (c *Cluster) yieldToRestores(ctx context.Context) {
	for live := true; live; live = loops.Sleep(ctx, time.Second) {
		select {
		case <-ctx.Done():
		case epoch := <-c.takeover.rivals:
			out, silent := c.takeover.askOut(ctx, epoch)
			view := c.View()
			most := func(nodes []peer.NodeID) bool {
				return 2*placement.Count(nodes, func(id peer.NodeID) bool { return out[view.Name(id)] }) > len(nodes)
			}
			// Most of the meta shard's nodes are enough to serve some shards. Most of all can tell if those are new.
			if most(view.Holders(placement.MetaShard)) || most(view.StorageNodes()) {
				c.end(Ended{By: epoch, Restored: true})
			} else if len(silent) > 0 && c.yieldsTo(epoch) { // no further tablet may come
				c.takeover.consider(epoch)
			}
		}
	}
}
