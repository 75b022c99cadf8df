package priority

import (
	"os"
	"runtime/metrics"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// atOnce is longer than a few system calls take, and shorter than any work that is worth giving way to.
const atOnce = 100 * time.Microsecond

// A probe finds out whether a core is idle. Only one goroutine may use it at a time. The collector closes its pipe.
type probe struct {
	read, write *os.File
	one         [1]byte
	runnable    [1]metrics.Sample
}

// idle lets all that is ready on this core run, and reports whether nothing is left. Without a file to spare it cannot tell, and holds nothing back.
func (p *probe) idle() bool {
	began := clock.Now()
	// A busy runtime polls too, every 10 ms. But goroutines that are ready after a very short wait are queued on other cores.
	return p.throughPoller() != nil || clock.Since(began) <= atOnce || !p.othersReady()
}

// throughPoller waits for a byte that it sends itself. The runtime polls the network once a core's queues are empty,
// so the caller goes behind all that is ready, and whatever has arrived meanwhile is made ready with it.
func (p *probe) throughPoller() (err error) {
	if p.read == nil {
		p.read, p.write, err = os.Pipe()
		if err != nil {
			return err
		}
	}
	raw, err := p.read.SyscallConn()
	if err != nil {
		return err
	}
	// A plain Read would find the byte without waiting.
	sent := false
	err = raw.Read(func(uintptr) (done bool) {
		if sent {
			return true
		}
		_, err := p.write.Write(p.one[:])
		sent = err == nil
		return !sent
	})
	if sent {
		_, err = p.read.Read(p.one[:])
	}
	return err
}

func (p *probe) othersReady() bool {
	p.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(p.runnable[:])
	return p.runnable[0].Value.Uint64() > 0
}
