package regroup

import (
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/proto/pb"
)

func TestANeedAboveAllKeysCausesNoCutThere(t *testing.T) {
	f := eightPlaces()
	for range 3 {
		for range 50 {
			f.nodes[1].Observe(&pb.TableRequest{Region: orders.Region, Type: orders.Type, Needs: []*pb.Range{{Low: []byte{0xff}}}}, 0)
		}
		f.round(time.Second)
		if slices.Contains(f.boundaries(), "\xff") {
			t.Fatalf("the boundaries are %q", f.boundaries())
		}
	}
}

func TestABoundaryAboveAllKeysGoesAtTheNextSync(t *testing.T) {
	f := eightPlaces()
	f.groups, f.lastID = append(f.groups, fakeGroup{id: 2, low: "p04"}, fakeGroup{id: 3, low: "\xff", created: f.now}), 3
	f.nodes[1].Observe(&pb.TableRequest{Region: orders.Region, Type: orders.Type}, 0)
	f.round(time.Second)
	f.want(t, "after one sync", "p04")
}
