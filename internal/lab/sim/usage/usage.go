// Package usage measures what a server costs, from the operating system, across its restarts.
package usage

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// interval is short enough that a Go heap's peak, which is given back slowly, is not missed.
const interval = 100 * time.Millisecond

// Usage is what has been used since the meter started.
type Usage struct {
	CPU     time.Duration // user and system
	PeakRSS int64
}

// Meter follows whichever process is one server at the moment.
type Meter struct {
	pid          func() int
	withChildren bool

	mu      sync.Mutex // guards the rest
	lastPID int
	last    map[int]time.Duration // each process's CPU time since its own start
	total   Usage
}

// NewMeter starts counting now. pid returns the process's id, or 0 while it is down.
func NewMeter(pid func() int) *Meter { return (&Meter{pid: pid}).start() }

// NewServerMeter is NewMeter that also counts the process's children, which are a server's socket workers.
func NewServerMeter(pid func() int) *Meter { return (&Meter{pid: pid, withChildren: true}).start() }

func (m *Meter) start() *Meter {
	m.Sample()
	m.total = Usage{PeakRSS: m.total.PeakRSS}
	return m
}

// Run samples until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			m.Sample()
		case <-ctx.Done():
			return
		}
	}
}

// Sample brings the totals up to date and returns them. Call it just before a kill, so that nothing is missed.
func (m *Meter) Sample() Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	pid := m.pid()
	cpu := CPU(pid)
	if cpu == 0 {
		return m.total // it is down, or has only just started
	}
	if pid != m.lastPID {
		m.lastPID, m.last = pid, map[int]time.Duration{}
	}
	m.count(pid, cpu)
	var resident uint64
	if memory, err := (&process.Process{Pid: int32(pid)}).MemoryInfo(); err == nil {
		resident = memory.RSS
	}
	if m.withChildren {
		for _, child := range childrenWithin(listInterval, pid) {
			m.count(child, CPU(child))
			resident += ownMemory(child)
		}
	}
	m.total.PeakRSS = max(m.total.PeakRSS, int64(resident))
	return m.total
}

func (m *Meter) count(pid int, cpu time.Duration) {
	if cpu > m.last[pid] {
		m.total.CPU, m.last[pid] = m.total.CPU+cpu-m.last[pid], cpu
	}
}

// ownMemory is what a process has resident, less the program's file, which it shares with its parent. It is 0 without Linux's /proc.
func ownMemory(pid int) uint64 {
	var size, resident, shared uint64
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // it may have ended
	_, _ = fmt.Sscan(string(text), &size, &resident, &shared)
	return (resident - shared) * uint64(os.Getpagesize())
}

// ServerCPU is CPU with that of the process's running children.
func ServerCPU(pid int) time.Duration {
	total := CPU(pid)
	for _, child := range childrenWithin(listInterval, pid) {
		total += CPU(child)
	}
	return total
}

// CPU returns a process's CPU time so far, or 0 if there is no such process.
func CPU(pid int) time.Duration {
	times, err := (&process.Process{Pid: int32(pid)}).Times()
	if pid == 0 || err != nil {
		return 0
	}
	return time.Duration((times.User + times.System) * float64(time.Second))
}

// DiskBytes adds up the files under a folder. Files that vanish meanwhile are left out.
func DiskBytes(dir string) int64 {
	var total int64
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
