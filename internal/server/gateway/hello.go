package gateway

import (
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/scopes"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/rulebook"
	"github.com/grouplog/grouplog/proto/pb"
)

func clusterSum(c *cluster.Cluster) uint64 { return xxhash.Sum64String(c.Charter().ID) }

// roster is what a device needs to find the cluster again, and to trust it.
type roster struct {
	view       *placement.View
	generation int    // of the keys
	requests   uint64 // changes with the types that PostgreSQL owns
	minVersion string // of the app
	erased     uint64 // the number of the last erasure
}

func rosterOf(c *cluster.Cluster) roster {
	return roster{c.View(), c.Identity().Generation, sumOf(rulebook.RequestsOf(c)), c.MinAppVersion(), c.Erasures().Through()}
}

func sumOf(requests rulebook.Requests) uint64 {
	if requests == nil {
		return 0
	}
	return xxhash.Sum64(requests)
}

// servesFor reports whether a device that was told this can wait for its next request to learn of another.
// While it knows most of the nodes, it finds one whenever most are up. The operator may withdraw a published address at any time.
func (r roster) servesFor(now roster) bool {
	r.erased = now.erased // see checkErasures
	if r.view == now.view || r.generation != now.generation || r.requests != now.requests || r.minVersion != now.minVersion {
		return r == now
	}
	told, addresses := r.view.Addresses(), now.view.Addresses()
	if len(r.view.Published)+len(now.view.Published) > 0 {
		return slices.Equal(told, addresses)
	}
	known := 0
	for _, address := range addresses {
		if slices.Contains(told, address) {
			known++
		}
	}
	return 2*known > len(addresses)
}

// hello lists the nodes, with those that hold the device's home region first. If the operator has published addresses, it lists those alone.
func (s *session) hello() *pb.Hello {
	view := s.cluster.View()
	hello := &pb.Hello{Epoch: s.cluster.Charter().Epoch, Cluster: clusterSum(s.cluster), TimeS: s.cluster.Now().Unix(), Capability: wire.Capability}
	if len(view.Published) == 0 {
		hello.Addresses = addressesOf(s.homeNodes(view, s.seat))
		hello.Home = uint32(len(hello.Addresses))
		if s.request.Live && s.referable {
			hello.Standbys = s.standbys(s.seat)
		}
	}
	for _, address := range view.Addresses() {
		if !slices.Contains(hello.Addresses[:hello.Home], address) {
			hello.Addresses = append(hello.Addresses, address)
		}
	}
	for _, address := range hello.Addresses {
		hello.Roster = hello.Roster*31 + xxhash.Sum64String(address)
	}
	// The roster covers the CAs too, by the count of changes to the keys, so that they are sent only after one.
	identity, requests := s.cluster.Identity(), rulebook.RequestsOf(s.cluster)
	hello.MinAppVersion = s.cluster.MinAppVersion()
	s.told = roster{view, identity.Generation, sumOf(requests), hello.MinAppVersion, s.cluster.Erasures().Through()}
	hello.Erasures = s.erasures()
	if s.request.Capability > 0 { // an older library would keep the sum without the types, and not be told them after its upgrade
		hello.Roster += s.told.requests
	}
	if len(identity.Authorities) > 0 {
		hello.Roster, hello.Authorities = hello.Roster*31+uint64(identity.Generation), identity.Authorities
	}
	hello.Roster = s.cluster.MarkRoster(hello.Roster)
	if hello.Roster == s.request.Roster && !repeatsRoster(s.cluster.Proof()) {
		hello.Addresses, hello.Home, hello.Authorities = nil, 0, nil
	} else if requests != nil {
		hello.RequestedTypes = requests.Types()
	}
	if rules, held := s.cluster.Verifier().ScopeRules(), s.request.ScopeRules; held != nil && *held != scopes.Sum(rules) {
		hello.ScopeRules = rules
	}
	return hello
}

// repeatsRoster reports whether to send a roster that the device seems to have. After a restore or `recover`, a proof takes all but 20 bits of the
// sum, so one change in a million leaves it the same. Each repeat costs the device a write to its store, so only some replies have one.
func repeatsRoster(proof uint64) bool {
	return proof != 0 && rand.N(8) == 0
}
