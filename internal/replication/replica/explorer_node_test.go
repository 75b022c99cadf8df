package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/grouplog/grouplog/internal/replication/peer"
)

var errOff = errors.New("the process has ended")

// simDisk holds a Raft log, and what the state machines have flushed.
type simDisk struct {
	log     *vfs.MemFS
	flushed map[ShardID]chain
}

func newSimDisk() simDisk { return simDisk{vfs.NewCrashableMem(), map[ShardID]chain{}} }

// afterPowerCut returns a copy without the writes that were not synced.
func (d simDisk) afterPowerCut() simDisk {
	return simDisk{d.log.CrashClone(vfs.CrashCloneCfg{}), maps.Clone(d.flushed)}
}

// simNode is one machine. The world's lock guards it.
type simNode struct {
	id      NodeID
	disk    simDisk
	backups []simDisk
	// fsync is the longest that one takes.
	fsync time.Duration
	// running is nil while the node is down or starting. latest is the last process, which may not have ended yet.
	running, latest *process
	// replaceDisk says what happens to the disk before the next start. A reboot comes with it.
	replaceDisk func() simDisk
}

// process is one run of a node.
type process struct {
	world     *world
	node      *simNode
	ctx       context.Context
	cancel    context.CancelFunc
	ended     chan struct{}
	dead      bool
	host      *Host
	transport *simTransport
	machines  map[ShardID]*chainMachine
	checked   map[*raftGroup]*groupCheck
}

// startLocked starts a node that is down, once its last process has ended.
func (w *world) startLocked(n *simNode) {
	last := n.latest
	if last != nil && !last.dead {
		return
	}
	p := &process{world: w, node: n, ended: make(chan struct{}), machines: map[ShardID]*chainMachine{}, checked: map[*raftGroup]*groupCheck{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.transport = &simTransport{
		process: p, calls: map[string]peer.Handler{}, messages: map[string]peer.MessageHandler{},
		ends: map[NodeID]*simEnd{}, current: map[NodeID]*simEnd{}, inboxes: map[NodeID][]arrival{},
	}
	n.latest = p
	delay := w.drawLocked(20 * time.Millisecond)
	w.tasks.Go(func() {
		defer close(p.ended)
		if last != nil {
			<-last.ended
		}
		time.Sleep(delay)
		p.run()
	})
}

func (p *process) run() {
	w, n := p.world, p.node
	cfg := Config{
		Dir: logDir, MarkDir: filepath.Join(w.markDir, strconv.Itoa(int(n.id))), Transport: p.transport, Machine: p.machine,
		RetainBytes: w.retainBytes, EntryLifetime: w.entryLifetime, Logger: slog.New(slog.DiscardHandler), afterStep: p.checkStep,
	}
	if w.swaps {
		cfg.Replaced = w.replaced
	}
	if len(w.nodes) > 3 {
		threeSites(&cfg)
	}
	var dead bool
	w.locked(func() {
		dead = p.dead
		if !dead && n.replaceDisk != nil {
			n.disk, n.replaceDisk = n.replaceDisk(), nil
			w.expectLocked(os.RemoveAll(cfg.MarkDir) == nil, "cannot remove a mark")
		}
		cfg.FS, cfg.seed = errorfs.Wrap(n.disk.log, errorfs.InjectorFunc(p.beforeIO)), w.rng.Uint64()|1
	})
	if dead {
		return
	}
	h, err := Open(cfg)
	w.locked(func() {
		w.expectLocked(err == nil || p.dead, "node %d does not start: %v", n.id, err)
		if err == nil && !p.dead {
			p.host, n.running = h, p
		}
	})
	if err != nil {
		return
	}
	select {
	case <-p.ctx.Done():
	case <-h.Done():
		w.locked(func() { w.expectLocked(p.dead, "node %d has stopped: %v", n.id, h.Err()) })
	}
	_ = h.Close() // the disk refuses everything by now
}

// killLocked ends the node's process at once: nothing more of it reaches the disk or the network.
func (w *world) killLocked(n *simNode) {
	p := n.latest
	if p.dead {
		return
	}
	p.dead, n.running = true, nil
	p.cancel()
	if p.host != nil {
		p.host.stop(ErrStopped)
	}
}

func (w *world) cutPowerLocked(n *simNode) {
	w.killLocked(n)
	if n.replaceDisk != nil {
		return
	}
	// MemFS draws the lost blocks in an order of its own, so a share of them would not replay. Torn batches are wal's to test.
	cfg := vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * w.rng.IntN(2), RNG: rand.New(rand.NewPCG(0, 0))}
	n.replaceDisk = func() simDisk { return simDisk{n.disk.log.CrashClone(cfg), n.disk.flushed} }
}

func (p *process) beforeIO(op errorfs.Op) (err error) {
	w := p.world
	if op.Kind == errorfs.OpFileSyncData {
		p.waitForDisk()
	}
	w.locked(func() {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !p.dead {
			w.happenLocked(p.node, eventDiskWrite)
		}
		if p.dead && op.Kind != errorfs.OpFileClose {
			err = errOff
		}
	})
	return err
}

func (p *process) waitForDisk() {
	var delay time.Duration
	w := p.world
	w.locked(func() {
		delay = w.drawLocked(p.node.fsync)
		if p.host != nil && w.rng.Float64() < w.stallOdds {
			delay += w.drawLocked(3 * time.Second)
		}
	})
	sleep(p.ctx, delay)
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// chain stands for a state: the number of entries applied, and a hash of them in order.
type chain struct{ Length, Hash uint64 }

func (c chain) Index() uint64 { return c.Length }
func (c chain) Close() error  { return nil }
func (c chain) WriteTo(w io.Writer) (int64, error) {
	return 0, binary.Write(w, binary.LittleEndian, c)
}

// chainMachine has the world check each state that it reaches. The world's lock guards it.
type chainMachine struct {
	*process
	shard ShardID
	state chain
}

func (p *process) machine(shard ShardID) (StateMachine, error) {
	p.world.mu.Lock()
	defer p.world.mu.Unlock()
	p.machines[shard] = &chainMachine{p, shard, p.node.disk.flushed[shard]}
	return p.machines[shard], nil
}

func (m *chainMachine) current() (c chain) {
	m.world.locked(func() { c = m.state })
	return c
}

func (m *chainMachine) Applied() uint64                     { return m.current().Length }
func (m *chainMachine) RaftSnapshot() (RaftSnapshot, error) { return m.current(), nil }

func (m *chainMachine) Destroy() error {
	m.world.locked(func() { m.state = chain{} })
	return nil
}

func (m *chainMachine) Apply(index uint64, data []byte) (bool, error) {
	w := m.world
	w.locked(func() {
		w.expectLocked(index == m.state.Length+1, "node %d applies entry %d after %d", m.node.id, index, m.state.Length)
		m.state = chain{index, m.state.Hash*1099511628211 + itemOf(data)}
		w.checkAppliedLocked(m.shard, m.state, itemOf(data))
		if !m.dead && w.rng.IntN(8) == 0 { // a store also flushes for reasons of its own
			m.node.disk.flushed[m.shard] = m.state
		}
	})
	return true, nil
}

func (m *chainMachine) Flush() (err error) {
	m.waitForDisk()
	m.world.locked(func() {
		if m.dead {
			err = errOff
		} else {
			m.node.disk.flushed[m.shard] = m.state
		}
	})
	return err
}

func (m *chainMachine) Restore(index uint64, r io.Reader) error {
	var c chain
	if err := binary.Read(r, binary.LittleEndian, &c); err != nil {
		return err
	}
	w := m.world
	w.locked(func() {
		w.expectLocked(c.Length == index, "a snapshot at %d was announced as %d", c.Length, index)
		w.checkAppliedLocked(m.shard, c, 0)
		m.state = c
		w.counts["snapshots"]++
	})
	return m.Flush()
}

// itemOf returns the number of the proposal that an entry holds, or zero.
func itemOf(data []byte) uint64 {
	item, _ := binary.Uvarint(data)
	return item
}
