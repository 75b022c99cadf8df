package decide

import (
	"context"
	"time"

	"github.com/grouplog/grouplog/internal/base/priority"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// What one caller decodes at a time, unless its first upload alone is more.
	decodedBytes = 4 << 20
	// What one caller's records may take before they are counted. Most uploads never get there.
	uncountedRecordBytes = 64 << 10
)

// Decode decodes the first of these submissions within the leader's memory: at least one, and a move only by itself.
// The caller calls release once it has done with them.
func (l *Leader) Decode(ctx context.Context, submissions []*pb.Submission) (uploads []*Upload, release func(), _ error) {
	memory := &reservation{pool: l.pools.small}
	var decoded []*Upload // cleared on release, since callers' slices may still point to them
	release = func() {
		for _, u := range decoded {
			*u = Upload{}
		}
		memory.release()
	}
	for used := 0; len(uploads) < len(submissions) && used < decodedBytes; {
		need := 0
		u := decode(submissions[len(uploads)], func(bytes int) bool {
			need = bytes
			return (used+need <= decodedBytes || memory.pool == l.pools.large) && memory.cover(used+need)
		})
		if len(uploads) > 0 && (u.refusal == wire.ErrNoRoom || u.IsMove() || uploads[0].IsMove()) {
			break
		}
		if u.refusal != wire.ErrNoRoom {
			uploads, used = append(uploads, u), used+need
			memory.shrink(used)
			continue
		}
		if need > decodedBytes {
			memory.shrink(0)
			memory.pool = l.pools.large
		}
		if err := memory.await(ctx, need); err != nil {
			return nil, nil, err
		}
	}
	decoded = uploads
	return uploads, release, nil
}

// Decide decides one upload in a batch. Batch.Upload is one, and the others call it.
type Decide func(*Batch, *Upload) (*pb.Receipt, error)

// Commit commits the first of these uploads, in order, and returns their receipts: as many as fit one entry, and one at least,
// unless the first awaits a move or a lock. An upload that takes several entries gets them.
func (d *Decider) Commit(ctx context.Context, uploads []*Upload, decide Decide) ([]*pb.Receipt, error) {
	return d.CommitAfter(ctx, uploads, decide, func() error { return nil })
}

// CommitAfter is Commit with a step that runs once the records have been read ahead, and before anything is decided.
func (d *Decider) CommitAfter(ctx context.Context, uploads []*Upload, decide Decide, step func() error) (receipts []*pb.Receipt, _ error) {
	records := &reservation{pool: d.leader.pools.records, free: uncountedRecordBytes}
	defer records.release()
	for _, u := range uploads {
		u.records = records
	}
	if cost := costOf(uploads); cost >= worthATurn {
		if err := priority.Yield(ctx, cost); err != nil {
			return nil, err
		}
	}
	d.Prefetch(uploads)
	if err := step(); err != nil {
		return nil, err
	}
	for entries := 0; ; entries++ {
		answered, unfinished, err := d.commitEntry(ctx, uploads[len(receipts):], decide)
		receipts = append(receipts, answered...)
		if err == nil && unfinished == nil {
			return receipts, nil
		}
		if err == nil {
			stalled := unfinished.reached.NextEdit == unfinished.committed.GetNextEdit()
			unfinished.committed = unfinished.reached
			records.release()
			if stalled {
				err = records.await(ctx, 4*maxEffectBytes)
			}
		}
		if err != nil && (entries > 0 || unfinished != nil) {
			// Part of the upload has committed, so the error must not be one that means that nothing was done.
			return nil, wire.Refuse(wire.CodeUnavailable, "the upload was interrupted: %v", err)
		}
		if err != nil {
			return nil, err
		}
	}
}

// costOf returns about how long it takes to read uploads' records ahead, or to decide them.
func costOf(uploads []*Upload) (cost time.Duration) {
	const perEdit = 15 * time.Microsecond
	for _, u := range uploads {
		cost += time.Duration(len(u.edits)) * perEdit
	}
	return cost
}

// Adds is Job.Adds for uploads that commit together. A verdict without edits only drops a conflict or a refused call, and frees space.
func Adds(uploads []*Upload) bool {
	u := uploads[0]
	return !u.Alone || len(u.edits) > 0 && !u.Promised
}

// commitEntry returns the receipts that one entry gives, and the upload after them if that needs another entry.
func (d *Decider) commitEntry(ctx context.Context, uploads []*Upload, decide Decide) (receipts []*pb.Receipt, unfinished *Upload, _ error) {
	work := Job{Region: uploads[0].Upload.Region, Alone: uploads[0].Alone, Adds: Adds(uploads), Revisions: ownRevisions(uploads), Cost: costOf(uploads)}
	work.Decide = func(b *Batch) error {
		receipts, unfinished = receipts[:0], nil
		for _, u := range uploads { // this batch may end before it comes to them
			u.forgetBatch()
		}
		held := b.heldBytes
		for i, u := range uploads {
			if i > 0 && b.Full() {
				break
			}
			u.heldBefore = b.heldBytes - held
			receipt, err := decide(b, u)
			if err != nil || u.Awaits != nil || u.Locked {
				return err
			}
			if u.reached != nil {
				unfinished = u
				break
			}
			receipts = append(receipts, receipt)
		}
		return nil
	}
	if err := d.Do(ctx, work); err != nil {
		return nil, nil, err
	}
	return receipts, unfinished, nil
}
