package sockets

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/loops"
)

const (
	// gatherTime passes between two small writes to a worker, so that a busy node wakes it once for many frames.
	gatherTime = 4 * time.Millisecond
	// maxQueued is where writers start to wait for the worker.
	maxQueued = 1 << 20
	// patience is how long a worker may take no bytes, or take to exit, before it is killed.
	patience = 5 * time.Second
	// startPatience is how long it may take to start, which is long on a machine that is short of CPU or memory. It holds nothing yet.
	startPatience = time.Minute
)

// worker is the node's side of one child process.
type worker struct {
	process *exec.Cmd
	// link blocks, so that one system call writes a whole batch. Its buffer is small, and on a busy node each wait for room in the
	// runtime's poller would be followed by one in the run queue, which would leave a worker a few megabytes a second.
	link *os.File
	wake chan struct{}
	// started is closed once the process reads its link, or has ended.
	started chan struct{}

	mu       sync.Mutex
	room     sync.Cond             // in queued
	conns    map[uint32]*movedConn // each stays until the worker has closed its descriptor
	last     uint32
	queued   []byte
	passing  []passedFile // for the adopt frames in queued
	stopping bool
	gone     bool
}

// A passedFile is a descriptor on its way to the worker.
type passedFile struct {
	fd     int
	closed func()
}

func closeAll(files []passedFile) {
	for _, f := range files {
		_ = syscall.Close(f.fd) // it is open
		f.closed()
	}
}

func newWorker(process *exec.Cmd, link *os.File) *worker {
	w := &worker{process: process, link: link, wake: make(chan struct{}, 1), started: make(chan struct{}), conns: map[uint32]*movedConn{}}
	w.room.L = &w.mu
	return w
}

func (w *worker) count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.conns)
}

// adopt returns nil if the worker has gone, and then leaves the file to the caller.
func (w *worker) adopt(file passedFile) *movedConn {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.gone {
		return nil
	}
	for w.last++; w.conns[w.last] != nil; {
		w.last++
	}
	m := &movedConn{worker: w, number: w.last, maySend: sendWindow}
	m.changed.L = &w.mu
	w.conns[m.number], w.passing = m, append(w.passing, file)
	w.queueLocked(frame{adopt, m.number, 0}, nil)
	return m
}

func (w *worker) queueLocked(f frame, payload []byte) {
	if w.gone {
		return
	}
	if len(w.queued) == 0 {
		loops.Signal(w.wake)
	}
	w.queued = append(f.appendTo(w.queued), payload...)
}

// awaitRoomLocked waits for the worker to get a core, and never for a link.
func (w *worker) awaitRoomLocked() {
	for len(w.queued) >= maxQueued {
		w.room.Wait()
	}
}

// stop has the worker exit once it has dealt with what is queued.
func (w *worker) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopping = true
	loops.Signal(w.wake)
}

// run returns once the process has ended, with what went wrong, and leaves its connections broken.
func (w *worker) run() error {
	var sendErr error
	var sending sync.WaitGroup
	var overdue *time.Timer
	kill := func() { _ = w.process.Process.Kill() } // it fails only if the process has ended
	sending.Go(func() {
		sendErr = w.send()
		overdue = time.AfterFunc(patience, kill)
		if sendErr != nil {
			kill()
		}
	})
	starting := time.AfterFunc(startPatience, kill)
	started := sync.OnceFunc(func() {
		starting.Stop()
		close(w.started)
	})
	w.receive(started)
	w.abandon()
	started()
	kill()
	sending.Wait()
	overdue.Stop()
	return errors.Join(sendErr, w.process.Wait(), w.link.Close())
}

func (w *worker) send() error {
	var frames []byte
	var next time.Time
	for range w.wake {
		time.Sleep(clock.Until(next))
		w.mu.Lock()
		files, last := w.passing, w.stopping || w.gone
		frames, w.queued, w.passing = w.queued, frames[:0], nil
		w.room.Broadcast()
		w.mu.Unlock()

		err := w.write(frames, files)
		closeAll(files)
		if err != nil {
			return err
		}
		if last {
			break
		}
		if len(frames) < sendWindow/2 {
			next = clock.Now().Add(gatherTime)
		}
	}
	return closeWrite(w.link)
}

// write sends each batch of files with one of the first bytes, so all arrive before the frames that adopt them are complete.
func (w *worker) write(frames []byte, files []passedFile) error {
	for batch := range slices.Chunk(files, filesPerMessage) {
		fds := make([]int, len(batch))
		for i, f := range batch {
			fds[i] = f.fd
		}
		if err := writeWithFiles(w.link, frames[:1], fds); err != nil {
			return err
		}
		frames = frames[1:]
	}
	_, err := w.link.Write(frames)
	return err
}

func (w *worker) receive(started func()) {
	for in := newFrameBuffer(); ; {
		n, err := w.link.Read(in.space())
		if err != nil {
			return
		}
		w.mu.Lock()
		in.take(n, func(f frame, payload []byte) {
			switch f.kind {
			case ready:
				started()
			case closed:
				delete(w.conns, f.conn)
			default:
				w.conns[f.conn].hearLocked(f, payload)
			}
		})
		w.mu.Unlock()
	}
}

func (w *worker) abandon() {
	w.mu.Lock()
	for _, m := range w.conns {
		m.hearLocked(frame{kind: broken}, nil)
	}
	files := w.passing
	w.gone, w.conns, w.queued, w.passing = true, nil, nil, nil
	w.room.Broadcast()
	loops.Signal(w.wake)
	w.mu.Unlock()
	closeAll(files)
}
