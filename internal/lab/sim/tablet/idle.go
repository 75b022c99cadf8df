package tablet

import (
	"net"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/report"
)

// burstGap is the silence that parts one burst of bytes from the next.
const burstGap = 500 * time.Millisecond

// idleMeter measures what a live tablet costs while nothing happens. It goes by the link, so it needs no knowledge of the protocol:
// a heartbeat is a burst that reaches a tablet which is up to date, and leads to nothing.
type idleMeter struct {
	total    report.Idle
	lastRead time.Time

	// These are of the latest burst.
	silence time.Duration // before it
	carried int64         // by the link before it
	idle    bool
}

// read takes the link's count of bytes from before the read.
func (m *idleMeter) read(now time.Time, carried int64, upToDate bool) {
	if silence := now.Sub(m.lastRead); silence > burstGap {
		m.settle(carried)
		m.silence, m.carried, m.idle = silence, carried, upToDate
	}
	m.lastRead = now
}

// busy says that the tablet has committed a change, saved a call or lost its connection.
func (m *idleMeter) busy() { m.idle = false }

// settle ends the latest burst.
func (m *idleMeter) settle(carried int64) {
	if m.idle {
		m.total.Heartbeats++
		m.total.Time += m.silence
		m.total.Bytes += carried - m.carried
	}
	m.idle = false
}

// watchedConn tells of each read that brings bytes.
type watchedConn struct {
	net.Conn
	onRead func(n int)
}

func (c watchedConn) Read(to []byte) (int, error) {
	n, err := c.Conn.Read(to)
	if n > 0 {
		c.onRead(n)
	}
	return n, err
}
