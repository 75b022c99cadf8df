package audit

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/records"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

const liveScenario = `
data = {regions = 1, cells = 4, records = 60}
type = {a.share = 0.5, b.share = 0.5}
reference.records = 0
writes = {office_per_day = 0, history_per_day = 0, mix = [0.7, 0.1, 0.2]}
cohort.c = {tablets = 10, live = true, calls_per_h = 120, call_edits = [1, 4], edits = [0, 0], need = [1, 2]}`

// call applies edits together. If partly is set, those that can apply do, though another fails.
func (s *plainServer) call(writes []workload.Write, first int, partly bool) (r Receipt, changed []workload.Write) {
	trial := map[record.Table]map[string]record.Record{}
	for table, held := range s.records {
		trial[table] = maps.Clone(held)
	}
	s.position += 7
	r = Receipt{Edits: numbers(first, len(writes)), Position: s.position, At: writes[0].At}
	tableOf := func(write workload.Write) record.Table {
		return record.Table{Region: "r0", Type: s.w.TypeName(int(write.Type))}
	}
	for i, edit := range mapping.Edits(s.w, writes...) {
		old := trial[tableOf(writes[i])][edit.Id]
		if needs := writes[i].Op == workload.PatchFields || writes[i].Op == workload.Delete; needs && len(writes) > 1 && old.Key == "" {
			r.Conflicts, r.Aborted = 1, len(writes)-1
			if !partly {
				return r, nil
			}
		}
		result := record.Evaluate(old, edit, nil)
		trial[tableOf(writes[i])][edit.Id] = result.Record
		if r.Aborted == 0 {
			r.Conflicts += len(result.Conflicts)
		}
	}
	for _, write := range writes {
		if table, id := tableOf(write), s.w.ID(write.Key); string(trial[table][id].Body) != string(s.records[table][id].Body) {
			changed = append(changed, write)
		}
	}
	for table := range trial {
		before := s.groups(table)
		s.records[table] = trial[table]
		for i, g := range s.groups(table) {
			if g.Digest != before[i].Digest {
				s.versions[groupName{table, uint64(g.ID)}]++
			}
		}
	}
	return r, changed
}

// serveLive plays the calls. Tablet i commits each group that changes i+1 ms later. It also counts the deliveries that are due.
func serveLive(w *workload.Workload, partly bool) (e *Evidence, due int) {
	s := &plainServer{w: w, records: map[record.Table]map[string]record.Record{}, versions: map[groupName]uint64{}}
	s.upload(slices.Collect(w.Starting(0)), 0, 0)
	needs := mapping.Whole(w, 0)
	e = &Evidence{Tablets: map[int]*Trace{}, Before: s.read(needs)}
	type turn struct {
		workload.Call
		by *workload.Tablet
	}
	var turns []turn
	witnesses := make([]Witness, len(w.Tablets))
	for _, t := range w.Editors(0) {
		for _, call := range t.Calls {
			turns = append(turns, turn{call, t})
		}
	}
	for _, c := range slices.SortedFunc(slices.Values(turns), func(a, b turn) int { return cmp.Compare(a.At, b.At) }) {
		receipt, changed := s.call(w.Edits(c.by)[c.First:c.End], c.First, partly)
		witnesses[c.by.Index].Receipts = append(witnesses[c.by.Index].Receipts, receipt)
		for _, write := range changed {
			table := needs[write.Type].Table
			group, _ := s.groups(table).Covering(mapping.Key(w, write.Key))
			for i := range w.Tablets {
				witnesses[i].Followed(needs, &device.Commit{Table: &device.Table{Name: table}, Add: device.Groups{group}}, c.At+time.Duration(i+1)*time.Millisecond)
				if i != c.by.Index && w.Needs(&w.Tablets[i], write.Key) {
					due++
				}
			}
		}
	}
	for i := range witnesses {
		witnesses[i].Copies, e.Tablets[i] = s.read(needs), &witnesses[i].Trace
	}
	e.After = s.read(needs)
	return e, due
}

func liveWorkload(t *testing.T) *workload.Workload {
	s, err := scenario.Parse([]byte(liveScenario), scenario.Options{Samples: records.BuiltIn()})
	if err != nil {
		t.Fatal(err)
	}
	return workload.New(s)
}

func skipAVersion(e *Evidence) {
	commits := &e.Tablets[3].Commits[1]
	was := commits.unpack()
	was.Groups[5].Version++
	*commits = Commits{Copy: Copy{Region: was.Region, Type: was.Type, Digest: was.Digest}}
	for i, g := range was.Groups {
		commits.add(g, was.at[i])
	}
}

func TestCommitsUnpackAsTheyWereAdded(t *testing.T) {
	const ms = time.Millisecond
	groups := []Group{
		{ID: 1, Version: 1 << 60, Position: 90}, {ID: 2, Range: record.Range{Low: "m"}, Version: 5, Position: 91},
		{ID: 1, Version: 3, Position: 7},                                 // it has gone back
		{ID: 2, Range: record.Range{Low: "n"}, Version: 6, Position: 92}, // and this has changed its range
	}
	var c Commits
	for i, at := range []time.Duration{-time.Hour, 2*ms + 1, 3 * ms, ms} {
		c.add(groups[i], at)
	}
	if got := c.unpack(); !slices.Equal(got.Groups, groups) || got.at[0] > -time.Hour+ms || !slices.Equal(got.at[1:], []time.Duration{3 * ms, 3 * ms, ms}) {
		t.Errorf("got %+v", got)
	}
}

func TestCheckCatchesErrorsPlantedInLiveTablets(t *testing.T) {
	w := liveWorkload(t)
	failedCall := func(e *Evidence) *Receipt {
		for _, trace := range e.Tablets {
			if i := slices.IndexFunc(trace.Receipts, func(r Receipt) bool { return r.Aborted > 0 }); i >= 0 {
				return &trace.Receipts[i]
			}
		}
		t.Fatal("no call has failed")
		return nil
	}
	for name, c := range map[string]struct {
		partly bool
		spoil  func(*Evidence)
		want   string
	}{
		"nothing":                          {false, func(*Evidence) {}, ""},
		"a failed call applies in part":    {true, func(*Evidence) {}, "does not hold what was written"},
		"a failed call seems to apply":     {false, func(e *Evidence) { failedCall(e).Aborted = 0 }, "aborted edits"},
		"a wrong commit, later put right":  {false, func(e *Evidence) { e.Tablets[3].Commits[0].Digest++ }, "tablet 3, over its commits: r0/a does not hold"},
		"a version that skips, on the way": {false, skipAVersion, "tablet 3, over its commits: r0/b group"},
	} {
		e, _ := serveLive(w, c.partly)
		c.spoil(e)
		if found := strings.Join(Check(w, stored(t, e), workload.Part{}, 0).Violations, "\n"); !strings.Contains(found, c.want) || c.want == "" && found != "" {
			t.Errorf("%s: want %q among the violations, got:\n%s", name, c.want, found)
		}
	}
}

func TestEachChangeIsTimedAtTheFirstCommitThatHoldsIt(t *testing.T) {
	w := liveWorkload(t)
	e, due := serveLive(w, false)
	const deaf = 4
	e.Tablets[deaf].Commits = nil
	EachChange(w, 0, stored(t, e), w.TabletsOf(workload.Part{}), func(c *Change) {
		for _, d := range c.Deliveries {
			due--
			want := c.At + time.Duration(d.Tablet.Index+1)*time.Millisecond
			if d.Tablet.Index == deaf {
				want = workload.Forever
			}
			if (d.At - want).Abs() > time.Millisecond {
				t.Fatalf("tablet %d got the change of %v at %v, want %v", d.Tablet.Index, c.At, d.At, want)
			}
		}
	})
	if due != 0 {
		t.Errorf("%d deliveries too few", due)
	}
}

func TestACallMayDeleteAgainOnlyWhatItHasDeletedItself(t *testing.T) {
	w := liveWorkload(t)
	key, m := slices.Collect(w.Starting(0))[0].Key, newModel(w, 0, nil)
	remove, patch := workload.Write{Key: key, Op: workload.Delete}, workload.Write{Key: key, Op: workload.PatchFields}
	if m.lacksARecord([]workload.Write{remove, remove}) {
		t.Error("a second delete fails the call")
	}
	if !m.lacksARecord([]workload.Write{remove, patch}) {
		t.Error("a patch finds the record that its call has deleted")
	}
	m.written[key] = state{}
	if !m.lacksARecord([]workload.Write{remove, remove}) {
		t.Error("a delete finds the record that another call has deleted")
	}
}

// fail makes a tablet one that has failed without the receipts of its later calls, though the server has applied them.
func fail(trace *Trace) { trace.Receipts, trace.Copies = trace.Receipts[:len(trace.Receipts)/2], nil }

func TestARegionWithAFailedWriterIsComparedAndCountsAsUnchecked(t *testing.T) {
	w := liveWorkload(t)
	for want, spoil := range map[string]func(*Evidence){
		"tablet 3: r0/a does not hold what the last survey has": func(e *Evidence) { e.Tablets[3].Copies[0].Digest++ },
		"lacks the upload":                       func(e *Evidence) { e.Tablets[3].Copies = e.Before },
		"tablet 3, over its commits: r0/b group": skipAVersion,
		"tablet 3: r0/a group 2 ended at version": func(e *Evidence) {
			e.After[0].Groups[0].Position++
			e.After[0].Groups[0].Version++
		},
	} {
		e, _ := serveLive(w, false)
		fail(e.Tablets[0])
		spoil(e)
		if found := Check(w, stored(t, e), workload.Part{}, 0); !strings.Contains(strings.Join(found.Violations, "\n"), want) || found.Unchecked != 1 {
			t.Errorf("want %q in one unchecked region, got %+v", want, found)
		}
	}
}

func TestAFailedWriterRaisesNoFalseAlarm(t *testing.T) {
	w := liveWorkload(t)
	for failed := range w.Tablets {
		e, _ := serveLive(w, false)
		e.Tablets[failed].Receipts, e.Tablets[failed].Copies = nil, nil
		if found := Check(w, e, workload.Part{}, 0); found.Violations != nil || found.Unchecked != 1 {
			t.Errorf("once tablet %d has failed, the check gives %+v", failed, found)
		}
		EachChange(w, 0, e, w.TabletsOf(workload.Part{}), func(c *Change) {
			for _, d := range c.Deliveries {
				if d.At == workload.Forever && d.Tablet.Index != failed {
					t.Errorf("once tablet %d has failed, tablet %d seems to lack the change of %v", failed, d.Tablet.Index, c.At)
				}
			}
		})
	}
}
