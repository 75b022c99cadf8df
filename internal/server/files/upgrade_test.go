//go:build long

package files_test

import (
	"sync/atomic"
	"testing"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// upgrading returns a site whose nodes run a release, and the function that upgrades them all at once.
func upgrading(t *testing.T, release string, nodes int) (site, func()) {
	released := localcluster.ReleasedBinary(t, release)
	var all atomic.Bool
	s := newSite(t, localcluster.Options{Nodes: nodes, Node: func(int) localcluster.NodeOptions {
		if all.Load() {
			return localcluster.NodeOptions{}
		}
		return localcluster.NodeOptions{Binary: released}
	}})
	return s, func() {
		all.Store(true)
		for i := range nodes {
			must(t, s.Stop(i))
		}
		for i := range nodes {
			must(t, s.Start(i))
		}
		must(t, s.WaitSettled(s.Ctx))
	}
}

func TestReferencesThatTheThirdReleaseLeftUnreadableAreMended(t *testing.T) {
	t.Parallel()
	s, upgrade := upgrading(t, "0.3.0", 1)
	ana, clerk, eve, p, orphan, witness := s.user("ana", "north/*"), s.user("clerk"), s.user("eve", "east/*"), newPhoto(10), newPhoto(10), newPhoto(10)
	clerk.name("north", "copy", p)
	clerk.name("south", "copy", p)
	eve.name("east", "planted", p)
	clerk.name("north", "orphan", orphan)
	ana.name("north", "original", p)
	for _, p := range []photo{p, orphan, witness} {
		ana.upload(p)
	}
	ana.wants(wire.CodeNotUploaded, "north", "copy", p)
	upgrade()
	ana.wants("", "north", "copy", p)
	clerk.wants("", "south", "copy", p)
	clerk.wants(wire.CodeNotUploaded, "east", "planted", p)
	eve.wants(wire.CodeNotUploaded, "east", "planted", p)

	s.set(shortGrace)
	for range 2 {
		s.Eventually("a file that nothing names is gone", func() bool { return s.holders(witness) == nil })
		ana.upload(witness)
	}
	if s.holders(orphan) == nil {
		t.Error("a file was deleted while a record names it, whose writer's scopes are not known")
	}
}
