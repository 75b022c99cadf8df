package node_test

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestANodeHoldsMoreLiveTabletsThanItMayOpenFiles(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const tablets = 1200
	c := nodeWithFewFiles(t)
	ctx, cancel := context.WithCancel(t.Context())
	var fleet sync.WaitGroup
	defer fleet.Wait()
	defer cancel()
	office := sender.New(ctx, sender.For(fullAccess(t, c, "office")))
	defer func() { _ = office.Close() }() // every write has been awaited
	versions := make([]atomic.Uint64, tablets)
	for i := range tablets {
		p := fullAccess(t, c, fmt.Sprint("tablet", i))
		config := device.Config{Addresses: p.Addresses, TLS: p.TLS(), Token: exchange.FixedToken(p.Token)}
		config.Observer.Commit = func(commit *device.Commit) {
			for _, group := range commit.Add {
				versions[i].Store(uint64(group.Version))
			}
		}
		tablet, err := device.New(device.NewLight(), config)
		must(t, err)
		must(t, tablet.SetNeeds([]device.Need{{Table: record.Table{Region: "r", Type: "order"}}}))
		fleet.Go(func() { _ = tablet.Live(ctx) }) // it ends with the test
	}
	var writes uint64 // the version of the table's one group
	allGetAChange := func(id string) {
		t.Helper()
		eventually(t, func() string {
			s, err := c.Status(within(t))
			if err != nil { // it queues behind the tablets' handshakes, for as long as the machine takes over those
				return err.Error()
			}
			if live := s.Nodes[0].Live; live.Held < tablets {
				return fmt.Sprintf("the node has %+v", live)
			}
			return ""
		})
		writes++
		_, err := office.Do("r", []*pb.Edit{{Type: "order", Id: id}})
		must(t, err)
		eventually(t, func() string {
			for i := range versions {
				if versions[i].Load() < writes {
					return fmt.Sprintf("tablet %d lacks the change %q", i, id)
				}
			}
			return ""
		})
	}
	allGetAChange("first")

	must(t, syscall.Kill(usage.Children(c.PID(0))[0], syscall.SIGKILL))
	awaitLog(t, c, 0, "a socket worker has ended")
	allGetAChange("after a worker's crash")

	orphans := usage.Children(c.PID(0))
	must(t, c.Kill(0))
	eventually(t, func() string {
		for _, pid := range orphans {
			if files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)); len(files) > 0 {
				return "a worker has outlived its node"
			}
		}
		return ""
	})
	must(t, c.Start(0))
	must(t, c.WaitSettled(within(t)))
	allGetAChange("after the node's crash")
}
