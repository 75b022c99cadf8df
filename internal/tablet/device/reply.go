package device

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// idleHeartbeats is how many a node may send, and nothing else, before another is tried.
const idleHeartbeats = int(20 * time.Second / wire.WaitingHeartbeat)

// maxCutModels is how often in a row the link may drop within a table's models before the device does without them.
const maxCutModels = 2

var errSplit = errors.New("the request has to be split")

// reading is one reply, as it is read.
type reading struct {
	ctx        context.Context // of its request
	run        *run
	makePlan   func() (*plan, error)
	*plan      // the request's, or its latest amendment's
	reply      *exchange.Reply
	tables     []askedTable // by number
	answered   []bool
	owed       int      // bytes of the uploads without a receipt
	changed    bool     // one of the uploads has changed a record
	table      *arrival // between TableStart and TableEnd
	transient  error    // the first transient fault of an upload or table
	heartbeats int
	newAdds    newAdds

	// See bulk.go.
	bulk       bulk
	serves     *reading                 // set if it is that one's side reply
	handedOver map[record.Table]bool    // its side reply has changed these tables since it asked for them
	glimpses   map[record.Table]glimpse // see goals.go

	// These are for a live reply.
	token           string    // that it has presented
	revision        int       // of the needs that it follows
	askedAt         time.Time // when it last had the app's token looked at
	finishedCommits int       // how many the run had made when it last did what the end of a sync does
	watching        bool      // it has been up to date
	unasked         bool      // the round that is being read answers nothing
	turnAt          time.Time // when the device last asked for its turn
	sinceTurn       int64     // bytes of the later rounds since
	echoDue         time.Time // see apart.go
}

// askedTable is a table as a request has asked for it.
type askedTable struct {
	Need
	request  *pb.TableRequest // nil once it has been dropped
	writers  []Chain          // see reached.go
	adds     []Add            // likewise
	sums     []Sum            // see counted.go
	lastEdit int64
	ahead    *ahead // set if it is the table that the first reply is bringing; see changed.go
	arrived  bool   // its latest round has left it whole, so the node knows its cursors
}

// request sends one request and reads its reply. It returns nil if nothing in it met a fault.
func (x *reading) request(ctx context.Context) (err error) {
	r := x.run
	r.stageCut(ctx)
	defer x.noteCut(ctx, &err)
	defer x.adjustBacklog(time.Now(), &err)
	if err := x.open(ctx, r.backoff.Left()); err != nil {
		if wire.RefusalFor(err).Code == wire.CodeTooLarge && len(x.uploads) > 1 {
			r.proxyLimit = max(x.owed/2, 1)
			return errSplit
		}
		if wire.RefusalFor(err).Code == wire.CodeTooLarge && x.owed > uploadBytes && r.proxyLimit != uploadBytes {
			r.proxyLimit, r.device.cut = uploadBytes, cutUpload{x.uploads[0], mostCuts}
			return errSplit
		}
		return err
	}
	defer x.reply.Close()
	defer x.keepGlimpses()
	if r.confirming {
		return wire.ErrNotOrdered
	}
	err = x.round()
	for err == nil && x.message.Live {
		err = x.watch(ctx)
	}
	if x.table != nil {
		r.device.store.KeepStaged()
	}
	if errors.Is(err, ErrDiskFull) && x.table != nil {
		return x.abandon(err)
	}
	if link, broke := errors.AsType[*exchange.LinkError](err); broke && !link.Replaced && r.progressed && x.table != nil && x.table.inSnapshot() {
		// More often it is the link that broke, and this node is sure to have the snapshot.
		r.device.client.Prefer(x.reply.Body.Address())
	}
	return err
}

// open sends the request and reads the reply's Hello. Unless it fails, the caller must close the reply.
func (x *reading) open(ctx context.Context, patience time.Duration) (err error) {
	x.ctx, x.plan, x.revision = ctx, new(plan), x.run.seen
	x.bulk.asked = time.Now()
	x.reply, err = x.run.device.client.Stream(ctx, exchange.Request{
		Prepare: x.prepare, Connected: x.connected, Patience: patience,
		Header: wire.AskHeartbeat(x.run.liveHeartbeat()), Heartbeat: wire.WaitingHeartbeat,
	})
	if err != nil {
		return err
	}
	x.reply.Heartbeat, x.token = x.heartbeat, x.run.token
	err = x.hello(x.reply.Hello)
	if err != nil {
		x.reply.Close()
	}
	return err
}

// prepare plans the request once a node has been reached. Until then no edit is sealed, so the app can still withdraw it.
func (x *reading) prepare() (exchange.Request, error) {
	p, err := x.makePlan()
	if err != nil {
		return exchange.Request{}, err
	}
	x.tables = nil
	return x.adopt(p)
}

// adopt readies the reading for the answer to a request, or to an amendment if the reply has begun, and returns its frames.
func (x *reading) adopt(p *plan) (exchange.Request, error) {
	x.plan, x.answered, x.owed = p, make([]bool, len(p.uploads)), 0
	for _, frame := range p.frames {
		x.owed += len(frame.Content)
	}
	for i, request := range p.message.Tables {
		number := i
		if x.reply != nil {
			number = int(request.Number)
		}
		if number == len(x.tables) {
			x.tables = append(x.tables, askedTable{})
		}
		x.tables[number] = askedTable{}
		if i < len(p.needs) {
			x.tables[number] = askedTable{Need: p.needs[i], request: request, writers: p.writers[i], adds: p.adds, sums: p.sums, lastEdit: p.lastEdit}
			if x.run.isDownloading(p.needs[i].Table) {
				x.tables[number].ahead = p.ahead
			}
			delete(x.handedOver, p.needs[i].Table)
		}
	}
	if x.noteInterrupted() {
		return exchange.Request{}, errSplit
	}
	if err := x.run.askErasures(p); err != nil {
		return exchange.Request{}, err
	}
	return p.encode()
}

func (x *reading) connected(address string) {
	x.run.device.report(func(s *Status) {
		s.Requests++
		s.Phase, s.Address, s.PartEstimate, s.UploadTotal = Waiting, address, s.PartBytes+x.run.bulkLeft, s.UploadBytes+int64(x.unsent)
		if len(x.uploads) > 0 {
			s.Phase = Uploading
		}
	})
	if observe := x.run.device.config.Observer.Request; observe != nil {
		observe(address, x.message, x.uploads)
	}
}

func (x *reading) hello(h *pb.Hello) error {
	if h.Capability == 0 { // they would apply the calls that are only handed in
		return wire.Refuse(wire.CodeUpgradeRequired, "upgrade the servers: they run a release before 0.5.0. The tablet keeps its edits")
	}
	cluster := x.run.device.cluster
	if cluster.Epoch != 0 && h.Epoch != cluster.clusterEpoch() {
		return &wire.Refusal{Code: wire.CodeEpochChanged, Message: "the reply is from another epoch", Epoch: h.Epoch}
	}
	x.run.serverTime, x.run.heardAt = h.TimeS, time.Now()
	x.run.hearErasures(h.Erasures)
	if observe := x.run.device.config.Observer.Hello; observe != nil {
		observe(h)
	}
	if cluster.ID == h.Cluster && cluster.clusterEpoch() == h.Epoch && len(h.Addresses) == 0 && h.ScopeRules == nil {
		return nil
	}
	cluster.ID, cluster.Epoch = h.Cluster, h.Epoch+cluster.Forks
	if h.ScopeRules != nil {
		cluster.ScopeRules = h.ScopeRules
	}
	if err := x.run.device.meetEpoch(&cluster); err != nil {
		return err
	}
	if len(h.Addresses) > 0 {
		cluster.Roster, cluster.Addresses, cluster.Home = h.Roster, h.Addresses, int(h.Home)
		cluster.Requested = h.RequestedTypes
		cluster.Authorities = cluster.Authorities.Follow(x.run.device.config.TLS, h.Authorities)
	}
	if err := x.run.device.store.SaveCluster(cluster); err != nil {
		return err
	}
	x.run.device.cluster = cluster
	x.run.device.epoch.Store(cluster.Epoch)
	x.run.device.trust.Store(cluster.Authorities.TLS(x.run.device.config.TLS))
	return nil
}

func (x *reading) heartbeat() error {
	if observe := x.run.device.config.Observer.Heartbeat; observe != nil {
		observe()
	}
	if x.unasked {
		x.run.progressed = true
		return nil
	}
	if x.owed == 0 {
		x.run.device.enter(Waiting)
	}
	// The server may be waiting for an upload that is still crossing a slow link.
	x.heartbeats++
	if x.heartbeats > idleHeartbeats+x.owed/250 {
		return errors.New("the node is alive but does not answer")
	}
	return nil
}

// round reads frames up to an End.
func (x *reading) round() error {
	defer x.endBulk()
	for {
		kind, payload, err := x.reply.Next()
		if err != nil && kind == wire.TableStart && len(x.message.Codecs) > 0 {
			return x.modelsCut(err)
		}
		if err != nil {
			return err
		}
		x.heartbeats = 0
		switch inside := x.table != nil; {
		case kind == wire.Receipt && !inside:
			err = handle(payload, x.receiptWithValues)
		case kind == wire.Whereabouts && !inside:
			err = handle(payload, x.whereabouts)
		case kind == wire.TableStart && !inside:
			err = handle(payload, x.tableStart)
		case kind == wire.Part && inside:
			err = handle(payload, x.part)
		case kind == wire.Commit && inside:
			err = handle(payload, x.commitParts)
		case kind == wire.TableEnd:
			err = handle(payload, x.tableEnd)
		case kind == wire.Amend && !inside:
			return errTurn
		case kind == wire.End && !inside:
			return x.end()
		default:
			err = errOutOfPlace(kind)
		}
		if err != nil {
			return err
		}
	}
}

func errOutOfPlace(kind wire.Kind) error {
	return fmt.Errorf("the reply has a frame of kind %d out of place", kind)
}

// modelsCut counts a TableStart that did not arrive. Its models cannot be resumed, so a link that never carries them gets zstd,
// which needs none, until a sync has finished.
func (x *reading) modelsCut(cause error) error {
	if wire.RefusalFor(cause).Code == wire.CodeTooLarge {
		x.run.device.cutModels = maxCutModels
		return errOutdated
	}
	x.run.device.cutModels++
	return cause
}

func handle[M any, P interface {
	*M
	proto.Message
}](payload []byte, use func(P) error) error {
	message := P(new(M))
	if err := proto.Unmarshal(payload, message); err != nil {
		return fmt.Errorf("the reply does not decode: %w", err)
	}
	return use(message)
}

func (x *reading) end() error {
	if !x.message.Live {
		x.reply.Finish()
	}
	if x.transient == nil && (slices.Contains(x.answered, false) || slices.ContainsFunc(x.plan.needs, x.overlooked)) {
		x.fault(wire.Refuse(wire.CodeUnavailable, "the reply left an upload or a table unanswered"))
	}
	x.plan.needs = nil // later rounds owe none
	return x.transient
}

func (x *reading) overlooked(n Need) bool {
	_, done := x.run.done[n.Table]
	return !x.forScopes && !done && !x.run.isDownloading(n.Table) && x.run.refused[n.Table] == nil
}

// fault notes a transient fault that does not end the reply.
func (x *reading) fault(refusal *wire.Refusal) {
	if refusal.Code == wire.CodeUnavailable {
		x.reply.Body.Avoid()
	}
	if x.transient == nil {
		x.transient = refusal
	}
}
