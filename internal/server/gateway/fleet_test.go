package gateway_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/memcluster"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// A fleet is the library's engines, live on a cluster in virtual time.
type fleet struct {
	*testing.T
	cluster  *localcluster.Cluster
	machines *memcluster.Machines
	office   *sender.Sender
	running  sync.WaitGroup

	mu      sync.Mutex // guards the tablets' fields too
	tablets []*tablet
	dark    []string // addresses from which nothing arrives
}

type tablet struct {
	store     *device.Light
	status    device.Status
	positions map[string]record.Position // by region
	groups    device.Groups              // of its latest table
	history
}

// history is what a tablet has met since fleet.forget.
type history struct {
	dials    []string
	failures []error
	commits  int
	heard    []time.Time // the ends of its reads
}

func withFleet(t *testing.T, options localcluster.Options, test func(*fleet)) {
	memcluster.Test(t, func(t *testing.T, machines *memcluster.Machines) {
		options.Machines = machines
		f := &fleet{T: t, cluster: localcluster.ForTest(t, options), machines: machines}
		_ = must(0, f.cluster.WaitSettled(t.Context()))
		dial := func(ctx context.Context, _, address string) (net.Conn, error) { return machines.Dial(ctx, address) }
		f.office = sender.New(t.Context(), sender.Options{Options: exchange.Options{Addresses: f.cluster.Addrs(), TLS: f.cluster.TLS(), Token: f.token("office"), Dial: dial}})
		t.Cleanup(f.running.Wait)
		test(f)
		_ = must(0, f.office.Close())
	})
}

func (f *fleet) token(name string) func(context.Context, bool) (string, error) {
	all := []string{auth.Everything}
	return exchange.FixedToken(must(f.cluster.IssueToken(auth.Claims{Device: name, Read: all, Write: all})))
}

func (f *fleet) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// engine returns a new tablet's, which knows only of one node and needs a table in each region. REGION/ab needs only the places a and b.
func (f *fleet) engine(node int, regions ...string) (*tablet, *device.Device) {
	t := &tablet{store: device.NewLight(), positions: map[string]record.Position{}}
	f.locked(func() { f.tablets = append(f.tablets, t) })
	config := device.Config{Addresses: f.cluster.Addrs()[node:][:1], TLS: f.cluster.TLS(), Token: f.token(fmt.Sprint("tablet", len(f.tablets)))}
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		f.locked(func() { t.dials = append(t.dials, address) })
		if f.isDark(address) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		conn, err := f.machines.Dial(ctx, address)
		return tabletConn{conn, f, t, address}, err
	}
	config.Observer = device.Observer{
		Status:  func(s device.Status) { f.locked(func() { t.status = s }) },
		Failure: func(_ string, cause error) { f.locked(func() { t.failures = append(t.failures, cause) }) },
		Commit:  func(c *device.Commit) { f.locked(func() { t.commits += min(len(c.Apply), 1) }) },
		Table: func(table record.Table, position record.Position, groups device.Groups) {
			f.locked(func() { t.positions[table.Region], t.groups = position, slices.Clone(groups) })
		},
	}
	d := must(device.New(t.store, config))
	var needs []device.Need
	for _, region := range regions {
		region, places, _ := strings.Cut(region, "/")
		need := device.Need{Table: record.Table{Region: region, Type: "order"}}
		for _, place := range places {
			need.Ranges = append(need.Ranges, record.PlacesUnder(string(place)))
		}
		needs = append(needs, need)
	}
	_ = must(0, d.SetNeeds(needs))
	return t, d
}

// goLive starts a tablet on a node.
func (f *fleet) goLive(node int, regions ...string) *tablet {
	t, d := f.engine(node, regions...)
	f.running.Go(func() {
		if err := d.Live(f.Context()); f.Context().Err() == nil {
			f.Errorf("a live sync has ended: %v", err)
		}
	})
	return t
}

func (f *fleet) isDark(address string) (dark bool) {
	f.locked(func() { dark = slices.Contains(f.dark, address) })
	return dark
}

type tabletConn struct {
	net.Conn
	fleet   *fleet
	tablet  *tablet
	address string
}

func (c tabletConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if n > 0 && c.fleet.isDark(c.address) {
			continue
		}
		if n > 0 {
			c.fleet.locked(func() { c.tablet.heard = append(c.tablet.heard, time.Now()) })
		}
		return n, err
	}
}

func order(id string) []*pb.Edit {
	return []*pb.Edit{{Type: "order", Id: id, Fields: []*pb.Field{{Name: "photo", Value: random(8), Kind: pb.Field_BYTES}}}}
}

func (f *fleet) write(region string) record.Position {
	return record.Position(must(f.office.Do(region, order("a"))).Position)
}

// arrives checks that a write reaches all its readers within a time.
func (f *fleet) arrives(region string, within time.Duration) {
	f.Helper()
	position := f.write(region)
	time.Sleep(within)
	if n := f.count(func(t *tablet) bool { at, reads := t.positions[region]; return reads && at < position }); n > 0 {
		f.Errorf("%d tablets lack a write to %s after %v", n, region, within)
	}
}

func (f *fleet) count(counts func(*tablet) bool) (n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, t := range f.tablets {
		if counts(t) {
			n++
		}
	}
	return n
}

// forget returns the tablets' histories, and begins new ones.
func (f *fleet) forget() (all []history) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, t := range f.tablets {
		all, t.history = append(all, t.history), history{}
	}
	return all
}

// populate starts tablets on all nodes in turn, with so many regions between them, and waits for them.
func (f *fleet) populate(tablets, regions int, others ...string) {
	for i := range tablets {
		f.goLive(i%f.cluster.Size(), append([]string{fmt.Sprint("r", i/f.cluster.Size()%regions)}, others...)...)
		time.Sleep(8 * time.Second / time.Duration(tablets))
	}
	time.Sleep(time.Second)
	f.forget()
}
