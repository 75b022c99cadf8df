package route_test

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/rulebook"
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

func (s story) twoSteps(from, to string) *pb.Receipt {
	s.t.Helper()
	s.gets("", s.send(s.copyTo(s.id, to)))
	return s.send(s.depart(s.id, from, to))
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
	tell(t, site, "only version 1 brings a record back by a create", func(s story) {
		s.set("a", "1")
		s.travel("a", "b")
		second := s.writer
		second.path = wire.SyncPath
		s.gets("moved b", second.send(s.copyTo(s.id, "a")))
		batch := `{"region":"a","edits":[{"op":"put","type":"order","id":"` + s.id + `","place":"","fields":{},"require_hash":"0"}]}`
		if got := s.ask(http.MethodPost, "/v1/uploads", batch); !strings.Contains(got, `"moved_to":"b"`) {
			s.t.Errorf("the office gets %s", got)
		}
		s.isAt("b=1")
	})
	tell(t, site, "and an upload that was sealed for it", func(s story) {
		s.set("a", "1")
		s.travel("a", "b")
		s.path = wire.SyncPath
		back := s.copyTo(s.id, "a")
		back.FirstVersion = true
		s.gets("", s.send(back))
		s.gets("", s.send(s.depart(s.id, "b", "a")))
		s.isAt("a=1")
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
	tell(t, site, "nor in two steps", func(s story) {
		s.set("a", "1") // a copy that differs from it would be refused at once
		s.set("d", "1")
		s.travel("a", "b")
		s.gets("id_taken", s.twoSteps("d", "a"))
		s.gets("moved b", s.set("a", "3"))
		s.isAt("b=1 d=1")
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
	tell(t, site, "a later record takes the same way in two steps", func(s story) {
		s.set("a", "1")
		s.travel("a", "b")
		s.remove("b")
		s.set("a", "1")
		s.gets("", s.twoSteps("a", "b"))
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
	tell(t, site, "revisions rise across two steps", func(s story) {
		s.hurry("a")
		s.set("a", "1")
		s.gets("", s.twoSteps("a", "b"))
		s.mirrors("put b")
	})
	tell(t, site, "and when a copy is taken back", func(s story) {
		s.set("a", "1")
		s.travel("a", "c")
		s.hurry("b")
		s.twoSteps("a", "b")
		s.isAt("c=1")
		s.mirrors("put c")
	})
}

// sendAll sends uploads in one request, as a tablet does after a time offline.
func (s story) sendAll(uploads ...*pb.Upload) (outcomes []string) {
	body, _ := wire.AppendFrame(nil, wire.SyncRequest, new(pb.SyncRequest))
	for _, upload := range uploads {
		body, _ = wire.AppendFrame(body, wire.Upload, upload)
	}
	request, err := http.NewRequestWithContext(s.Ctx, http.MethodPost, "https://"+s.Addrs()[0]+wire.FirstSyncPath, bytes.NewReader(body))
	must(s.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {wire.ContentType}}
	response, err := s.client.Do(request)
	must(s.t, err)
	defer func() { _ = response.Body.Close() }()
	for frames := bufio.NewReader(response.Body); len(outcomes) < len(uploads); {
		kind, payload, err := wire.ReadFrame(frames)
		must(s.t, err)
		if receipt := new(pb.Receipt); kind == wire.Receipt {
			must(s.t, proto.Unmarshal(payload, receipt))
			outcomes = append(outcomes, outcome(receipt))
		}
	}
	return outcomes
}

func TestTwoStepMovesThatWereMadeOffline(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 1, Shards: 1})
	for name, tour := range map[string][]string{"two in one request": {"a"}, "two that lead to an earlier home": {"c", "a"}} {
		tell(t, site, name, func(s story) {
			s.set(tour[0], "1")
			s.travel(tour...)
			s.send(s.copyTo(s.id, "b"))
			s.send(s.copyTo(s.id, "c"))
			if got := s.sendAll(s.depart(s.id, "a", "b"), s.depart(s.id, "b", "c")); !slices.Equal(got, []string{"", ""}) {
				s.t.Errorf("got %q", got)
			}
			s.isAt("c=1")
		})
	}
	tell(t, site, "the same two with the second sent first", func(s story) {
		s.set("c", "1")
		s.travel("c", "a")
		s.send(s.copyTo(s.id, "b"))
		s.send(s.copyTo(s.id, "c"))
		s.sendAll(s.depart(s.id, "b", "c"), s.depart(s.id, "a", "b"))
		s.isAt("c=1")
	})
	tell(t, site, "to a region that the record has passed through", func(s story) {
		s.set("a", "1")
		s.travel("a", "b", "c")
		s.hurry("b")
		s.gets("precondition_failed", s.twoSteps("a", "b"))
		s.isAt("c=1")
		s.gets("moved c", s.set("b", "2"))
		s.mirrors("put c")
	})
	for name, tour := range map[string][]string{"to where it has been deleted": {"a", "b"}, "to where it was before it was deleted": {"a", "b", "c"}} {
		tell(t, site, name, func(s story) {
			s.set("a", "1")
			s.travel(tour...)
			s.remove(tour[len(tour)-1])
			s.twoSteps("a", "b")
			s.isAt("")
			if kept := s.conflictOf("b", s.id); kept != "deleted 1" {
				s.t.Errorf("the copy is kept as %q", kept)
			}
		})
	}
	tell(t, site, "two whose second leads there and ends first", func(s story) {
		s.set("a", "1")
		s.travel("a", "c", "d")
		s.send(s.copyTo(s.id, "b"))
		s.twoSteps("b", "c")
		s.send(s.depart(s.id, "a", "b"))
		s.isAt("d=1")
	})
	tell(t, site, "a stale one onto the redirect of another record", func(s story) {
		s.set("b", "1")
		s.travel("b", "d")
		s.set("a", "1")
		s.travel("a", "c")
		s.twoSteps("a", "b")
		s.isAt("c=1 d=1")
		s.gets("moved d", s.set("b", "3"))
	})
	tell(t, site, "of a record that the tablet has created", func(s story) {
		s.set("a", "1")
		s.travel("a", "b")
		s.send(s.copyTo(s.id, "d"))
		s.gets("id_taken", s.twoSteps("d", "a"))
		s.isAt("b=1 d=1")
		s.gets("moved b", s.set("a", "3"))
	})
}

func TestATwoStepMoveCarriesWhatImportsHaveGiven(t *testing.T) {
	t.Parallel()
	tell(t, newSite(t, localcluster.Options{Nodes: 1, Shards: 4}), "there and back", func(s story) {
		row := func(region string) {
			e := order(pb.Edit_PUT, s.id, "n", "1")
			e.Import = new(pb.Import)
			upload := s.seal(region, false, e)
			second := s.writer
			second.path = wire.SyncPath
			s.gets("", second.send(upload))
		}
		filedElsewhere := func() {
			s.t.Helper()
			if got := s.ask(http.MethodPost, "/v1/find", `{"type":"order","anywhere":["`+s.id+`"]}`); !strings.Contains(got, `"elsewhere"`) || strings.Contains(got, `"here"`) {
				s.t.Errorf("the search gives %s", got)
			}
		}
		row("a")
		s.gets("", s.twoSteps("a", "b"))
		filedElsewhere()
		row("b")
		s.gets("", s.twoSteps("b", "a"))
		filedElsewhere()
	})
}

func TestADepartureGivesItsWriterNoFurtherRights(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 1, Shards: 4})
	tell(t, site, "over a record that it has not put", func(s story) {
		s.set("b", "1")
		s.gets("precondition_failed", s.send(s.depart(s.id, "a", "b")))
		s.isAt("b=1")
		if got := s.ask(http.MethodDelete, "/v1/tables/a/order/records/"+s.id, `{"moved_to":"b"}`); !strings.Contains(got, wire.CodeMalformed) {
			s.t.Errorf("the office gets %s", got)
		}
	})
	tell(t, site, "over one whose move has ended", func(s story) {
		s.set("a", "1")
		s.twoSteps("a", "b")
		s.send(s.depart(s.id, "c", "b"))
		s.isAt("b=1")
	})
	tell(t, site, "over one that has come after its copy", func(s story) {
		s.send(s.copyTo(s.id, "b"))
		s.remove("b")
		s.set("b", "1")
		s.send(s.depart(s.id, "a", "b"))
		s.isAt("b=1")
	})
	tell(t, site, "to learn ids", func(s story) {
		s.set("b", "1")
		outsider := s.site.writer("a/*")
		for _, id := range []string{s.id, "unknown"} {
			s.gets("forbidden", outsider.send(s.depart(id, "a", "b")))
			outsider.send(s.copyTo(id, "a"))
			outsider.send(s.depart(id, "b", "a"))
			if got := s.copies(id); slices.Contains(got, "a=1") {
				s.t.Errorf("%s is at %q", id, got)
			}
		}
	})

	for name, check := range map[string]string{"keep": `new != null`, "stay": `region == old_region || region != "d"`} {
		must(t, site.Admin().Call(site.Ctx, http.MethodPost, rulebook.Path, rules.Rule{Type: "order", Name: name, Check: check, Message: name}, nil))
		site.Eventually("the rule is in force", func() bool {
			s := story{site.writer(), fmt.Sprint(name, site.Write("a").Position)}
			s.set("a", "1")
			if name == "keep" {
				return outcome(s.remove("a")) == "rule"
			}
			return outcome(s.call("a", move(s.id, "d"))) == "rule"
		})
	}
	tell(t, site, "against a rule on moves", func(s story) {
		s.set("a", "1")
		s.gets("rule", s.twoSteps("a", "d"))
		s.isAt("a=1")
		s.gets("", s.twoSteps("a", "b"))
		s.isAt("b=1")
	})
	tell(t, site, "against a rule on deletes", func(s story) {
		s.send(s.copyTo(s.id, "b"))
		s.send(s.depart(s.id, "a", "b"))
		s.isAt("b=1")
	})
}
