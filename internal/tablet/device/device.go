// Package device is a tablet's sync engine: its upload queue, the protocol, resuming and failover.
//
// It works over a Store. Package sqlstore is the real one, behind the public client package.
// Light, in this package, keeps no records, so that a simulator can run tens of thousands of tablets in one process.
//
// DESIGN.md explains the queue. An edit goes through these steps:
//
//   - The store queues it as part of a call, the edits that apply together.
//   - Once a node has been reached, run.plan takes the calls that wait for no earlier one (readyCalls), and seals them into uploads
//     of about 16 kB. Sealing gives an upload its number in a chain, durably, so that a retry is the same upload.
//   - reading.receipt stores the answer. Calls that failed become problems or follow their records, and those that waited become ready.
//   - The upload is retained for some days, and offered again if the cluster is restored from a backup.
//
// A download is a part for each group. Its bytes are staged as they arrive, so that it resumes, and committed together with the group's version.
//
// Three types hold the state: a Device for as long as the store is open, a run for one call of Sync or Live, and a reading for one request.
package device

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// Config says how a device reaches its cluster.
type Config struct {
	Addresses []string // host:port of some nodes; replies name the others
	// OnlyAddresses ignores the nodes that replies name, and tries Addresses in the order given.
	OnlyAddresses bool
	// PreferAddresses tries those nodes only after Addresses.
	PreferAddresses bool
	// Order returns the needs as the app gave them, if a reply would not bring them in that order. It may be nil.
	Order func() []Need
	// MakeRoom frees some of the disk for records that did not fit, and reports whether it has. It may be nil.
	MakeRoom func() bool
	TLS      *tls.Config
	// Token returns the token to present. It is called once per sync, often by a live one, and with expired set if the server says so.
	Token func(ctx context.Context, expired bool) (string, error)
	// Dial opens a TCP connection. It must return when ctx ends, and the connection must support read deadlines.
	Dial     func(ctx context.Context, address string) (net.Conn, error)
	Retain   time.Duration  // how long acknowledged uploads are kept for a cluster that is restored from backup
	Patience time.Duration  // a sync gives up after this long without progress; 0: only when its context ends
	Pool     *exchange.Pool // keeps connections between syncs, for this device and others; default: none are kept
	Observer Observer
	// LiveSilence is how soon a live sync has left a node that went silent; default DefaultLiveSilence.
	LiveSilence time.Duration
	// StandardCodec asks for zstd in place of the tables' models, as a client in another language would. It is for measuring.
	StandardCodec bool
}

// Observer hears what a sync does. Each function is optional, runs on the goroutine that called Sync, and must not change its arguments.
type Observer struct {
	Request   func(address string, request *pb.SyncRequest, uploads []*Upload)  // about to be sent
	Receipt   func(upload *Upload, receipt *pb.Receipt)                         // stored, or refused if receipt.Error is set
	Repeated  func(upload *Upload, receipt *pb.Receipt)                         // a receipt that another request has brought already
	Part      func(table record.Table, part *pb.Part)                           // announced; its bytes follow
	Commit    func(commit *Commit)                                              // stored, and its Table brought up to date; one without Apply only moves positions or drops groups
	Table     func(table record.Table, position record.Position, groups Groups) // complete for this sync
	Repair    func(table record.Table, cause error)
	Failure   func(address string, cause error) // a connection, request, upload or table has to be tried again
	Hello     func(hello *pb.Hello)             // of the device's epoch
	Heartbeat func()
	Status    func(Status) // after each change
}

// Device is one tablet's engine. Its methods may be called concurrently; syncs take turns.
type Device struct {
	config  Config
	store   Store
	syncing chan struct{} // full while a sync runs
	linkUp  chan struct{}
	edited  chan struct{} // there may be something new to send

	trust     atomic.Pointer[tls.Config] // Config.TLS, as the rotations of the cluster's CA have changed it
	epoch     atomic.Uint64              // cluster.Epoch, for other goroutines
	impatient atomic.Int32               // syncs with SyncOptions.Tell that wait for their turn
	renew     atomic.Bool                // a live sync is to begin anew
	sealing   sync.Mutex                 // held while calls become uploads

	// Only the running sync uses these.
	cluster   Cluster
	queue     queue
	session   uint64
	inherited int64
	unended   []Unended
	client    *exchange.Client
	running   *run
	movedAt   time.Time // see beginMove; zero unless a move is under way and unseen

	cutModels int // how often in a row a TableStart has been cut short
	cut       cutUpload

	mu       sync.Mutex
	tables   map[record.Table]*Table // the running sync alone changes it and its tables' Groups, so it reads them unlocked
	needs    []Need                  // replaced, never changed in place
	coverage Coverage                // of needs; nil until it is asked for
	revision int                     // counts changes of needs
	news     bool                    // see takeEdited
	hurry    func()                  // see onEdit
	waiting  int                     // urgent syncs that want to run
	preempt  context.CancelCauseFunc // ends the latest wait that another sync may cut short
	status   Status
	user     User // of the token presented last
}

// New returns the engine for a store.
func New(store Store, config Config) (*Device, error) {
	state, err := store.Load()
	if err != nil {
		return nil, err
	}
	d := &Device{
		config: config, store: store, syncing: make(chan struct{}, 1), linkUp: make(chan struct{}, 1),
		edited: make(chan struct{}, 1), inherited: state.Inherited, unended: state.Unended,
		cluster: state.Cluster, queue: newQueue(state.Queue), session: cmp.Or(state.Session, NewWriter()), needs: state.Needs, tables: make(map[record.Table]*Table, len(state.Tables)),
	}
	for _, t := range state.Tables {
		d.tables[t.Name] = t
	}
	// The store keeps these until it hears from the app's cluster, so a wrong profile does no harm.
	if d.cluster.Authorities.OfOtherCluster(config.TLS) {
		d.cluster.Authorities, d.cluster.Addresses, d.cluster.Home, d.cluster.Roster = nil, nil, 0, 0
	}
	d.trust.Store(d.cluster.Authorities.TLS(config.TLS))
	options := d.options()
	options.Token = func(ctx context.Context, expired bool) (string, error) { return d.running.presentToken(ctx, expired) }
	options.Pool, options.LinkUp = config.Pool, d.linkUp
	d.client = exchange.New(options)
	d.epoch.Store(d.cluster.Epoch)
	if d.cluster.ID == 0 && len(d.cluster.Addresses) > 0 { // it has been erased, and the app may now name another cluster
		d.client.Learn(slices.Concat(config.Addresses, d.cluster.Addresses), len(config.Addresses))
	} else {
		d.client.Learn(d.cluster.Addresses, d.cluster.Home)
	}
	return d, nil
}

func (d *Device) options() exchange.Options {
	config := d.config
	options := exchange.Options{Addresses: config.Addresses, OnlyAddresses: config.OnlyAddresses, PreferAddresses: config.PreferAddresses, CurrentTLS: d.trust.Load, Token: config.Token, Stall: stall}
	if config.Dial != nil {
		options.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return config.Dial(ctx, address) }
	}
	return options
}

// Connect returns a client of its own for transfers beside the syncs, which knows the nodes that they have learned. The caller must Close it.
func (d *Device) Connect() *exchange.Client { return d.ConnectWith(d.config.Token) }

// ConnectWith is Connect with another source of tokens.
func (d *Device) ConnectWith(token func(ctx context.Context, expired bool) (string, error)) *exchange.Client {
	options := d.options()
	options.Addresses, options.Token = d.client.Addresses(), token
	return exchange.New(options)
}

// Epoch returns the cluster's, as of its last reply.
func (d *Device) Epoch() uint64 { return d.epoch.Load() }

// SetNeeds replaces what the device wants, most wanted first. Needs of one table are joined. A running sync takes them up.
func (d *Device) SetNeeds(needs []Need) error {
	joined, err := JoinNeeds(needs)
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.store.SaveNeeds(joined); err != nil {
		return err
	}
	d.needs, d.coverage = joined, nil
	d.revision++
	d.editedLocked()
	return nil
}

// JoinNeeds checks needs, and makes one of each table's.
func JoinNeeds(needs []Need) ([]Need, error) {
	var joined []Need
	index, ranges := map[record.Table]int{}, 0
	for _, n := range needs {
		if err := errors.Join(record.CheckName("region", n.Table.Region), record.CheckName("type", n.Table.Type)); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(n.Ranges, func(r record.Range) bool { return !r.EndsAfter(r.Low) }) {
			return nil, fmt.Errorf("a need of %s ends before it starts", n.Table)
		}
		ranges += len(n.Ranges)
		switch i, seen := index[n.Table]; {
		case !seen:
			index[n.Table] = len(joined)
			joined = append(joined, Need{n.Table, slices.Clone(n.Ranges)})
		case len(n.Ranges) == 0 || len(joined[i].Ranges) == 0:
			joined[i].Ranges = nil
		default:
			joined[i].Ranges = append(joined[i].Ranges, n.Ranges...)
		}
	}
	if len(joined) > wire.MaxTables || ranges > wire.MaxNeeds {
		return nil, fmt.Errorf("a device may need at most %d tables and %d ranges of places", wire.MaxTables, wire.MaxNeeds)
	}
	return joined, nil
}

// Needs returns what the device wants, one entry for each table.
func (d *Device) Needs() []Need {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.needs
}

// Groups returns the groups that the device holds of a table.
func (d *Device) Groups(table record.Table) Groups {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t := d.tables[table]; t != nil {
		return t.Groups
	}
	return nil
}

// Tables returns the groups of every table that the device holds.
func (d *Device) Tables() map[record.Table]Groups {
	d.mu.Lock()
	defer d.mu.Unlock()
	held := make(map[record.Table]Groups, len(d.tables))
	for name, t := range d.tables {
		held[name] = t.Groups
	}
	return held
}

// LinkUp says that the network is back. It ends a back-off, unless a server asked for it.
func (d *Device) LinkUp() {
	select {
	case d.linkUp <- struct{}{}:
	default:
	}
}

// Edited says that the store has new edits, so that a live sync sends them.
func (d *Device) Edited() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.editedLocked()
}

// Renew has a live sync begin anew, with a new request for all its needs.
func (d *Device) Renew() {
	d.renew.Store(true)
	d.Edited()
}

// Withdraw runs a function that takes unsent edits out of the store, at a moment when none is being sealed.
func (d *Device) Withdraw(withdraw func() error) error {
	d.sealing.Lock()
	defer d.sealing.Unlock()
	defer d.Edited() // others may have waited for them
	return withdraw()
}

// User returns the user of the token that the device presented last.
func (d *Device) User() User {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.user
}

var errOutdated = errors.New("the request is out of date")

func (d *Device) editedLocked() {
	d.news = true
	select {
	case d.edited <- struct{}{}:
	default:
	}
	if d.hurry != nil {
		d.hurry()
	}
}

// takeEdited reports whether there may be new edits or needs since it was last called.
func (d *Device) takeEdited() (edited bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	edited, d.news = d.news, false
	return edited
}

// onEdit has hurry called whenever takeEdited would report true, until it is replaced.
func (d *Device) onEdit(hurry func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hurry = hurry
	if d.news && hurry != nil {
		hurry()
	}
}
