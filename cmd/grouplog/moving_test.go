package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/exporter"
	"github.com/grouplog/grouplog/internal/bulk/importer"
	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/office"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

const trucks, truckRegions = 8, 12

// truck has white space that the office interface would drop.
var truck = []*pb.Field{{Name: "load", Value: []byte(" [1,\n2]")}, {Name: "plate", Value: []byte{0}, Kind: pb.Field_BYTES}}

func accessTo(t *testing.T, cluster *localcluster.Cluster) exchange.Options {
	token, err := cluster.IssueToken(auth.Claims{Device: "office", Read: []string{"*/*"}, Write: []string{"*/*"}})
	if err != nil {
		t.Fatal(err)
	}
	return exchange.Options{Addresses: cluster.Addrs(), TLS: cluster.TLS(), Token: exchange.FixedToken(token)}
}

// driveTrucks keeps records moving between regions until the test ends. If parked, the region "yard" has other records with their ids.
func driveTrucks(t *testing.T, parked bool) exchange.Options {
	access := accessTo(t, localcluster.ForTest(t, localcluster.Options{Nodes: 1}))
	driver := sender.New(t.Context(), sender.Options{Options: access})
	do := func(region string, e *pb.Edit) {
		if receipt, err := driver.Do(region, []*pb.Edit{e}); t.Context().Err() == nil && (err != nil || len(receipt.Outcomes) > 0) {
			t.Errorf("%v: %v %v", e, err, receipt)
		}
	}
	var driving sync.WaitGroup
	t.Cleanup(func() { driving.Wait(); _ = driver.Close() }) // its context has ended
	for n := range trucks {
		id := fmt.Sprint(n)
		do("r0", &pb.Edit{Type: "truck", Id: id, Fields: truck})
		if parked {
			do("yard", &pb.Edit{Type: "truck", Id: id, Fields: truck})
		}
		driving.Go(func() {
			for at := 0; t.Context().Err() == nil && !t.Failed(); at = (at + 5) % truckRegions {
				do(fmt.Sprint("r", at), &pb.Edit{Op: pb.Edit_MOVE, Type: "truck", Id: id, MovedTo: fmt.Sprint("r", (at+5)%truckRegions)})
			}
		})
	}
	return access
}

func TestAnExportHasEachMovingRecordOnce(t *testing.T) {
	access := driveTrucks(t, true)
	client := office.NewClient(access)
	defer client.Close()
	var want []string
	for n := range trucks {
		want = append(want, fmt.Sprint("r", n), fmt.Sprint("y", n))
	}
	slices.Sort(want)
	for range 10 {
		copied, err := exporter.Fetch(t.Context(), access, exportSource{Client: client})
		if err != nil {
			t.Fatal(err)
		}
		var got, order []string
		err = copied.Walk(t.Context())(func(table record.Table, r record.Record) error {
			if string(r.Body) != string(record.MakeBody(truck)) {
				t.Errorf("%s has %q", table, r.Body)
			}
			got, order = append(got, table.Region[:1]+r.Key.ID()), append(order, table.Region+" "+r.Key.ID())
			return nil
		})
		slices.Sort(got)
		if closeErr := copied.Close(); err != nil || closeErr != nil || !slices.Equal(got, want) || !slices.IsSorted(order) {
			t.Fatalf("%v, %v: %q", err, closeErr, order)
		}
	}
}

func TestAnImportDoublesNoMovingRecord(t *testing.T) {
	access := driveTrucks(t, false)
	file := "id,area\n"
	for n := range trucks {
		file += fmt.Sprintln(n, ",north")
	}
	for range 100 {
		ctx, cancel := context.WithCancel(t.Context())
		report, err := importer.Run(ctx, strings.NewReader(file), importer.Options{
			Mapping: importer.Mapping{Type: "truck", RegionColumn: "area"}, Rejected: func(string) {},
			Sender: importTarget{sender.New(ctx, sender.Options{Options: access}), access},
		})
		cancel()
		if err != nil || report.Rejected != trucks {
			t.Fatalf("%v: %+v", err, report)
		}
	}
}
