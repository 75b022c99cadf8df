//go:build long

package files_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/office"
)

// upgrading returns a site whose nodes run a release, and the function that upgrades them.
func upgrading(t *testing.T, release string, nodes int, upgraded func(node int) bool) (site, func()) {
	released := localcluster.ReleasedBinary(t, release)
	var all atomic.Bool
	s := newSite(t, localcluster.Options{Nodes: nodes, Node: func(i int) localcluster.NodeOptions {
		if all.Load() || upgraded(i) {
			return localcluster.NodeOptions{}
		}
		return localcluster.NodeOptions{Binary: released}
	}})
	return s, func() {
		all.Store(true)
		for i := range nodes {
			must(t, s.Stop(i))
			must(t, s.Start(i))
			must(t, s.WaitSettled(s.Ctx))
		}
	}
}

func TestAReferenceWaitsForAnUpgradeFromTheFirstRelease(t *testing.T) {
	t.Parallel()
	var begun atomic.Bool
	s, finish := upgrading(t, "0.1.0", 3, func(node int) bool { return begun.Load() && node < 2 })
	begun.Store(true)
	for node := range 2 {
		must(t, s.Stop(node))
		must(t, s.Start(node))
		must(t, s.WaitSettled(s.Ctx))
	}
	must(t, s.Stop(2)) // so that an upgraded node leads
	ana, p := s.user("ana").at(0), newPhoto(10)
	ana.call(http.MethodPut, "north", "plain", office.Change{Content: office.Content{Fields: []byte(`{}`)}})
	brief, cancel := context.WithTimeout(s.Ctx, 2*time.Second)
	defer cancel()
	put := office.Call{Method: http.MethodPut, Path: []string{"tables", "north", "orders", "records", "1"}, Body: office.Change{Content: office.Content{Fields: []byte(`{"photo":` + p.reference() + `}`)}}}
	saved := ana.client().Do(brief, put, new(any)) == nil
	must(t, s.Start(2))
	finish()
	if !saved {
		must(t, ana.client().Do(s.Ctx, put, new(any)))
	}
	ana.upload(p)
	ana.wants("", "north", "1", p)
}

func TestReferencesThatTheThirdReleaseLeftUnreadableAreMended(t *testing.T) {
	t.Parallel()
	s, upgrade := upgrading(t, "0.3.0", 1, func(int) bool { return false })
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
