package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/lab/check"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
)

type conditions = hooks.Conditions

// usualSyncTime leaves a moment in which a power loss finds unsynced writes.
const usualSyncTime = time.Millisecond

// seat is a place in the cluster. A node that replaces another takes its seat, so a plan can be drawn in advance.
type seat struct {
	run      *run
	relay    bool
	busy     longlock.Mutex // held by the fault that starts and stops it
	imposing longlock.Mutex // guards conditions

	node       int
	conditions conditions
}

func (s *seat) String() string { return s.run.cluster.Name(s.node) }

// occupy waits for the seats, and returns the function that frees them.
func (r *run) occupy(seats []*seat) (free func()) {
	for _, s := range r.seats { // always in this order
		if slices.Contains(seats, s) {
			s.busy.Lock()
		}
	}
	return func() {
		for _, s := range seats {
			s.busy.Unlock()
		}
	}
}

func (s *seat) dataDir() string { return s.run.cluster.DataDir(s.node) }

func (s *seat) impose(change func(*conditions)) error {
	s.imposing.Lock()
	defer s.imposing.Unlock()
	s.run.mu.Lock()
	dir := s.dataDir()
	s.run.mu.Unlock()
	change(&s.conditions)
	if s.run.Machines != nil {
		return s.run.Machines.Impose(dir, s.conditions)
	}
	return s.conditions.Impose(dir)
}

// expectRunning records a node that has stopped for no reason, and starts it again.
func (s *seat) expectRunning() error {
	if crash := s.run.cluster.Crashed(s.node); crash != nil {
		s.run.work.Violate(check.CleanStop, "%v", crash)
		return s.start()
	}
	return nil
}

func (s *seat) start() error { return s.run.cluster.Start(s.node) }

func (s *seat) kill() error { return s.run.cluster.Kill(s.node) }

// reboot forgets what only the machine's memory held.
func (s *seat) reboot() error { return os.RemoveAll(s.run.cluster.MarkDir(s.node)) }

// cutPower ends the node, and loses its unsynced writes and its machine's memory.
func (s *seat) cutPower(ctx context.Context, seed uint64) error {
	err := s.impose(func(c *conditions) { c.PowerOff = max(seed, 1) })
	for err == nil && s.run.cluster.Running(s.node) && ctx.Err() == nil {
		pause(ctx, 5*time.Millisecond)
	}
	return errors.Join(err, s.kill(), s.reboot(), s.impose(func(c *conditions) { c.PowerOff = 0 }))
}

// saveDisk copies the data folder as it is at one moment, as a snapshot of a virtual machine's disk would.
func (s *seat) saveDisk(ctx context.Context) error {
	if s.run.Machines != nil {
		return s.run.Machines.SaveDisk(s.dataDir())
	}
	c := s.run.cluster
	if err := c.Pause(s.node); err != nil {
		return err
	}
	pause(ctx, 20*time.Millisecond) // calls under way finish
	// A node that has only just been started on an emptied disk has yet to make its folder.
	err := os.MkdirAll(s.dataDir(), 0o700)
	if output, failure := exec.CommandContext(ctx, "cp", "-a", s.dataDir(), s.dataDir()+".old").CombinedOutput(); failure != nil {
		err = fmt.Errorf("%w: %s", failure, output)
	}
	return errors.Join(err, c.Resume(s.node))
}

// restoreDisk kills the node, and puts back what saveDisk copied.
func (s *seat) restoreDisk() error {
	if s.run.Machines != nil {
		return errors.Join(s.kill(), s.run.Machines.RestoreDisk(s.dataDir()))
	}
	return errors.Join(s.kill(), os.RemoveAll(s.dataDir()), os.Rename(s.dataDir()+".old", s.dataDir()))
}

// checkNodes looks for nodes that have stopped by themselves, and for panics at any time.
func (r *run) checkNodes() {
	for node := range r.cluster.Size() {
		if crash := r.cluster.Crashed(node); crash != nil {
			r.work.Violate(check.CleanStop, "%v", crash)
		}
		for _, report := range r.cluster.Panics(node) {
			r.work.Violate(check.CleanStop, "%s: %s", r.cluster.Name(node), report)
		}
	}
}
