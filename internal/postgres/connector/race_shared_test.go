package connector

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/auth"
)

// formsFunction takes puts, patches and adds of the orders that the rest of the race leaves alone.
var formsFunction = fmt.Sprintf(`ALTER FUNCTION apply RENAME TO book;
CREATE FUNCTION apply(request text, author text, made timestamptz, app_version text, edits jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE e jsonb := edits->0; f jsonb := e->'fields'; n int := e->>'id';
BEGIN
  IF n <= %d THEN
    PERFORM book(request, author, made, app_version, edits);
    RETURN;
  END IF;
  INSERT INTO work_order (id, district) SELECT n, 'east' WHERE e->>'op' = 'put' ON CONFLICT DO NOTHING;
  UPDATE work_order SET status = coalesce(f->>'status', status), phone = coalesce(f->>'phone', phone),
    hours = CASE e->>'op' WHEN 'add' THEN hours + (f->>'hours')::numeric ELSE coalesce((f->>'hours')::numeric, hours) END WHERE id = n;
  ASSERT FOUND;
END $$`, raceOrders)

// sharedTablet has two users who take turns to save forms and add hours. Nobody else edits its orders, so it knows what each must hold.
type sharedTablet struct {
	*client.Client
	r      *race
	user   atomic.Value
	orders map[int]form
	edits  map[int][]pastEdit // by order
}

type pastEdit struct {
	user     string
	replaced form
}

type form struct {
	status, phone string
	hours         int
}

func (f form) fields() client.Fields {
	return client.Fields{"status": f.status, "phone": f.phone, "hours": f.hours}
}

var sharers = []string{"early-shift", "late-shift"}

func (r *race) sharedTablet() *sharedTablet {
	r.sql(formsFunction)
	a, configs := &sharedTablet{r: r, orders: map[int]form{}, edits: map[int][]pastEdit{}}, map[any]client.Config{}
	for _, user := range sharers {
		configs[user] = client.Config{Token: client.FixedToken(r.token(auth.Claims{Device: "truck", User: user, Read: []string{"east/*"}, Write: mayAsk}))}
	}
	a.user.Store(sharers[0])
	config := r.tabletConfig(sharers[0], nil, nil)
	config.Token = func(ctx context.Context, expired bool) (string, error) {
		return configs[a.user.Load()].Token(ctx, expired)
	}
	a.Client = r.openTablet(r.tabletPath(), config, client.Need{Region: "east", Type: "order"})
	r.held(a.Client)
	return a
}

func (a *sharedTablet) signIn(user string) {
	a.user.Store(user)
	a.SetUser(user)
}

// sync takes it as no failure that edits wait for the other user's.
func (a *sharedTablet) sync(ctx context.Context) error {
	if err := a.SyncRecords(ctx); !errors.Is(err, client.ErrEditsWait) {
		return err
	}
	return nil
}

func (a *sharedTablet) work(ctx context.Context, random *rand.Rand) {
	for loops.Sleep(ctx, time.Duration(random.IntN(200))*time.Millisecond) {
		if err := cmp.Or(a.step(ctx, random), a.read()); err != nil && ctx.Err() == nil {
			a.r.t.Error("the shared tablet: ", err)
			return
		}
	}
}

func (a *sharedTablet) step(ctx context.Context, random *rand.Rand) error {
	a.r.working.RLock()
	defer a.r.working.RUnlock()
	// One of the latest orders, or a new one. No put comes back to mend an older one.
	id := 1000 + max(1, len(a.orders)+1-random.IntN(4))
	f, exists := a.orders[id]
	switch choice := random.IntN(8); {
	case choice == 0:
		a.signIn(sharers[random.IntN(2)])
		return nil
	case choice < 3:
		return a.sync(ctx)
	case choice < 6 && exists:
		a.edits[id] = append(a.edits[id], pastEdit{a.user.Load().(string), f})
		f.hours++
		a.orders[id] = f
		return a.Apply(client.Add(orderIn("east", id), client.Fields{"hours": 1}))
	}
	if exists {
		a.edits[id] = append(a.edits[id], pastEdit{a.user.Load().(string), f})
	}
	a.orders[id] = form{[]string{"open", "onsite"}[random.IntN(2)], fmt.Sprint(random.IntN(3)), random.IntN(3)}
	put := client.Put(orderIn("east", id), a.orders[id].fields())
	if err := a.Apply(put); err != nil {
		return err
	}
	return a.insist(id, put, f)
}

// insist follows a put that names no record. If that would set back another user's change, the library keeps the newer value and asks.
// The put must then have applied but for such fields, and the user saves it again.
func (a *sharedTablet) insist(id int, put client.Edit, before form) error {
	problems, err := a.Problems()
	if err != nil || len(problems) == 0 {
		return err
	}
	if len(problems) > 1 || !isKeptFrom(problems[0], put) {
		return fmt.Errorf("order %d has the problems %+v", id, problems)
	}
	order, err := a.Get(a.r.t.Context(), orderIn("east", id))
	if err != nil {
		return err
	}
	for name, want := range a.orders[id].fields() {
		if _, kept := problems[0].Lost[name]; kept {
			if !a.maySetBack(id, name, want) {
				return fmt.Errorf("order %d kept its %s from %v, with %+v, after %v", id, name, want, problems[0], a.edits[id])
			}
			want = before.fields()[name]
		}
		if !sameJSON(order.Fields[name], want) {
			return fmt.Errorf("order %d shows the %s %s for %v", id, name, order.Fields[name], want)
		}
	}
	return a.Resolve(problems[0].ID, put.From(order))
}

// isKeptFrom reports whether a problem is this put's, and holds some of its values and nothing else.
func isKeptFrom(p client.Problem, put client.Edit) bool {
	for name, lost := range p.Lost {
		if value, given := put.Fields[name]; !given || !sameJSON(lost, value) {
			return false
		}
	}
	return p.Code == "kept_server" && p.Edit.Ref == put.Ref && len(p.Lost) > 0 && p.LostPlace == nil
}

// maySetBack reports whether a field had a value before the other user changed that field, or may have had: the library remembers only some.
func (a *sharedTablet) maySetBack(id int, field string, value any) bool {
	const remembered = 8
	edits, changes := a.edits[id], 0
	var had, byOther bool
	for i, e := range edits[:max(len(edits)-1, 0)] { // the last is the put itself
		was := e.replaced.fields()[field]
		if was == edits[i+1].replaced.fields()[field] {
			continue
		}
		other := e.user != a.user.Load()
		changes, had, byOther = changes+1, had || was == value, byOther || other
		if had && other {
			return true
		}
	}
	return changes > remembered && byOther
}

func sameJSON(a, b any) bool {
	first, errFirst := json.Marshal(a)
	second, errSecond := json.Marshal(b)
	return errFirst == nil && errSecond == nil && string(first) == string(second)
}

// lines returns the orders as site.held should.
func (a *sharedTablet) lines() (lines []string) {
	for id, f := range a.orders {
		lines = append(lines, fmt.Sprintf(`east/order/%d  {"hours":%d,"phone":%q,"status":%q}`, id, f.hours, f.phone, f.status))
	}
	slices.Sort(lines)
	return lines
}

func (a *sharedTablet) read() error {
	for id, f := range a.orders {
		order, err := a.Get(a.r.t.Context(), orderIn("east", id))
		if err != nil {
			return fmt.Errorf("order %d: %w", id, err)
		}
		if got := fmt.Sprintf("%s %s %s", order.Fields["status"], order.Fields["phone"], order.Fields["hours"]); got != fmt.Sprintf("%q %q %d", f.status, f.phone, f.hours) {
			return fmt.Errorf("order %d is %s, and shows %s for %v", id, order.State, got, f)
		}
	}
	return nil
}

func (a *sharedTablet) verify() {
	t := a.r.t
	defer func() {
		const decided = `SELECT concat_ws(' ', edits->0->>'id', number, author, edits->0->>'op', edits->0->'fields', edits->0->'seen', code)
FROM grouplog.request WHERE author LIKE '%-shift' ORDER BY edits->0->>'id', decided`
		if t.Failed() {
			t.Log("the shared tablet's requests:\n" + strings.Join(a.r.texts(decided), "\n"))
		}
	}()
	a.r.eventually("both users' edits to be saved", func() bool {
		for _, user := range sharers {
			a.signIn(user)
			must(t, a.sync(t.Context()))
		}
		unsaved, err := a.Unsaved()
		must(t, err)
		return len(unsaved) == 0
	})
	if _, codes := a.r.problemsOf(a.Client); codes != "" {
		t.Fatal("the shared tablet has the problems ", codes)
	}
	a.r.wantLines(a.lines(), a.r.texts(utilityRecords+" AND line ~ '^east/order/'"))
	a.r.wantLines(a.r.held(a.Client), a.lines())
}
