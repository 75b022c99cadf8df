package route_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// story is a writer whose test has one id to itself.
type story struct {
	writer
	id string
}

func tell(t *testing.T, s site, name string, play func(story)) {
	t.Run(name, func(t *testing.T) {
		s.t = t
		play(story{s.writer(), strings.ReplaceAll(name, " ", "-")})
	})
}

func (s story) gets(want string, receipt *pb.Receipt) {
	s.t.Helper()
	if got := outcome(receipt); got != want {
		s.t.Errorf("got %q, want %q", got, want)
	}
}

func (s story) isAt(want string) {
	s.t.Helper()
	if got := strings.Join(s.copies(s.id), " "); got != want {
		s.t.Errorf("the id is at %q, want %q", got, want)
	}
}

func (s story) set(region, n string) *pb.Receipt {
	return s.call(region, order(pb.Edit_PUT, s.id, "n", n))
}

func (s story) remove(region string) *pb.Receipt { return s.call(region, order(pb.Edit_DELETE, s.id)) }

func (s story) travel(through ...string) {
	s.t.Helper()
	for i, to := range through[1:] {
		s.gets("", s.call(through[i], move(s.id, to)))
	}
}

// hurry puts a region's shard ahead of the others.
func (s story) hurry(region string) {
	s.send(s.seal(region, true, slices.Repeat([]*pb.Edit{{Op: pb.Edit_SKIP}}, 1000)...))
}

func (s story) ask(method, path, body string) string {
	request, err := http.NewRequestWithContext(s.Ctx, method, "https://"+s.Addrs()[0]+path, strings.NewReader(body))
	must(s.t, err)
	request.Header.Set("Authorization", "Bearer "+s.token)
	response, err := s.client.Do(request)
	must(s.t, err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	return string(text)
}

// mirrors checks the change that a reader of the feed is left with if it goes by revisions.
func (s story) mirrors(want string) {
	s.t.Helper()
	type change struct {
		ID, Op, Region string
		Revision       uint64
	}
	var page struct{ Changes []change }
	must(s.t, json.Unmarshal([]byte(s.Office("/v1/feed?limit=10000")), &page))
	own := slices.DeleteFunc(page.Changes, func(c change) bool { return c.ID != s.id })
	if last := slices.MaxFunc(own, func(a, b change) int { return cmp.Compare(a.Revision, b.Revision) }); last.Op+" "+last.Region != want {
		s.t.Errorf("the last of %v is not %q", own, want)
	}
}

func TestARedirectLeadsToItsOwnRecord(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 1, Shards: 16})
	tell(t, site, "no one brings a record back by a create", func(s story) {
		s.set("a", "1")
		s.travel("a", "b")
		s.gets("moved b", s.send(s.seal("a", false, s.create())))
		s.gets("moved b", s.send(s.sealedByFirstRelease("a", s.create())))
		batch := `{"region":"a","edits":[{"op":"put","type":"order","id":"` + s.id + `","place":"","fields":{},"require_hash":"0"}]}`
		if got := s.ask(http.MethodPost, "/v1/uploads", batch); !strings.Contains(got, `"moved_to":"b"`) {
			s.t.Errorf("the office gets %s", got)
		}
		s.isAt("b=1")
	})
	tell(t, site, "a long trail frees its id", func(s story) {
		s.set("a", "1")
		s.travel(strings.Split("abcdefghijklmnopqrst", "")...)
		s.gets("", s.remove("t"))
		s.gets("", s.set("a", "2"))
	})
	tell(t, site, "a delete is told of a move", func(s story) {
		s.set("a", "1")
		s.travel("a", "b")
		s.gets("moved b", s.send(s.seal("a", false, order(pb.Edit_DELETE, s.id))))
		if got := s.ask(http.MethodDelete, "/v1/tables/a/order/records/"+s.id, ""); !strings.Contains(got, "has moved") {
			s.t.Errorf("the office gets %s", got)
		}
	})
	tell(t, site, "another record cannot take the id", func(s story) {
		s.set("a", "1")
		s.set("d", "2")
		s.travel("a", "b", "c")
		s.gets("id_taken", s.call("d", move(s.id, "a")))
		s.gets("id_taken", s.call("d", move(s.id, "b")))
		s.gets("moved b", s.set("a", "3"))
		s.travel("c", "a", "b")
		s.remove("b")
		s.travel("d", "c")
		s.isAt("c=2")
	})
	tell(t, site, "a record comes back from a long tour", func(s story) {
		tour := []string{"a"}
		for i := range 20 {
			tour = append(tour, fmt.Sprint("stop-", i))
		}
		s.set("a", "1")
		s.travel(append(tour, "a")...)
	})
	tell(t, site, "a trail ends with its record", func(s story) {
		s.set("a", "1")
		s.travel("a", "b", "c")
		s.remove("c")
		s.set("c", "2")
		s.gets("", s.set("b", "3"))
		s.travel("b", "d")
		s.gets("", s.set("a", "4"))
		s.gets("moved d", s.set("b", "5"))
		s.isAt("a=4 c=2 d=3")
	})
	tell(t, site, "no edit is sent on to a stranger", func(s story) {
		for _, c := range []struct {
			edit *pb.Edit
			want string
		}{{order(pb.Edit_PATCH, s.id, "n", "9"), "deleted"}, {order(pb.Edit_DELETE, s.id), ""}, {move(s.id, "c"), "deleted"}} {
			s.set("a", "1")
			s.travel("a", "b")
			s.remove("b")
			s.set("b", "2")
			if got := s.ask(http.MethodGet, "/v1/tables/a/order/records/"+s.id, ""); !strings.Contains(got, "there is no record") {
				s.t.Errorf("the office gets %s", got)
			}
			s.gets(c.want, s.call("a", c.edit))
			s.isAt("b=2")
			s.remove("b")
		}
	})
	tell(t, site, "a row that overwrites brings a record back", func(s story) {
		row := order(pb.Edit_PUT, s.id, "n", "1")
		row.Import = &pb.Import{Overwrite: true}
		s.send(s.seal("a", false, row))
		s.travel("a", "b")
		s.remove("b")
		s.gets("", s.send(s.seal("a", false, row)))
		s.isAt("a=1")
	})
	tell(t, site, "a later record takes the same way", func(s story) {
		s.set("a", "1")
		s.travel("a", "b")
		s.remove("b")
		s.set("a", "1")
		s.travel("a", "b")
		s.gets("moved b", s.set("a", "2"))
		s.remove("b")
		s.set("b", "3")
		s.gets("", s.set("a", "4"))
	})
	tell(t, site, "revisions rise when an id is used again", func(s story) {
		for _, region := range regions[1:] { // one of them is in another shard
			s.set("a", "1")
			s.travel("a", region)
			s.hurry(region)
			s.remove(region)
			s.set("a", "2")
			s.mirrors("put a")
		}
	})
}

func TestACallWithoutAPositionThatIsOlderThanADeleteReachesNoOtherRecord(t *testing.T) {
	tell(t, newSite(t, localcluster.Options{Nodes: 1, Shards: 2}), "old call", func(s story) {
		patchAt := func(made time.Time) *pb.Receipt {
			e := order(pb.Edit_PATCH, s.id, "n", "3")
			e.SeenPlace = new("")
			upload, _, err := wire.SealUpload("north", 1, []*pb.Edit{e}, &pb.Call{Edits: 1, TimeMs: made.UnixMilli()})
			devicetest.Must(t, err)
			upload.Writer, upload.Sequence, upload.After = device.NewWriter(), 1, new(pb.Upload_Predecessor)
			return s.Upload(s.Token("ana"), upload)
		}
		s.set("north", "1")
		s.set("south", "2")
		s.remove("north")
		time.Sleep(2 * time.Millisecond) // calls are dated in those
		between := time.Now()
		time.Sleep(2 * time.Millisecond)
		s.travel("south", "north")
		s.gets("deleted", patchAt(between))
		s.gets("deleted", patchAt(time.Now().Add(-time.Hour)))
		s.gets("deleted", patchAt(time.Now().Add(time.Minute)))

		time.Sleep(2 * time.Millisecond)
		beforeTrips := time.Now()
		for range 2 { // a return does not hide the arrival
			s.travel("north", "west")
			s.travel("west", "north")
			s.gets("deleted", patchAt(between))
			s.gets("deleted", patchAt(beforeTrips))
		}
	})
}

func TestACallWithoutAPositionFromAnOldCopyReachesNoRecordThatHasMovedIn(t *testing.T) {
	tell(t, newSite(t, localcluster.Options{Nodes: 1, Shards: 2}), "old copy", func(s story) {
		send := func(e *pb.Edit) *pb.Receipt {
			upload, _, err := wire.SealUpload("north", 1, []*pb.Edit{e}, &pb.Call{Edits: 1, TimeMs: time.Now().Add(time.Minute).UnixMilli()})
			devicetest.Must(t, err)
			upload.Writer, upload.Sequence, upload.After = device.NewWriter(), 1, new(pb.Upload_Predecessor)
			return s.Upload(s.Token("ana"), upload)
		}
		patch := func(place, seen string) *pb.Receipt {
			e := order(pb.Edit_PATCH, s.id, "n", "3")
			e.SeenPlace, e.Fields[0].Seen = &place, new(record.Field{Value: []byte(seen)}.Fingerprint())
			return send(e)
		}
		s.set("north", "1")
		s.set("south", "2")
		s.travel("north", "west")
		s.travel("west", "north") // a return is no new holder
		s.gets("", patch("", "1"))
		s.remove("north")
		s.travel("south", "north")
		remove := order(pb.Edit_DELETE, s.id)
		remove.SeenPlace, remove.SeenHash = new(""), new(uint64(1))
		s.gets("deleted", send(remove)) // it may be meant for the new holder, and must not pass for saved
		s.gets("deleted", patch("", "1"))
		s.gets("deleted", patch("elsewhere", "2"))
		s.gets("deleted", patch("", "2"))
		s.travel("north", "west")
		s.gets("deleted", patch("", "3"))
	})
}
