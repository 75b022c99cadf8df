package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// After a restore, tablets offer their recent edits again. Those that change a record which the office wrote after the
// backup would be rejected, or overwritten when the office sends it again. A hold makes them wait for the office.
const holdKey = OwnPrefix + "hold"

// heldRetryMS is how long a tablet that is held stays away.
const heldRetryMS = 15_000

type hold struct {
	Admitted []string `json:"admitted"` // devices, such as an importer's, that may sync all the same
}

// HoldTablets has the cluster refuse syncs from its first moment, but for those of these devices.
func (g *Genesis) HoldTablets(admitted ...string) {
	g.Settings[holdKey], _ = json.Marshal(hold{admitted}) // strings always encode
}

// TabletsHeld reports whether the cluster is holding tablets off.
func (c *Cluster) TabletsHeld() bool {
	_, held := c.Get(holdKey)
	return held
}

// TabletsHeldIn is TabletsHeld for a cluster with these settings.
func TabletsHeldIn(settings map[string][]byte) bool { return settings[holdKey] != nil }

// CheckHold returns a retryable refusal if a sync with this grant has to wait for the office, or for erasures.
func (c *Cluster) CheckHold(grant *auth.Grant) error {
	value, held := c.Get(holdKey)
	if !held {
		return c.CheckErased()
	}
	var h hold
	if err := json.Unmarshal(value, &h); err != nil || slices.Contains(h.Admitted, grant.Device) {
		return cmp.Or(err, c.CheckErased())
	}
	refusal := wire.Refuse(wire.CodeUnavailable, "the cluster has been restored, and holds tablets off until the office has sent its writes again")
	refusal.RetryAfterMS = heldRetryMS
	return refusal
}

func (c *Cluster) admitThroughHold(ctx context.Context, devices []string) error {
	return UpdateJSON(ctx, c, holdKey, func(h *hold) error {
		if !c.TabletsHeld() {
			return wire.Refuse(wire.CodeImpossible, "tablets are not being held off")
		}
		h.Admitted = slices.Compact(slices.Sorted(slices.Values(append(h.Admitted, devices...))))
		return nil
	})
}

const releasePath = "/admin/v1/tablets/release"

type release struct {
	Intent Intent `json:"intent,omitempty"`
	// Outlived and RanOn only set those of the Restoration, and release nothing.
	Outlived bool `json:"outlived,omitempty"`
	RanOn    bool `json:"ran_on,omitempty"`
}

// ReleaseTablets ends the hold, unless the old cluster still runs. An intent replaces that of the restore.
// Unless it is nil, lastCheck is called with the restored cluster's epoch, and may forbid that too. So does an old cluster that has run on.
func ReleaseTablets(ctx context.Context, client *admin.Client, intent Intent, lastCheck func(epoch uint64) error) error {
	status, err := ReadStatus(ctx, client)
	if err != nil {
		return err
	}
	r := status.Restoration
	if r.Intent != Rehearse {
		r.Intent = cmp.Or(intent, r.Intent)
	}
	if err := r.CheckOldNodes(ctx, client, status.Cluster); err != nil {
		return errors.Join(err, client.Call(ctx, http.MethodPost, releasePath, release{Outlived: true, RanOn: !errors.Is(err, ErrOutOfReach)}, nil))
	}
	if status.TabletsHeld && r.Intent != Rehearse && lastCheck != nil {
		if err := lastCheck(status.Cluster.Epoch); err != nil {
			return err
		}
		if r.RanOn {
			return errors.New("the old cluster ran on after this restore, so its later writes and revocations may be missing: " +
				"restore again, repeat those here and pass --replace --accept-outdated-access, or pass --rehearsal")
		}
	}
	return client.Call(ctx, http.MethodPost, releasePath, release{Intent: intent}, nil)
}

func (c *Cluster) releaseTablets(ctx context.Context, r release) error {
	if r.Outlived {
		return UpdateJSON(ctx, c, takeoverKey, func(setting *takeoverSetting) error {
			setting.Outlived, setting.RanOn = true, setting.RanOn || r.RanOn
			return nil
		})
	}
	restored := c.takeoverSetting()
	if r.Intent == "" && restored != nil && restored.Intent == "" && c.TabletsHeld() {
		return wire.Refuse(wire.CodeImpossible, "say what this restore is for: --replace if the old cluster is to stop for good, or --rehearsal if it is to go on")
	}
	replaces := c.Identity().Succession.First != 0 && restored == nil // survivors do from the start, and no restore came before them
	if r.Intent != "" && (r.Intent != Replace || !replaces) {
		if err := c.setIntent(ctx, r.Intent); err != nil {
			return err
		}
	}
	return c.Set(ctx, holdKey, nil)
}
