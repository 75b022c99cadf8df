package cluster

import (
	"context"
	"strconv"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// A tablet offers its mistakes again after the restore that was to undo them. So the operator can name devices or users whose
// calls from before an epoch go to the office's list. The key ends in the folded name, and its value is that epoch.
const reviewPrefix = OwnPrefix + "review/"

// ReviewBefore returns that epoch for a grant, or 0.
func (c *Cluster) ReviewBefore(grant *auth.Grant) (epoch uint64) {
	if c.Charter().Epoch == 1 {
		return 0
	}
	for _, name := range grant.Names() {
		if value, named := c.Get(reviewPrefix + auth.Fold(name)); named {
			own, _ := strconv.ParseUint(string(value), 10, 64) // only review writes it
			epoch = max(epoch, own)
		}
	}
	return epoch
}

// review adds names. Without any, it ends all reviews.
func (c *Cluster) review(ctx context.Context, names []string) error {
	if err := checkNames(names); err != nil {
		return err
	}
	return c.transact(ctx, func() (map[string][]byte, error) {
		writes := map[string][]byte{}
		if len(names) == 0 {
			for key := range c.List(reviewPrefix) {
				writes[key] = nil
			}
		} else if !c.TabletsHeld() {
			return nil, wire.Refuse(wire.CodeImpossible, "tablets are not being held off, so their edits may have applied already: restore again, and name them before the release")
		}
		for _, name := range names {
			writes[reviewPrefix+auth.Fold(name)] = strconv.AppendUint(nil, c.Charter().Epoch, 10)
		}
		return writes, nil
	})
}
