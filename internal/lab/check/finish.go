package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/proto/pb"
)

// Quiesce is called once the faults have stopped. It ends the load, and reports whether every device has finished.
// After it there are no more writes, though there may be more faults.
func (w *Workload) Quiesce(ctx context.Context) bool { return w.quiesceAt(ctx, w.Addresses()) }

// quiesceAt is Quiesce when only the nodes at these addresses are up.
func (w *Workload) quiesceAt(ctx context.Context, addresses []string) bool {
	w.quiesce.Do(func() {
		w.stopWork()
		w.failure = w.workers.Wait()
		w.closingAt.Store(&addresses)
		defer w.closingAt.Store(nil)
		ctx, cancel := context.WithTimeout(ctx, w.timeout())
		defer cancel()
		w.quiet = w.require(ctx, "every device's sync", w.drain(ctx)) &&
			w.require(ctx, "settling abandoned uploads", w.settleUploads(ctx, addresses)) &&
			w.require(ctx, "every device's second sync", w.drain(ctx))
	})
	return w.quiet
}

// Finish quiesces, reads everything from each of the nodes at these addresses, and checks the record.
// An error means that the checker itself failed.
func (w *Workload) Finish(ctx context.Context, addresses []string) (Report, error) {
	known := w.quiesceAt(ctx, addresses) // until every upload has an outcome there is nothing to compare with
	deadline, cancel := context.WithTimeout(ctx, w.timeout())
	defer cancel()
	if w.Restores {
		if known {
			w.require(deadline, "reading everything from each node", w.finishRestores(deadline, addresses))
		}
		w.release()
		return w.history.report, errors.Join(w.failure, ctx.Err())
	}
	finished := known && w.require(deadline, "reading everything from each node", w.audit(deadline, addresses)) &&
		w.require(deadline, "comparing the nodes", w.compareNodes(deadline, addresses)) &&
		w.require(deadline, "syncing with nothing new", w.checkQuiet(deadline, addresses)) &&
		w.require(deadline, "trimming by policy", w.awaitRetention(deadline, addresses[0]))
	w.stopWatching()
	w.watching.Wait()
	w.release()
	if known {
		w.history.verify(w.actors)
	}
	applied := w.history.appliedTags()
	for tag, times := range applied {
		if times > 1 {
			w.Violate(Once, "the edit %s applied %d times", tag, times)
		}
	}
	for _, t := range w.tablets {
		if finished {
			t.verify(applied, w.history.wonClaims())
		}
	}
	return w.history.report, errors.Join(w.failure, ctx.Err())
}

// timeout is the deadline, but short once the run has failed anyway: after a lost upload, some devices never finish.
func (w *Workload) timeout() time.Duration {
	if w.Decided() {
		return min(w.Deadline, 5*time.Second)
	}
	return w.Deadline
}

// require takes the outcome of a closing phase.
func (w *Workload) require(ctx context.Context, phase string, err error) bool {
	w.logf("%s has ended", phase)
	if interrupted := errors.Is(ctx.Err(), context.Canceled); err != nil && !interrupted {
		w.Violate(Finishes, "by the deadline: %v", err)
	}
	return err == nil
}

func failed(device string, err error) error {
	if err != nil {
		return fmt.Errorf("%s did not complete a sync: %w", device, err)
	}
	return nil
}

// drain has every device complete a sync.
func (w *Workload) drain(ctx context.Context) error {
	var all errgroup.Group
	finish := func(who string, do func() error) {
		all.Go(func() error {
			began := time.Now()
			err := do()
			if took := time.Since(began); took > progressEvery {
				w.logf("%s took %v to finish", who, took.Round(time.Second))
			}
			return err
		})
	}
	for _, p := range w.probes {
		finish(p.device, func() error { return failed(p.device, p.finish(ctx, "")) })
	}
	for _, t := range w.tablets {
		finish(t.who.device, func() error {
			_, err := t.finish(ctx)
			return failed(t.who.device, err)
		})
	}
	for _, a := range w.actors {
		finish(fmt.Sprintf("a %T", a), func() error { return a.finish(ctx) })
	}
	return all.Wait()
}

// settleUploads learns the outcome of the uploads that no device will retry, such as those of a store that was
// since restored, by sending them once more. A writer's go one at a time, so only to nodes that are up: waiting out a
// machine that is gone would spend the devices' deadline on the checker's own work.
// A stored_through above an upload settles nothing: a restored store sends one for its own upload of that number.
func (w *Workload) settleUploads(ctx context.Context, addresses []string) error {
	var open []upload
	w.history.locked(func() {
		for _, u := range w.history.uploads {
			if u.receipt == nil {
				open = append(open, *u)
			}
		}
	})
	slices.SortFunc(open, func(a, b upload) int { return cmp.Compare(a.sequence, b.sequence) })
	w.logf("%d uploads were abandoned", len(open))
	streams := map[stream][]upload{}
	for _, u := range open {
		streams[u.stream] = append(streams[u.stream], u)
	}
	var all errgroup.Group
	all.SetLimit(streamsSettledAtOnce)
	for _, uploads := range streams {
		all.Go(func() error { return w.settleStream(ctx, uploads, addresses) })
	}
	return all.Wait()
}

const streamsSettledAtOnce = 16

func (w *Workload) settleStream(ctx context.Context, open []upload, addresses []string) error {
	random := rand.New(rand.NewPCG(w.Seed, open[0].sequence))
	for i, u := range open {
		err := retry(ctx, func() error {
			who := w.devices[u.device]
			if final, err := w.deliver(ctx, who, addresses[random.IntN(len(addresses))], encodeRequest(new(pb.SyncRequest), u.frame)); !final {
				return fmt.Errorf("%v, number %d of the %d that its writer left open, got no final answer: %w", u.uploadID, i+1, len(open), err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// audit reads every table from scratch from each node, and waits for the live watchers to hold the same.
func (w *Workload) audit(ctx context.Context, addresses []string) error {
	digests := map[string]uint64{}
	for _, address := range addresses {
		auditor := w.newProbe(w.auditor, rand.New(rand.NewPCG(w.Seed, 2)))
		for _, region := range w.allRegions {
			auditor.follow(table{region, parcelType})
		}
		if err := auditor.finish(ctx, address); err != nil {
			return failed("a new device at "+address, err)
		}
		clear(digests)
		for _, t := range auditor.copies {
			if t.typ != parcelType {
				digests[t.region] += t.digest()
			}
			if acked := w.history.lastAcked(t.region); t.position < acked {
				w.Violate(Saved, "%v ends at position %d on %s, and %d was acknowledged", t.table, t.position, address, acked)
			}
		}
	}
	return retry(ctx, func() error {
		for _, p := range w.watchers {
			if p.digest.Load() != digests[p.regions[0]] {
				return fmt.Errorf("%s follows %s live, and lacks its last changes", p.device, p.regions[0])
			}
		}
		return nil
	})
}

// checkQuiet checks that with no writes, a device that is up to date downloads nothing, whichever node it asks.
func (w *Workload) checkQuiet(ctx context.Context, addresses []string) error {
	for i, p := range w.probes {
		before, address := p.downloaded, addresses[i%len(addresses)]
		if err := p.finish(ctx, address); err != nil {
			return failed(p.device, err)
		}
		if p.downloaded > before {
			w.Violate(Thrift, "%s was up to date, and %s sent it %d bytes", p.device, address, p.downloaded-before)
		}
	}
	for _, t := range w.tablets {
		t.kill()
		downloaded, err := t.finish(ctx)
		if err != nil {
			return failed(t.who.device, err)
		}
		if downloaded > 0 {
			w.Violate(Thrift, "%s was up to date, and after a restart took %d bytes", t.who.device, downloaded)
		}
	}
	return nil
}
