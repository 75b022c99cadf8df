package main

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/office"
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
	var got []string
	err = copied.Walk(t.Context())(func(table record.Table, r record.Record) error {
		got = append(got, table.Region+" "+r.Key.ID())
		return nil
	})
	if closeErr := copied.Close(); err != nil || closeErr != nil || !slices.Equal(got, []string{"r parked", "r++ moving"}) {
		t.Errorf("%v, %v: %q", err, closeErr, got)
	}

	_, err = exporter.Fetch(t.Context(), access, &trimmedFeed{exportSource: feed.exportSource, trims: 100, meanwhile: func() {}})
	if closeErr := writer.Close(); err == nil || closeErr != nil || !strings.Contains(err.Error(), "export again") {
		t.Errorf("with a log that is always trimmed: %v, %v", err, closeErr)
	}
}
