package shipper

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
)

const (
	firstPause, longestPause = 200 * time.Millisecond, 10 * time.Second
	// quietFailures is how often in a row a task may fail before the operator is told. An election causes a few.
	quietFailures = 3
)

// duty is one node's turn at writing a chain, under one setting.
type duty struct {
	*Service
	config
	chain       *chain.Chain
	attachments *copier
	lifetime    context.Context // the service's, which outlasts the turn
	// pointAdded wakes the copying of bases, and basesDone asks for a point before its time.
	pointAdded, basesDone chan struct{}
	inventory             chain.Inventory // only takeInventory uses it

	mu       sync.Mutex // guards the fields below
	ready    map[replica.ShardID]chain.Base
	failures map[string]string // by task
	reported time.Time
}

func (s *Service) startDuty(lifetime context.Context, running *sync.WaitGroup, value []byte) (stop func()) {
	ctx, stop := context.WithCancel(lifetime)
	c := decodeSetting[config](value)
	if !s.runs(c) {
		return stop
	}
	own, err := c.open()
	if err != nil {
		slog.Error("cannot use the setting of the continuous backup", "error", err)
		return stop
	}
	d := &duty{
		Service: s, config: c, chain: own, attachments: newCopier(s, own, running), lifetime: lifetime,
		pointAdded: make(chan struct{}, 1), basesDone: make(chan struct{}, 1), ready: map[replica.ShardID]chain.Base{}, failures: map[string]string{},
	}
	running.Go(func() { d.repeat(ctx, "add a point", d.awaitIncrement, d.increment) })
	running.Go(func() { d.repeat(ctx, "copy a shard", d.awaitPoint, d.copyBases) })
	running.Go(func() { d.repeat(ctx, "delete old points", d.awaitPruning, d.prune) })
	running.Go(func() { d.followAccess(ctx) })
	running.Go(func() { d.exchangeProofs(ctx) })
	running.Go(func() { d.passOnIfUnable(ctx) })
	eachPeriod := func(ctx context.Context) { loops.Sleep(ctx, d.Every) }
	running.Go(func() { d.repeat(ctx, "make sure that it writes alone", eachPeriod, d.checkAlone) })
	running.Go(func() { d.repeat(ctx, "find all that a restore needs", eachPeriod, d.takeInventory) })
	loops.Signal(d.pointAdded) // the last node on duty may have left some
	return stop
}

// repeat does a task whenever await returns, and then until it succeeds.
func (d *duty) repeat(ctx context.Context, task string, await func(context.Context), do func(context.Context) error) {
	for ctx.Err() == nil {
		await(ctx)
		for failures, pause := 0, firstPause; ctx.Err() == nil; failures, pause = failures+1, min(2*pause, d.Every, longestPause) {
			err := do(ctx)
			if err == nil || failures >= quietFailures {
				d.report(ctx, task, err)
			}
			if err == nil {
				break
			}
			loops.Sleep(ctx, pause)
		}
	}
}

// report lets every node's status tell of the tasks that fail. A failure that only changes its words does so once a period.
func (d *duty) report(ctx context.Context, task string, err error) {
	d.mu.Lock()
	delete(d.failures, task)
	if err != nil {
		d.failures[task] = d.cluster.Self().Name + " cannot " + task + ": " + err.Error()
	}
	text, told := strings.Join(slices.Sorted(maps.Values(d.failures)), "; "), setting[string](d.cluster, failureKey)
	due := text != told && (err == nil || told == "" || clock.Since(d.reported) >= d.Every) && ctx.Err() == nil
	if due {
		d.reported = clock.Now()
	}
	d.mu.Unlock()
	if !due {
		return
	}
	if err != nil {
		slog.Warn("the continuous backup cannot "+task+", and will try again", "error", err)
	}
	value, _ := json.Marshal(text)            // text always encodes
	_ = d.cluster.Set(ctx, failureKey, value) // the next report tries again
}

// refresh fails unless the duty's chain is still the cluster's.
func (d *duty) refresh(ctx context.Context) (config, error) {
	now, err := d.latestConfig(ctx)
	if err == nil && now.Chain != d.Chain {
		err = errChanged
	}
	return now, err
}

func (d *duty) checkAlone(ctx context.Context) error {
	since := max(d.Started.UnixMilli(), d.cluster.Now().Add(-lateAfter*longestEvery).UnixMilli())
	return cmp.Or(d.chain.CheckNoneLater(ctx, d.cluster.Now().Add(-d.Keep)), d.chain.CheckAlone(ctx, time.UnixMilli(since), d.latestPlausible()))
}

func (d *duty) takeInventory(ctx context.Context) error {
	h := d.head(d.config)
	if h.Whole.IsZero() {
		return nil
	}
	err := d.inventory.Take(ctx, d.chain, h.Oldest, h.Point)
	if _, lost := errors.AsType[*chain.Fault](err); lost {
		return fmt.Errorf("%w; run `grouplog backup start --afresh`", err)
	}
	return err
}

// exchangeProofs lets an old cluster that returns find out that it has been replaced. The other tasks report a place that fails.
func (d *duty) exchangeProofs(ctx context.Context) {
	for live := true; live; live = loops.Sleep(ctx, d.Every) {
		if _, err := d.chain.Owner(ctx); err != nil {
			continue
		}
		_ = d.chain.SetProof(ctx, d.cluster.Proof())
		proofs, _ := d.chain.LaterProofs(ctx)
		for epoch, proof := range proofs {
			d.cluster.HearOfEpoch(epoch, proof)
		}
	}
}
