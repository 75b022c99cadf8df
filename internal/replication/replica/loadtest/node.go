//go:build unix

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/peer/peertest"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const (
	secretVariable = "LOADTEST_SECRET"
	methodPropose  = "propose"
	warmUp         = 2 * time.Second
)

// counter is a state machine with no state. The test never lets a node fall far enough behind for a snapshot.
type counter struct{ applied atomic.Uint64 }

func (c *counter) Applied() uint64 { return c.applied.Load() }
func (c *counter) Apply(index uint64, _ []byte) (bool, error) {
	c.applied.Store(index)
	return true, nil
}
func (c *counter) Flush() error                                { return nil }
func (c *counter) RaftSnapshot() (replica.RaftSnapshot, error) { return nil, errors.ErrUnsupported }
func (c *counter) Restore(uint64, io.Reader) error             { return errors.ErrUnsupported }
func (c *counter) Destroy() error                              { return errors.ErrUnsupported }

func (l *load) open() error {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	id, list := peer.NodeID(*self), strings.Split(*addresses, ",")
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	transport := peer.New(peer.Config{
		Self: id, TLS: peertest.TLS(os.Getenv(secretVariable)), Listener: listener, Logger: logger,
		Address: func(node peer.NodeID) string { return list[node-1] },
	})
	placement := map[replica.ShardID][]peer.NodeID{}
	for shard := range replica.ShardID(*shards) {
		for node := range peer.NodeID(*nodes) {
			placement[shard] = append(placement[shard], node+1)
		}
	}
	dir := filepath.Join(*root, fmt.Sprint(id))
	if err := replica.Bootstrap(nil, dir, id, placement, nil); err != nil {
		return err
	}
	defer transport.Start()
	l.transport = transport
	transport.Handle(methodPropose, l.serveProposal)
	l.host, err = replica.Open(replica.Config{
		Dir: dir, MarkDir: filepath.Join("/dev/shm", filepath.Base(*root)), Transport: transport, Linger: *linger, Logger: logger,
		Machine: func(shard replica.ShardID) (replica.StateMachine, error) { return &l.counters[shard], nil },
	})
	return err
}

// load offers one node's share of the work.
type load struct {
	host      *replica.Host
	transport *peer.Transport
	counters  []counter
	measuring atomic.Bool
	crowd     crowd

	mu sync.Mutex
	result
}

func runNode() error {
	// A real server's caches make its heap this large at least, and its collections as rare.
	ballast := make([]byte, 256<<20)
	defer runtime.KeepAlive(ballast)
	l := &load{counters: make([]counter, *shards), result: result{Led: map[int]time.Time{}}}
	if err := l.open(); err != nil {
		return err
	}
	for shard := *self - 1; shard < *shards; shard += *nodes {
		// It fails until this node's replica is alive.
		for l.host.TransferLeader(context.Background(), replica.ShardID(shard), peer.NodeID(*self)) != nil {
			time.Sleep(100 * time.Millisecond)
		}
	}
	go l.watchLeaders() // the parent ends this process, and every goroutine with it
	for stable := false; !stable; {
		select {
		case <-l.host.Changed():
		case <-time.After(3 * time.Second):
			stable = true
		}
	}
	fmt.Println()
	parent := bufio.NewReader(os.Stdin)
	if _, err := parent.ReadString('\n'); err != nil {
		return err
	}
	if *crowded > 0 {
		l.crowd.start()
	}
	go offer(*proposals, l.propose)
	go offer(*barriers, l.barrier)
	for range *workers {
		go func() {
			for {
				l.propose()
			}
		}()
	}
	time.Sleep(warmUp)
	if err := l.measure(); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, parent)
	return err
}

func (l *load) measure() error {
	if *profile != "" && *self == 2 {
		f, err := os.Create(*profile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(f); err != nil {
			return err
		}
	}
	cpu, switches := usage()
	before, turns := l.host.Status(), l.crowd.turns.Load()
	l.measuring.Store(true)
	time.Sleep(*duration)
	l.measuring.Store(false)
	cpuAfter, switchesAfter := usage()
	after := l.host.Status()
	pprof.StopCPUProfile()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.CPU, l.Switches = cpuAfter-cpu, switchesAfter-switches
	l.Turns = l.crowd.turns.Load() - turns
	l.Syncs, l.Elections = after.Syncs-before.Syncs, after.Elections-before.Elections
	return json.NewEncoder(os.Stdout).Encode(l.result)
}

// usage returns this process's CPU time, and how often its threads have gone to sleep.
func usage() (time.Duration, int64) {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Nvcsw
}

// watchLeaders notes when this node takes over a shard from node 1.
func (l *load) watchLeaders() {
	orphans := map[replica.ShardID]bool{}
	for {
		changed := l.host.Changed()
		for shard := range replica.ShardID(*shards) {
			leader, known := l.host.Leader(shard)
			switch {
			case l.host.Leading(shard):
				if orphans[shard] && l.measuring.Load() {
					l.mu.Lock()
					l.Led[int(shard)] = time.Now()
					l.mu.Unlock()
				}
				orphans[shard] = false
			case known && leader != peer.NodeID(*self):
				orphans[shard] = leader == 1
			}
		}
		<-changed
	}
}

// offer calls op at random moments, whether or not earlier calls have returned.
func offer(clusterRate float64, op func()) {
	for next := time.Now(); clusterRate > 0; {
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(*nodes) / clusterRate * float64(time.Second)))
		time.Sleep(time.Until(next))
		go op()
	}
}

// propose does what a gateway does: it sends an entry to its shard's leader, and waits until it can be read here.
func (l *load) propose() {
	began, shard := time.Now(), rand.N(replica.ShardID(*shards))
	data := make([]byte, max(*size, 2))
	binary.LittleEndian.PutUint16(data, uint16(shard))
	leader, ok := l.host.Leader(shard)
	if !ok {
		l.record(&l.Proposals, began, replica.ErrNotLeader)
		return
	}
	reply, err := l.transport.Call(context.Background(), leader, methodPropose, data)
	if err == nil {
		err = l.host.WaitApplied(context.Background(), shard, binary.LittleEndian.Uint64(reply))
	}
	l.record(&l.Proposals, began, err)
}

func (l *load) serveProposal(ctx context.Context, _ peer.NodeID, data []byte) ([]byte, error) {
	shard := replica.ShardID(binary.LittleEndian.Uint16(data))
	_, err := l.host.Propose(ctx, shard, data)
	return binary.LittleEndian.AppendUint64(nil, l.counters[shard].Applied()), err
}

func (l *load) barrier() {
	began, n := time.Now(), replica.ShardID(*shards)
	l.record(&l.Barriers, began, l.host.Barrier(context.Background(), rand.N(n), rand.N(n), rand.N(n)))
}

func (l *load) record(waits *[]time.Duration, began time.Time, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.measuring.Load():
	case err != nil:
		l.Failed++
	default:
		*waits = append(*waits, time.Since(began))
	}
}
