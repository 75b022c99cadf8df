package office

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// A verdict resolves a conflict or reviews a refused call, and drops it. Its edits cannot be made up again after that, so a repeat
// cannot be recognised as other keyed writes are. The commit that carries it out notes its receipt under a hash of the request.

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
		first, failure := s.findVerdict(ctx, r.verdict)
		if first != nil {
			return receiptOf(r.pathName("region"), first), nil
		}
		if failure != nil {
			return nil, failure
		}
		return nil, err
	}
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
