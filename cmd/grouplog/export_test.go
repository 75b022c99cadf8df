package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// trimmedFeed has lost the moves since a copy began, the first few times. Each time, meanwhile has run.
type trimmedFeed struct {
	exportSource
	trims     int
	copying   bool
	meanwhile func()
}

func (f *trimmedFeed) Tables(ctx context.Context) ([]record.Table, error) {
	f.copying = true
	return f.exportSource.Tables(ctx)
}

func (f *trimmedFeed) Departures(ctx context.Context, cursor string, visit func(record.Table, string, string)) (string, error) {
	if f.copying && f.trims > 0 {
		f.copying, f.trims = false, f.trims-1
		f.meanwhile()
		return "", wire.Refuse(wire.CodeCursorExpired, "take the cursor now")
	}
	return f.exportSource.Departures(ctx, cursor, visit)
}

func TestAnExportOutlastsATrim(t *testing.T) {
	access := accessTo(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1}))
	client, writer := office.NewClient(access), sender.New(t.Context(), sender.Options{Options: access})
	defer client.Close()
	do := func(region string, e *pb.Edit) {
		if receipt, err := writer.Do(region, []*pb.Edit{e}); err != nil || len(receipt.Outcomes) > 0 {
			t.Fatalf("%v: %v %v", e, err, receipt)
		}
	}
	at := "r"
	do(at, &pb.Edit{Type: "truck", Id: "parked"})
	do(at, &pb.Edit{Type: "truck", Id: "moving"})
	feed := &trimmedFeed{exportSource: exportSource{Client: client}, trims: 2, meanwhile: func() {
		do(at, &pb.Edit{Op: pb.Edit_MOVE, Type: "truck", Id: "moving", MovedTo: at + "+"})
		at += "+"
	}}
	copied, err := exporter.Fetch(t.Context(), access, feed)
	if err != nil {
		t.Fatal(err)
	}
	if got := recordsOf(t, copied); !slices.Equal(got, []string{"r parked", "r++ moving"}) {
		t.Errorf("%q", got)
	}

	_, err = exporter.Fetch(t.Context(), access, &trimmedFeed{exportSource: feed.exportSource, trims: 100, meanwhile: func() {}})
	if closeErr := writer.Close(); err == nil || closeErr != nil || !strings.Contains(err.Error(), "export again") {
		t.Errorf("with a log that is always trimmed: %v, %v", err, closeErr)
	}
}

// detour is a cluster in which a record goes from "b" to "a" while the tables are copied, and back once it has been read there.
type detour struct {
	exportSource
	drive func(regions ...string)
	back  []string
	once  sync.Once
	done  chan struct{}
}

func (d *detour) Tables(ctx context.Context) ([]record.Table, error) {
	d.drive("b", "a")
	return d.exportSource.Tables(ctx)
}

func (d *detour) Follow(ctx context.Context, t record.Table, id string) ([]string, record.Record, error) {
	if t.Region != "a" {
		<-d.done
		return d.exportSource.Follow(ctx, t, id)
	}
	defer d.once.Do(func() { d.drive(d.back...); close(d.done) })
	return d.exportSource.Follow(ctx, t, id)
}

func TestAnExportHasARecordOnceThatPassesThroughRegionsWhichItMayNotRead(t *testing.T) {
	cluster := localcluster.ForTest(t, localcluster.Options{Nodes: 1})
	access := accessTo(t, cluster)
	writer := sender.New(t.Context(), sender.Options{Options: access})
	for typ, back := range map[string][]string{"van": {"a", "hidden", "b"}, "truck": {"a", "hidden", "secret", "b"}} {
		token, err := cluster.IssueToken(auth.Claims{Device: "clerk", Read: []string{"a/" + typ, "b/" + typ}})
		if err != nil {
			t.Fatal(err)
		}
		access.Token = exchange.FixedToken(token)
		do := func(region string, e *pb.Edit) {
			if receipt, err := writer.Do(region, []*pb.Edit{e}); err != nil || len(receipt.Outcomes) > 0 {
				t.Errorf("%v: %v %v", e, err, receipt)
			}
		}
		do("b", &pb.Edit{Type: typ, Id: "7"})
		client := office.NewClient(access)
		copied, err := exporter.Fetch(t.Context(), access, &detour{
			exportSource: exportSource{Client: client}, back: back, done: make(chan struct{}),
			drive: func(regions ...string) {
				for i, to := range regions[1:] {
					do(regions[i], &pb.Edit{Op: pb.Edit_MOVE, Type: typ, Id: "7", MovedTo: to})
				}
			},
		})
		client.Close()
		if err != nil {
			t.Fatal(err)
		}
		if got := recordsOf(t, copied); !slices.Equal(got, []string{"b 7"}) {
			t.Errorf("by way of %v: %q", back, got)
		}
	}
	if err := writer.Close(); err != nil {
		t.Error(err)
	}
}

// recordsOf gives the region and id of each record, and closes the copy.
func recordsOf(t *testing.T, copied *exporter.Copy) (got []string) {
	err := copied.Walk(t.Context())(func(table record.Table, r record.Record) error {
		got = append(got, table.Region+" "+r.Key.ID())
		return nil
	})
	if err := errors.Join(err, copied.Close()); err != nil {
		t.Error(err)
	}
	return got
}
