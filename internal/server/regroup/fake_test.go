package regroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/proto/pb"
)

const recordBytes = 200

var orders = record.Table{Region: "north", Type: "work_order"}

// fake is a cluster of one shard and one table, whose clock the test moves.
type fake struct {
	nodes []*fakeNode

	mu       sync.Mutex
	now      time.Time
	leader   int // -1: none
	settings map[string][]byte
	keys     []record.Key
	groups   []fakeGroup
	lastID   record.GroupID
	ordered  map[string]record.Key
	totals   Totals
	// reads counts the looks at the table, scans those at its keys, and messages the calls between nodes.
	reads, scans, messages int
}

type fakeGroup struct {
	id       record.GroupID
	low      record.Key
	logBytes float64
	created  time.Time
	merged   bool
}

type fakeNode struct {
	*fake
	*Service
	index   int
	methods map[string]ShardCall
	written uint64
}

func newFake() *fake {
	f := &fake{now: time.Unix(1e9, 0), settings: map[string][]byte{}, ordered: map[string]record.Key{}, groups: []fakeGroup{{id: 1}}, lastID: 1}
	f.nodes = make([]*fakeNode, 3)
	for i := range f.nodes {
		f.restart(i)
	}
	return f
}

// restart replaces a node by one that remembers nothing.
func (f *fake) restart(i int) {
	n := &fakeNode{fake: f, index: i, methods: map[string]ShardCall{}}
	n.Service = New(n, f, 4)
	n.Service.now = func() time.Time { return f.now }
	f.nodes[i] = n
}

func place(i int) string { return fmt.Sprintf("p%02d", i) }

// load adds records to a place.
func (f *fake) load(place string, records int) {
	for range records {
		f.keys = append(f.keys, record.MakeKey(place, fmt.Sprintf("%07d", len(f.keys))))
	}
	slices.Sort(f.keys)
	f.write(record.MakeKey(place, "~"), records*recordBytes)
}

// write adds to the log of the group that holds key.
func (f *fake) write(key record.Key, bytes int) {
	at := len(f.groups) - 1
	for f.groups[at].low > key {
		at--
	}
	f.groups[at].logBytes += float64(bytes)
	for _, n := range f.nodes {
		n.written += uint64(bytes)
	}
}

// sync has a node answer so many first syncs of a run of places.
func (f *fake) sync(node, times, first, last int) {
	for range times {
		f.nodes[node].Observe(&pb.TableRequest{Region: orders.Region, Type: orders.Type, Needs: []*pb.Range{record.Places(place(first), place(last)).Proto()}}, 0)
	}
}

// round lets time pass, and then runs each node's loops once.
func (f *fake) round(passed time.Duration) {
	f.now = f.now.Add(passed)
	for _, step := range []func(*Service, context.Context){(*Service).gather, (*Service).keepLimits, (*Service).followNeeds} {
		for _, n := range f.nodes {
			step(n.Service, context.Background())
		}
	}
}

func (f *fake) boundaries() (lows []record.Key) {
	for _, g := range f.groups[1:] {
		lows = append(lows, g.low)
	}
	return lows
}

func (f *fake) Get(key string) ([]byte, bool) {
	value, ok := f.settings[key]
	return value, ok
}

func (f *fake) Update(_ context.Context, key string, edit func([]byte) ([]byte, error)) (err error) {
	f.settings[key], err = edit(f.settings[key])
	return err
}

func (f *fake) Refresh(context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.messages++
	return nil
}

func (f *fake) All() []replica.ShardID                         { return []replica.ShardID{1} }
func (f *fake) Of(string) replica.ShardID                      { return 1 }
func (f *fake) Barrier(context.Context, replica.ShardID) error { return nil }
func (f *fake) Tables(replica.ShardID) ([]record.Table, error) { return []record.Table{orders}, nil }
func (f *fake) Totals(replica.ShardID) (Totals, error)         { return f.totals, nil }
func (n *fakeNode) Leading(replica.ShardID) bool               { return n.leader == n.index }

func (n *fakeNode) Handle(method string, serve ShardCall) ShardCall {
	n.methods[method] = serve
	return func(ctx context.Context, shard replica.ShardID, request []byte) ([]byte, error) {
		if n.leader < 0 {
			return nil, errors.New("no leader")
		}
		_ = n.Refresh(ctx)
		return n.nodes[n.leader].methods[method](ctx, shard, request)
	}
}

func (n *fakeNode) HandleBroadcast(string, func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		for _, node := range n.nodes {
			node.gather(ctx)
		}
	}
}

func (n *fakeNode) TakeWritten(replica.ShardID) (written map[record.Table]uint64, _ error) {
	if n.written > 0 {
		written, n.written = map[record.Table]uint64{orders: n.written}, 0
	}
	return written, nil
}

func (f *fake) Groups(record.Table) (groups []Group, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reads++
	for i, g := range f.groups {
		r := record.Range{Low: g.low}
		if i+1 < len(f.groups) {
			r.High = f.groups[i+1].low
		}
		keys := slices.DeleteFunc(slices.Clone(f.keys), func(k record.Key) bool { return !r.Contains(k) })
		size := float64(len(keys) * recordBytes)
		groups = append(groups, Group{
			ID: g.id, Version: record.Version(len(f.keys)), Created: g.created, Merged: g.merged,
			Group: costmodel.Group{Range: r, Records: len(keys), Bytes: size, RawBytes: size, LogBytes: g.logBytes, Versions: g.logBytes / recordBytes},
			Scan: func(_ bool, visit func(record.Key, int) bool) error {
				f.scans++
				for i := 0; i < len(keys) && visit(keys[i], recordBytes); {
					i++
				}
				return nil
			},
		})
	}
	return groups, nil
}

func (f *fake) Regroup(_ context.Context, _ replica.ShardID, changes ...Change) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	born := func(low record.Key, merged bool) fakeGroup {
		f.lastID++
		return fakeGroup{id: f.lastID, low: low, created: f.now, merged: merged}
	}
	for _, c := range changes {
		for _, cut := range c.Cuts {
			if at, there := slices.BinarySearch(f.boundaries(), cut); !there {
				f.groups = slices.Replace(f.groups, at, at+1, born(f.groups[at].low, false), born(cut, false))
				f.totals.Splits++
				f.ordered[c.Order] = cut
			}
		}
		for _, join := range c.Joins {
			if at, there := slices.BinarySearch(f.boundaries(), join); there {
				f.groups = slices.Replace(f.groups, at, at+2, born(f.groups[at].low, true))
				f.totals.Merges++
				f.ordered[c.Order] = join
			}
		}
	}
	return nil
}

func (f *fake) Ordered(_ record.Table, order string) (record.Key, bool, error) {
	boundary, done := f.ordered[order]
	return boundary, done, nil
}

func (f *fake) Relative(record.Table, record.GroupID) (Relative, error) {
	return Relative{}, errors.ErrUnsupported
}
