package report

import (
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const ms = time.Millisecond

// The link drops from 100 to 105 s, and silently from 200 to 205 s. 1.25 times 8,000 bytes take 50 ms down and 100 up.
var leg = &Leg{
	Profile: link.Profile{RTT: 300 * ms, DownRate: 200_000, UpRate: 100_000, DropLasts: 5000 * ms},
	drops:   []link.Drop{{At: 100_000 * ms}, {At: 200_000 * ms, Silent: true}},
}

func TestWaitsOfLiveTabletsWorkedByHand(t *testing.T) {
	queued := &Leg{Profile: leg.Profile}
	queued.UpAt = 10_000 * ms
	for name, c := range map[string]struct{ got, want time.Duration }{
		"office: 1000 - 150 - 50":                         {leg.ChangeWait(8000, 10_000*ms, 0, 11_000*ms), 800 * ms},
		"another tablet's call: 1000 - (150 + 100) - 200": {leg.ChangeWait(8000, 10_000*ms, leg.Sending(8000, 10_000*ms, 10_500*ms), 11_000*ms), 550 * ms},
		"a reconnect's edit: 2000 - (600 + 250) - 200":    {leg.ChangeWait(8000, 10_000*ms, queued.SendingQueue(8000, 11_500*ms), 12_000*ms), 950 * ms},
		"over a drop: 8000 - 200 - (5000 + 900)":          {leg.ChangeWait(8000, 99_000*ms, 0, 107_000*ms), 1900 * ms},
		"just before a drop":                              {leg.ChangeWait(8000, 99_000*ms, 0, 99_999*ms), 799 * ms},
		"just after a drop":                               {leg.ChangeWait(8000, 105_001*ms, 0, 106_001*ms), 800 * ms},
		"a silent drop is unnoticed: 3000 - 200 - 15900":  {leg.ChangeWait(8000, 214_000*ms, 0, 217_000*ms), -13_100 * ms},
		"it should have been noticed":                     {leg.ChangeWait(8000, 215_001*ms, 0, 218_001*ms), 2800 * ms},
		"over both drops: 130000 - 200 - 5900 - 15900":    {leg.ChangeWait(8000, 90_000*ms, 0, 220_000*ms), 108_000 * ms},
		"the writer's drop: 150 + 100 + 5900":             {leg.Sending(8000, 101_000*ms, 106_000*ms), 6150 * ms},
		"a change that never arrives":                     {leg.ChangeWait(8000, 0, 0, Never), Never},
		"a call: 1000 - 300 - 100":                        {leg.CallWait(8000, 10_000*ms, 11_000*ms), 600 * ms},
		"a call in a silent drop: 17000 - 400 - 15900":    {leg.CallWait(8000, 201_000*ms, 218_000*ms), 700 * ms},
		"a call without a receipt":                        {leg.CallWait(8000, 0, Never), Never},
	} {
		if (c.got - c.want).Abs() > time.Microsecond {
			t.Errorf("%s: got %v, want %v", name, c.got, c.want)
		}
	}
}

func TestMinutesWithFewSamplesJoinTheirNext(t *testing.T) {
	for _, c := range []struct{ samples, ends []int }{
		{[]int{200, 200, 200}, []int{1, 2, 3}},
		{[]int{199, 1, 500, 0, 200}, []int{2, 3, 5}},
		{[]int{300, 300, 100, 50}, []int{1, 4}},
		{[]int{10, 10, 0}, []int{2}},
		{[]int{300, 0}, []int{1}},
		{[]int{0, 0}, nil},
	} {
		if got := joinMinutes(c.samples); !slices.Equal(got, c.ends) {
			t.Errorf("%v: the runs end at %v, want %v", c.samples, got, c.ends)
		}
	}
}

func TestTheWorstMinuteIsThatOfTheWorstCohortAndKind(t *testing.T) {
	// Five minutes of 6 s each.
	s, err := scenario.Parse([]byte(`
		type.a.share = 1
		arrival.window_s = 300
		cohort.away = {tablets = 1000}
		cohort.live = {tablets = 2, live = true}`), scenario.Options{Window: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	const away, live = 0, 1
	tablets := []Tablet{
		{Index: 1000, LiveTurns: []time.Duration{-time.Hour, 11_000 * ms, 19_000 * ms}, Link: link.Stats{Opened: []time.Duration{18_500 * ms, time.Hour}}},
		{Index: 1001, LiveTurns: []time.Duration{-time.Hour}, ReceiptWait: 70 * ms},
	}
	// Each minute has 200 reconnects, so its p99 is the third longest wait.
	for i := range 1000 {
		slow := [5][]time.Duration{{60_000, 60_000, 1000}, {9000, 9000, 9000}, {8000, 8000, 8000}, {1500, 1500, 1500}}[i/200]
		waits := append(slow, make([]time.Duration, 200)...)
		tablets = append(tablets, Tablet{Index: i, LinkUp: time.Duration(i) * 30 * ms, Time: 5000*ms + waits[i%200]*ms, Floor: workload.Floor{Unbroken: 4000 * ms}})
	}
	finish := func(more func(Waits)) *Report {
		r := New(workload.New(s), tablets)
		r.Events = []Event{{Kind: "kill", AtS: 6, UntilS: 12}, {Kind: "split", AtS: 20, UntilS: 21}}
		r.AddServer(Server{Elections: []int{0, 7, 0, 0, 1}, LiveBytes: 100_000})
		more(r.Waits)
		r.Finish()
		return r
	}

	r := finish(func(Waits) {})
	if r.WorstMinuteWaitP99S != 9 || r.WorstCalmMinuteWaitP99S != 1.5 || r.Reconnects != 1000 || r.Elections != 8 {
		t.Errorf("the worst minute has %v, and the worst calm one %v", r.WorstMinuteWaitP99S, r.WorstCalmMinuteWaitP99S)
	}
	if r.Live.BytesPerConnection != 50_000 || r.Cohorts["live"].ReceiptWaitP99S != 0.07 {
		t.Errorf("got %+v and %+v", r.Live, r.Cohorts["live"])
	}
	for i, want := range []struct {
		calm                           bool
		wait                           float64
		replies, connections, election int
	}{{true, 1, 2, 0, 0}, {false, 9, 1, 0, 7}, {false, 8, 1, 0, 0}, {true, 1.5, 2, 1, 0}, {true, 0, 2, 1, 1}} {
		m := r.Minutes[i]
		if m.Calm != want.calm || *m.Cohorts["away"].ReconnectWaitP99S != want.wait || m.Cohorts["live"].LiveReplies != want.replies ||
			m.NewConnections != want.connections || m.Elections != want.election {
			t.Errorf("minute %d is %+v, want %+v", i+1, m, want)
		}
	}

	r = finish(func(w Waits) { w.Add(live, ForCall, 2, 12*time.Second); w.Add(live, ForCall, 3, 2*time.Second) })
	if r.WorstMinuteWaitP99S != 12 || r.WorstCalmMinuteWaitP99S != 2 || r.Live.CallWaitP99S != 12 {
		t.Errorf("with two calls, whose minutes are joined: %v, %v and %+v", r.WorstMinuteWaitP99S, r.WorstCalmMinuteWaitP99S, r.Live)
	}
	r = finish(func(w Waits) { w.Add(live, ForChange, 0, Never); w.Add(away, ForNotice, 0, time.Second) })
	if r.WorstCalmMinuteWaitP99S != 1e9 || r.Live.ChangeWaitP99S != 1e9 || r.Live.NoticeWaitP99S != 1 {
		t.Errorf("with a lost change: %v and %+v", r.WorstCalmMinuteWaitP99S, r.Live)
	}
}

func TestTheDayIsCostedAtItsRealRate(t *testing.T) {
	// 180,000 tablets make 7.2 million writes a day, so 1,667 in 20 s. This run has a tenth of the fleet.
	s, err := scenario.Parse([]byte("type.a.share = 1\ncohort.c.tablets = 120_000"), scenario.Options{Scale: 0.1})
	if err != nil {
		t.Fatal(err)
	}
	r := New(workload.New(s), nil)
	r.Reconnects, r.Writes = 12_000, 360_000
	r.AddServer(Server{CPU: 60 * time.Second})
	r.SetDeferred(36)
	r.SetDay(1667 * 0.003)
	if write, day := *r.Servers.DayCPUMsPerWrite, *r.Servers.DayCPUMsPerReconnect; int(write*1000+0.5) != 3100 || int(day*1000+0.5) != 194_000 {
		t.Errorf("a write costs %v, want 3 + 0.1; the day %v, want 5 + 3 + 60 x 3.1", write, day)
	}
}

func TestBulkReconnectsAndDispatchesHaveMarksOfTheirOwn(t *testing.T) {
	s, err := scenario.Parse([]byte(`
		type.a.share = 1
		arrival.window_s = 60
		cohort.bulk_new = {tablets = 1}
		cohort.bulky = {tablets = 1}
		cohort.live = {tablets = 2, live = true}
		cohort.returning_weak = {tablets = 1}`), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	const live = 2
	finish := func(dispatch time.Duration) *Report {
		r := New(workload.New(s), []Tablet{
			{Index: 0, Time: 50 * time.Second}, {Index: 1, Time: 3 * time.Second}, {Index: 4, Time: 70 * time.Second},
			{Index: 2, Idle: Idle{Heartbeats: 3, Time: 24 * time.Second, Bytes: 90}}, {Index: 3, Idle: Idle{Heartbeats: 1, Time: 12 * time.Second, Bytes: 10}},
		})
		for range 1000 {
			r.Waits.Add(live, ForChange, 0, time.Second)
		}
		r.Waits.Add(live, ForChange, 0, dispatch)
		r.Waits.Add(live, ForDispatch, 0, dispatch)
		r.Finish()
		return r
	}
	r := finish(2 * time.Second)
	if r.WorstMinuteWaitP99S != 3 || r.WorstCalmMinuteWaitP99S != 3 || r.WorstBulkWaitP99S != 70 || *r.Minutes[0].Cohorts["bulk_new"].ReconnectWaitP99S != 50 {
		t.Errorf("the worst minute has %v, the calm one %v, and bulk %v", r.WorstMinuteWaitP99S, r.WorstCalmMinuteWaitP99S, r.WorstBulkWaitP99S)
	}
	if int(r.Live.IdleBytesPerH+0.5) != 10_000 || r.Live.IdleHeartbeatS != 8 {
		t.Errorf("100 bytes and 4 heartbeats in 36 s give %+v", r.Live)
	}
	r = finish(9 * time.Second)
	if m := r.Minutes[0]; r.WorstMinuteWaitP99S != 9 || r.WorstCalmMinuteWaitP99S != 9 || *m.DispatchWaitP99S != 9 || *m.ChangeWaitP99S != 1 || r.Live.DispatchWaitP99S != 9 {
		t.Errorf("a slow dispatch among 1,000 changes gives %v, and %+v", r.WorstMinuteWaitP99S, r.Live)
	}
}

func TestALiveWaitThatMeetsAFaultCountsInItsFirstMinute(t *testing.T) {
	s, err := scenario.Parse([]byte("type.a.share = 1\ncohort.live = {tablets = 1, live = true}"), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	r := New(workload.New(s), nil)
	r.Events = []Event{{Kind: "split", AtS: 61}, {Kind: "outage", AtS: 425, UntilS: 430}, {Kind: "dark_site", AtS: 179.9999999, UntilS: 300}, {Kind: "kill", AtS: 601}}
	minuteOf := r.LiveMinutes()
	for name, c := range map[string]struct {
		from, until time.Duration
		want        int
	}{
		"a split is no fault":          {59_000 * ms, 62_000 * ms, 0},
		"over just before the fault":   {179_000 * ms, 179_999 * ms, 2},
		"running as it begins":         {179_000 * ms, 180_001 * ms, 3},
		"begun during it":              {239_000 * ms, 310_000 * ms, 3},
		"begun in its second minute":   {241_000 * ms, 310_000 * ms, 4},
		"running as a machine is lost": {419_000 * ms, 426_000 * ms, 7},
		"never over":                   {1000 * ms, Never, 3},
		"a fault after the window":     {530_000 * ms, Never, 8},
	} {
		if got := minuteOf(c.from, c.until); got != c.want {
			t.Errorf("%s: minute %d, want %d", name, got, c.want)
		}
	}
}
