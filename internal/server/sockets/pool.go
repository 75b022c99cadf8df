package sockets

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/grouplog/grouplog/internal/base/clock"
)

const (
	// mostPerWorker bounds what one crash breaks, and what one thread has to send after a change that all need.
	mostPerWorker = 10_000
	mostWorkers   = 32
	// workersOwnFiles is more than a worker opens for itself.
	workersOwnFiles = 64
	// restartPause follows a worker that could not start, or that has ended within that time.
	restartPause = 10 * time.Second
)

// Config describes a pool.
type Config struct {
	// Args make this program call Serve.
	Args []string
	// OpenFiles is a process's limit.
	OpenFiles int
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
}

// Pool is a node's workers. It starts one when the others are full. A nil pool has no room.
type Pool struct {
	config    Config
	perWorker int
	failures  prometheus.Counter
	running   sync.WaitGroup
	room      atomic.Int64

	mu      sync.Mutex
	workers []*worker
	pause   *time.Timer // nil unless no worker may start
	closed  bool
}

// NewPool returns nil on a system without workers.
func NewPool(config Config) *Pool {
	if !supported {
		return nil
	}
	p := &Pool{config: config, perWorker: min(config.OpenFiles-workersOwnFiles, mostPerWorker)}
	p.countRoomLocked()
	metrics := promauto.With(config.Metrics)
	p.failures = metrics.NewCounter(prometheus.CounterOpts{Name: "grouplog_socket_worker_failures_total", Help: "Socket workers that could not start, or ended before their node."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "grouplog_socket_workers", Help: "Child processes that hold live replies' connections."},
		func() float64 { return p.sum(func(*worker) int { return 1 }) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "grouplog_socket_worker_connections", Help: "The connections that those hold."},
		func() float64 { return p.sum((*worker).count) })
	return p
}

func (p *Pool) sum(of func(*worker) int) (sum float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.workers {
		sum += float64(of(w))
	}
	return sum
}

// Room returns how many connections the pool can hold in all.
func (p *Pool) Room() int64 {
	if p == nil {
		return 0
	}
	return p.room.Load()
}

func (p *Pool) countRoomLocked() {
	workers := mostWorkers
	if p.pause != nil {
		workers = len(p.workers)
	}
	p.room.Store(int64(workers * p.perWorker))
}

// Take moves a connection to a worker, and calls freed once it takes no file in this process. Without room, it does neither.
// No read or write may be under way, and the move clears the deadlines.
//
// It waits a while for a worker that is starting, but queues nothing for it: once that queue was full, the node's senders would wait too.
func (p *Pool) Take(c *Conn, freed func()) {
	deadline := clock.Now().Add(patience)
	for starting := p.move(c, freed); starting != nil; starting = p.move(c, freed) {
		select {
		case <-starting.started:
		case <-time.After(clock.Until(deadline)):
			return
		}
	}
}

// move returns the worker that will have room, if that has yet to start.
func (p *Pool) move(c *Conn, freed func()) (starting *worker) {
	raw := c.Raw()
	if p == nil || raw == nil {
		return nil
	}
	c.moving.Lock()
	defer c.moving.Unlock()
	fd := -1
	if err := raw.Control(func(own uintptr) { fd = duplicate(own) }); err != nil || fd < 0 {
		return nil
	}
	m, starting := p.place(passedFile{fd, freed})
	if m == nil {
		_ = syscall.Close(fd) // it is open
		return starting
	}
	c.moved.Store(m)
	_ = c.Accepted.Close() // likewise
	return nil
}

func (p *Pool) place(file passedFile) (m *movedConn, starting *worker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.workerWithRoomLocked()
	if w == nil {
		return nil, nil
	}
	select {
	case <-w.started:
		return w.adopt(file), nil
	default:
		return nil, w
	}
}

func (p *Pool) workerWithRoomLocked() *worker {
	if p.closed {
		return nil
	}
	// Filling one after another makes the fewest batches of a change.
	if at := slices.IndexFunc(p.workers, func(w *worker) bool { return w.count() < p.perWorker }); at >= 0 {
		return p.workers[at]
	}
	if p.pause != nil || len(p.workers) == mostWorkers {
		return nil
	}
	w, err := startWorker(p.config.Args)
	if err != nil {
		p.config.Logger.Error("cannot start a socket worker, so fewer tablets can stay connected", "error", err)
		p.failures.Inc()
		p.pauseLocked()
		return nil
	}
	p.workers = append(p.workers, w)
	p.running.Go(func() { p.supervise(w) })
	return w
}

func (p *Pool) supervise(w *worker) {
	started := clock.Now()
	err := w.run()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.workers = slices.DeleteFunc(p.workers, func(other *worker) bool { return other == w })
	if p.closed {
		return
	}
	p.config.Logger.Error("a socket worker has ended, so its tablets will connect again", "error", err)
	p.failures.Inc()
	if clock.Since(started) < restartPause {
		p.pauseLocked()
	}
	p.countRoomLocked()
}

func (p *Pool) pauseLocked() {
	if p.pause != nil {
		return
	}
	p.pause = time.AfterFunc(restartPause, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pause = nil
		p.countRoomLocked()
	})
	p.countRoomLocked()
}

// Close ends the workers, after they have passed on what was written to their connections.
func (p *Pool) Close() error {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	p.closed = true
	if p.pause != nil {
		p.pause.Stop()
	}
	for _, w := range p.workers {
		w.stop()
	}
	p.mu.Unlock()
	p.running.Wait()
	return nil
}
