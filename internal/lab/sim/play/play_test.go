package play

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/bubble"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

// stub acknowledges after one second and finishes after three, but never answers tablet 7.
type stub struct {
	t      *testing.T
	start  time.Time
	writes atomic.Int64
}

func (s *stub) Tablet(ctx context.Context, turn Turn) report.Tablet {
	return turn.Play(ctx, s.reconnect)
}

func (s *stub) reconnect(ctx context.Context, v *Visit) error {
	if at := time.Since(s.start); at != v.LinkUp {
		s.t.Errorf("tablet %d started at %v, not %v", v.Index, at, v.LinkUp)
	}
	if v.Index == 7 {
		<-ctx.Done()
		return ctx.Err()
	}
	time.Sleep(time.Second)
	v.Acknowledged()
	time.Sleep(2 * time.Second)
	v.Done()
	time.Sleep(time.Second)
	return nil
}

func (s *stub) Write(_ context.Context, writes []workload.Write) error {
	for _, write := range writes {
		if late := time.Since(s.start) - write.At; late < 0 || late > officeTick {
			s.t.Errorf("a write is %v late", late)
		}
	}
	s.writes.Add(int64(len(writes)))
	time.Sleep(time.Minute) // a slow acknowledgement must hold up no later write
	return nil
}

func TestPlayKeepsTheScheduleAndReportsIt(t *testing.T) {
	s, err := scenario.Parse([]byte(`
		data = {regions = 10, records = 1000}
		reference.writes_per_day = 0
		fleet.tablets = 1440
		type.a.share = 1
		cohort.c.tablets = 200`), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	w := workload.New(s)
	bubble.Test(t, func(t *testing.T) {
		system := &stub{t: t, start: time.Now()}
		tablets, err := NewWindow(w, w.TabletsOf(workload.Part{}), w.Regions(workload.Part{})).Play(t.Context(), system, system.start)
		if err != nil {
			t.Fatal(err)
		}
		r := report.New(w, tablets)
		c := r.Cohorts["c"]
		if r.Passed() || r.Failed != 1 || c.Tablets != 200 || c.P99S != 3 || c.AckP99S != 1 || c.MaxS != 1e9 || r.Hot != nil {
			t.Errorf("failed %d, cohort %+v", r.Failed, c)
		}
		if got := system.writes.Load(); got != 200 {
			t.Errorf("%d back-office writes, want 200", got)
		}
		var text strings.Builder
		if err := r.Print(&text); err != nil || !strings.Contains(text.String(), "tablet 7 failed") {
			t.Errorf("%v\n%s", err, text.String())
		}
	})
}
