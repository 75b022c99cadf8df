package loops

import (
	"sync"
	"sync/atomic"
)

// Workers runs each task at once on a goroutine of its own, and keeps some for later tasks. A new goroutine would grow its stack
// three or four times on the way down, which costs a short task as much as a tenth of its time.
type Workers struct {
	group *sync.WaitGroup
	done  <-chan struct{}
	tasks chan func()
	spare atomic.Int32 // how many more may be idle
}

// NewWorkers keeps up to so many idle until done is closed. group counts the goroutines.
func NewWorkers(idle int32, group *sync.WaitGroup, done <-chan struct{}) *Workers {
	w := &Workers{group: group, done: done, tasks: make(chan func())}
	w.spare.Store(idle)
	return w
}

// Go is the group's Go.
func (w *Workers) Go(task func()) {
	select {
	case w.tasks <- task:
	default:
		w.group.Go(func() {
			for ; task != nil; task = w.next() {
				task()
				task = nil // or it would keep its request's memory
			}
		})
	}
}

func (w *Workers) next() (task func()) {
	defer w.spare.Add(1)
	if w.spare.Add(-1) >= 0 {
		select {
		case task = <-w.tasks:
		case <-w.done:
		}
	}
	return task
}
