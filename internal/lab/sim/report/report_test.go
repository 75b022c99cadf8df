package report

import (
	"math"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

func TestOverLinkExcusesEachDropThatATabletMet(t *testing.T) {
	floor := workload.Floor{Unbroken: 4 * time.Second, PerDrop: 6 * time.Second, Need: time.Hour}
	got := Summarize([]*Tablet{{Time: 18 * time.Second, Floor: floor, Link: link.Stats{Drops: 2}}}).OverLinkP99S
	if math.Abs(got-1) > 1e-9 {
		t.Errorf("got %v s, want 18 - 1.25 x 4 - 2 x 6", got)
	}
}

func TestWorstFiveSecondsShowWhatTheWholeWindowHides(t *testing.T) {
	var tablets []*Tablet
	for i := range 6000 {
		tablets = append(tablets, &Tablet{LinkUp: time.Duration(i) * 100 * time.Millisecond})
	}
	tablets[3000].Link.Idle = 3 * time.Second
	r := Report{spanWaits: spanWaits(tablets), Events: []Event{{AtS: 303, UntilS: 330}, {AtS: 306, UntilS: 330}}}
	if whole, worst := Summarize(tablets).ServerWaitP99S, r.worstWait(0, 600); whole != 0 || worst != 3 {
		t.Errorf("got %v s over the window and %v s at worst", whole, worst)
	}
	r.timeEvents()
	if r.Events[0].Worst5sServerWaitP99S != 3 || r.Events[1].Worst5sServerWaitP99S != 0 {
		t.Errorf("only the event within five seconds of that link-up should show its wait: %+v", r.Events)
	}
}

func TestADigestRepairFailsARun(t *testing.T) {
	if new(Report).Err() != nil || (&Report{DigestRepairs: 1}).Err() == nil {
		t.Error("only the run with a repair should fail")
	}
}

func TestAgingFailsOnlyForGrowthThatOutrunsTheRecords(t *testing.T) {
	var a Aging
	for day := range int64(14) {
		a.Days = append(a.Days, Day{CPUMsPerReconnect: 2, RSSBytes: 100, Groups: 10, LiveRecords: 100 + 10*day, DiskBytes: 1000 + 100*day})
	}
	if err := a.Err(); err != nil {
		t.Error(err)
	}
	a.Days[12].RSSBytes, a.Days[13].RSSBytes = 130, 130
	if a.Err() == nil {
		t.Error("memory grew by 30%")
	}
}

func TestEachKindOfFaultFailsARun(t *testing.T) {
	for kind, r := range map[string]*Report{"failed": {Failed: 1}, "violated": {Violations: 1}, "unchecked": {Unchecked: 1}, "repaired": {DigestRepairs: 1}} {
		if r.Passed() || r.Err() == nil {
			t.Errorf("a run that is %s passes", kind)
		}
	}
}
