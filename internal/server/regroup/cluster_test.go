package regroup_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

var north = record.Table{Region: "north", Type: "asset"}

func place(i int) string { return fmt.Sprintf("p%02d", i) }

// puts makes records of random bytes, numbered from first, dealt out among so many places.
func puts(first, count, places, size int) (edits []*pb.Edit) {
	for i := first; i < first+count; i++ {
		value := make([]byte, size)
		_, _ = rand.Read(value)
		edits = append(edits, &pb.Edit{
			Type: north.Type, Id: fmt.Sprintf("%08d", i), Place: new(place(i % places)), Fields: []*pb.Field{{Name: "v", Kind: pb.Field_BYTES, Value: value}},
		})
	}
	return edits
}

func (b *bed) put(edits []*pb.Edit) {
	b.send(func(upload func(string, ...*pb.Edit)) { upload(north.Region, edits...) })
}

func (b *bed) eventually(what string, holds func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("still waiting for %s: %+v", what, b.list(regroup.ListRequest{Limit: 20}))
		}
	}
}

func TestTheServerRegroupsByItself(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 3, Relays: 1})
	b.put(puts(0, 800, 8, 200))
	whole := b.tablet(device.Need{Table: north})
	tablets := []tablet{whole}
	for range 6 {
		tablets = append(tablets, b.tablet(device.Need{Table: north, Ranges: []record.Range{record.Places(place(2), place(3))}}))
	}
	b.reconnect(tablets)
	b.eventually("cuts at the edges of the need", func() bool { return len(b.list(regroup.ListRequest{})) == 3 })
	if g := b.list(regroup.ListRequest{Sort: regroup.SortSubscribers})[0]; g.Low.Place != "p02" || g.High.Place != "p04" || g.Records != 200 || g.Subscribers != 7 {
		t.Errorf("the most wanted group is %+v", g)
	}
	for _, tablet := range tablets {
		if result, err := tablet.Sync(t.Context()); err != nil || result.PartBytes > 0 || result.Repairs > 0 {
			t.Errorf("following the split gave %+v, %v; want no download", result, err)
		}
	}

	for i := range 3 {
		b.check(b.Stop(i))
		b.check(b.Start(i))
		b.check(b.WaitSettled(t.Context()))
	}
	b.eventually("the sample to outlast a rolling restart", func() bool {
		return b.list(regroup.ListRequest{Sort: regroup.SortSubscribers})[0].Subscribers >= 14
	})

	b.put(puts(800, 4000, 1, 500))
	b.eventually("the oversized place to be cut", func() bool {
		return float64(b.list(regroup.ListRequest{Sort: regroup.SortSize})[0].Bytes) <= costmodel.Default.Bytes
	})

	_, err := b.groups.SetPolicy(t.Context(), regroup.PolicyChange{Settle: new(time.Second)})
	b.check(err)
	var deletes []*pb.Edit
	for _, put := range puts(800, 4000, 1, 0) {
		deletes = append(deletes, &pb.Edit{Op: pb.Edit_DELETE, Type: put.Type, Id: put.Id})
	}
	b.put(deletes)
	b.eventually("its pieces to merge", func() bool {
		for _, g := range b.list(regroup.ListRequest{})[1:] {
			if g.Low.ID != "" {
				return false
			}
		}
		return true
	})
	b.reconnect(tablets)
}

// Orders are retried under one name while each node in turn is killed, and tablets write and sync throughout.
func TestAnOrderActsOnceAcrossCrashes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 3})
	b.freeze()
	b.put(puts(0, 2000, 4, 50))
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for i := range 4 {
		tablet := b.tablet(device.Need{Table: north, Ranges: []record.Range{record.Places(place(i), place(3))}})
		load.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				tablet.store.Enqueue(north.Region, puts(n*37%1990, 10, 4, 50)...)
				if result, err := tablet.Sync(ctx); ctx.Err() == nil && (err != nil || result.Repairs > 0) {
					t.Errorf("a sync gave %+v, %v", result, err)
					return
				}
			}
		})
	}

	var want regroup.Totals
	for round := range 6 {
		send, count := b.groups.Split, &want.Splits
		if round >= 4 {
			send, count = b.groups.Merge, &want.Merges
		}
		*count += 4
		var orders sync.WaitGroup
		outcomes := make([]regroup.Outcome, 8) // each order is also sent twice at once
		for i := range outcomes {
			orders.Go(func() {
				order := regroup.Order{Target: regroup.Target{Region: north.Region, Type: north.Type, Place: place(i / 2)}, Request: fmt.Sprint(round)}
				for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
					var err error
					outcomes[i], err = send(ctx, order)
					if err == nil {
						return
					} else if admin.Refused(err) || time.Now().After(deadline) {
						t.Errorf("%+v: %v", order, err)
						return
					}
				}
			})
		}
		time.Sleep(time.Duration(10+15*round) * time.Millisecond)
		b.check(b.Kill(round % 3))
		orders.Wait()
		b.check(b.Start(round % 3))
		b.check(b.WaitSettled(ctx))
		for i := 0; i < len(outcomes); i += 2 {
			if outcomes[i].Boundary != outcomes[i+1].Boundary {
				t.Errorf("round %d: one order was answered with %v and %v", round, outcomes[i], outcomes[i+1])
			}
		}
		totals, err := b.groups.Totals(ctx)
		if groups := len(b.list(regroup.ListRequest{})); err != nil || totals != want || groups != int(1+want.Splits-want.Merges) {
			t.Fatalf("round %d: %d groups after %+v, %v; want %+v", round, groups, totals, err, want)
		}
	}
}

func TestCommands(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1})
	b.put(puts(0, 3, 2, 5000))
	b.freeze()
	var tablets []tablet
	for range 5 {
		tablets = append(tablets, b.tablet(device.Need{Table: north, Ranges: []record.Range{record.Places(place(1), place(1))}}))
	}
	b.reconnect(tablets)
	for _, step := range []struct {
		args, want string
		fails      bool
	}{
		{"", "1 of 1 groups.\nAutomatic regrouping is frozen.", false},
		{"--sort waste --json", `"subscribers":5,"wasted_bytes":`, false},
		{"--sort age", "choose size, writes", true},
		{"--limit -1", "the limit must be", true},
		{"merge north asset", "no neighbour", true},
		{"split south asset", "nothing has been written", true},
		{"advise", "Add --apply", false},
		{"advise --apply", "from 1 groups in all to 2", false},
		{"advise", "No change is worth making", false},
		{"split north asset p01", "nothing to split", true},
		{"split north asset p00 --request a", `Split at place "p00", id "00000002".`, false},
		{"split north asset p00 --request a", "An earlier try", false},
		{"pin north asset p00 00000002", `up to "p01", is pinned.`, false},
		{"merge north asset p00 00000002", "unpin it first", true},
		{"merge north asset p01", "are pinned", true},
		{"--sort key", "(pinned)", false},
		{"unpin north asset p00 00000002", "is not pinned.", false},
		{"merge north asset p00 00000002", `Merged across place "p00", id "00000002".`, false},
		{"policy --settle 1ms", "a second or more", true},
		{"policy --watch 48h", "is frozen. New groups settle for 10m0s; needs are watched for 48h0m0s", false},
		{"unfreeze", "Automatic regrouping is on.", false},
	} {
		args := append([]string{"groups", "--profile", b.ProfilePath()}, strings.Fields(step.args)...)
		output, err := exec.CommandContext(t.Context(), localcluster.Binary(t), args...).CombinedOutput()
		t.Logf("groups %s\n%s", step.args, output)
		if (err != nil) != step.fails || !strings.Contains(string(output), step.want) {
			t.Errorf("groups %s: %v; want %q", step.args, err, step.want)
		}
	}
}

func TestAGroupThatStopsCompressingWellIsSplit(t *testing.T) {
	t.Parallel()
	b := newBed(t, localcluster.Options{Nodes: 1})
	plain := puts(0, 1500, 8, 1000)
	for _, e := range plain {
		clear(e.Fields[0].Value)
	}
	b.put(plain)
	b.reconnect([]tablet{b.tablet(device.Need{Table: north})})
	b.eventually("a snapshot that tells how well they compress", func() bool { return b.list(regroup.ListRequest{})[0].Bytes < 100_000 })
	b.put(puts(1500, 900, 8, 1000))
	b.eventually("a split", func() bool { return len(b.list(regroup.ListRequest{})) > 1 })
}
