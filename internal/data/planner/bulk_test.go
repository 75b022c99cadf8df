package planner_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/record"
)

func TestOnlyADeviceThatStartsOverIsBulk(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 2000)
	s.Regroup(table, []record.Key{"01", "03", "06"}, nil)
	check := func(what string, d *device, want bool) {
		t.Helper()
		built := false
		_, err := planner.New(t.Context(), s.Replicas[0].Shard, d.request(), planner.Options{
			Encoding: d.encoding, LeaveBulk: true, Build: func(_ context.Context, compact func() error) error { built = true; return compact() },
		})
		if bulk := err == planner.ErrBulk; bulk != want || bulk && built || !bulk && err != nil {
			t.Errorf("%s: got %v, and built is %v", what, err, built)
		}
	}
	synced := func(needs ...record.Range) *device {
		d := newDevice(t, needs...)
		d.read(reply(s, 0, d))
		d.target = 0
		return d
	}
	check("a new device", newDevice(t), true)
	check("a new device that needs little", newDevice(t, record.Places("00", "00")), false)

	whole, widened := synced(), synced(record.Places("03", "09"))
	widened.needs = nil
	check("one that needs a third more", widened, false)
	for range 3 {
		fill(s, rng, 2000)
	}
	check("one for which snapshots are fewer bytes than the log", whole, false)
	s.Regroup(table, []record.Key{"02", "04", "08"}, nil)
	check("the same after splits", whole, false)

	s.SetHorizon(s.Replicas[0].Counters().Position)
	s.Check(s.Replicas[0].Store.Maintain(t.Context()))
	check("one whose log has been trimmed", whole, true)
}

func TestWasteLetsAStoredSnapshotDoUpToItsBound(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 1000)
	reply(s, 0, newDevice(t))
	plan := func(waste float64) (builds int, size uint64) {
		d := newDevice(t)
		p, err := planner.New(t.Context(), s.Replicas[0].Shard, d.request(), planner.Options{
			Encoding: d.encoding, Waste: waste, Build: func(_ context.Context, compact func() error) error { builds++; return compact() },
		})
		s.Check(err)
		snapshots, log := p.Size()
		return builds, snapshots + log
	}
	fill(s, rng, 500)
	if builds, _ := plan(1); builds != 0 {
		t.Error("a snapshot was built for a tail of half its size")
	}
	builds, fresh := plan(0)
	fill(s, rng, 1000)
	fill(s, rng, 500)
	if again, size := plan(1); builds != 1 || again != 1 || size > fresh*11/10 {
		t.Errorf("%d builds without waste, and %d for a tail past the bound, which made %d bytes for %d", builds, again, size, fresh)
	}
}
