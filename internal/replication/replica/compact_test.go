package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestLessLogIsKeptOnlyWhileNobodyHasBeenAway(t *testing.T) {
	var a absences
	now := time.Now()
	for _, step := range []struct {
		why    string
		after  time.Duration
		absent bool
		want   int64
	}{
		{"a node that has just started knows of nobody", 0, false, 400},
		{"a minute with everyone", 61 * time.Second, false, 100},
		{"a member goes", time.Second, true, 400},
		{"and stays away", time.Hour, true, 400},
		{"it is back, but may be catching up", 30 * time.Second, false, 400},
		{"it has had time", 31 * time.Second, false, 100},
	} {
		now = now.Add(step.after)
		if got := a.retained(400, now, func() bool { return step.absent }); got != step.want {
			t.Errorf("%s: %d bytes are kept, not %d", step.why, got, step.want)
		}
	}
}

type spareDisk int64

func (d spareDisk) Space() (free, kept int64) { return int64(d), 0 }
func (spareDisk) Remeasure()                  {}

func TestAMemberThatWasLongAwayCatchesUpFromTheLogIfTheDiskHadRoomForThat(t *testing.T) {
	for free, snapshots := range map[spareDisk]uint64{1 << 30: 0, 3 << 20: 1} {
		runVirtual(t, fmt.Sprint(free), func(t *testing.T) {
			c := newCluster(t, 3, 3, 1, func(cfg *Config) {
				shortLog(cfg)
				cfg.AwayBytes, cfg.Disk = 16*cfg.RetainBytes, free
			})
			c.kill(3)
			c.fill("missed", 100, 40<<10)
			c.start(3)
			c.expect(100, c.ids...)
			if got := c.node(3).Status().Snapshots; got != snapshots {
				t.Errorf("it has copied %d snapshots", got)
			}
		})
	}
}

// logHolds reports whether any file of a node's log contains text.
func (c *testCluster) logHolds(id NodeID, text string) bool {
	disk := c.disk(id)
	names, err := disk.List(logDir)
	c.must(err)
	return slices.ContainsFunc(names, func(name string) bool {
		data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(logDir, name))
		return err == nil && bytes.Contains(data, []byte(text))
	})
}

func TestAnAppliedEntryLeavesEveryLogFileWithinItsLifetime(t *testing.T) {
	const lifetime, secret = time.Minute, "12 Harbour Lane"
	after := map[string]func(c *testCluster){
		"on a quiet cluster":       func(*testCluster) {},
		"while a follower is away": func(c *testCluster) { c.kill(3) },
		// The secret lies at the end of recycled files, which the later, smaller segments never overwrite.
		"from recycled files": func(c *testCluster) { c.fill("later", 60, 30<<10) },
		"on nodes that keep restarting": func(c *testCluster) {
			for range 11 {
				time.Sleep(lifetime / 12)
				c.kill(c.ids...)
				c.start(c.ids...)
			}
		},
	}
	for name, then := range after {
		runVirtual(t, name, func(t *testing.T) {
			c := newCluster(t, 3, 3, 2, func(cfg *Config) { shortLog(cfg); cfg.EntryLifetime = lifetime })
			began := time.Now()
			for range 3 {
				accepted, err := c.leader(0).Propose(c.ctx, 0, append(padded("kept", 60<<10), secret...))
				if !accepted || !c.logHolds(c.leader(0).self, secret) {
					t.Fatal("the entry is not in the log:", err)
				}
			}
			then(c)
			time.Sleep(time.Until(began.Add(lifetime)))
			synctest.Wait()
			for _, n := range c.nodes() {
				if c.logHolds(n.self, secret) {
					t.Errorf("node %d's log still holds the entry", n.self)
				}
			}
			c.cutPower(rand.New(rand.NewPCG(1, 1)), c.ids...)
			c.start(c.ids...)
			for _, id := range c.ids {
				if got := c.read(id, 0); len(got) < 3 || got[2] != "kept" {
					t.Errorf("node %d has %v", id, got)
				}
			}
		})
	}
}
