package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// runPuller returns a verifier that each pull confirms.
func runPuller(t *testing.T, p *puller, fetch func(context.Context) error) *auth.Verifier {
	verifier := auth.NewFollower(p.refresh)
	go func() {
		_ = p.run(t.Context(), pullSource{ // take never fails
			timeout: func(error) time.Duration { return pullTimeout },
			fetch:   func(ctx context.Context) (update, error) { return update{}, fetch(ctx) },
			take:    func(_ update, began time.Time) (_, _ error) { verifier.Confirm(began); return nil, nil },
		})
	}()
	return verifier
}

func TestAPullOutwaitsABusyNodeAndGoesAroundASilentOne(t *testing.T) {
	const never = time.Hour
	refused := errors.New("refused")
	for name, c := range map[string]struct {
		takes [mostPulls]time.Duration // an attempt that takes no time is refused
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
			p := newPuller()
			first, began := p.next, time.Now()
			runPuller(t, p, func(ctx context.Context) error {
				takes := c.takes[(attempts.Add(1)-1)%mostPulls]
				if takes == 0 {
					return refused
				}
				loops.Sleep(ctx, takes)
				return ctx.Err()
			})
			<-first.done
			if took := time.Since(began); took != c.want || !errors.Is(first.err, c.err) {
				t.Errorf("%s: got %v after %v, want %v after %v", name, first.err, took, c.err, c.want)
			}
		})
	}
}

func TestTrustLastsWhileEveryPullTakesMostOfItsTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const takes = 3500 * time.Millisecond
		verifier := runPuller(t, newPuller(), func(ctx context.Context) error {
			loops.Sleep(ctx, takes)
			return ctx.Err()
		})
		time.Sleep(takes)
		for range 3000 {
			time.Sleep(10 * time.Millisecond)
			if !verifier.Current() {
				t.Fatal("trust has lapsed")
			}
		}
	})
}

func TestARefreshWaitsForAPullThatBeginsAfterIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPuller()
		verifier := runPuller(t, p, func(ctx context.Context) error {
			loops.Sleep(ctx, 1700*time.Millisecond)
			return ctx.Err()
		})
		for range 10 {
			time.Sleep(130 * time.Millisecond)
			called := time.Now()
			if err := p.refresh(t.Context()); err != nil || verifier.Confirmed().Before(called) {
				t.Fatalf("a refresh at %v shows the settings of %v: %v", called, verifier.Confirmed(), err)
			}
		}
	})
}
