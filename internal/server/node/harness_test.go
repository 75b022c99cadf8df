package node_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/profile"
	"github.com/grouplog/grouplog/proto/pb"
)

const waitLimit = 2 * time.Minute

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func within(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	return ctx
}

// eventually waits until problem has nothing to report.
func eventually(t *testing.T, problem func() string) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(50 * time.Millisecond) {
		if p := problem(); p == "" {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(p)
		}
	}
}

// shell runs the grouplog command as an operator with the cluster's folder would.
type shell struct {
	t   *testing.T
	dir string
}

func (s shell) command(args ...string) *exec.Cmd {
	if args[0] == "init" || args[0] == "node" || args[0] == "certs" {
		args = append(args, "--dir", s.dir)
	}
	cmd := exec.CommandContext(within(s.t), localcluster.Binary(s.t), args...)
	cmd.Env = append(os.Environ(), "GROUPLOG_PROFILE="+s.dir+"/operator.json")
	return cmd
}

func (s shell) ok(args ...string) string {
	s.t.Helper()
	output, err := s.command(args...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("grouplog %v: %v\n%s", args, err, output)
	}
	return strings.TrimSpace(string(output))
}

func (s shell) refuses(why string, args ...string) {
	s.t.Helper()
	if output, err := s.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(output), why) {
		s.t.Fatalf("grouplog %v should fail with %q: %v\n%s", args, why, err, output)
	}
}

func status(t *testing.T, c *localcluster.Cluster) *cluster.Status {
	t.Helper()
	s, err := c.Status(within(t))
	must(t, err)
	return s
}

func fullAccess(t *testing.T, c *localcluster.Cluster, device string) *profile.Profile {
	all := []string{auth.Everything}
	token, err := c.IssueToken(auth.Claims{Device: device, Read: all, Write: all})
	must(t, err)
	return c.Profile().ForDevice(token)
}

// load counts upwards in several regions until the test ends. Each step requires the value that the
// step before was acknowledged to have left, so a lost or doubled upload fails the next.
type load struct {
	t       *testing.T
	regions []string
	counts  []atomic.Int64
}

func startLoad(t *testing.T, p *profile.Profile) *load {
	regions := make([]string, 8)
	for i := range regions {
		regions[i] = fmt.Sprint("region-", i)
	}
	return startLoadIn(t, p, regions)
}

// regionInEachShard names regions whose load is the same on every shard.
func regionInEachShard(shards int) []string {
	regions := make([]string, shards)
	for i := 0; slices.Contains(regions, ""); i++ {
		name := fmt.Sprint("region-", i)
		regions[placement.ShardOf(name, shards)-placement.FirstRegionShard] = name
	}
	return regions
}

func startLoadIn(t *testing.T, p *profile.Profile, regions []string) *load {
	l := &load{t: t, regions: regions, counts: make([]atomic.Int64, len(regions))}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for i := range l.counts {
		workers.Go(func() {
			s := sender.New(ctx, sender.For(p))
			defer func() { _ = s.Close() }() // it reports the cancellation
			for ctx.Err() == nil {
				if err := l.step(s, i); err != nil && ctx.Err() == nil {
					t.Errorf("region %d at %d: %v", i, l.counts[i].Load(), err)
					return
				}
			}
		})
	}
	t.Cleanup(func() {
		cancel()
		workers.Wait()
	})
	l.progresses()
	return l
}

func (l *load) step(s *sender.Sender, i int) error {
	edit := &pb.Edit{Type: "counter", Id: "c", Fields: []*pb.Field{{Name: "n", Value: []byte("1")}}}
	if count := l.counts[i].Load(); count > 0 {
		edit.Op, edit.Require = pb.Edit_ADD, []*pb.Field{{Name: "n", Value: fmt.Append(nil, count)}}
	}
	receipt, err := s.Do(l.regions[i], []*pb.Edit{edit})
	if err != nil {
		return err
	}
	if receipt.Changed != 1 || len(receipt.Outcomes) > 0 {
		return fmt.Errorf("the counter is not what was acknowledged: %v", receipt)
	}
	l.counts[i].Add(1)
	return nil
}

// progresses waits until every region has taken some more steps.
func (l *load) progresses() {
	l.t.Helper()
	for i := range l.counts {
		goal := l.counts[i].Load() + 3
		eventually(l.t, func() string {
			if l.t.Failed() {
				l.t.FailNow()
			}
			if l.counts[i].Load() < goal {
				return fmt.Sprintf("region %d has stalled", i)
			}
			return ""
		})
	}
}

func awaitLog(t *testing.T, c *localcluster.Cluster, node int, text string) {
	t.Helper()
	eventually(t, func() string {
		log, err := os.ReadFile(c.LogPath(node))
		must(t, err)
		if !strings.Contains(string(log), text) {
			return fmt.Sprintf("the log of %s does not say %q", c.Name(node), text)
		}
		return ""
	})
}
