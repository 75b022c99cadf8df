package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// locateTime is how long an unavailable region may hold up a request that asks about one of its records.
const locateTime = time.Second

// tellWhereabouts says whether the records that the request asks about are still in their regions, and where they have gone.
func (s *session) tellWhereabouts(ctx context.Context) error {
	if len(s.request.Locate) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, locateTime)
	defer cancel()
	answer := &pb.Whereabouts{Stays: make([]bool, len(s.request.Locate)), MovedTo: make([]string, len(s.request.Locate))}
	var lookups sync.WaitGroup
	for i, ref := range s.request.Locate {
		if !s.grant.CanRead(ref.Region, ref.Type) {
			continue
		}
		lookups.Go(func() {
			// The device has to do without an answer anyway, so a failure ends nothing.
			if stays, movedTo, err := s.router.Whereabouts(ctx, ref, s.grant.CanRead); err == nil {
				answer.Stays[i], answer.MovedTo[i] = stays, movedTo
			}
		})
	}
	lookups.Wait()
	return s.reply.frame(wire.Whereabouts, answer)
}
