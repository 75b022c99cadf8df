package connector

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

var (
	shiftTablets = flag.Int("fleet", 400, "tablets that reconnect in BenchmarkShiftChange")
	shiftWindow  = flag.Duration("window", 30*time.Second, "within which they do")
)

// The curve and the edits are those of scenarios/shift-change.toml. A crew has two tablets.
var arrivalCurve = []int{0, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8, 9} // a tenth of the window for each twentieth of the tablets

const ordersPerCrew, crewsPerDistrict = 12, 18

// shiftFaults strike at the peak. What they kill is started again two seconds later.
var shiftFaults = []struct {
	name   string
	strike func(*shift)
}{
	{"none", func(*shift) {}},
	{"node", func(s *shift) {
		must(s.t, s.cluster.Kill(0))
		time.Sleep(2 * time.Second)
		must(s.t, s.cluster.Start(0))
	}},
	{"connector", func(s *shift) {
		s.active.kill()
		time.Sleep(2 * time.Second)
		s.spawn()
	}},
	{"database", func(s *shift) {
		s.db.Crash()
		time.Sleep(2 * time.Second)
		s.db.Start()
	}},
}

// Tablets that have worked offline reconnect. Each one's wait runs from its link-up until it shows all its verdicts, and the rows that have its work.
func BenchmarkShiftChange(b *testing.B) {
	for _, fault := range shiftFaults {
		b.Run(fault.name, func(b *testing.B) {
			s := newShift(b, *shiftTablets)
			waits := s.play(*shiftWindow, fault.strike)
			b.ReportMetric(s.number("SELECT count(*) FROM grouplog.request"), "requests")
			b.ReportMetric(waits[len(waits)/2].Seconds(), "p50-s")
			b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
			b.ReportMetric(waits[len(waits)-1].Seconds(), "max-s")
			b.ReportMetric(0, "ns/op")
			s.verify()
		})
	}
}

func TestAShiftChangeClearsWhateverIsKilledAtItsPeak(t *testing.T) {
	longtest.Only(t)
	for _, fault := range shiftFaults[1:] {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			s := newShift(t, 20)
			s.play(3*time.Second, fault.strike)
			s.verify()
		})
	}
}

// shift is a fleet with a day's work in its queues, and what that work must come to.
type shift struct {
	*site
	active  *process // the connector. Another stands by
	tablets []*shiftTablet
	hours   []int // by order, from 0
	onsite  []bool
}

type shiftTablet struct {
	*client.Client
	user, district string
	crew           int
	orders         []string // of its requests that are to apply
	refused        int
}

func newShift(t testing.TB, tablets int) *shift {
	orders := (tablets + 1) / 2 * ordersPerCrew
	rows := fmt.Sprintf(`CREATE INDEX ON timesheet (author); INSERT INTO work_order (id, district, crew, phone)
SELECT n, 'district-' || n / %d, 'crew-' || n / %d, '555-' || n FROM generate_series(0, %d) n; ANALYZE`, ordersPerCrew*crewsPerDistrict, ordersPerCrew, orders-1)
	options := localcluster.Options{Nodes: *benchNodes, Shards: 16, Memory: "1GiB"}
	s := &shift{site: siteWith(t, options, utilitySchema+applyFunction+rows, utilityMapping, "fsync=on"), hours: make([]int, orders), onsite: make([]bool, orders)}
	s.withRequests().config.Requests.Connections = benchConnections
	if *benchSleep > 0 {
		s.amendFunction(fmt.Sprintf("PERFORM pg_sleep(%v);", benchSleep.Seconds()))
	}
	s.active = s.init().spawn()
	s.caughtUp()
	s.spawn()
	for i := range tablets {
		a := &shiftTablet{user: fmt.Sprint("technician-", i), crew: i / 2, district: fmt.Sprint("district-", i/2/crewsPerDistrict)}
		place := fmt.Sprint("crew-", a.crew)
		a.Client = s.tablet(a.user, []string{a.district + "/*"}, mayAsk, client.Need{Region: a.district, Type: "order", From: place, To: place})
		s.held(a.Client)
		s.work(a, i, rand.New(rand.NewPCG(1, uint64(i))))
		s.tablets = append(s.tablets, a)
	}
	return s
}

// work books hours on the crew's orders, and sets the status of some. One tablet in ten ends with an edit that PostgreSQL refuses.
func (s *shift) work(a *shiftTablet, index int, random *rand.Rand) {
	for range 10 + random.IntN(41) {
		order, hours := a.crew*ordersPerCrew+random.IntN(ordersPerCrew), 1+random.IntN(3)
		edit := client.Add(orderIn(a.district, order), client.Fields{"hours": hours})
		if random.IntN(5) == 0 && order%2 == index%2 && !s.onsite[order] {
			edit, hours, s.onsite[order] = client.Patch(orderIn(a.district, order), client.Fields{"status": "onsite"}), 0, true
		}
		must(s.t, a.Apply(edit))
		s.hours[order] += hours
		a.orders = append(a.orders, fmt.Sprint(order))
	}
	if index%10 == 0 {
		a.refused++
		must(s.t, a.Apply(client.Patch(orderIn(a.district, a.crew*ordersPerCrew), client.Fields{"status": "lost"})))
	}
}

// play returns the tablets' waits, sorted.
func (s *shift) play(window time.Duration, strike func(*shift)) []time.Duration {
	ctx, cancel := context.WithTimeout(s.t.Context(), window+2*patience)
	var fleet sync.WaitGroup
	defer fleet.Wait()
	defer cancel()
	random, began, waits := rand.New(rand.NewPCG(2, 0)), time.Now(), make([]time.Duration, len(s.tablets))
	for i, a := range s.tablets {
		linkUp := began.Add(window/10*time.Duration(arrivalCurve[random.IntN(len(arrivalCurve))]) + time.Duration(random.Int64N(int64(window/10))))
		fleet.Go(func() {
			loops.Sleep(ctx, time.Until(linkUp))
			if err := a.reconnect(ctx); err != nil {
				s.t.Error(a.user, ": ", err)
			}
			waits[i] = time.Since(linkUp)
		})
	}
	time.Sleep(window * 3 / 10)
	strike(s)
	fleet.Wait()
	slices.Sort(waits)
	return waits
}

// reconnect is live until the tablet shows nothing but what PostgreSQL has.
func (a *shiftTablet) reconnect(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	var live sync.WaitGroup
	defer live.Wait()
	defer stop(nil)
	changes := a.Watch(ctx)
	live.Go(func() { stop(a.Live(ctx)) })
	for range changes {
		open := 0
		for _, err := range a.Select(ctx, "type = 'order' AND state IN ('pending', 'saved')") {
			if err != nil {
				return err
			}
			open++
		}
		if problems, err := a.Problems(); err != nil || open == 0 && len(problems) >= a.refused {
			return err
		}
	}
	return context.Cause(ctx)
}

// verify compares the rows with the work, and the cluster and each tablet with the rows.
func (s *shift) verify() {
	var rows []string
	for order, hours := range s.hours {
		rows = append(rows, fmt.Sprint(hours, " ", s.onsite[order]))
	}
	s.wantTexts("SELECT hours || ' ' || (status = 'onsite') FROM work_order ORDER BY id", rows...)
	s.wantNoDrift()
	s.wantUtility()
	records := s.texts(utilityRecords)
	for _, a := range s.tablets {
		s.wantTexts("SELECT order_id FROM timesheet WHERE author = '"+a.user+"' ORDER BY n", a.orders...)
		if problems, err := a.Problems(); err != nil || len(problems) != a.refused {
			s.t.Error(a.user, problems, err)
		}
		// A tablet holds whole groups, and so maybe other crews' orders too.
		foreign := func(line string) bool { return !strings.Contains(line, fmt.Sprintf(" crew-%d ", a.crew)) }
		s.wantLines(slices.DeleteFunc(s.held(a.Client), foreign), slices.DeleteFunc(slices.Clone(records), foreign))
	}
}
