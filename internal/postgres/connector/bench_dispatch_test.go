package connector

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/control/auth"
)

// A live tablet watches one order, which changes twenty times a second, while 1,000 other rows a second do.
func BenchmarkCommitToTablet(b *testing.B) {
	others := fmt.Sprintf("ARRAY(SELECT 2 + (random() * %d)::int FROM generate_series(1, 50))", *benchRows)
	benchSite(b, false).init().timeDispatches(b, others, func() { time.Sleep(20 * time.Second) })
}

// The same order changes while one transaction changes every other row, and until that has been published.
func BenchmarkDispatchBesideBulk(b *testing.B) {
	s := benchSite(b, false).init()
	s.timeDispatches(b, "ARRAY[1]", func() {
		s.sql("UPDATE work_order SET hours = hours + 1, status = 'onsite' WHERE id > 1")
		s.caughtUp()
	})
}

// The same order changes while its own type is copied.
func BenchmarkDispatchBesideCopy(b *testing.B) {
	s := benchSite(b, false).init()
	s.timeDispatches(b, "ARRAY[1]", func() {
		before := s.texts("SELECT copied->>'order' FROM grouplog.connector")[0]
		s.sql("ALTER TABLE work_order DROP phone")
		s.awaitSQL("SELECT copied->>'order' ~ '^[0-9a-f]' AND copied->>'order' <> '" + before + "' FROM grouplog.connector")
	})
}

// timeDispatches reports how long the changes of order 1 take from the start of their commits to a live tablet. Each changes some others too.
func (s *site) timeDispatches(b *testing.B, others string, meanwhile func()) {
	s.spawn()
	s.caughtUp()
	ctx, stop := context.WithCancel(b.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tablet := s.tablet("ana", []string{auth.Everything}, nil, client.Need{Region: "district-0", Type: "order", From: "crew-1", To: "crew-1"})
	s.held(tablet)
	changed := tablet.Watch(ctx)
	tasks.Go(func() { _ = tablet.Live(ctx) }) // it ends with ctx

	var sent []time.Time
	arrived := make(chan time.Time, 1<<16)
	tasks.Go(func() {
		for range changed {
			order, _ := tablet.Get(ctx, client.Ref{Region: "district-0", Type: "order", ID: "1"}) // one that stays away fails the wait below
			hours, _ := strconv.Atoi(fmt.Sprintf("%s", order.Fields["hours"]))
			for len(arrived) < hours {
				arrived <- time.Now()
			}
		}
	})
	var dispatcher sync.WaitGroup
	dispatching, end := context.WithCancel(ctx)
	defer end()
	conn := s.connect()
	defer disconnect(conn)
	dispatcher.Go(func() {
		for next := time.Now(); dispatching.Err() == nil; next = next.Add(50 * time.Millisecond) {
			time.Sleep(time.Until(next))
			sent = append(sent, time.Now())
			if _, err := conn.Exec(ctx, "UPDATE work_order SET hours = hours + 1 WHERE id = ANY (1 || "+others+")"); err != nil {
				b.Error(err)
				return
			}
		}
	})
	began := time.Now()
	meanwhile()
	b.ReportMetric(time.Since(began).Seconds(), "total-s")
	end()
	dispatcher.Wait()
	s.eventually("the last dispatch", func() bool { return len(arrived) == len(sent) })
	stop()
	tasks.Wait()
	var waits []time.Duration
	for _, at := range sent {
		waits = append(waits, (<-arrived).Sub(at))
	}
	slices.Sort(waits)
	for name, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(float64(waits[(len(waits)-1)*percent/100].Milliseconds()), name)
	}
	b.ReportMetric(0, "ns/op")
	s.wantNoDrift()
}
