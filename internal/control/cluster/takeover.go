package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"sync"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// A restore must stop the old cluster, and a rehearsal must not. They have the same commands and files, and a cluster that runs can look
// like one that is down. So only the operator knows which it is, and no tablet is let in before that has been said. See journal/takeover.md.

const takeoverKey = OwnPrefix + "takeover"

// Intent is what a restore is for, if the operator has said.
type Intent string

const (
	// Rehearse stops no old node, and is final.
	Rehearse Intent = "rehearse"
	// Replace stops each old node that hears of it.
	Replace Intent = "replace"
)

// Restoration is what a restored cluster knows of the one before it.
type Restoration struct {
	Intent Intent `json:"intent,omitempty"`
	// OldNodes are their addresses for operators.
	OldNodes []string `json:"old_nodes"`
	// Outlived is set if they have been seen with a quorum, or have been out of reach, since their revocations were read.
	Outlived bool `json:"outlived,omitempty"`
	// RanOn is set in the first of those cases.
	RanOn bool `json:"ran_on,omitempty"`
}

// takeoverSetting has the proof under the operator credential of the restore, since the old nodes know no later one.
type takeoverSetting struct {
	Restoration
	Replaced uint64 `json:"replaced"`
}

// TakeOver gives a restored cluster the proof that can stop the old one.
func (g *Genesis) TakeOver(authority *pki.Authority, r Restoration) {
	g.Settings[takeoverKey], _ = json.Marshal(takeoverSetting{r, authority.ReplaceProof()}) // it always encodes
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
	case setting.Intent != Rehearse && settings[holdKey] == nil: // a release has settled that
		return &Restoration{Intent: Replace}
	default:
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
	return (*c.proof.Load())()
}

func (c *Cluster) forgetProof() { c.proof.Store(new(sync.OnceValue(c.currentProof))) }

func (c *Cluster) currentProof() uint64 {
	// Tablets carry one proof. That of a restore stops the survivors' lost nodes too, and those from before their restore.
	return cmp.Or(c.restoreProof(), c.Identity().Succession.Proof)
}

func (c *Cluster) restoreProof() uint64 {
	setting := c.takeoverSetting()
	if setting == nil || setting.Intent == Rehearse || c.TabletsHeld() {
		return 0
	}
	return setting.Replaced
}

// HearOfEpoch stops this cluster if a number holds another's Proof. It reports whether it does.
func (c *Cluster) HearOfEpoch(epoch, number uint64) bool {
	switch id := c.Identity(); {
	case id.IsSucceededBy(epoch, number):
		c.End(epoch)
		return true
	case epoch <= c.config.IgnoredEpoch:
	case id.IsReplacedBy(epoch, number):
		c.end(Ended{By: epoch, Restored: true})
		return true
	}
	return false
}
