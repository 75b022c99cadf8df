package gateway_test

import (
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

func (n *node) elections() (count uint64) {
	for _, member := range must(n.cluster.Status(n.Context())).Nodes {
		count += member.Elections
	}
	return count
}

func TestWritesToALiveCrowdCauseNoElection(t *testing.T) {
	longtest.Only(t)
	const devices, writes = 15_000, 30
	var allowed unix.CPUSet
	_ = must(0, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	n := startNodeWith(t, localcluster.Options{Memory: "3GiB", Node: func(int) localcluster.NodeOptions { return localcluster.NodeOptions{CPUs: []int{core}} }})
	notices := &pb.TableRequest{Region: record.FleetRegion, Type: "notice"}
	var dialers, readers errgroup.Group
	dialers.SetLimit(64)
	config := n.cluster.TLS()
	config.ClientSessionCache, config.CurvePreferences = tls.NewLRUClientSessionCache(0), []tls.CurveID{tls.X25519}
	for device := range devices {
		dialers.Go(func() error {
			tables := []*pb.TableRequest{notices}
			for i := range 16 {
				tables = append(tables, &pb.TableRequest{Region: fmt.Sprint("r", device%500+i), Type: "pole"})
			}
			r, err := n.follow(must(tls.Dial("tcp", n.cluster.Addrs()[device%3], config)), auth.Claims{Device: fmt.Sprint(device)}, "", tables...)
			readers.Go(func() error {
				for err == nil && r.versions[0] < writes {
					err = r.round()
				}
				return err
			})
			return nil
		})
	}
	_ = dialers.Wait() // the readers have their errors
	before := n.elections()
	for i := range writes {
		n.write(notices, fmt.Sprint(i), nil)
		time.Sleep(250 * time.Millisecond)
	}
	if err := readers.Wait(); err != nil {
		t.Error("a reader was dropped:", err)
	}
	if after := n.elections(); after != before {
		t.Errorf("the count of elections went from %d to %d", before, after)
	}
}
