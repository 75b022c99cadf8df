package exchange

import (
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// overloadEnds is how long after its last refusal a client takes an overload to be over. It outlasts any time to return.
const overloadEnds = 2 * time.Minute

// seniority is how long a client has been held or sent away by overloaded nodes. They let in first those who have waited longest.
type seniority struct {
	first, last time.Time
	heardLive   time.Time // when a live reply last had a frame for it
}

func (s *seniority) sentAway(now time.Time) {
	if now.Sub(s.last) > overloadEnds {
		s.first = now
	}
	s.last = now
}

// waited is 0 unless the client has been sent away in this overload.
func (s *seniority) waited(now time.Time) time.Duration {
	if now.Sub(s.last) > overloadEnds {
		return 0
	}
	return max(now.Sub(s.first), 1)
}

// claimed is waited, and more for a client that has just lost a live reply. Its user is waiting for changes, and it costs a node
// a fraction of what a device does that has been away.
func (s *seniority) claimed(now time.Time) time.Duration {
	if now.Sub(s.heardLive) <= overloadEnds {
		return s.waited(now) + wire.HeadStart
	}
	return s.waited(now)
}

// claim returns a request's header with the seniority added, if there is any.
func (s *seniority) claim(header http.Header, now time.Time) http.Header {
	waited := s.claimed(now)
	if waited == 0 {
		return header
	}
	claimed := http.Header{wire.WaitedHeader: {strconv.Itoa(int(waited.Seconds()))}}
	maps.Copy(claimed, header)
	return claimed
}

func (c *Client) sentAway() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seniority.sentAway(time.Now())
}

func (c *Client) waited() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seniority.waited(time.Now())
}

// claimed gives a head start also to a client whose shared pool is in use. That is a back office, for whose writes live devices wait.
func (c *Client) claimed() time.Duration {
	if c.options.Pool != &c.own && c.options.Pool.usedWithin(overloadEnds) {
		return c.waited() + wire.HeadStart
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seniority.claimed(time.Now())
}

func (c *Client) heardLive() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seniority.heardLive = time.Now()
}
