package exchange

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
)

// sleepAt has the device sleep for an hour at this moment of its timers.
func sleepAt(t *testing.T, moment time.Time) {
	original := sleptSince
	t.Cleanup(func() { sleptSince = original })
	sleptSince = func(then time.Time) time.Duration {
		if then.Before(moment) && !time.Now().Before(moment) {
			return time.Hour
		}
		return 0
	}
}

func TestAConnectionThatDiedDuringSleepIsLeftSoonAfterWaking(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		woken := time.Now().Add(time.Minute + time.Second)
		sleepAt(t, woken)
		n := newNetwork(t, func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		})
		body, err := n.client().Do(t.Context(), Request{Method: http.MethodGet, Path: "/", Heartbeat: 30 * time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		defer body.Close()
		if _, err := io.ReadAll(body); !Retryable(err) || time.Since(woken) < 0 || time.Since(woken) > wakeCheck+time.Second {
			t.Errorf("it ended %v after waking, with %v", time.Since(woken), err)
		}
	})
}

func TestAConnectionFromBeforeSleepIsNotReused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sleepAt(t, time.Now().Add(2*time.Second))
		socket, _ := net.Pipe()
		for _, reused := range []bool{true, false} {
			var pool Pool
			pool.put(&conn{address: "a:1", link: &link{Conn: socket}})
			time.Sleep(time.Second)
			if (pool.take("a:1") != nil) != reused {
				t.Errorf("reused should be %v", reused)
			}
		}
	})
}
