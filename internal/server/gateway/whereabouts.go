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

// tellWhereabouts says where the records are that the request asks about.
func (s *session) tellWhereabouts(ctx context.Context) error {
	if len(s.request.Locate) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, locateTime)
	defer cancel()
	answer := new(pb.Whereabouts)
	var lookups sync.WaitGroup
	for _, ref := range s.request.Locate {
		told := new(pb.Whereabouts_Record)
		answer.Records = append(answer.Records, told)
		if !s.grant.CanRead(ref.Region, ref.Type) {
			continue
		}
		lookups.Go(func() {
			// The device has to do without an answer anyway, so a failure ends nothing.
			found, err := s.router.Whereabouts(ctx, ref)
			if err == nil && s.grant.CanRead(found.Region, ref.Type) {
				told.Region, told.Followed = found.Region, found.Followed
			}
		})
	}
	lookups.Wait()
	return s.reply.frame(wire.Whereabouts, answer)
}
