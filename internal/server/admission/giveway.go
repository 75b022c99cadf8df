package admission

import "github.com/grouplog/grouplog/internal/base/clock"

// Bulk transfers are a crowd once more than one request in crowdFrom is theirs. Each is the work of some fifteen ordinary reconnects,
// so they would then take most of the node. Fewer cannot hold the others up for long, and would wait longest of all if they gave way.
const crowdFrom = 16

// giveWayLocked refuses to start one of a crowd of bulk transfers while ordinary reconnects are being shed.
// One a second for each core starts all the same, so that a long overload does not stop them.
func (t *Ticket) giveWayLocked() error {
	c, now := t.control, clock.Now()
	if t.bulkRefusal == nil { // its tables count as one arrival, and as one retry
		c.bulkArrivals.add(now)
	}
	crowd := c.bulkArrivals.lately(now)*crowdFrom > c.retries.served.lately(now)
	if !crowd || c.bulkRetries.served.in(now.Unix()) < int64(c.cores) || c.pressureLocked(now) <= 0 {
		return nil
	}
	if t.bulkRefusal == nil {
		t.bulkRefusal = c.bulkRetries.refuse(now, 1, "this node is overloaded, and takes snapshots and large uploads last")
	}
	return t.bulkRefusal
}
