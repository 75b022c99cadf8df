//go:build !race

package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

// These move hundreds of megabytes through TLS, which takes minutes under the race detector.

func (c *testCluster) terms(id NodeID) (sum uint64) {
	for _, s := range c.node(id).Status().Shards {
		sum += s.Term
	}
	return sum
}

func TestASlowNodeLosesItsShardsWithinFiveSecondsAndStaysWithout(t *testing.T) {
	longtest.Only(t)
	links := func(rate int) func(*testCluster) {
		return func(c *testCluster) { c.network.Slow(rate, 1, c.others(1)...) }
	}
	disk := func(delay time.Duration) func(*testCluster) {
		return func(c *testCluster) {
			c.slowSyncs(func(id NodeID) time.Duration { return delay * time.Duration(bit(id == 1)) })
		}
	}
	faults := map[string]func(*testCluster){
		"links of 2 kB/s": links(2000), "links of 50 kB/s": links(50_000), "links of 300 kB/s": links(300_000),
		"fsyncs of 250 ms": disk(250 * time.Millisecond), "fsyncs of 1 s": disk(time.Second), "a hung disk": disk(time.Hour),
	}
	for name, strike := range faults {
		for _, count := range []int{3, 5} {
			runVirtual(t, fmt.Sprint(name, " on one of ", count), func(t *testing.T) {
				c := withDetours(newCluster(t, count, count, 10, func(cfg *Config) { cfg.RetainBytes = 16 << 20 }))
				load := c.startLoad(2, 200<<10, 400*time.Millisecond) // node 1 is sent at least 800 kB/s
				time.Sleep(time.Second)
				strike(c)
				began := time.Now()
				ledElsewhere := func() bool {
					return !slices.ContainsFunc(c.shards, func(shard ShardID) bool {
						id, _ := c.node(2).Leader(shard)
						return id < 2 || !c.node(id).Leading(shard)
					})
				}
				c.eventually("others lead", ledElsewhere)
				if took := time.Since(began); took > 5*time.Second {
					t.Errorf("node 1 kept a shard for %v", took)
				}
				t.Log("it lost its shards after", time.Since(began))
				terms := c.terms(2)
				for range 5 { // as a balancer would
					ctx, cancel := context.WithTimeout(c.ctx, time.Second)
					_ = c.node(2).TransferLeader(ctx, 0, 1)
					cancel()
					time.Sleep(time.Second)
				}
				if c.terms(2) != terms {
					t.Error("a leader moved again")
				}
				load.stop()
				c.network.Heal()
				c.beforeIO.Store(nil)
				if name != "a hung disk" {
					time.Sleep(linkMemory + slowMemory + 5*time.Second)
					c.must(c.node(2).TransferLeader(c.ctx, 0, 1))
				}
			})
		}
	}
}

func TestLoadAloneMovesNoLeader(t *testing.T) {
	longtest.Only(t)
	fullLinks := func(rate int) func(*testCluster) {
		return func(c *testCluster) {
			c.startLoad(2, 2<<20, 300*time.Millisecond)
			for _, id := range c.ids {
				c.network.Slow(rate, id, c.others(id)...)
			}
		}
	}
	loads := map[string]func(*testCluster){
		"every disk takes about a second": func(c *testCluster) {
			c.startLoad(2, 1000, 100*time.Millisecond)
			c.slowSyncs(func(NodeID) time.Duration { return 500*time.Millisecond + rand.N(time.Second) })
		},
		"every link is full at 50 kB/s":  fullLinks(50_000),
		"every link is full at 300 kB/s": fullLinks(300_000),
		"every link is full at 1 MB/s":   fullLinks(1000_000),
		"every link is full at 2.5 MB/s": fullLinks(2500_000),
		"a disk hiccups now and then": func(c *testCluster) {
			c.startLoad(2, 1000, 100*time.Millisecond)
			var syncs atomic.Int64
			c.slowSyncs(func(id NodeID) time.Duration {
				return 800 * time.Millisecond * time.Duration(bit(id == 1 && syncs.Add(1)%50 == 0))
			})
		},
	}
	for name, strike := range loads {
		runVirtual(t, name, func(t *testing.T) {
			c := withDetours(newCluster(t, 5, 5, 10, func(cfg *Config) { cfg.RetainBytes = 16 << 20 }))
			terms := c.newestTerms()
			strike(c)
			time.Sleep(20 * time.Second)
			if now := c.newestTerms(); now != terms {
				t.Errorf("the terms have risen by %d", now-terms)
			}
		})
	}
}

// The in-memory disks hold little, since the log is short. What else grows is waiting for the slow node, or in it.
func TestLargeEntriesForASlowNodeStayWithinTheBuffers(t *testing.T) {
	longtest.Only(t)
	faults := map[string]func(*testCluster){
		"a hung disk": func(c *testCluster) {
			c.slowSyncs(func(id NodeID) time.Duration { return time.Hour * time.Duration(bit(id == 3)) })
		},
		"slow links": func(c *testCluster) { c.network.Slow(400_000, 3, 1, 2) },
	}
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const buffer = 8 << 20
				c := newCluster(t, 3, 3, 24, func(cfg *Config) { cfg.RetainBytes, cfg.BufferBytes = 1<<20, buffer })
				for _, shard := range c.shards {
					c.must(c.node(1).TransferLeader(c.ctx, shard, 1))
				}
				heap := func() int64 {
					var m runtime.MemStats
					runtime.GC()
					runtime.ReadMemStats(&m)
					return int64(m.HeapAlloc)
				}
				before := heap()
				strike(c)
				time.Sleep(time.Second)
				for range 5 {
					for _, shard := range c.shards {
						c.put(shard, "large", 1<<20)
						time.Sleep(30 * time.Millisecond)
					}
				}
				grown := heap() - before
				t.Logf("the three nodes hold %d MiB more", grown>>20)
				if grown > 10*buffer {
					t.Fail()
				}
			})
		})
	}
}
