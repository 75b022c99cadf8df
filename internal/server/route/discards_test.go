package route_test

import (
	"testing"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestATwoStepMoveWhoseCopyHasBeenDeleted(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 1, Shards: 4})
	edited := func(s story, region string, later ...*pb.Edit) {
		put := order(pb.Edit_PUT, s.id, "n", "1")
		put.RequireHash, put.Place = new(uint64(0)), new("")
		s.gets("", s.send(s.seal(region, false, append([]*pb.Edit{put}, later...)...)))
	}
	for name, discard := range map[string]func(story){
		"in the copy's upload": func(s story) { edited(s, "b", order(pb.Edit_DELETE, s.id)) },
		"after a patch": func(s story) {
			edited(s, "b", order(pb.Edit_PATCH, s.id, "n", "2"))
			s.gets("", s.send(s.seal("b", false, order(pb.Edit_DELETE, s.id))))
		},
		"by an upgraded app": func(s story) {
			edited(s, "b")
			s.gets("", s.remove("b"))
		},
		"after another move": func(s story) {
			edited(s, "b")
			edited(s, "c", order(pb.Edit_DELETE, s.id))
			s.gets("", s.send(s.depart(s.id, "b", "c")))
		},
	} {
		tell(t, site, name, func(s story) {
			s.set("a", "1")
			discard(s)
			s.gets("", s.send(s.depart(s.id, "a", "b")))
			s.isAt("")
			s.set("b", "2")
			s.gets("deleted", s.call("a", order(pb.Edit_PATCH, s.id, "n", "3")))
			s.isAt("b=2")
		})
	}
	tell(t, site, "by a rival, who may have taken it for the spare one", func(s story) {
		s.set("a", "1")
		edited(s, "b")
		rival := s
		rival.token = s.Token("rival")
		s.gets("", rival.remove("b"))
		s.gets("impossible", s.send(s.depart(s.id, "a", "b")))
		s.isAt("a=1")
	})
	tell(t, site, "and whose original has changed", func(s story) {
		edited(s, "b", order(pb.Edit_DELETE, s.id))
		s.set("a", "2")
		s.gets("precondition_failed", s.send(s.depart(s.id, "a", "b")))
		s.isAt("a=2")
	})
	tell(t, site, "but was a copy of something else", func(s story) {
		s.set("a", "1")
		other := order(pb.Edit_PUT, s.id, "n", "2")
		other.RequireHash, other.Place = new(uint64(0)), new("")
		s.send(s.seal("b", false, other, order(pb.Edit_DELETE, s.id)))
		s.gets("impossible", s.send(s.depart(s.id, "a", "b")))
		s.isAt("a=1")
	})
}
