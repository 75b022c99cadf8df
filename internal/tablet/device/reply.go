package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// idleHeartbeats is how many a node may send, and nothing else, before another is tried.
const idleHeartbeats = int(20 * time.Second / wire.WaitingHeartbeat)

// finishEvery is how often a live reply that stays open does what the end of a sync does.
const finishEvery = 10 * time.Minute

// maxCutModels is how often in a row the link may drop within a table's models before the device does without them.
const maxCutModels = 2

var errSplit = errors.New("the request has to be split")

// reading is one reply, as it is read.
type reading struct {
	run *run
	*plan
	reply      *exchange.Reply
	answered   []bool
	owed       int      // bytes of the uploads without a receipt
	table      *arrival // between TableStart and TableEnd
	transient  error    // the first transient fault of an upload or table
	heartbeats int
	askedAt    time.Time // when a live reply last had the app's token looked at
	watching   bool      // the reply is live, and has been up to date
}

// request sends one request and reads its reply. It returns nil if nothing in it met a fault.
func (r *run) request(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.stageCut(ctx)
	x := &reading{run: r, plan: new(plan)}
	defer x.noteCut(&err)
	defer x.adjustBacklog(time.Now(), &err)
	request := exchange.Request{
		Prepare: x.prepare, Connected: x.connected, Patience: r.backoff.Left(),
		Header: wire.AskHeartbeat(r.liveHeartbeat()), Heartbeat: wire.WaitingHeartbeat,
	}
	r.device.enter(Connecting)
	x.reply, err = r.device.client.Stream(ctx, request)
	if err != nil {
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
	x.reply.Heartbeat = x.heartbeat
	if err := x.hello(x.reply.Hello); err != nil {
		return err
	}
	if r.confirming {
		return wire.ErrNotOrdered
	}
	err = x.round()
	for err == nil && x.message.Live {
		err = x.watch(ctx, cancel)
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

// liveHeartbeat leaves time, within Config.LiveSilence, to notice that one is missing and to sync with another node.
func (r *run) liveHeartbeat() time.Duration {
	return wire.LiveHeartbeat(cmp.Or(r.device.config.LiveSilence, DefaultLiveSilence) - 2*time.Second)
}

// prepare plans the request once a node has been reached. Until then no edit is sealed, so the app can still withdraw it.
func (x *reading) prepare() (exchange.Request, error) {
	p, err := x.run.plan()
	if err != nil {
		return exchange.Request{}, err
	}
	x.plan, x.answered, x.owed = p, make([]bool, len(p.uploads)), 0
	for _, frame := range p.frames {
		x.owed += len(frame.Content)
	}
	return p.encode()
}

func (x *reading) connected(address string) {
	x.run.device.report(func(s *Status) {
		s.Requests++
		s.Phase, s.Address, s.PartEstimate, s.UploadTotal = Waiting, address, s.PartBytes, s.UploadBytes+int64(x.unsent)
		if len(x.uploads) > 0 {
			s.Phase = Uploading
		}
	})
	if observe := x.run.device.config.Observer.Request; observe != nil {
		observe(address, x.message, x.uploads)
	}
}

func (x *reading) hello(h *pb.Hello) error {
	cluster := x.run.device.cluster
	if cluster.Epoch != 0 && h.Epoch != cluster.clusterEpoch() {
		return &wire.Refusal{Code: wire.CodeEpochChanged, Message: "the reply is from another epoch", Epoch: h.Epoch}
	}
	x.run.serverTime, x.run.heardAt = h.TimeS, time.Now()
	if cluster.ID == h.Cluster && cluster.clusterEpoch() == h.Epoch && cluster.Capability == h.Capability && len(h.Addresses) == 0 {
		return nil
	}
	cluster.ID, cluster.Epoch, cluster.Capability = h.Cluster, h.Epoch+cluster.Forks, h.Capability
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
	if x.watching {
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
			err = handle(payload, x.receipt)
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
		case kind == wire.End && !inside:
			return x.end()
		default:
			err = fmt.Errorf("the reply has a frame of kind %d out of place", kind)
		}
		if err != nil {
			return err
		}
	}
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
	return x.transient
}

func (x *reading) overlooked(n Need) bool {
	_, done := x.run.done[n.Table]
	return !done && x.run.refused[n.Table] == nil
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

// watch reads a live reply's next round, unless the device has something new to ask or send.
func (x *reading) watch(ctx context.Context, cancel context.CancelCauseFunc) error {
	if more, err := x.run.unfinished(ctx); err != nil || more {
		return cmp.Or(err, errOutdated)
	}
	// Rounds come with each change, and every few seconds without.
	if x.watching && time.Since(x.askedAt) > time.Second {
		x.askedAt = time.Now()
		if x.run.hasOtherToken(ctx, false) {
			return errOutdated
		}
	}
	if !x.watching || time.Since(x.run.finished) > finishEvery {
		if err := x.run.finish(); err != nil {
			return err
		}
	}
	if !x.watching {
		x.watching, x.run.progressed = true, true
		x.reply.Body.Expect(x.run.liveHeartbeat())
	}
	phase := UpToDate
	if x.run.waitsForOutage() {
		phase = Waiting
	}
	x.run.device.report(func(s *Status) { s.Phase, s.Cause = phase, x.run.refusals() })
	if wait, postponed := x.run.nextRetry(); postponed {
		defer time.AfterFunc(wait, x.run.device.Edited).Stop()
	}
	x.run.device.mu.Lock()
	x.run.device.interrupt = cancel
	if x.run.device.stale {
		cancel(errOutdated)
	}
	x.run.device.mu.Unlock()
	defer func() {
		x.run.device.mu.Lock()
		defer x.run.device.mu.Unlock()
		x.run.device.interrupt = nil
	}()
	return x.round()
}
