package route_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/memcluster"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

func TestACrowdThatCatchesUpThroughARelayCostsNoHandshakesBetweenNodes(t *testing.T) {
	memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
		const crowd, roundTrip = 12, 400 * time.Millisecond
		cluster := localcluster.ForTest(t, localcluster.Options{Nodes: 1, Relays: 1, Shards: 1, Machines: machines})
		must(t, cluster.WaitSettled(t.Context()))
		token, err := cluster.IssueToken(auth.Claims{Device: "tablet", Read: []string{auth.Everything}, Write: []string{auth.Everything}})
		must(t, err)
		catchUp := func(d *device.Device) {
			if _, err := d.Sync(t.Context()); err != nil {
				t.Error(err)
			}
		}
		tablet := func(store *device.Light, node int, table record.Table) *device.Device {
			d, err := device.New(store, device.Config{Addresses: cluster.Addrs()[node:][:1], TLS: cluster.TLS(), Token: exchange.FixedToken(token), Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if address != cluster.Addrs()[node] {
					return nil, net.ErrClosed
				}
				return machines.Dial(ctx, address)
			}})
			must(t, err)
			must(t, d.SetNeeds([]device.Need{{Table: table}}))
			catchUp(d)
			return d
		}
		readers, tables := make([]*device.Device, crowd), make([]record.Table, crowd)
		for i := range readers {
			tables[i] = record.Table{Region: fmt.Sprint("r", i), Type: "order"}
			readers[i] = tablet(device.NewLight(), 1, tables[i])
			writer := device.NewLight()
			writer.Enqueue(tables[i].Region, devicetest.Noise("order", "a", "", 100+200_000*(i/(crowd-1)))) // the last is too long for a call
			tablet(writer, 0, tables[i])
		}
		machines.Distance(1, roundTrip/2)
		time.Sleep(5 * time.Second)
		var all sync.WaitGroup
		for i, d := range readers {
			all.Go(func() {
				began := time.Now()
				catchUp(d)
				if took := time.Since(began); d.Groups(tables[i])[0].Version != 1 || i < crowd-1 && took > 2*roundTrip {
					t.Errorf("tablet %d has reached %v in %v", i, d.Groups(tables[i]), took)
				}
			})
		}
		all.Wait()
	})
}
