// Package sender streams uploads to a cluster for programs that keep no local store, such as the importer.
//
// Several requests are in flight at once, to different nodes, and each carries the uploads that have come since the last.
// So uploads commit in any order, unless Options.Ordered is set.
package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
	"github.com/grouplog/grouplog/proto/pb"
)

// Options configure a Sender.
type Options struct {
	exchange.Options
	InFlight int // the most requests at once; default 8
	// Unsequenced keeps no receipts on the server. An upload that is retried may then apply twice, even much later.
	Unsequenced bool
	// Ordered applies a region's uploads in the order that they were handed over. A region then has one request in flight.
	Ordered bool
	// Gather is how long a request waits for more uploads after its first. It suits a caller that hands them over in bursts.
	Gather   time.Duration
	Patience time.Duration // how long to retry without progress; default DefaultPatience
	// Succession, if set, continues the numbers of earlier senders.
	Succession *Succession
}

// Succession lets a sender shut out its predecessors, which may still be running. The cluster refuses their uploads to a region
// once it has applied one of this sender's that was sent after the receipt of another there. If all are Ordered, this sender's
// first upload is enough, and only each one's first gets through: so that one should be empty.
type Succession struct {
	Writer uint64 // the same for them all
	Above  uint64 // at least the highest number that they will ever use
	// Cluster and Epoch are from a Hello. Any other cluster, or a restored one, applies nothing.
	Cluster, Epoch uint64
}

// DefaultPatience outlasts the ordinary faults of a cluster.
const DefaultPatience = 2 * time.Minute

// For returns the options that reach the profile's cluster with its token.
func For(p *profile.Profile) Options {
	return Options{Options: exchange.Options{Addresses: p.Addresses, TLS: p.TLS(), Token: exchange.FixedToken(p.Token)}}
}

// A request stops growing at these sizes, which keep a retry cheap.
const (
	requestBytes   = 1 << 20
	requestUploads = 1024
)

// Sender sends uploads. Its methods may be called concurrently, up to Close.
type Sender struct {
	options Options
	ctx     context.Context
	fail    context.CancelCauseFunc
	writer  uint64
	lanes   []lane              // one for each worker if uploads are ordered, otherwise one for all
	room    *semaphore.Weighted // bytes that are queued or in flight
	ledger  ledger
	link    linkQuality

	dispatchers sync.WaitGroup // one for each lane
}

type lane struct {
	mu    sync.Mutex // makes the order of the queue that of the numbers
	queue chan *job
}

// job is an upload that awaits its receipt.
type job struct {
	upload *pb.Upload
	done   func(*pb.Receipt) error
	staged *pb.Upload // what is sent in its place, once its content has gone ahead
}

// weight is the job's share of the queue. One that packs very well counts for more, since its caller holds memory for each of its edits.
func (j *job) weight() int64 {
	size := uint64(len(j.upload.Content))
	var frame zstd.Header
	if j.upload.Compressed && frame.Decode(j.upload.Content) == nil {
		size = max(size, frame.FrameContentSize/3)
	}
	return int64(min(size, requestBytes))
}

// New starts a sender, which stops when ctx ends. The caller must Close it.
func New(ctx context.Context, options Options) *Sender {
	options.InFlight = cmp.Or(options.InFlight, 8)
	options.Patience = cmp.Or(options.Patience, DefaultPatience)
	s := &Sender{
		options: options,
		writer:  rand.Uint64(),
		lanes:   make([]lane, 1),
		room:    semaphore.NewWeighted(int64(2 * options.InFlight * requestBytes)),
	}
	if options.Succession != nil {
		s.writer, s.ledger.above = options.Succession.Writer, options.Succession.Above
	}
	if options.Ordered {
		s.lanes = make([]lane, options.InFlight)
	}
	for i := range s.lanes {
		s.lanes[i].queue = make(chan *job, 2*options.InFlight*requestUploads/len(s.lanes))
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	if options.Ordered && options.Unsequenced {
		s.fail(errors.New("uploads cannot be both ordered and unsequenced"))
	}
	for i := range s.lanes {
		d := &dispatcher{Sender: s, queue: s.lanes[i].queue, firstWorker: i, finished: make(chan *worker, options.InFlight/len(s.lanes))}
		s.dispatchers.Go(d.run)
	}
	return s
}

func (s *Sender) newWorker(i int) *worker {
	options := s.options.Options
	first := i % max(len(options.Addresses), 1)
	options.Addresses = slices.Concat(options.Addresses[first:], options.Addresses[:first])
	return &worker{Sender: s, client: exchange.New(options), backoff: exchange.Backoff{Patience: s.options.Patience}}
}

// Send queues edits to one region as one upload, and waits only if the queue is full. It encodes them before it returns,
// so the caller may reuse them, and gains by calling it from several goroutines.
//
// done gets the acknowledgement, on another goroutine. If it is nil, a rejected edit is a failure. Any failure, be it
// done's error or a refused upload, stops the sender, and Send and Close return it.
func (s *Sender) Send(region string, edits []*pb.Edit, done func(*pb.Receipt) error) error {
	upload, sum, err := wire.SealUpload(region, 0, edits)
	if err != nil {
		return err
	}
	return s.enqueue(upload, sum, done)
}

// SendUpload is Send for an upload that the caller has packed. The sender numbers it.
func (s *Sender) SendUpload(upload *pb.Upload, done func(*pb.Receipt) error) (err error) {
	var sum uint64
	if s.options.Ordered {
		_, sum, err = wire.DecodeUpload(upload)
		if err != nil {
			return err
		}
	}
	return s.enqueue(upload, sum, done)
}

func (s *Sender) enqueue(upload *pb.Upload, sum uint64, done func(*pb.Receipt) error) error {
	j := &job{upload: upload, done: done}
	if j.done == nil {
		j.done = firstRejection
	}
	if s.room.Acquire(s.ctx, j.weight()) != nil {
		return context.Cause(s.ctx)
	}
	lane := &s.lanes[xxhash.Sum64String(upload.Region)%uint64(len(s.lanes))]
	lane.mu.Lock()
	defer lane.mu.Unlock()
	if !s.options.Unsequenced {
		upload.Writer = s.writer
		if after := s.ledger.number(upload, sum); s.options.Ordered {
			upload.After = after
		}
	}
	select {
	case lane.queue <- j:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

// Do sends one upload and waits for its acknowledgement.
func (s *Sender) Do(region string, edits []*pb.Edit) (*pb.Receipt, error) {
	answer := make(chan *pb.Receipt, 1)
	if err := s.Send(region, edits, func(r *pb.Receipt) error { answer <- r; return nil }); err != nil {
		return nil, err
	}
	select {
	case receipt := <-answer:
		return receipt, nil
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
}

// Identity returns text that tells the cluster from all others, and from its own restored backups. Every acknowledgement is that cluster's.
func (s *Sender) Identity() (string, error) {
	w := s.newWorker(0)
	defer w.client.Close()
	for s.ledger.identity() == (identity{}) {
		failure := w.attempt(nil)
		if s.ledger.identity() != (identity{}) {
			break
		}
		if err := w.backoff.Wait(s.ctx, failure); err != nil {
			return "", err
		}
	}
	return fmt.Sprint(s.ledger.identity()), nil
}

// Context ends when the sender stops, after which no more acknowledgements come. Its cause says why.
func (s *Sender) Context() context.Context { return s.ctx }

func firstRejection(receipt *pb.Receipt) error {
	for _, outcome := range receipt.Outcomes {
		if outcome.Rejection != nil {
			return wire.ErrorOf(outcome.Rejection)
		}
	}
	return nil
}

// Close waits for every upload's acknowledgement, and lets the server drop the receipts. Nil means that all were saved.
func (s *Sender) Close() error {
	for i := range s.lanes {
		close(s.lanes[i].queue)
	}
	s.dispatchers.Wait()
	err := context.Cause(s.ctx)
	if err == nil {
		s.release()
	}
	s.fail(errors.New("the sender is closed"))
	return err
}

// release sends each region an empty upload that says which receipts have arrived.
func (s *Sender) release() {
	w := s.newWorker(0)
	defer w.client.Close()
	w.backoff.Patience = min(w.backoff.Patience, 5*time.Second)
	for uploads := range slices.Chunk(s.ledger.releases(s.writer), requestUploads) {
		jobs := make([]*job, len(uploads))
		for i, upload := range uploads {
			jobs[i] = &job{upload: upload, done: firstRejection}
		}
		if w.deliver(jobs) != nil {
			return // the data is saved, and all that stays behind is a few small receipts
		}
	}
}
