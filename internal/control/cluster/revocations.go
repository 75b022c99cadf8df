package cluster

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// Revocation is one device or user that is revoked, or one device that is ordered to erase its copy.
type Revocation struct {
	Device string `json:"device"`
	Time   string `json:"time"`
	// IDs are the lasting ids of the users who had the name, and are refused under any other too.
	IDs []string `json:"ids,omitempty"`
}

func revocationValue(at time.Time) []byte { return []byte(at.UTC().Format(time.RFC3339)) }

// position returns where this node's reads stand.
func (c *Cluster) position() admin.Position {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return admin.Position{Epoch: c.Charter().Epoch, Index: c.mirror.table.Index}
}

// AccessChange answers a change of access.
type AccessChange struct {
	admin.Position
	// Holders has the lasting ids that are refused together with each name, which is folded.
	Holders Holders `json:"holders,omitempty"`
	// Unseen are the names that no node has seen in a token, and Silent the nodes that could not be asked.
	// Nodes note names only while there is an identity provider.
	Unseen []string `json:"unseen,omitempty"`
	Silent []string `json:"silent,omitempty"`
	// StillBarred has, for a name that was reinstated, the other names under which its user stays refused.
	StillBarred map[string][]string `json:"still_barred,omitempty"`
	// Unmet says what the change may have been meant to do, and has not.
	Unmet []string `json:"unmet,omitempty"`
	// Gaps are the folders whose backups a restore would take without asking for this withdrawal.
	Gaps []FolderGap `json:"gaps,omitempty"`
}

// withdrawal serves a change that may take access away, and gives it a position at or after its commit. Others' changes may
// come between the two, and a restore must not take it to be earlier than it was. then, if set, completes the change.
func withdrawal[In any](c *Cluster, change func(context.Context, In) error, then func(context.Context, In) (AccessChange, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		admin.Ordered(func(ctx context.Context, in In) (done AccessChange, err error) {
			folder, err := c.noteWithdrawer(ctx, folderOf(r))
			if err != nil {
				return done, err
			}
			if err := change(ctx, in); err != nil {
				return done, err
			}
			at := c.position()
			if then != nil {
				done, err = then(ctx, in)
			}
			if err == nil && c.Backups != nil {
				err = c.saveWithdrawal(ctx, r.URL.Path != RotationPath)
			}
			done.Position, done.Gaps = at, c.folderGaps(folder)
			return done, err
		}).ServeHTTP(w, r)
	})
}

// RotationPath announces a step of a rotation, which is taken only if this succeeds.
const RotationPath = FoldersPath + "/rotation"

func (c *Cluster) saveWithdrawal(ctx context.Context, inForce bool) error {
	err := c.Backups.SaveAccess(ctx)
	if err == nil || !inForce {
		return err
	}
	return wire.Refuse(wire.CodeUnavailable, "this is in force, but not in the backup, so a restore could undo it: %s. Then run this again to confirm it", wire.RefusalFor(err).Message)
}

func (c *Cluster) revoke(ctx context.Context, names []string) error {
	for _, name := range names {
		if _, moment, _ := auth.ParseCutoff(name); moment.After(c.Now().Add(time.Minute)) {
			return wire.Refuse(wire.CodeMalformed, "%s is in the future, by the cluster's clock", moment.Format(time.RFC3339))
		}
	}
	return c.bar(ctx, revokedPrefix, names)
}

func (c *Cluster) orderErase(ctx context.Context, devices []string) error {
	return c.bar(ctx, erasePrefix, devices)
}

// endErase completes an order. That covers a user only in tokens which name no device, so it tells of the user's others.
func (c *Cluster) endErase(ctx context.Context, names []string) (AccessChange, error) {
	done, err := c.barHolders(ctx, names)
	settings, _ := c.readAccess() // adoptAccess reports an error
	ordered := c.bars(erasePrefix)
	sightings := c.sightings(ctx, slices.Concat(append(slices.Collect(maps.Values(done.Holders)), names)...), map[string]error{})
	for _, name := range names {
		ids := done.Holders[auth.Fold(name)]
		user, devices := auth.NewBars(append(slices.Clip(ids), name)...), []string(nil)
		for _, s := range sightings {
			if s.On != "" && s.On != ConsoleDevice && user.Has(s.Name) {
				devices = append(devices, s.On)
			}
		}
		if len(ids) > 0 && settings.Provider != nil && settings.Provider.DeviceClaim != "" {
			delete(done.Holders, auth.Fold(name))
			if len(devices) == 0 {
				done.Unmet = append(done.Unmet, name+" is a user, and an order to erase goes by the device: name that.")
			}
		}
		if left := slices.DeleteFunc(devices, func(device string) bool { return ordered.Has(device) }); len(left) > 0 {
			slices.Sort(left)
			done.Unmet = append(done.Unmet, fmt.Sprintf("%s is a user of the devices %s, which this does not erase: name those that are to be.", name, strings.Join(slices.Compact(left), ", ")))
		}
	}
	return done, err
}

// ConsoleDevice is the device in the tokens with which the console acts for an admin.
const ConsoleDevice = "operator-console"

func (c *Cluster) bar(ctx context.Context, prefix string, names []string) error {
	if err := checkNames(names); err != nil {
		return err
	}
	writes, now := map[string][]byte{}, revocationValue(c.Now())
	for _, name := range names {
		writes[prefix+name] = now
	}
	return c.transact(ctx, func() (map[string][]byte, error) { return writes, c.checkRoom(writes) })
}

// reinstate returns a position before its commit, since a restore must not take it to be later than it was.
func (c *Cluster) reinstate(ctx context.Context, names []string) (done AccessChange, err error) {
	if err := checkNames(names); err != nil {
		return done, err
	}
	if _, err := c.latestAccess(ctx); err != nil {
		return done, err
	}
	done.Position = c.position()
	err = c.transact(ctx, func() (map[string][]byte, error) {
		writes := map[string][]byte{}
		for _, key := range keysThatBar(c.List(OwnPrefix), names) {
			writes[key] = nil
		}
		return writes, nil
	})
	if err == nil {
		done.StillBarred = c.stillBarred(ctx, names)
	}
	return done, err
}

// keysThatBar lists the settings that go when these names are reinstated.
func keysThatBar(settings map[string][]byte, names []string) (keys []string) {
	wanted, staying := map[string]bool{}, []string(nil)
	for _, name := range names {
		wanted[auth.Lower(name)] = true
	}
	for key := range settings {
		for _, prefix := range []string{revokedPrefix, erasePrefix} {
			if name, found := strings.CutPrefix(key, prefix); found && wanted[auth.Lower(name)] {
				keys = append(keys, key)
			} else if found {
				staying = append(staying, name)
			}
		}
	}
	freed, barred := auth.NewBars(names...), auth.NewBars(staying...)
	for key := range settings {
		if name, found := strings.CutPrefix(key, holderPrefix); found && freed.Has(name) && !barred.Has(name) {
			keys = append(keys, key)
		}
	}
	return keys
}

func checkNames(names []string) error {
	if slices.ContainsFunc(names, func(name string) bool { return name == "" || len(name) > auth.MaxDeviceBytes }) {
		return wire.Refuse(wire.CodeMalformed, "a device's or user's name must be 1 to %d bytes", auth.MaxDeviceBytes)
	}
	return nil
}

// bars returns the names under a prefix, and the lasting ids of their holders.
func (c *Cluster) bars(prefix string) auth.Bars {
	var names []string
	holders := holdersIn(c.List(holderPrefix))
	for key := range c.List(prefix) {
		name := key[len(prefix):]
		names = append(append(names, name), holders[auth.Fold(name)]...)
	}
	return auth.NewBars(names...)
}

func (c *Cluster) listRevocations(prefix string) func(context.Context, struct{}) ([]Revocation, error) {
	return func(ctx context.Context, _ struct{}) ([]Revocation, error) {
		if _, err := c.latestAccess(ctx); err != nil {
			return nil, err
		}
		revoked, holders := c.List(prefix), holdersIn(c.List(holderPrefix))
		list := make([]Revocation, 0, len(revoked))
		for _, key := range slices.Sorted(maps.Keys(revoked)) {
			name := strings.TrimPrefix(key, prefix)
			list = append(list, Revocation{name, string(revoked[key]), holders[auth.Fold(name)]})
		}
		return list, nil
	}
}
