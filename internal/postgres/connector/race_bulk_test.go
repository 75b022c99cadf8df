package connector

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/loops"
)

func TestBothSidesRaceBesideBulk(t *testing.T) {
	raceUnder(t, func(r *race) []fault { return r.withBulk().faults() })
}

func TestBothSidesRaceBesideBulkOnOneConnection(t *testing.T) {
	raceUnder(t, func(r *race) []fault { return r.onOneConnection().withBulk().faults() })
}

func TestBulkRacesChangedConfigurationsAndFailovers(t *testing.T) {
	raceUnder(t, func(r *race) []fault { return r.withBulk().releasesAndFailovers() })
}

// bulkChanges each take several pages. The orders in the east are theirs alone, and the first of those has thousands of steps.
var bulkChanges = []string{
	"UPDATE work_order SET phone = '$n', crew = chr(97 + (id + $n) % 3) WHERE id >= 100000",
	"UPDATE work_order SET status = (ARRAY['open', 'onsite', 'closed'])[1 + (id + $n) % 3] WHERE id >= 100000",
	"UPDATE work_order SET crew = chr(97 + $n % 3), status = 'open' WHERE id = 100000",
}

// withBulk adds large transactions, which also change the rows that the small ones do.
// At most ten wait to be published, so that a slow machine does not fall behind for good.
func (r *race) withBulk() *race {
	r.sql(`INSERT INTO work_order (id, district, crew) SELECT n, 'east', 'a' FROM generate_series(100000, 106000) n;
INSERT INTO step SELECT n, 100000, 's' FROM generate_series(100000, 111000) n`)
	var worker sync.WaitGroup
	r.t.Cleanup(worker.Wait)
	var committed atomic.Int64
	r.awaitWork = func(share float64) {
		const least = 5
		r.eventually("large transactions", func() bool { return float64(committed.Load()) >= least*share })
	}
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	worker.Go(func() {
		passed := slices.Repeat([]string{"0/0"}, 10) // where the last ones have ended
		for ctx := r.t.Context(); loops.Sleep(ctx, time.Duration(random.IntN(3000))*time.Millisecond); {
			script := bulkChanges[random.IntN(len(bulkChanges))] + ";" + dispatches[random.IntN(len(dispatches))]
			fill := strings.NewReplacer("$order", fmt.Sprint(1+random.IntN(raceOrders)), "$step", fmt.Sprint(random.IntN(100)), "$n", fmt.Sprint(random.IntN(100)))
			conn, err := r.db.Connect(ctx)
			if err != nil {
				continue
			}
			// A restore takes the WAL back. The rows are the truth, whatever fails.
			const due = "SELECT pg_current_wal_lsn() < $1::text::pg_lsn OR confirmed_flush_lsn >= $1::text::pg_lsn FROM pg_replication_slots WHERE slot_type = 'logical'"
			var room bool
			if conn.QueryRow(ctx, due, passed[0]).Scan(&room) != nil || room { // as without a slot
				r.working.RLock()
				if _, err := conn.Exec(context.WithoutCancel(ctx), fill.Replace(script)); err == nil {
					committed.Add(1)
				}
				r.working.RUnlock()
				passed = append(passed[1:], passed[9])
				_ = conn.QueryRow(ctx, "SELECT pg_current_wal_lsn()::text").Scan(&passed[9])
			}
			disconnect(conn)
		}
	})
	return r
}

func (r *race) releasesAndFailovers() []fault {
	more := []fault{{"change the configuration, and back", r.reconfigure}}
	if r.hasFailoverSlots() {
		more = append(more, fault{"fail over to a standby that has the slot", r.failOver})
	}
	return slices.Repeat(more, 2)
}

// reconfigure gives the steps another field and every section another number. It then takes that back, with an init that may be interrupted.
func (r *race) reconfigure() {
	usual := r.config
	r.configure(strings.Replace(utilityMapping, "[[publish]]", `[[publish]]
table = "work_order"
type = "summary"
region = "district"
columns = ["status"]
[[publish]]`, 1))
	r.config.Publish[1].Related[0].Columns = []string{"note", "order_id"}
	r.withRequests().init().config = usual
	ctx, interrupt := context.WithTimeout(r.t.Context(), time.Duration(r.random.IntN(1500))*time.Millisecond)
	defer interrupt()
	if _, err := r.connector().Init(ctx, r.cluster.Admin()); err != nil {
		r.init()
	}
}

// failOver goes to a standby that may be behind. The connectors must go on only if that has lost nothing that counts.
func (r *race) failOver() {
	standby := r.standby()
	r.awaitSlot(standby)
	r.pause()
	r.db.FailOver(standby.db)
	if _, err := r.connector().Check(r.t.Context(), 0); stops(err) {
		r.resyncAfterStop()
	}
}
