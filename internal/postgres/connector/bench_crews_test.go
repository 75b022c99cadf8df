package connector

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/grouplog/grouplog/client"
)

var (
	liveCrews   = flag.Int("crews", 200, "crews whose tablets are live in BenchmarkReassignments")
	crewTablets = flag.Int("tablets", 1, "tablets of each")
)

// 90,000 orders go to other crews in 30 s. The result is how long after the last commit the cluster has them all, and each live tablet exactly its crew's.
func BenchmarkReassignments(b *testing.B) {
	s := benchSite(b, true).init()
	p := s.spawn()
	s.caughtUp()
	ctx, stop := context.WithCancel(b.Context())
	var live sync.WaitGroup
	defer live.Wait()
	defer stop()
	crews := map[*client.Client]int{}
	for n := range *liveCrews * *crewTablets {
		crew := n % *liveCrews * 7919 % 100_000
		need := client.Need{Region: fmt.Sprint("crew-", crew), Type: "order"}
		if crew%5 != 0 {
			need.Region, need.From, need.To = fmt.Sprint("district-", crew/2000), need.Region, need.Region
		}
		tablet := s.tablet(fmt.Sprint("user-", n), []string{need.Region + "/*"}, nil, need)
		s.held(tablet)
		crews[tablet] = crew
		live.Go(func() { _ = tablet.Live(ctx) }) // it ends with ctx
	}
	conn := s.connect()
	defer disconnect(conn)
	const ticks, each = 900, 100
	prepared := s.preparedBytes()
	s.measure(b, p.Pid, ticks*each, func() {
		began := time.Now()
		for tick := range ticks {
			time.Sleep(time.Until(began.Add(time.Duration(tick) * 30 * time.Second / ticks)))
			_, err := conn.Exec(ctx, `UPDATE work_order o SET crew = c, contractor = c % 5 = 0, district = 'district-' || c / 2000
FROM (SELECT n, (random() * 99999)::int c FROM generate_series($1::int, $2) n) r WHERE id = n`, 1+tick*each, (tick+1)*each)
			must(b, err)
		}
		last := time.Now()
		s.caughtUp()
		b.ReportMetric(last.Sub(began).Seconds(), "s-of-commits")
		b.ReportMetric(time.Since(last).Seconds(), "s-to-cluster")
		var orders map[int][]string
		must(b, conn.QueryRow(ctx, "SELECT json_object_agg(crew, ids) FROM (SELECT crew, array_agg(id::text ORDER BY id::text) ids FROM work_order WHERE crew = ANY ($1) GROUP BY crew) c",
			slices.Collect(maps.Values(crews))).Scan(&orders))
		for tablet, crew := range crews {
			s.eventually("a crew's orders", func() bool { return slices.Equal(s.idsOn(tablet), orders[crew]) })
		}
		b.ReportMetric(time.Since(last).Seconds(), "s-to-tablets")
	})
	b.ReportMetric((s.preparedBytes()-prepared)/1e6, "prepared-MB")
	s.wantNoDrift()
}

func (s *site) idsOn(c *client.Client) (ids []string) {
	for r, err := range c.Select(s.t.Context(), "true ORDER BY id") {
		must(s.t, err)
		ids = append(ids, r.ID)
	}
	return ids
}

func (s *site) preparedBytes() (total float64) {
	for _, address := range s.cluster.Addrs() {
		response, err := s.cluster.Admin().At(address).Do(s.t.Context(), http.MethodGet, "/metrics", nil)
		must(s.t, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		must(s.t, errors.Join(err, response.Body.Close()))
		total += families["grouplog_prepared_bytes_total"].Metric[0].GetCounter().GetValue()
	}
	return total
}
