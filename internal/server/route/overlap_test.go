package route_test

import (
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

func TestAnotherNodesTablesAreFetchedWhileTheUploadCommits(t *testing.T) {
	memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
		const oneWay = 20 * time.Millisecond
		s := localcluster.ForTest(t, localcluster.Options{
			Relays: 1, Machines: machines,
			Node: func(i int) localcluster.NodeOptions {
				return localcluster.NodeOptions{Distance: map[int]time.Duration{relay: oneWay}[i]}
			},
		})
		all := []string{auth.Everything}
		token, err := s.IssueToken(auth.Claims{Device: "tablet", Read: all, Write: all})
		must(t, err)
		config := device.Config{Addresses: s.Addrs()[relay:], OnlyAddresses: true, TLS: s.TLS(), Token: exchange.FixedToken(token), Dial: machines.Dial}
		took := func(tables ...record.Table) time.Duration {
			store := device.NewLight()
			store.Enqueue(orders.Region, devicetest.Noise(orders.Type, "a", "", 10))
			d, err := device.New(store, config)
			must(t, err)
			for _, table := range tables {
				must(t, d.SetNeeds([]device.Need{{Table: table}}))
			}
			began := time.Now()
			_, err = d.Sync(t.Context())
			must(t, err)
			return time.Since(began)
		}
		for range 5 { // the nodes open their connections
			took(codes)
		}
		if alone, both := took(), took(codes); both > alone+oneWay {
			t.Errorf("an upload took %v, and %v with a table of another shard", alone, both)
		}
	})
}
