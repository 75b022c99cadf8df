package route_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/proto/pb"
)

// oldTablet speaks version 1 as release 0.1.0 does, and holds the orders of region a.
type oldTablet struct {
	story
	needs   []*pb.Range
	cursors []*pb.Cursor
	holdsB  bool // it says that it has the orders of region b too
}

// sync returns the uploads' outcomes, each with the values that lost.
func (o *oldTablet) sync(uploads ...*pb.Upload) string {
	tables := []*pb.TableRequest{{Region: "a", Type: "order", Needs: o.needs, Cursors: o.cursors}}
	if o.holdsB {
		tables = append(tables, &pb.TableRequest{Region: "b", Type: "order", Cursors: []*pb.Cursor{{Group: 1}}})
	}
	body, _ := wire.AppendFrame(nil, wire.SyncRequest, &pb.SyncRequest{HeadsOnly: true, Tables: tables})
	for _, upload := range uploads {
		body, _ = wire.AppendFrame(body, wire.Upload, upload)
	}
	request, err := http.NewRequestWithContext(o.Ctx, http.MethodPost, "https://"+o.Addrs()[0]+wire.FirstSyncPath, bytes.NewReader(body))
	must(o.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + o.token}, "Content-Type": {wire.ContentType}}
	response, err := o.client.Do(request)
	must(o.t, err)
	defer func() { _ = response.Body.Close() }()
	outcomes := make([]string, len(uploads))
	for frames := bufio.NewReader(response.Body); ; {
		kind, payload, err := wire.ReadFrame(frames)
		must(o.t, err)
		switch receipt, part := new(pb.Receipt), new(pb.Part); kind {
		case wire.Receipt:
			must(o.t, proto.Unmarshal(payload, receipt))
			outcomes[receipt.Upload] = outcome(receipt)
			for _, met := range receipt.Outcomes {
				for _, f := range met.Conflict.GetLost() {
					outcomes[receipt.Upload] += fmt.Sprintf(" %s=%s", f.Name, f.Value)
				}
			}
		case wire.Part:
			must(o.t, proto.Unmarshal(payload, part))
			o.cursors = slices.DeleteFunc(o.cursors, func(c *pb.Cursor) bool { return c.Group == part.Group })
			o.cursors = append(o.cursors, &pb.Cursor{Group: part.Group, Version: part.Version})
		case wire.End:
			return strings.Join(outcomes, ",")
		}
	}
}

// edit returns an upload for a record that the tablet shows.
func (o *oldTablet) edit(op pb.Edit_Op, pairs ...string) *pb.Upload {
	e := order(op, o.id, pairs...)
	e.SeenPlace = new("")
	return o.seal("a", false, e)
}

// chained puts two uploads in one chain.
func (o *oldTablet) chained(first, second *pb.Upload) []*pb.Upload {
	_, sum, err := wire.DecodeUpload(first)
	must(o.t, err)
	second.Writer, second.Sequence, second.After = first.Writer, 2, &pb.Upload_Predecessor{Sequence: 1, Sum: sum}
	return []*pb.Upload{first, second}
}

func (o *oldTablet) sends(want string, uploads ...*pb.Upload) {
	o.t.Helper()
	if got := o.sync(uploads...); got != want {
		o.t.Errorf("got %q, want %q", got, want)
	}
}

func TestAVersion1PutOrDeleteDestroysNothingUnseen(t *testing.T) {
	t.Parallel()
	site := newSite(t, localcluster.Options{Nodes: 1, Shards: 2})
	play := func(name string, play func(o *oldTablet, rival func(pb.Edit_Op, ...string))) {
		tell(t, site, name, func(s story) {
			s.Write("a", order(pb.Edit_PUT, s.id, "n", "1"))
			o := &oldTablet{story: s}
			o.sync()
			play(o, func(op pb.Edit_Op, pairs ...string) { s.Write("a", order(op, s.id, pairs...)) })
		})
	}
	play("a put", func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
		rival(pb.Edit_PATCH, "note", "7")
		o.sends("overwrote n=1 note=7", o.edit(pb.Edit_PUT, "n", "2"))
		o.isAt("a=2")
	})
	play("a delete", func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
		rival(pb.Edit_PATCH, "n", "7")
		o.sends("overwrote n=7", o.edit(pb.Edit_DELETE))
		if kept := o.conflictOf("a", o.id); kept != "overwrote 7" {
			o.t.Errorf("the office has %q", kept)
		}
		var page struct{ Conflicts []struct{ ID, Record string } }
		must(o.t, json.Unmarshal([]byte(o.Office("/v1/conflicts")), &page))
		for _, c := range page.Conflicts {
			if c.Record == o.id {
				o.ask(http.MethodPost, "/v1/conflicts/a/"+c.ID+"/resolve", `{"keep":"lost"}`)
			}
		}
		o.isAt("a=7")
	})
	play("a put of a record that is held but not needed", func(o *oldTablet, _ func(pb.Edit_Op, ...string)) {
		o.needs = []*pb.Range{record.Places("p", "q").Proto()}
		o.sends("overwrote n=1", o.edit(pb.Edit_PUT, "n", "2"))
	})
	play("a put of a deleted record", func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
		rival(pb.Edit_DELETE)
		o.sends("deleted n=2", o.edit(pb.Edit_PUT, "n", "2"))
		o.isAt("")
		o.sends("", o.seal("a", false, order(pb.Edit_PUT, o.id, "n", "3")))
	})
	play("a put made before the record was downloaded", func(o *oldTablet, _ func(pb.Edit_Op, ...string)) {
		o.sends("overwrote n=1", o.seal("a", false, order(pb.Edit_PUT, o.id, "n", "2")))
	})
	play("its own patch hides no rival", func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
		rival(pb.Edit_PATCH, "note", "7")
		o.sends(",overwrote n=2 note=7", o.edit(pb.Edit_PATCH, "n", "2"), o.edit(pb.Edit_DELETE))
	})
	play("what it has seen or written is no conflict", func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
		rival(pb.Edit_PATCH, "note", "7")
		o.sync()
		o.Write("a", order(pb.Edit_PUT, "neighbour", "n", "1"))
		o.sends(",,", o.edit(pb.Edit_PATCH, "n", "2"), o.edit(pb.Edit_PUT, "n", "3"), o.edit(pb.Edit_DELETE))
	})
	play("a return to what it once wrote", func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
		o.sends("", o.edit(pb.Edit_PATCH, "n", "2"))
		rival(pb.Edit_PATCH, "n", "7")
		o.sync()
		rival(pb.Edit_PATCH, "n", "2")
		o.sends("overwrote n=2", o.edit(pb.Edit_DELETE))
	})
	play("an edit behind a move", func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
		o.Write("a", order(pb.Edit_PUT, "leaver", "n", "1"))
		rival(pb.Edit_PATCH, "n", "7")
		o.sends("", o.copyTo("leaver", "c")) // and downloads the rival's change
		o.sends(",overwrote n=7", o.chained(o.depart("leaver", "a", "c"), o.edit(pb.Edit_DELETE))...)
	})
	for i, want := range []string{"", "overwrote n=7"} {
		tell(t, site, fmt.Sprint("after its own move ", i), func(s story) {
			s.set("b", "1")
			o := &oldTablet{story: s}
			o.sends("", o.copyTo(o.id, "a")) // and downloads the copy
			if want != "" {
				s.set("a", "7")
			}
			s.gets("", s.send(o.depart(o.id, "b", "a")))
			o.sends(want, o.edit(pb.Edit_PUT, "n", "2"))
		})
		play(fmt.Sprint("across a split ", i), func(o *oldTablet, rival func(pb.Edit_Op, ...string)) {
			if want != "" {
				rival(pb.Edit_PATCH, "n", "7")
			}
			if !o.Split(record.Table{Region: "a", Type: "order"}, fmt.Sprint(9-i)) {
				o.t.Fatal("no split")
			}
			o.sends(want, o.edit(pb.Edit_DELETE))
		})
	}
}

func TestAVersion1CreateDoesNotDoubleAMovedRecord(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 16} {
		site := newSite(t, localcluster.Options{Nodes: 1, Shards: shards})
		tell(t, site, "a create", func(s story) {
			s.set("a", "2")
			s.travel("a", "b")
			s.gets("moved b", s.send(s.copyTo(s.id, "a")))
			s.isAt("b=2")
			if kept := s.conflictOf("a", s.id); kept != "moved 1" {
				s.t.Errorf("the office has %q", kept)
			}
		})
		tell(t, site, "a create by a tablet that has both regions and has not seen the move", func(s story) {
			s.set("a", "2")
			o := oldTablet{story: s}
			o.sync()
			s.travel("a", "b")
			o.holdsB = true
			o.sends("moved b n=1", s.copyTo(s.id, "a"))
			s.isAt("b=2")
		})
		tell(t, site, "a move back that overtakes an edit of the original", func(s story) {
			s.set("a", "2")
			s.travel("a", "b")
			o := oldTablet{story: s}
			o.sync()
			o.holdsB = true
			o.sends("", s.copyTo(s.id, "a"))
			o.sends(",", s.seal("b", false, order(pb.Edit_PATCH, s.id, "n", "1")), s.depart(s.id, "b", "a"))
			s.isAt("a=1")
		})
		tell(t, site, "a move back behind another move", func(s story) {
			s.set("a", "2")
			s.travel("a", "b")
			s.Write("a", order(pb.Edit_PUT, "leaver", "n", "1"))
			o := oldTablet{story: s}
			o.sends("", s.copyTo("leaver", "c"))
			o.sends(",", o.chained(s.depart("leaver", "a", "c"), s.copyTo(s.id, "a"))...)
			o.sends(",", s.seal("b", false, order(pb.Edit_PATCH, s.id, "n", "1")), s.depart(s.id, "b", "a"))
			s.isAt("a=1")
		})
		tell(t, site, "a right guess at a record that the token may not read", func(s story) {
			s.set("a", "1")
			s.travel("a", "b")
			s.gets("moved b", s.site.writer("a/*").send(s.copyTo(s.id, "a")))
		})
	}
}
