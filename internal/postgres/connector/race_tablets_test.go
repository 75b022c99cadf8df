package connector

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/base/loops"
)

// share is how many hours one party to the race can add to an order. The technicians add 1 at a time, and each app a higher power of this,
// so that an order's hours tell how many of each party's requests they include.
const share = 100_000

// app makes requests through the library, and checks whatever it reads: its own hours count once, wherever their requests are.
type app struct {
	*client.Client
	r      *race
	user   string
	weight int
	live   bool

	mu     sync.Mutex // held from an edit until it is noted, and for each read
	orders []string
	added  map[string]int
}

func (r *race) app(user string, weight int, live bool) *app {
	c := r.tablet(user, []string{"north/*", "crew-a/*"}, mayAsk, raceNeeds...)
	r.held(c)
	return &app{Client: c, r: r, user: user, weight: weight, live: live, added: map[string]int{}}
}

func (a *app) work(ctx context.Context, random *rand.Rand) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	report := func(err error) {
		if err != nil && ctx.Err() == nil {
			a.r.t.Error(a.user, ": ", err)
		}
	}
	tasks.Go(func() {
		for range a.Watch(ctx) {
			if err := a.read(); err != nil {
				report(err)
				return
			}
		}
	})
	if a.live {
		tasks.Go(func() { report(a.Live(ctx)) })
	}
	for loops.Sleep(ctx, time.Duration(random.IntN(300))*time.Millisecond) {
		report(a.ask(ctx, random))
	}
}

func (a *app) ask(ctx context.Context, random *rand.Rand) error {
	a.r.working.RLock()
	defer a.r.working.RUnlock()
	order := orderIn(raceNeeds[random.IntN(len(raceNeeds))].Region, 1+random.IntN(raceOrders))
	a.mu.Lock()
	err := a.Apply(client.Add(order, client.Fields{"hours": a.weight}))
	a.orders = append(a.orders, order.ID)
	a.added[order.ID]++
	a.mu.Unlock()
	if err != nil || a.live || random.IntN(3) == 0 {
		return err
	}
	return a.SyncRecords(ctx)
}

func (a *app) read() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for order, err := range a.Select(a.r.t.Context(), "type = 'order'") {
		if err != nil {
			return err
		}
		hours, _ := strconv.Atoi(fmt.Sprintf("%s", order.Fields["hours"]))
		if got, want := hours/a.weight%share, a.added[order.ID]; got != want {
			return fmt.Errorf("%s is %s, and shows %d of the %d hours that it has added", order.Ref, order.State, got, want)
		}
	}
	return nil
}

// verify takes the lines of all records, once every request has been decided.
func (a *app) verify(records []string) {
	a.r.wantTexts("SELECT order_id FROM timesheet WHERE author = '"+a.user+"' ORDER BY n", a.orders...)
	a.r.wantLines(a.r.held(a.Client), records)
	must(a.r.t, a.read())
	for order, err := range a.Select(a.r.t.Context(), "state <> 'synced'") {
		a.r.t.Error(a.user, order, err)
	}
	if problems, err := a.Problems(); err != nil || len(problems) > 0 {
		a.r.t.Error(a.user, problems, err)
	}
}
