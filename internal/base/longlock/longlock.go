// Package longlock has the locks for code that waits for the network, a disk or a timer while it holds one.
//
// Under testing/synctest, time stands still while any goroutine waits for a sync.Mutex or a sync.Once, so their holder
// would never wake. These wait on a sync.Cond, which lets time pass. They need no constructor, and allocate nothing.
package longlock

import "sync"

// Mutex is like sync.Mutex. Waiters get it in the order in which they came.
type Mutex struct {
	mu     sync.Mutex
	handed sync.Cond
	wanted int // by the holder and the waiters
}

// Lock waits until the mutex is the caller's.
func (m *Mutex) Lock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wanted++
	if m.wanted == 1 {
		return
	}
	if m.handed.L == nil {
		m.handed.L = &m.mu
	}
	m.handed.Wait() // only Unlock ends it
}

// TryLock takes the mutex if it is free.
func (m *Mutex) TryLock() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.wanted > 0 {
		return false
	}
	m.wanted++
	return true
}

// Unlock hands the mutex to the first waiter, if there is one.
func (m *Mutex) Unlock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.wanted--
	m.handed.Signal()
}

// Once is like sync.Once.
type Once struct {
	mu   Mutex
	done bool
}

// Do calls f if it is the first call, and otherwise waits until that one has returned.
func (o *Once) Do(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.done {
		o.done = true
		f()
	}
}
