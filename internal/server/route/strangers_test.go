package route_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// The two records differ, so that it shows if one takes the other's place. Only a tablet that holds both regions may then send the copy.
func TestATwoStepMoveReplacesNoOtherRecordOfItsID(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 1, Shards: 16})
	start := func(s story) *oldTablet {
		s.set("a", "2")
		s.travel("a", "b")
		s.set("d", "1")
		o := &oldTablet{story: s}
		o.sync()
		return o
	}
	tell(t, site, "its copy is refused", func(s story) { // and the tablet then sends no delete
		start(s).sends("moved b n=1", s.copyTo(s.id, "a"))
		s.gets("moved b", s.set("a", "3"))
		s.isAt("b=2 d=1")
	})
	tell(t, site, "its copy is taken back", func(s story) {
		o := start(s)
		o.holdsB = true
		o.sends("", s.copyTo(s.id, "a"))
		s.gets("id_taken", s.send(s.depart(s.id, "d", "a")))
		s.gets("moved b", s.set("a", "3"))
		s.isAt("b=2 d=1")
	})
	tell(t, site, "a stale one", func(s story) {
		o := start(s)
		s.travel("d", "c")
		o.holdsB = true
		o.sends("", s.copyTo(s.id, "a"))
		s.send(s.depart(s.id, "d", "a"))
		s.isAt("b=2 c=1")
		s.gets("moved b", s.set("a", "3"))
	})
}
