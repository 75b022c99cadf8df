package exchange

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

func TestAGatewaysRetryAfterIsHeeded(t *testing.T) {
	const date = "Mon, 01 Jan 1990 00:00:00 GMT"
	for asked, wait := range map[string]time.Duration{
		"20": 20 * time.Second, "Mon, 01 Jan 1990 00:01:00 GMT": time.Minute, "86400": 5 * time.Minute,
		"-5": 0, "soon": 0, "Sun, 31 Dec 1989 00:00:00 GMT": 0,
	} {
		bubble.Test(t, func(t *testing.T) {
			var refused atomic.Bool
			n := newNetwork(t, func(w http.ResponseWriter, _ *http.Request) {
				if !refused.Swap(true) {
					w.Header().Set("Date", date)
					w.Header().Set("Retry-After", asked)
					http.Error(w, "Slow down.", http.StatusTooManyRequests)
				}
			})
			if took, err := persist(t, n.client(), Backoff{}); err != nil || took < wait || took > wait*5/4+time.Second {
				t.Errorf("asked for %q, it came back after %v (%v)", asked, took, err)
			}
		})
	}
}

func TestAGatewaysRetryAfterNeitherOutlastsPatienceNorShortensThePause(t *testing.T) {
	for _, asked := range []string{"1", "3600"} {
		bubble.Test(t, func(t *testing.T) {
			var requests atomic.Int32
			n := newNetwork(t, func(w http.ResponseWriter, _ *http.Request) {
				requests.Add(1)
				w.Header().Set("Retry-After", asked)
				http.Error(w, "Back soon.", http.StatusServiceUnavailable)
			})
			const patience = 4 * time.Minute
			took, err := persist(t, n.client(), Backoff{Longest: 30 * time.Second, Patience: patience})
			if !errors.Is(err, ErrGaveUp) || took > patience+time.Second || requests.Load() > 60 {
				t.Errorf("asked for %s s, it made %d requests in %v (%v)", asked, requests.Load(), took, err)
			}
		})
	}
}

func TestAPageIsNoAnswerToAnyRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newNetwork(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html>Back soon</html>") })
		if _, err := persist(t, n.client(), Backoff{Patience: time.Second}); !errors.Is(err, ErrGaveUp) {
			t.Errorf("it ended with %v", err)
		}
	})
}
