package cluster

import (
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
	genesis.View.Published = old.Published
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
func (g *Genesis) ReplaceAccess(state *AccessState) {
	maps.DeleteFunc(g.Settings, func(key string, _ []byte) bool { return governsAccess(key) })
	maps.Copy(g.Settings, state.Settings)
}

// ForgetAccess drops the earlier cluster's keys, provider, revocations and published addresses, for a cluster that is unrelated to it.
func (g *Genesis) ForgetAccess() {
	g.ReplaceAccess(&AccessState{})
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

// Barred lists the names that a cluster's settings revoke or order to erase.
func Barred(settings map[string][]byte) (names []string) {
	for key := range settings {
		for _, prefix := range []string{revokedPrefix, erasePrefix} {
			if name, found := strings.CutPrefix(key, prefix); found {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CountChangedDevices counts the names that are revoked, or ordered to erase, in only one of two sets of settings.
func CountChangedDevices(a, b map[string][]byte) int {
	changed := maps.Clone(a)
	maps.Copy(changed, b)
	maps.DeleteFunc(changed, func(key string, _ []byte) bool { return a[key] != nil && b[key] != nil })
	return len(Barred(changed))
}

// Reinstate undoes Revoke and OrderErase.
func (g *Genesis) Reinstate(name string) {
	delete(g.Settings, revokedPrefix+name)
	delete(g.Settings, erasePrefix+name)
}

// RetireKey drops a token key. If that was the one that signs, a new key takes its place.
func (g *Genesis) RetireKey(id string) error {
	return g.editAccess(func(s *accessSettings) {
		if s.Keys[len(s.Keys)-1].ID == id {
			s.addKey()
		}
		s.Keys = slices.DeleteFunc(s.Keys, func(key auth.Key) bool { return key.ID == id })
	})
}

// Provider returns the identity provider's settings as the operator's command sends them, which is "null" for none.
func (g *Genesis) Provider() (string, error) {
	var settings accessSettings
	err := json.Unmarshal(g.Settings[accessKey], &settings)
	text, _ := json.Marshal(settings.Provider) // it has just been read from JSON
	return string(text), err
}

// DropProvider ends the trust in the identity provider.
func (g *Genesis) DropProvider() error {
	return g.editAccess(func(s *accessSettings) { s.Provider = nil })
}

func (g *Genesis) editAccess(edit func(*accessSettings)) (err error) {
	var settings accessSettings
	if err := json.Unmarshal(g.Settings[accessKey], &settings); err != nil {
		return fmt.Errorf("read the earlier cluster's token keys: %w", err)
	}
	edit(&settings)
	g.Settings[accessKey], err = json.Marshal(settings)
	return err
}
