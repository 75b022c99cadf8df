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
	began   time.Time
	carried int64 // by the link before it
	idle    bool

	wasIdle  bool // the burst before that
	lastBeat time.Time
	period   time.Duration // the latest between two heartbeats in a row
}

// read takes the link's count of bytes from before the read.
func (m *idleMeter) read(now time.Time, carried int64, upToDate bool) {
	if now.Sub(m.lastRead) > burstGap {
		m.settle(carried)
		m.began, m.carried, m.idle = now, carried, upToDate
	}
	m.lastRead = now
}

// busy says that the tablet has committed a change, saved a call or lost its connection.
func (m *idleMeter) busy() { m.idle = false }

// settle ends the latest burst. A heartbeat's period runs from the one before. Across a change it counts only if it is short,
// so that changes which put heartbeats off cannot lengthen the mean.
func (m *idleMeter) settle(carried int64) {
	if m.idle {
		gap := m.began.Sub(m.lastBeat)
		if m.wasIdle {
			m.period = gap
		}
		if gap <= m.period {
			m.total.Heartbeats++
			m.total.Time += gap
			m.total.Bytes += carried - m.carried
		}
		m.lastBeat = m.began
	}
	m.wasIdle, m.idle = m.idle, false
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
