package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/sim/audit"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/regroup"
)

// clockError is how far apart the clocks of a run's machines may be.
const clockError = 250 * time.Millisecond

// partRecord is what one part measured and saw.
type partRecord struct {
	Run           uint64             // the scenario's fingerprint
	Scenario      *scenario.Scenario // from the leading part
	Part          workload.Part
	Tablets       []report.Tablet
	Evidence      audit.Evidence
	Events        []report.Event
	WrittenBytes  int64
	Prepared, CPU time.Duration
	PeakRSS       int64
	Processes     int // that played many tablets

	RegroupedBefore, RegroupedAfter regroup.Totals // from the leading part
	Shards                          int            // likewise
}

// serverRecord is what one keeper measured.
type serverRecord struct {
	report.Server
	Run             uint64 // the scenario's fingerprint
	Number, Servers int
	CPUSeries       []time.Duration // since time 0, at every cpuInterval
	DayCPU          time.Duration   // in the stretch of an ordinary day
	DayMeasured     bool
	Crashes         int            // times that it ended by itself
	Outages         []report.Event // times that its machine went down
}

// valueAt reads a series that starts at time 0. The moment is rounded up.
func valueAt[T any](series []T, moment time.Duration) T {
	return series[min(int(moment/cpuInterval)+1, len(series)-1)]
}

// runRecords are all those of one run.
type runRecords struct {
	parts    []*partRecord
	servers  []*serverRecord
	networks []*networkRecord
}

func (all runRecords) dayCPU() (total time.Duration) {
	for _, s := range all.servers {
		total += s.DayCPU
	}
	return total
}

// merge checks a share of the promises and makes the report. The parts' clocks may be apart by up to clocks.
func (all runRecords) merge(w *workload.Workload, checked workload.Part, clocks time.Duration) *report.Report {
	parts, servers := all.parts, all.servers
	var tablets []report.Tablet
	evidence := audit.Evidence{Tablets: map[int]*audit.Trace{}, Office: map[int][]audit.Receipt{}}
	for _, p := range parts {
		tablets = append(tablets, p.Tablets...)
		maps.Copy(evidence.Tablets, p.Evidence.Tablets)
		maps.Copy(evidence.Office, p.Evidence.Office)
		evidence.Before, evidence.After = append(evidence.Before, p.Evidence.Before...), append(evidence.After, p.Evidence.After...)
	}
	r := report.New(w, tablets)
	if checked.Count > 1 {
		r.Checked = fmt.Sprint(checked.Index, "/", checked.Count)
	}
	found := audit.Check(w, &evidence, checked, clocks)
	r.Unchecked = found.Unchecked
	for _, violation := range found.Violations {
		r.AddViolation(violation)
	}
	for _, p := range parts {
		if p.Shards > 0 && w.Hot.Regions > 0 {
			r.BesideHot = new(report.Summarize(besideHot(w, tablets, p.Shards)))
		}
		r.Events = append(r.Events, p.Events...)
		r.Splits += int(p.RegroupedAfter.Splits - p.RegroupedBefore.Splits)
		r.Merges += int(p.RegroupedAfter.Merges - p.RegroupedBefore.Merges)
		r.Servers.WrittenBytes += p.WrittenBytes
		r.Simulator.CPUS += p.CPU.Seconds()
		r.Simulator.Processes += p.Processes
		r.Simulator.PeakRSSBytes += p.PeakRSS
		r.Simulator.PrepareS = max(r.Simulator.PrepareS, p.Prepared.Seconds())
	}
	count := func(receipts []audit.Receipt) {
		for _, receipt := range receipts {
			r.Writes, r.Conflicts = r.Writes+len(receipt.Edits), r.Conflicts+receipt.Conflicts
		}
	}
	for _, receipts := range evidence.Office {
		count(receipts)
	}
	for _, trace := range evidence.Tablets {
		count(trace.Receipts)
		r.Servers.DictionaryBytes += int64(trace.DictionaryBytes)
		r.DigestRepairs += trace.Repairs
		r.SnapshotsSent += trace.Snapshots
		if trace.TablesRead > 0 {
			r.Simulator.FullCopies++
		}
	}
	for _, table := range evidence.Before {
		r.Groups += len(table.Groups)
	}

	lastFinish := time.Duration(r.LastFinishS * float64(time.Second))
	for _, s := range servers {
		s.CPU = valueAt(s.CPUSeries, lastFinish)
		r.AddServer(s.Server)
		if p := r.Photos; p != nil {
			p.CPUMsPerMB += valueAt(s.CPUSeries, time.Duration(p.LastFinishS*float64(time.Second))).Seconds() * 1000 / (float64(p.Bytes) / 1e6)
		}
		r.Events, r.FaultsInjected = append(r.Events, s.Outages...), r.FaultsInjected+len(s.Outages)
		if s.Crashes > 0 {
			r.AddViolation(fmt.Sprintf("server %d crashed by itself", s.Number))
		}
	}
	for _, n := range all.networks {
		r.Servers.BetweenSitesBytes += valueAt(n.BetweenSites, max(lastFinish, w.Window))
		r.Simulator.NetworkLateP99S = max(r.Simulator.NetworkLateP99S, n.LateP99.Seconds())
	}
	addFaults(r, w, len(servers), max(lastFinish, w.Window))
	if r.Live != nil {
		addLiveWaits(r, w, &evidence)
	}
	r.Finish()
	return r
}

// besideHot picks the tablets that need nothing of the hot area, but whose home region shares a shard with it.
func besideHot(w *workload.Workload, tablets []report.Tablet, shards int) (beside []*report.Tablet) {
	hot := map[replica.ShardID]bool{}
	for region := range w.Hot.Regions {
		hot[placement.ShardOf(mapping.Region(region), shards)] = true
	}
	for i := range tablets {
		t := &w.Tablets[tablets[i].Index]
		inside := w.IsHot(t.Home()) || slices.ContainsFunc(t.Need, func(p workload.Patch) bool { return w.IsHot(p.Region) })
		if !t.Live && !inside && hot[placement.ShardOf(mapping.Region(t.Home()), shards)] {
			beside = append(beside, &tablets[i])
		}
	}
	return beside
}

func targetName(fault scenario.Event, servers int) string {
	if fault.Kind.IsOfSites() {
		return "site " + strings.Join(fault.Sites, " ")
	}
	return "server " + strings.Trim(fmt.Sprint(fault.Targets(servers)), "[]")
}

// addFaults lists the faults that began before the run ended, and counts the refused events.
func addFaults(r *report.Report, w *workload.Workload, servers int, end time.Duration) {
	for _, e := range w.Events {
		if from, until := w.Span(e); e.Kind.IsFault() && from <= end {
			r.FaultsInjected++
			r.Events = append(r.Events, report.Event{Kind: string(e.Kind), Target: targetName(e, servers), AtS: from.Seconds(), UntilS: until.Seconds()})
		}
	}
	slices.SortStableFunc(r.Events, func(a, b report.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	for _, e := range r.Events {
		if e.Refusal != "" {
			r.EventsRefused++
		}
	}
}
