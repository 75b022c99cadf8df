package sender

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

// worker keeps one request in flight.
type worker struct {
	*Sender
	client  *exchange.Client
	backoff exchange.Backoff
	roster  uint64
}

// deliver sends uploads until each is acknowledged.
func (w *worker) deliver(jobs []*job) error {
	for len(jobs) > 0 {
		request, err := w.prepare(jobs)
		if err != nil {
			return err
		}
		err = w.attempt(request)
		if stop, ok := err.(stopError); ok {
			return stop.error
		}
		w.link.noteFailure(err)
		before := len(jobs)
		jobs = slices.DeleteFunc(jobs, func(j *job) bool { return j == nil })
		if before-len(jobs) == len(request) {
			continue
		}
		if err := w.backoff.Wait(w.ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// stopError is a failure that ends the sender, whatever it wraps.
type stopError struct{ error }

// attempt sends one request, and sets the jobs that it got acknowledged to nil. If any are left, it says why.
func (w *worker) attempt(jobs []*job) error {
	request := &pb.SyncRequest{Roster: w.roster}
	if succession := w.options.Succession; succession != nil {
		request.Cluster, request.Epoch = succession.Cluster, succession.Epoch
	}
	frames, err := wire.AppendFrame(nil, wire.SyncRequest, request)
	for i := 0; i < len(jobs) && err == nil; i++ {
		frames, err = wire.AppendFrame(frames, wire.Upload, cmp.Or(jobs[i].staged, jobs[i].upload))
	}
	if err != nil {
		return err
	}
	reply, err := w.client.Sync(w.ctx, frames)
	if err != nil {
		return err
	}
	defer reply.Close()
	if err := w.ledger.checkCluster(reply.Hello); err != nil {
		return err
	}
	w.roster = reply.Hello.Roster

	delay := wire.Refuse(wire.CodeUnavailable, "the reply left an upload unanswered")
	for {
		kind, payload, err := reply.Next()
		if err != nil {
			return err
		}
		if kind == wire.End {
			reply.Finish()
			return delay
		}
		receipt := new(pb.Receipt)
		if kind != wire.Receipt || proto.Unmarshal(payload, receipt) != nil || int(receipt.Upload) >= len(jobs) || jobs[receipt.Upload] == nil {
			return fmt.Errorf("the reply holds a frame of kind %d that answers no upload", kind)
		}
		j := jobs[receipt.Upload]
		if receipt.Error != nil {
			refusal := wire.RefusalFor(wire.ErrorOf(receipt.Error))
			if refusal.Code == wire.CodeOutOfOrder {
				continue // its predecessor met a retryable fault, and both go again
			}
			if !refusal.Retryable() {
				return fmt.Errorf("upload to region %q: %w", j.upload.Region, refusal)
			}
			if refusal.RetryAfterMS >= delay.RetryAfterMS {
				delay = refusal
			}
			j.staged = nil // the cluster may have lost the content. If it has not, staging it again only asks
			reply.Body.Avoid()
			continue
		}
		jobs[receipt.Upload] = nil
		w.backoff.Reset()
		w.ledger.settle(j.upload)
		w.room.Release(j.weight())
		w.link.noteDelivery(len(j.upload.Content))
		if err := j.done(receipt); err != nil {
			return stopError{err}
		}
	}
}
