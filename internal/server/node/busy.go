package node

import (
	"runtime"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/cores"
)

// busyMeter measures how much of the node's CPU is taken.
type busyMeter struct {
	at    time.Time
	used  time.Duration
	cores coreTimes
}

// coreTimes are the seconds of the cores that the process may run on.
type coreTimes struct{ idle, total float64 }

func newBusyMeter() *busyMeter {
	return &busyMeter{at: clock.Now(), used: cores.Used(), cores: readCoreTimes()}
}

// read returns share, plus one for each 100 ms that requests have queued for a core. The share alone cannot tell a machine
// that just keeps up from one that is far behind: both read about 0.9.
func (m *busyMeter) read() float64 {
	const queuesFrom, harmless = 0.7, 5 * time.Millisecond
	share, wait := min(m.share(), 1), cores.GateWait()
	// Below that share a node may keep to few cores on purpose. If it has all of them, its queue shows what the shares can miss,
	// such as a virtual machine whose idle time is not its to use.
	if share < queuesFrom && (cores.All == 1 || runtime.GOMAXPROCS(0) < cores.All) {
		return share
	}
	return share + 10*max(wait-harmless, 0).Seconds()
}

// share is since the last call. The process's own use shows when it reaches a limit, such as a container's.
// The cores' shows what the kernel, other programs and a hypervisor take from it.
func (m *busyMeter) share() float64 {
	const idle = 0.03 // of one core. Reading the cores' times would be much of such a node's work
	before := *m
	m.at, m.used = clock.Now(), cores.Used()
	used := float64(m.used-before.used) / float64(m.at.Sub(before.at))
	share := used / float64(cores.All)
	if used < idle {
		return share
	}
	m.cores = readCoreTimes()
	if total := m.cores.total - before.cores.total; total > 0 {
		share = max(share, 1-(m.cores.idle-before.cores.idle)/total)
	}
	return share
}
