package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
)

// InheritedGenesis is NewGenesis with the settings, keys and revocations of an earlier cluster, as its List gave them.
// The number of copies and the dead-after time are that cluster's too, unless the authority sets them.
func InheritedGenesis(authority *pki.Authority, settings map[string][]byte) (*Genesis, error) {
	old, err := ViewIn(settings)
	if err != nil {
		return nil, err
	}
	genesis, err := newGenesis(authority, Tuning{old.MaxCopies, old.DeadAfter})
	if err != nil {
		return nil, err
	}
	maps.Copy(genesis.Settings, settings)
	delete(genesis.Settings, viewKey)
	delete(genesis.Settings, holdKey)
	delete(genesis.Settings, erasuresKey)
	delete(genesis.Settings, takeoverKey)
	genesis.View.Published, genesis.View.OldDeletes = old.Published, hasOldDeletes(&old)
	genesis.View.Format = max(old.Format, FormatOf040)
	return genesis, nil
}

// ViewIn returns the view among all of a cluster's settings.
func ViewIn(settings map[string][]byte) (view placement.View, _ error) {
	if err := json.Unmarshal(settings[viewKey], &view); err != nil {
		return view, fmt.Errorf("read the cluster's nodes and placement: %w", err)
	}
	return view, nil
}

// ReplaceAccess takes the keys, the provider, the revocations and the erase orders from a later state than the backup's.
// Its erasures join the backup's.
func (g *Genesis) ReplaceAccess(state *AccessState) {
	maps.DeleteFunc(g.Settings, func(key string, _ []byte) bool { return governsAccess(key) && !isErasure(key) })
	maps.Copy(g.Settings, state.Settings)
}

// ForgetAccess drops the earlier cluster's keys, provider, revocations, operators' folders, backups and published addresses, for a cluster that is unrelated to it.
func (g *Genesis) ForgetAccess() {
	g.ReplaceAccess(&AccessState{})
	g.SetOperatorFolders(nil, time.Time{})
	g.ForgetBackupFolders(func(string) bool { return true })
	g.forgetContinuousBackups()
	delete(g.Settings, escrowKey)
	g.View.Published = nil
}

// Revoke revokes a device or user from the cluster's first moment.
func (g *Genesis) Revoke(name string, at time.Time) { g.setRevocation(revokedPrefix+name, at) }

// OrderErase orders a device to erase its copy, from the cluster's first moment.
func (g *Genesis) OrderErase(device string, at time.Time) { g.setRevocation(erasePrefix+device, at) }

func (g *Genesis) setRevocation(key string, at time.Time) {
	if g.Settings[key] == nil {
		g.Settings[key] = revocationValue(at)
	}
}

// KeepTimesOfRevocations gives the revocations and erase orders that earlier settings had too the times that they had there.
func (g *Genesis) KeepTimesOfRevocations(earlier map[string][]byte) {
	for key, value := range earlier {
		if (strings.HasPrefix(key, revokedPrefix) || strings.HasPrefix(key, erasePrefix)) && g.Settings[key] != nil {
			g.Settings[key] = value
		}
	}
}

// Barred lists the names that a cluster's settings revoke or order to erase.
func Barred(settings map[string][]byte) []string {
	return namesUnder(settings, revokedPrefix, erasePrefix)
}

func namesUnder(settings map[string][]byte, prefixes ...string) (names []string) {
	for key := range settings {
		for _, prefix := range prefixes {
			if name, found := strings.CutPrefix(key, prefix); found {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// AccessSummary is whom a cluster's settings accept and refuse, without any secret.
type AccessSummary struct {
	Revoked  []string `json:"revoked,omitempty"`
	Erased   []string `json:"erased,omitempty"`
	Holders  Holders  `json:"holders,omitempty"`
	Keys     []string `json:"keys,omitempty"` // ids, as are the retired ones
	Retired  []string `json:"retired,omitempty"`
	Provider string   `json:"provider"` // as the operator's command sends it, which is "null" for none
}

// SummarizeAccess returns the AccessSummary of a cluster's settings.
func SummarizeAccess(settings map[string][]byte) (AccessSummary, error) {
	var access accessSettings
	if value := settings[accessKey]; value != nil {
		if err := json.Unmarshal(value, &access); err != nil {
			return AccessSummary{}, fmt.Errorf("read the earlier cluster's token keys: %w", err)
		}
	}
	provider, err := json.Marshal(access.Provider)
	summary := AccessSummary{Revoked: namesUnder(settings, revokedPrefix), Erased: namesUnder(settings, erasePrefix), Retired: access.Retired, Provider: string(provider)}
	summary.Holders = holdersIn(settings)
	for _, key := range access.Keys {
		summary.Keys = append(summary.Keys, key.ID)
	}
	return summary, err
}

// CountChangedDevices counts the names that are revoked, or ordered to erase, in only one of two sets of settings.
func CountChangedDevices(a, b map[string][]byte) int {
	changed := maps.Clone(a)
	maps.Copy(changed, b)
	maps.DeleteFunc(changed, func(key string, _ []byte) bool { return a[key] != nil && b[key] != nil })
	return len(Barred(changed))
}

// Reinstate undoes Revoke and OrderErase.
func (g *Genesis) Reinstate(names ...string) {
	for _, key := range keysThatBar(g.Settings, names) {
		delete(g.Settings, key)
	}
}

// RetireKey drops a token key. If that was the one that signs, a new key takes its place.
func (g *Genesis) RetireKey(id string) error {
	return g.editAccess(func(s *accessSettings) {
		if s.Keys[len(s.Keys)-1].ID == id {
			s.addKey()
		}
		s.Keys = slices.DeleteFunc(s.Keys, func(key auth.Key) bool { return key.ID == id })
		if !slices.Contains(s.Retired, id) {
			s.Retired = append(s.Retired, id)
		}
	})
}

// AddWithdrawals withdraws what another state has too. An order to erase cannot be taken back, so it becomes a revocation.
// It reports false if they differ in the identity provider, which has no safe side.
func (g *Genesis) AddWithdrawals(state *AccessState) (whole bool, _ error) {
	other, err := SummarizeAccess(state.Settings)
	provider, unread := g.Provider()
	for key, value := range state.Settings {
		if device, ordered := strings.CutPrefix(key, erasePrefix); ordered && g.Settings[key] == nil {
			key = revokedPrefix + device
		}
		if g.Settings[key] == nil {
			g.Settings[key] = value
		}
	}
	for _, id := range other.Retired {
		err = cmp.Or(err, g.RetireKey(id))
	}
	return other.Provider == provider, cmp.Or(err, unread)
}

// Provider returns the identity provider's settings as the operator's command sends them, which is "null" for none.
func (g *Genesis) Provider() (string, error) {
	summary, err := SummarizeAccess(g.Settings)
	return summary.Provider, err
}

// DropProvider ends the trust in the identity provider.
func (g *Genesis) DropProvider() error {
	return g.editAccess(func(s *accessSettings) { s.Provider = nil })
}

func (g *Genesis) editAccess(edit func(*accessSettings)) (err error) {
	if g.Settings[accessKey] == nil { // a backup has lost it, and Found makes a new key
		return nil
	}
	var settings accessSettings
	if err := json.Unmarshal(g.Settings[accessKey], &settings); err != nil {
		return fmt.Errorf("read the earlier cluster's token keys: %w", err)
	}
	edit(&settings)
	g.Settings[accessKey], err = json.Marshal(settings)
	return err
}
