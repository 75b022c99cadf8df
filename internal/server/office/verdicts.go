package office

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A verdict resolves a conflict or reviews a refused call, and drops it. Its edits cannot be made up again after that, so a repeat
// cannot be recognised as other keyed writes are. The commit that carries it out notes its receipt under a hash of the request.
// Before that, an upload without edits uses up its key, so that any other request with the key is refused.

// repeatable answers a verdict that is sent again with its idempotency key as it was answered before.
func (s *Server) repeatable(serve func(context.Context, *request) (any, error)) func(context.Context, *request) (any, error) {
	return func(ctx context.Context, r *request) (any, error) {
		key := r.Header.Get("Idempotency-Key")
		if key == "" {
			return serve(ctx, r)
		}
		sum := sha256.New()
		_, _ = fmt.Fprintf(sum, "%q %q %s %q\n", r.grant.Subject, key, r.Method, r.URL.Path)
		for _, piece := range r.body {
			sum.Write(piece)
		}
		r.verdict = fmt.Sprintf("%x", sum.Sum(nil)[:16])
		reply, err := serve(ctx, r)
		if err == nil || wire.RefusalFor(err).Code != wire.CodeNotFound {
			return reply, err
		}
		first, failure := s.findReceipts(ctx, r.verdict)
		switch {
		case failure != nil:
			return nil, failure
		case first != nil:
			return s.joinReceipts(ctx, r, first)
		case s.useKey(ctx, r) == errKeyReused:
			return nil, errKeyReused
		}
		return nil, err
	}
}

// useKey binds a verdict's idempotency key to its request, or fails with errKeyReused.
func (s *Server) useKey(ctx context.Context, r *request) error {
	content, err := proto.Marshal(&pb.EditList{Nonce: xxhash.Sum64String(r.verdict)})
	if err != nil {
		return err
	}
	w, err := r.prepare(upload{Region: r.pathName("region"), Edits: edits{encoded: content}}, r.Header.Get("Idempotency-Key"))
	if err != nil {
		return err
	}
	w.Alone = true
	_, err = s.commit(ctx, r, w)
	return err
}

// partHash is what a part's receipt is noted under, if its call is in several regions.
func partHash(hash string, part int) string { return fmt.Sprint(hash, "/", part) }

// findReceipts returns the one receipt that a verdict has noted, or else those of all its parts.
func (s *Server) findReceipts(ctx context.Context, hash string) (parts []*pb.Receipt, _ error) {
	next, err := s.findVerdict(ctx, hash)
	if next != nil {
		return []*pb.Receipt{next}, nil
	}
	for more := err == nil; more; more = next != nil {
		next, err = s.findVerdict(ctx, partHash(hash, len(parts)))
		if next != nil {
			parts = append(parts, next)
		}
	}
	return parts, err
}

// joinReceipts makes one answer of the noted receipts of a verdict's parts. It has the last one's position.
func (s *Server) joinReceipts(ctx context.Context, r *request, noted []*pb.Receipt) (*Receipt, error) {
	whole := &Receipt{Outcomes: []Outcome{}}
	for _, part := range noted {
		receipt, err := s.repeatedReceipt(ctx, r, part)
		if err != nil {
			return nil, err
		}
		receipt.Changed, receipt.Outcomes = whole.Changed+receipt.Changed, append(whole.Outcomes, receipt.Outcomes...)
		whole = receipt
	}
	if len(noted) > 1 && whole.Region == r.pathName("region") {
		whole.Region = ""
	}
	return whole, nil
}

// repeatedReceipt gives a noted receipt's conflicts their values back, while they are unresolved and the token may read them.
func (s *Server) repeatedReceipt(ctx context.Context, r *request, noted *pb.Receipt) (*Receipt, error) {
	region := cmp.Or(noted.Region, r.pathName("region"))
	for _, o := range noted.Outcomes {
		id, _ := store.ParseConflictID(o.Conflict.GetId()) // any other id is not found
		whole, err := s.conflict(ctx, r, s.router.ShardOf(region), conflictName{region, id})
		if err != nil {
			return nil, err
		}
		if whole != nil && r.grant.CanRead(region, whole.Type) {
			o.Conflict = whole
		}
	}
	return receiptOf(region, noted), nil
}

// renumbered returns a part's receipt with its edits numbered as in the whole call.
func renumbered(receipt *pb.Receipt, indexes []uint32) *pb.Receipt {
	if indexes != nil {
		receipt = proto.CloneOf(receipt)
		for _, o := range receipt.Outcomes {
			o.Edit = indexes[o.Edit]
		}
	}
	return receipt
}

// findVerdict asks every shard, since a resolution is carried out wherever its record has moved.
func (s *Server) findVerdict(ctx context.Context, hash string) (*pb.Receipt, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[pb.Receipt]
	var shards errgroup.Group
	for _, id := range s.router.Shards() {
		shards.Go(func() error {
			receipt, err := s.verdict(ctx, id, hash)
			if receipt != nil && err == nil {
				found.Store(receipt)
				cancel()
			}
			return err
		})
	}
	err := shards.Wait()
	return found.Load(), err
}
