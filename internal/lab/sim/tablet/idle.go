package tablet

import (
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/report"
)

// idleMeter measures what a live tablet costs while nothing happens. A spell runs from its last activity, or heartbeat, to the next heartbeat.
type idleMeter struct {
	total   report.Idle
	since   time.Time
	carried int64 // by the link until then
}

func (m *idleMeter) restart(carried int64) { m.since, m.carried = time.Now(), carried }

// heard takes a heartbeat. One that comes while the tablet waits for the server is no sign of idleness.
func (m *idleMeter) heard(carried int64, upToDate bool) {
	if upToDate {
		m.total.Heartbeats++
		m.total.Time += time.Since(m.since)
		m.total.Bytes += carried - m.carried
	}
	m.restart(carried)
}
