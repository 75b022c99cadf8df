package connector

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/longtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestBothSidesRaceUnderFaults")
	seeds     = flag.Uint64("seeds", 1, "how many seeds it plays")
	outage    = flag.Int("outage", 0, "further minutes for which it keeps PostgreSQL down, with some work in each")
)

const raceOrders = 60

var raceNeeds = []client.Need{{Region: "north", Type: "order"}, {Region: "crew-a", Type: "order"}}

// race is dispatchers and technicians at work, and two connectors between them.
type race struct {
	*site
	random     *rand.Rand
	connectors [2]*process
	working    sync.RWMutex // read-locked for each piece of work, so that all of it can be held off
	apps       []*app
	shared     *sharedTablet // in some races
	crowd      int           // further technicians. With them, each request also posts to the ledger

	mu    sync.Mutex
	asked map[string][]int    // by sender, the order of each request. Each adds an hour
	turns []string            // of the requests so far, as of the last check
	seen  map[string]sighting // each state of an order that a technician has downloaded

	awaitWork func(share float64) // if set, holds up a fault until that share of some work has been done
}

type sighting struct {
	order string
	hours int
	marks map[string]int64
}

// The seed fixes the work and the order of the faults, but not the scheduling.
func TestBothSidesRaceUnderFaults(t *testing.T) { raceUnder(t, (*race).faults) }

func raceUnder(t *testing.T, faults func(*race) []fault) {
	longtest.Only(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			orders := fmt.Sprintf("INSERT INTO work_order (id, district, crew) SELECT n, 'north', 'a' FROM generate_series(1, %d) n", raceOrders)
			s := siteWith(t, localcluster.Options{Nodes: 3}, utilitySchema+applyFunction+orders, utilityMapping, "synchronous_commit=off")
			r := &race{site: s.withRequests().init(), random: rand.New(rand.NewPCG(seed, 0)), asked: map[string][]int{}, seen: map[string]sighting{}}
			r.play(seed, faults(r))
		})
	}
}

// onOneConnection has the race's connectors go by the default.
func (r *race) onOneConnection() *race {
	r.config.Requests.Connections = nil
	return r
}

func (r *race) play(seed uint64, faults []fault) {
	r.connectors = [2]*process{r.spawn(), r.spawn()}
	ctx, stop := context.WithCancel(r.t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	var technicians []*technician
	r.apps = []*app{r.app("syncing", share, false), r.app("live", share*share, true)}
	for i := range uint64(2) {
		workers.Go(func() { r.apps[i].work(ctx, rand.New(rand.NewPCG(seed, 21+i))) })
		a := r.technician(fmt.Sprint("technician-", i), []string{"north/*", "crew-a/*"}, raceNeeds...)
		technicians = append(technicians, a)
		workers.Go(func() { r.dispatch(ctx, rand.New(rand.NewPCG(seed, 1+i))) })
		workers.Go(func() { r.work(ctx, a, rand.New(rand.NewPCG(seed, 11+i))) })
	}
	for i := range uint64(r.crowd) {
		a := r.technician(fmt.Sprint("crowd-", i), nil)
		technicians = append(technicians, a)
		workers.Go(func() { r.work(ctx, a, rand.New(rand.NewPCG(seed, 41+i))) })
	}
	if r.shared != nil {
		workers.Go(func() { r.shared.work(ctx, rand.New(rand.NewPCG(seed, 31))) })
	}
	r.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for i, f := range faults {
		if r.awaitWork != nil {
			r.awaitWork(float64(i+1) / float64(len(faults)))
		}
		r.pause()
		r.t.Log(f.name)
		f.do()
		for _, p := range r.connectors {
			if !p.running() {
				r.t.Fatal("a connector has stopped: ", p.output.String())
			}
		}
		r.verify(technicians)
	}
	stop()
	workers.Wait()
	r.verify(technicians)
	for _, p := range r.connectors {
		p.kill()
	}
	if strings.Contains(r.log.String(), "DATA RACE") {
		r.t.Error(r.log.String())
	}
	r.t.Logf("%s requests, %s batches", r.texts("SELECT count(*) FROM timesheet"), r.texts("SELECT batches FROM grouplog.progress"))
}

// verify holds off the work right after a fault, since a row's next change, or the next resync, would mend what the fault has left wrong.
func (r *race) verify(technicians []*technician) {
	r.working.Lock()
	defer r.working.Unlock()
	hours := make([]int, raceOrders)
	for _, a := range r.apps {
		must(r.t, a.SyncRecords(r.t.Context()))
		r.awaitSQL(fmt.Sprintf("SELECT count(*) >= %d FROM timesheet WHERE author = '%s'", len(a.orders), a.user))
		for i := range hours {
			hours[i] += a.weight * a.added[strconv.Itoa(i+1)]
		}
	}
	for _, a := range technicians {
		must(r.t, a.SyncRecords(r.t.Context())) // a restored cluster gets the last of its requests again
		r.awaitSQL(fmt.Sprintf("SELECT count(*) >= %d FROM timesheet WHERE author = '%s'", len(a.ids), a.user))
		a.wantCodes(strings.Repeat(",", max(len(a.ids)-1, 0)))
		r.wantTexts("SELECT request FROM timesheet WHERE author = '"+a.user+"' ORDER BY n", a.ids...)
		for _, order := range r.asked[a.sender()] {
			hours[order-1]++
		}
	}
	if r.shared != nil {
		r.shared.verify()
	}
	r.wantTexts("SELECT array_agg(hours ORDER BY id) FROM work_order WHERE district IS DISTINCT FROM 'east'", "{"+strings.ReplaceAll(strings.Trim(fmt.Sprint(hours), "[]"), " ", ",")+"}")
	if r.crowd > 0 {
		r.verifyLedger()
	}
	r.verifyMarks()
	r.check() // it waits for the copy that a TRUNCATE starts
	r.wantUtility()
	if report := r.check(); len(report.Drift)+report.BadRows > 0 {
		r.t.Errorf("%+v", report)
	}
	for _, a := range r.apps {
		a.verify(r.texts(utilityRecords + " AND line ~ '^(north|crew-a)/order/'"))
	}
}

// verifyMarks holds all that was downloaded to every party's marks, once each request has been decided.
func (r *race) verifyMarks() {
	type added struct {
		number int64
		hours  int
	}
	requests := map[[2]string][]added{} // by order and marker
	for _, line := range r.texts("SELECT concat_ws(' ', edits->0->>'id', marker, number, edits->0->'fields'->>'hours') FROM grouplog.request WHERE author NOT LIKE '%-shift'") {
		var key [2]string
		var a added
		_, err := fmt.Sscan(line, &key[0], &key[1], &a.number, &a.hours)
		must(r.t, err)
		requests[key] = append(requests[key], a)
	}
	for _, s := range r.seen {
		want := 0
		for marker, mark := range s.marks {
			made := requests[[2]string{s.order, marker}]
			if !slices.ContainsFunc(made, func(a added) bool { return a.number == mark }) {
				r.t.Errorf("%+v has a mark of %s that no request accounts for", s, marker)
			}
			for _, a := range made {
				if a.number <= mark {
					want += a.hours
				}
			}
		}
		if s.hours != want {
			r.t.Errorf("%+v has marks for %d hours", s, want)
		}
	}
	clear(r.seen)
}

func (r *race) pause() { time.Sleep(time.Duration(r.random.IntN(1000)) * time.Millisecond) }

// awaitProgress returns once more has been published.
func (r *race) awaitProgress() {
	r.awaitSQL("SELECT batches > 3 + " + r.texts("SELECT batches FROM grouplog.progress")[0] + " FROM grouplog.progress")
}

// active returns the index of the connector that has most lately begun to stream.
func (r *race) active() int {
	r.awaitProgress()
	last := func(p *process) int {
		return strings.LastIndex(r.log.String(), fmt.Sprintf("msg=streaming pid=%d\n", p.Pid))
	}
	if last(r.connectors[1]) > last(r.connectors[0]) {
		return 1
	}
	return 0
}

// resyncAfterStop expects both connectors to end, and to name the remedy.
func (r *race) resyncAfterStop() {
	for _, p := range r.connectors {
		r.eventually("a connector to stop", func() bool { return !p.running() })
		if !strings.HasSuffix(p.output.String(), "run `grouplog postgres resync`\n") {
			r.t.Fatal(p.output.String())
		}
	}
	r.resync()
	r.connectors = [2]*process{r.spawn(), r.spawn()}
}

type fault struct {
	name string
	do   func()
}

func (r *race) faults() []fault {
	often := []fault{
		{"kill the connector", func() {
			i := r.active()
			r.connectors[i].kill()
			r.connectors[i] = r.spawn()
		}},
		{"crash PostgreSQL", func() {
			r.db.Crash()
			r.pause()
			r.db.Start()
		}},
		{"kill a node", func() {
			i := r.random.IntN(r.cluster.Size())
			must(r.t, r.cluster.Kill(i))
			r.pause()
			must(r.t, r.cluster.Start(i))
			must(r.t, r.cluster.WaitSettled(r.t.Context()))
		}},
	}
	return append(slices.Repeat(often, 3),
		fault{"pause the connector until the other has taken over", func() {
			p := r.connectors[r.active()]
			must(r.t, p.Signal(syscall.SIGSTOP))
			r.awaitProgress()
			must(r.t, p.Signal(syscall.SIGCONT))
		}},
		fault{"keep PostgreSQL down", func() {
			r.db.Stop()
			time.Sleep(3 * time.Second)
			for range *outage {
				r.working.Lock()
				time.Sleep(57 * time.Second)
				r.working.Unlock()
				time.Sleep(3 * time.Second)
			}
			r.db.Start()
		}},
		fault{"resync beside the connectors", r.resync},
		fault{"lose the slot", func() {
			r.dropSlot()
			r.resyncAfterStop()
		}},
		fault{"restore PostgreSQL", func() {
			r.snapshotDatabase()
			r.awaitProgress()
			r.caughtUp() // a restore that loses nothing that was published is none to the connector
			r.pause()
			r.restoreDatabase()
			r.resyncAfterStop()
		}},
		fault{"restore the cluster", func() {
			b := r.backUpCluster()
			r.awaitProgress()
			r.restoreCluster(b)
			for i, p := range r.connectors { // they need the new addresses
				p.kill()
				r.connectors[i] = r.spawn()
			}
			r.resyncAfterStop()
		}},
	)
}

// dispatch changes rows until ctx ends. Whether a change commits does not matter, since the rows at the end are the truth.
func (r *race) dispatch(ctx context.Context, random *rand.Rand) {
	for loops.Sleep(ctx, 50*time.Millisecond) {
		conn, err := r.db.Connect(ctx)
		if err != nil {
			continue
		}
		for !conn.IsClosed() && loops.Sleep(ctx, 5*time.Millisecond) {
			var script string
			for range 1 + random.IntN(3) {
				change := dispatches[random.IntN(len(dispatches))]
				if random.IntN(1000) == 0 {
					change = "TRUNCATE photo"
				}
				script += strings.NewReplacer("$order", fmt.Sprint(1+random.IntN(raceOrders)), "$step", fmt.Sprint(random.IntN(100)), "$n", fmt.Sprint(random.IntN(100))).Replace(change) + ";"
			}
			r.working.RLock()
			_, _ = conn.Exec(context.WithoutCancel(ctx), script) // a cancelled one could commit after the end
			r.working.RUnlock()
		}
		disconnect(conn)
	}
}

var dispatches = []string{
	"UPDATE work_order SET crew = chr(97 + $n % 3) WHERE id = $order",
	"UPDATE work_order SET contractor = NOT contractor WHERE id = $order",
	"UPDATE work_order SET district = (ARRAY['north', 'north', 'south', NULL])[1 + $n % 4], phone = '$n' WHERE id = $order",
	"UPDATE work_order SET status = (ARRAY['open', 'onsite', 'closed'])[1 + $n % 3] WHERE id BETWEEN $order AND $order + 3",
	"INSERT INTO step VALUES ($step, $order, 'n$n') ON CONFLICT (id) DO UPDATE SET note = excluded.note",
	"UPDATE step SET order_id = $order WHERE id = $step",
	"UPDATE step SET id = $n WHERE id = $step AND NOT EXISTS (SELECT FROM step WHERE id = $n)",
	"DELETE FROM step WHERE id = $step",
	"INSERT INTO photo VALUES ($step, 'p' || $n % 3) ON CONFLICT DO NOTHING",
	"DELETE FROM photo WHERE step_id = $step",
}

func (r *race) work(ctx context.Context, a *technician, random *rand.Rand) {
	for loops.Sleep(ctx, 50*time.Millisecond) {
		if err := r.askAndSync(ctx, a, random); err != nil && ctx.Err() == nil {
			r.t.Error(err)
			return
		}
	}
}

// askAndSync makes some requests. In whatever it downloads, an order's hours must be those of the requests that its marks name.
func (r *race) askAndSync(ctx context.Context, a *technician, random *rand.Rand) error {
	r.working.RLock()
	defer r.working.RUnlock()
	for range 1 + random.IntN(3) {
		order := 1 + random.IntN(raceOrders)
		r.mu.Lock()
		r.asked[a.sender()] = append(r.asked[a.sender()], order)
		r.mu.Unlock()
		if err := a.queue(a.draft(order, `{"hours":1}`)); err != nil {
			return err
		}
	}
	if err := a.SyncRecords(ctx); err != nil {
		return err
	}
	for ref, order := range r.markedOrders(a.Client) {
		hours, err := strconv.Atoi(order.hours)
		if got, want := hours%share, r.markedHours(ref, order.marks); err != nil || got != want {
			r.t.Errorf("order %s has %d hours, and marks for %d: %v", ref.ID, got, want, err)
		}
		r.mu.Lock()
		r.seen[fmt.Sprint(ref.ID, order)] = sighting{ref.ID, hours, order.marks}
		r.mu.Unlock()
	}
	return nil
}

func (r *race) markedHours(order client.Ref, marks map[string]int64) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	hours := 0
	wanted, _ := strconv.Atoi(order.ID) // any other id has had no requests
	for sender, asked := range r.asked {
		for _, id := range asked[:marks[sender]] {
			if id == wanted {
				hours++
			}
		}
	}
	return hours
}
