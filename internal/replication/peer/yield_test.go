package peer_test

import (
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// bottleneck takes any number of bytes at once, and reports the queue that they would form on a link of its rate.
type bottleneck struct {
	rate   time.Duration // bytes a second
	free   time.Time
	queued func(time.Duration)
}

func (b *bottleneck) Write(p []byte) (int, error) {
	queue := max(time.Until(b.free), 0)
	b.free = time.Now().Add(queue + time.Duration(len(p))*time.Second/b.rate)
	b.queued(queue)
	return len(p), nil
}

func TestAYieldingStreamUsesALinkWithoutFillingItsQueue(t *testing.T) {
	for _, rate := range []time.Duration{6 << 20, 100 << 20} {
		bubble.Test(t, func(t *testing.T) {
			network, n := mesh(t, 2)
			network.Distance(2, 10*time.Millisecond)
			time.Sleep(10 * time.Second)
			var longest time.Duration
			w, err := n[1].Yielding(t.Context(), 2, &bottleneck{rate: rate, queued: func(queue time.Duration) {
				network.Distance(1, queue/2)
				longest = max(longest, queue)
			}})
			if err != nil {
				t.Fatal(err)
			}
			defer w.Close()
			const seconds = 30
			sent, chunk := 0, make([]byte, 256<<10)
			for began := time.Now(); time.Since(began) < seconds*time.Second; sent += len(chunk) {
				if _, err := w.Write(chunk); err != nil {
					t.Fatal(err)
				}
			}
			share := float64(sent) / float64(rate*seconds)
			t.Logf("%.0f%% of %d bytes a second, with a queue of up to %v", 100*share, rate, longest)
			if share < 0.6 || longest > 200*time.Millisecond {
				t.Error("that is too little, or too long")
			}
		})
	}
}
