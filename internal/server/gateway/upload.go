package gateway

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// uploadLimit bounds a call to a leader that is reachable but does not answer.
	uploadLimit = 20 * time.Second
	// gatherTime is the longest that an upload waits for those right behind it, which would otherwise wait for its commit and then their own.
	gatherTime = 10 * time.Millisecond
	// readAhead is how far reading may run ahead of committing. It is a few calls' worth.
	readAhead = 4 << 20
	// uploadBytes is the memory of a waiting upload beside its frame.
	uploadBytes = 512
	// largeUploads is several shifts' edits.
	largeUploads = 16 << 10
	// fewWrites is what a batch client's request has while that keeps up.
	fewWrites = 1 << 10
	// mostHeld of receipts wait for the end of a request that comes through a proxy. Later uploads are left for the next.
	mostHeld = 8 << 20
)

var errHeldEnough = &wire.Refusal{Code: wire.CodeOverloaded, Message: "the receipts before this one take all the memory that one reply may", RetryAfterMS: 1}

// large reports whether the request's uploads take the memory of a bulk transfer.
func (s *session) large() bool { return s.uploadsSize > largeUploads }

// backlog reports whether the request's uploads give way to interactive work.
func (s *session) backlog() bool {
	return s.large() || s.ticket.OfBatchClient() && s.uploadsSize > fewWrites
}

// receiveUploads queues the request's uploads in their lanes. Those that have more behind them start to commit meanwhile.
func (s *session) receiveUploads(ctx context.Context) error {
	for n := uint32(0); ; n++ {
		upload, size, err := s.readUpload()
		switch {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case n == wire.MaxUploads:
			return errTooManyUploads
		}
		if err := s.grant.CheckExpiry(); err != nil {
			return err
		}
		s.attempt.Uploads++
		l := s.lane(s.router.ShardOf(upload.Region))
		submission := route.Submit(s.grant, upload)
		submission.Capability, submission.ReviewBefore = s.request.Capability, s.cluster.ReviewBefore(s.grant)
		l.add(submission, queued{n, size})
		s.unanswered.Add(int64(size))
		if s.body.Buffered() > 0 || s.attempt.BytesIn < s.http.ContentLength {
			l.commitSoon(ctx)
			s.awaitRoom(ctx)
		}
	}
}

// awaitRoom pauses the reading while commits catch up. It goes on if the receipts are stuck on the link: a simple client
// reads nothing until it has sent everything.
func (s *session) awaitRoom(ctx context.Context) {
	for s.unanswered.Load() > readAhead && ctx.Err() == nil {
		if _, blocked := s.reply.socket.Progress(); blocked {
			return
		}
		time.Sleep(gatherTime / 2)
	}
}

// queued is an upload's number in the request, and the memory that the ticket holds for it.
type queued struct {
	number uint32
	size   int
}

func (l *lane) add(submission *pb.Submission, q queued) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writes, l.submissions, l.queue = true, append(l.submissions, submission), append(l.queue, q)
	l.uploadBytes.Add(int64(proto.Size(submission.Upload)))
}

// commitSoon has another goroutine empty the queue, unless one is due to.
func (l *lane) commitSoon(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.gathering == nil {
		l.workers.Add(1)
		l.gathering = time.AfterFunc(gatherTime, func() {
			defer l.workers.Done()
			l.commitAll(ctx)
		})
	}
}

// commitAll returns once every queued upload has its receipt. Those that arrive during one call go together in the next.
func (l *lane) commitAll(ctx context.Context) {
	l.committing.Lock()
	defer l.committing.Unlock()
	for answered := 0; ; {
		submissions, queue := l.take(answered)
		if len(queue) == 0 {
			return
		}
		answered = l.upload(ctx, submissions, queue)
	}
}

// take drops the uploads that have been answered and returns the rest.
func (l *lane) take(answered int) ([]*pb.Submission, []queued) {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.submissions[:answered])
	l.submissions, l.queue = l.submissions[answered:], l.queue[answered:]
	if l.gathering != nil && l.gathering.Stop() {
		l.workers.Done()
	}
	if len(l.queue) == 0 {
		l.gathering = nil
	}
	return l.submissions, l.queue
}

// upload sends the receipts of the first submissions, and returns how many. After a fault it refuses the rest, to keep their order.
func (l *lane) upload(ctx context.Context, submissions []*pb.Submission, queue []queued) int {
	var reply *pb.UploadReply
	if l.err == nil {
		reply, l.err = l.commit(ctx, submissions)
	}
	memory := l.ticket.Reservation()
	defer memory.Release()
	if l.err == nil {
		l.err = route.ReserveReceipts(memory, reply.Receipts, submissions)
	}
	if l.err != nil {
		reply = &pb.UploadReply{Applied: l.applied}
		for range queue {
			reply.Receipts = append(reply.Receipts, &pb.Receipt{Error: wire.RefusalFor(l.err).Proto()})
		}
	}
	l.applied = reply.Applied
	freed := 0
	for i, receipt := range reply.Receipts {
		receipt.Upload = queue[i].number
		freed += queue[i].size
		l.noteReceipt(submissions[i].Upload, receipt)
	}
	// Once the request is in, tables follow within moments, and the receipts go with them.
	err := l.reply.send(!l.received.Load(), func(w *bufio.Writer) (err error) {
		for i := 0; i < len(reply.Receipts) && err == nil; i++ {
			err = wire.WriteFrame(w, wire.Receipt, reply.Receipts[i])
		}
		return err
	})
	l.err = cmp.Or(l.err, err)
	l.unanswered.Add(-int64(freed))
	l.ticket.Release(freed)
	return len(reply.Receipts)
}

func (l *lane) commit(ctx context.Context, submissions []*pb.Submission) (*pb.UploadReply, error) {
	if l.reply.heldBytes.Load() > mostHeld {
		return nil, errHeldEnough
	}
	leader, led := l.host.Leader(l.shard)
	if led && l.uploadBytes.Load() > largeUploads { // a batch client's request may be large too, but has little for each shard
		dequeued := l.ticket.Queue()
		release, err := l.budgets.LargeCommits.Take(ctx, 1)
		dequeued()
		if err != nil {
			return nil, err
		}
		// One that takes this long is waiting for a failed leader, and must not hold up other shards' commits.
		defer time.AfterFunc(route.Timeout, release).Stop()
		defer release()
		leader, led = l.host.Leader(l.shard)
	}
	if l.backlog() {
		ctx = l.router.Scheduler.With(ctx, priority.Backlog)
	}
	if led && leader != l.transport.Self() {
		size := 0
		for _, submission := range submissions[:min(len(submissions), 64)] {
			size += len(submission.Upload.Content)
		}
		done, err := l.ticket.Forward(ctx, uint64(leader), size)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	release, err := l.holdSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	// Uploads wait for the receipts before them, which the client may be slow to read.
	if err := l.checkToken(ctx); err != nil {
		return nil, TokenRefusal(err)
	}
	ctx, cancel := context.WithTimeout(ctx, uploadLimit)
	defer cancel()
	return l.router.Upload(ctx, l.shard, submissions)
}
