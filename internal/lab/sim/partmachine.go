package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// RunPart prepares and plays one part of the lead's scenario.
func RunPart(ctx context.Context, o MachineOptions) error {
	return runMachine(ctx, o, partRole, playPart)
}

func playPart(ctx context.Context, m *machine) (err error) {
	dir, err := m.freshFolder()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	p := newPart(m.run, workload.Part{Index: m.number, Count: m.plan.Parts}, nil, dir)
	p.meet = m.meetings(partsMet, m.plan.Parts)
	go p.schedule() // while the servers are busy; it ends by itself
	if err := m.prepare(ctx, p); err != nil {
		return err
	}
	w, err := p.newWindow(ctx)
	if err != nil {
		return err
	}
	defer w.hosts.Close()
	var start time.Time
	var record *partRecord
	return inOrder(
		func() error { m.logf("waiting for the servers to restart"); return m.arrive(ctx, partsPrepared) },
		func() error { return m.await(ctx, serversQuiet, m.servers) },
		func() (err error) {
			if p.leads() {
				err = w.awaitCluster(ctx)
			}
			return p.thenMeet(ctx, err)
		},
		func() error { return w.connectLive(ctx) },
		func() error { return m.arrive(ctx, partsReady) },
		func() (err error) { start, err = m.awaitStart(ctx, partsReady); return err },
		func() error { return w.play(ctx, start) },
		func() error { m.logf("waiting for the other parts"); return m.arrive(ctx, partsPlayed) },
		func() error { return m.await(ctx, faultsOver, m.servers+len(m.plan.Networks)) },
		func() (err error) { record, err = w.finish(ctx); return err },
		func() error { return m.handIn(ctx, partExtension, record) },
		func() error { return m.arrive(ctx, partsRecorded) },
		func() (err error) { start, err = m.awaitStart(ctx, partsRecorded); return err },
		func() error { return p.playDay(ctx, start) },
		func() error { return m.arrive(ctx, dayOver) },
		func() error { m.member.AwaitEnd(); return nil },
	)
}

// prepare brings a part to time 0, from its saved preparation or else afresh.
func (m *machine) prepare(ctx context.Context, p *part) error {
	savedBy, err := m.chosenPreparation(ctx)
	if err != nil {
		return err
	}
	if savedBy != "" {
		err := p.reusePreparation(m.layout(), p.dir)
		if err == nil && p.left.SavedBy != savedBy {
			err = errors.New("its preparation is not the one that the servers have")
		}
		if err != nil {
			return fmt.Errorf("%w. %s", err, orPrepareAnew)
		}
	}
	if err := m.await(ctx, clusterFormed, 1); err != nil {
		return err
	}
	p.operator, err = newOperator(ctx, m.keys.Profile())
	if err != nil || savedBy != "" {
		return err
	}
	if m.number < m.plan.Loaders {
		loader := newPart(p.run, workload.Part{Index: m.number, Count: m.plan.Loaders}, p.operator, p.dir)
		loader.meet = m.meetings(loadersMet, m.plan.Loaders)
		if err := loader.loadCluster(ctx); err != nil {
			return err
		}
	}
	m.logf("waiting until the records are loaded and every part has started")
	p.left.SavedBy = m.plan.ID
	return inOrder(
		func() error { return p.meet(ctx) },
		func() error { return p.reachTimeZero(ctx) },
		func() error { return m.savePreparation(m.layout(), p.dir, p.left) },
	)
}
