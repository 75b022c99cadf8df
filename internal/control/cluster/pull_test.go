package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestAPullOutwaitsABusyNodeAndGoesAroundASilentOne(t *testing.T) {
	const never = time.Hour
	refused := errors.New("refused")
	for name, c := range map[string]struct {
		takes [hedges]time.Duration // an attempt that takes no time is refused
		want  time.Duration
		err   error
	}{
		"all are busy":        {takes: [...]time.Duration{2500 * time.Millisecond, never, never, never}, want: 2500 * time.Millisecond},
		"the first is silent": {takes: [...]time.Duration{never, time.Millisecond, never, never}, want: 1001 * time.Millisecond},
		"a rival is refused":  {takes: [...]time.Duration{1500 * time.Millisecond, 0, never, never}, want: 1500 * time.Millisecond},
		"the only one is":     {err: refused},
		"all are silent":      {takes: [...]time.Duration{never, never, never, never}, want: pullTimeout, err: context.DeadlineExceeded},
	} {
		bubble.Test(t, func(t *testing.T) {
			var attempts atomic.Int64
			began := time.Now()
			_, err := hedged(t.Context(), pullTimeout, func(ctx context.Context) (int, error) {
				takes := c.takes[attempts.Add(1)-1]
				if takes == 0 {
					return 0, refused
				}
				loops.Sleep(ctx, takes)
				return 0, ctx.Err()
			})
			if took := time.Since(began); took != c.want || !errors.Is(err, c.err) {
				t.Errorf("%s: got %v after %v, want %v after %v", name, err, took, c.err, c.want)
			}
		})
	}
}
