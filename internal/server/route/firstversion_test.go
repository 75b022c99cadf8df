package route_test

import (
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/proto/pb"
)

func (s story) create() *pb.Edit {
	put := order(pb.Edit_PUT, s.id, "n", "1")
	put.RequireHash, put.Place = new(uint64(0)), new("")
	return put
}

func (s story) sealedByFirstRelease(region string, e *pb.Edit) *pb.Upload {
	upload := s.seal(region, false, e)
	upload.FirstVersion = true
	return upload
}

func TestWhatTheFirstReleaseSealedDestroysNothingUnseen(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 1, Shards: 4})
	keeps := func(s story, want string) {
		s.t.Helper()
		if got := s.conflictOf("a", s.id); got != want {
			s.t.Errorf("the office has the conflict %q, want %q", got, want)
		}
	}
	put := func(s story, seenPlace *string) *pb.Upload {
		e := order(pb.Edit_PUT, s.id, "n", "2")
		e.SeenPlace = seenPlace
		return s.sealedByFirstRelease("a", e)
	}
	tell(t, site, "a put fails and is kept", func(s story) {
		s.set("a", "1")
		s.gets("changed", s.send(put(s, new(""))))
		s.isAt("a=1")
		keeps(s, "changed 2")
	})
	tell(t, site, "a put revives nothing", func(s story) {
		s.set("a", "1")
		s.remove("a")
		s.gets("deleted", s.send(put(s, new(""))))
		s.isAt("")
		keeps(s, "deleted 2")
	})
	tell(t, site, "a delete fails", func(s story) {
		s.set("a", "1")
		s.gets("changed", s.send(s.sealedByFirstRelease("a", order(pb.Edit_DELETE, s.id))))
		s.isAt("a=1")
	})
	tell(t, site, "a create applies and keeps its receipt", func(s story) {
		upload := put(s, nil)
		first := s.send(upload)
		s.gets("", first)
		s.gets("", s.send(s.sealedByFirstRelease("a", order(pb.Edit_ADD, s.id, "n", "5"))))
		if again := s.send(upload); !proto.Equal(again, first) {
			s.t.Errorf("got %v, and then %v", first, again)
		}
		s.isAt("a=7")
	})
	tell(t, site, "no delete moves a record", func(s story) {
		s.set("a", "1")
		s.set("b", "2")
		for _, to := range []string{"b", "c"} {
			e := order(pb.Edit_DELETE, s.id)
			e.MovedTo = to
			for _, upload := range []*pb.Upload{s.sealedByFirstRelease("a", e), s.seal("a", false, e), s.seal("a", true, e)} {
				s.gets(wire.CodeImpossible, s.send(upload))
			}
		}
		if got := s.ask(http.MethodDelete, "/v1/tables/a/order/records/"+s.id, `{"moved_to":"b"}`); !strings.Contains(got, wire.CodeMalformed) {
			s.t.Errorf("the office gets %s", got)
		}
		s.isAt("a=1 b=2")
	})
}
