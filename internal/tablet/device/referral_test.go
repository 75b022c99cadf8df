package device_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/memcluster"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

func TestAnAppSeesItsNodeCrashButNotRestart(t *testing.T) {
	memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
		s, all := localcluster.ForTest(t, localcluster.Options{Shards: 1, Machines: machines}), []string{auth.Everything}
		token, err := s.IssueToken(auth.Claims{Device: "tablet", Read: all, Write: all})
		must(t, err)
		var mu sync.Mutex
		var phases []device.Phase
		config := device.Config{Addresses: s.Addrs(), TLS: s.TLS(), Token: exchange.FixedToken(token), Dial: machines.Dial}
		config.Observer.Status = func(now device.Status) {
			mu.Lock()
			defer mu.Unlock()
			phases = slices.Compact(append(phases, now.Phase))
		}
		live, err := device.New(device.NewLight(), config)
		must(t, errors.Join(err, live.SetNeeds(whole(orders))))
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan struct{})
		go func() { _ = live.Live(ctx); close(ended) }() // the phases tell if it ends early
		defer func() { stop(); <-ended }()

		phasesAfter := func(fault func(node int) error) []device.Phase {
			time.Sleep(time.Second)
			node := slices.Index(s.Addrs(), live.Status().Address)
			mu.Lock()
			phases = nil
			mu.Unlock()
			must(t, fault(node))
			time.Sleep(5 * time.Second)
			if now := live.Status(); now.Phase != device.UpToDate || now.Address == s.Addrs()[node] {
				t.Errorf("the tablet is %q on %s", now.Phase, now.Address)
			}
			must(t, s.Start(node))
			must(t, s.WaitSettled(ctx))
			mu.Lock()
			defer mu.Unlock()
			return slices.Clone(phases)
		}
		if seen := phasesAfter(s.Stop); !slices.Equal(seen, []device.Phase{device.UpToDate}) {
			t.Errorf("a clean stop has shown %q", seen)
		}
		if seen := phasesAfter(s.Kill); !slices.Contains(seen, device.Connecting) {
			t.Errorf("a crash has shown %q", seen)
		}
	})
}
