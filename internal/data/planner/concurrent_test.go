package planner_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Groups split and merge while they are being compacted, trimmed, checkpointed and sent. A reply may be cut short by that, but every
// group that a device commits matches its digest, and once the writes stop every device ends with the same records.
func TestRepliesHoldWhileGroupsAreCompactedAndRegrouped(t *testing.T) {
	s, rng := decidetest.New(t, 1, 1<<20), rand.New(rand.NewPCG(2, 2))
	replica := s.Replicas[0]
	ctx, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	repeat := func(step func() error) {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := step(); err != nil && !errors.Is(err, store.ErrGone) {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func() error { return replica.Store.Maintain(context.Background()) })
	catchUp := func(d *device) error {
		var out bytes.Buffer
		w := bufio.NewWriter(&out)
		plan, err := planner.New(context.Background(), replica.Shard, d.request(), planner.Options{
			Build: func(_ context.Context, compact func() error) error { return compact() },
		})
		if err == nil {
			err = errors.Join(plan.Write(w, 0), w.Flush())
		}
		d.read(out.Bytes())
		return err
	}
	devices := []*device{newDevice(t), newDevice(t)}
	for _, d := range devices {
		repeat(func() error { return errors.Join(catchUp(d), catchUp(newDevice(t))) })
	}

	model := map[string]record.Record{}
	for round := range 300 {
		var edits []*pb.Edit
		for range 20 {
			e := randomEdit(rng, 200, 500)
			edits, model[e.Id] = append(edits, e), edited(model[e.Id], e)
		}
		s.Edit(table.Region, edits...)
		if boundary := []record.Key{record.Key(place(rng.IntN(10)))}; round%2 == 0 {
			s.Regroup(table, boundary, nil)
		} else {
			s.Regroup(table, nil, boundary)
		}
		if round%10 == 0 {
			s.SetHorizon(replica.Counters().Position)
		}
	}
	stop()
	workers.Wait()
	for _, d := range devices {
		d.target = 0
		s.Check(catchUp(d))
		d.expect(record.Range{}, model)
	}
}
