// Package memcluster runs whole nodes and tablet apps inside one test, in the virtual time of testing/synctest.
// Its Machines give localcluster and chaos a network in memory, and for each node a disk in memory that can lose power.
//
// That disk holds the Raft log, the store and the attachments. A node's small files and a tablet's SQLite store
// are in real folders, which a kill leaves as they were at that moment.
//
// Virtual time moves only while every goroutine waits on a channel, a timer or a condition. If one waits for a
// sync.Mutex whose holder sleeps, time stands still, and the test ends at its timeout with the stacks that show where. Such a lock must be one of package longlock.
package memcluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/grouplog/grouplog/internal/base/longlock"
	"github.com/grouplog/grouplog/internal/base/memnet"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

const latency = time.Millisecond

// Machines are the nodes' machines, the clients' and the network between them.
type Machines struct {
	network *memnet.Network
	clients *memnet.Host
	ports   atomic.Int32
	halting longlock.Mutex // held during atRest

	mu    sync.Mutex
	disks map[string]*disk // by data folder
}

// Test runs a test in virtual time, which starts at the real time so that files' dates make sense.
// The test must not be parallel: see [bubble.Alone].
func Test(t *testing.T, test func(*testing.T, *Machines)) {
	t.Helper()
	defer slog.SetDefault(slog.Default())
	now := time.Now()
	bubble.Alone(t, func(t *testing.T) {
		slog.SetDefault(slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})))
		time.Sleep(time.Until(now))
		m := &Machines{network: memnet.New(latency), disks: map[string]*disk{}}
		m.clients = m.network.Host(clientsHost)
		t.Cleanup(func() {
			m.clients.Close()
			time.Sleep(time.Hour) // time stops with the test, and what waits out a timeout would count as a leak
		})
		test(t, m)
	})
}

// atRest calls f while every other goroutine is blocked and time stands still.
func (m *Machines) atRest(f func()) {
	m.halting.Lock()
	defer m.halting.Unlock()
	synctest.Wait()
	f()
}

const clientsHost = "clients.invalid"

func hostOf(id int) string { return fmt.Sprintf("node%d.invalid", id) }

// Addresses is part of localcluster.Machines.
func (*Machines) Addresses(id int) (address, peerAddress, operatorAddress string) {
	return hostOf(id) + ":7400", hostOf(id) + ":7401", hostOf(id) + ":7402"
}

// Dial connects as a client, whose links never fail.
func (m *Machines) Dial(ctx context.Context, address string) (net.Conn, error) {
	return m.clients.Dial(ctx, address)
}

// Listen opens a free port on the clients' machine.
func (m *Machines) Listen() (net.Listener, error) {
	return m.clients.Listen(fmt.Sprint(clientsHost, ":", m.ports.Add(1)))
}

// Cut is part of localcluster.Links.
func (m *Machines) Cut(from, to int) { m.network.Cut(hostOf(from), hostOf(to)) }

// Slow is part of localcluster.Links.
func (m *Machines) Slow(from, to int, bytesPerSecond float64) {
	m.network.Slow(hostOf(from), hostOf(to), int(bytesPerSecond))
}

// Distance is part of localcluster.Links. It holds for the clients' links too.
func (m *Machines) Distance(id int, oneWay time.Duration) { m.network.Distance(hostOf(id), oneWay) }

// Heal is part of localcluster.Links.
func (m *Machines) Heal() { m.network.Heal() }
