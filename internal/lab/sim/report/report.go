// Package report turns the measurements of a run into the JSON of scenarios/REPORT.md and a table.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/link"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const (
	failedSeconds  = 1e9 // stands for the infinite time of a failed tablet
	floorAllowance = 1.25
	timelineSlices = 60
)

// Tablet is what was measured of one reconnect. Its times count from its scheduled link-up.
// For a live tablet that is time 0, and Time is that of its last commit or receipt.
type Tablet struct {
	Index       int
	LinkUp      time.Duration // from time 0
	Time, Ack   time.Duration
	FirstNeed   time.Duration
	Late        time.Duration   // how long after its link-up the simulator started it, or saved its latest call
	ReceiptWait time.Duration   // the longest that a server took for one of its receipts; 0 if it had none
	LiveTurns   []time.Duration // when it came to hold a live reply, lost it, and so on in turn
	Idle        Idle            // of a live tablet
	Link        link.Stats
	Floor       workload.Floor
	Photos      TabletPhotos
	Failure     string // empty if it finished
}

// Event is one scripted event as it was played.
type Event struct {
	Kind    string  `json:"kind"`
	Target  string  `json:"target"`
	AtS     float64 `json:"at_s"`
	UntilS  float64 `json:"until_s"`
	Refusal string  `json:"refusal,omitempty"`
	// Worst5sServerWaitP99S covers the link-ups from five seconds before the event until five after its end.
	Worst5sServerWaitP99S float64 `json:"worst_5s_server_wait_p99_s"`
}

// Report is the result of a run.
type Report struct {
	Scale          float64 `json:"scale"`
	WindowS        float64 `json:"window_s"`
	Values         string  `json:"values"`
	Writes         int     `json:"writes"`
	Conflicts      int     `json:"conflicts"`
	Reconnects     int     `json:"reconnects"`
	Failed         int     `json:"failed"`
	Violations     int     `json:"violations"`
	Unchecked      int     `json:"unchecked_regions,omitempty"`
	DigestRepairs  int     `json:"digest_repairs"`
	LastFinishS    float64 `json:"last_finish_s"`
	FaultsInjected int     `json:"faults_injected"`
	EventsRefused  int     `json:"events_refused"`
	Splits         int     `json:"splits"`
	Merges         int     `json:"merges"`
	SnapshotsSent  int     `json:"snapshots_sent"`
	Elections      int     `json:"elections"`
	Groups         int     `json:"groups,omitempty"`  // at time 0
	Checked        string  `json:"checked,omitempty"` // the share whose violations are counted, if not all

	WorstMinuteWaitP99S     float64 `json:"worst_minute_wait_p99_s"`
	WorstCalmMinuteWaitP99S float64 `json:"worst_calm_minute_wait_p99_s"`
	WorstBulkWaitP99S       float64 `json:"worst_bulk_wait_p99_s"` // of the reconnects that those two leave out
	SlowestCohortP99S       float64 `json:"slowest_cohort_p99_s"`
	WorstOverLinkP99S       float64 `json:"worst_over_link_p99_s"` // of any cohort
	Worst5sServerWaitP99S   float64 `json:"worst_5s_server_wait_p99_s"`

	All       Cohort            `json:"all"`
	Hot       *Cohort           `json:"hot,omitempty"`
	Elsewhere *Cohort           `json:"elsewhere,omitempty"`
	BesideHot *Cohort           `json:"beside_hot,omitempty"` // those elsewhere whose home shares a shard with the hot area
	Cohorts   map[string]Cohort `json:"cohorts"`
	Live      *Live             `json:"live,omitempty"`
	Photos    *Photos           `json:"photos,omitempty"`
	Servers   Servers           `json:"servers"`
	Simulator Simulator         `json:"simulator"`

	Problems []string `json:"problems,omitempty"` // the first failures and violations
	Events   []Event  `json:"events,omitempty"`
	Minutes  []Minute `json:"minutes"`
	Spreads  []Spread `json:"spreads"`
	Timeline []Slice  `json:"timeline"`

	// Waits has the reconnects'. The caller adds those of live tablets.
	Waits Waits `json:"-"`

	workload  *workload.Workload
	tablets   []Tablet
	spanWaits map[int]float64
}

// Cohort sums up a set of tablets.
type Cohort struct {
	Tablets             int     `json:"tablets"`
	Failed              int     `json:"failed"`
	P50S                float64 `json:"p50_s"`
	P99S                float64 `json:"p99_s"`
	MaxS                float64 `json:"max_s"`
	AckP99S             float64 `json:"ack_p99_s"`
	FirstNeedP99S       float64 `json:"first_need_p99_s"`
	OverLinkP99S        float64 `json:"over_link_p99_s"`
	ServerWaitP99S      float64 `json:"server_wait_p99_s"`
	ReceiptWaitP99S     float64 `json:"receipt_wait_p99_s"`
	OverRegionFloorP99S float64 `json:"over_region_floor_p99_s"`
	OverNeedFloorP99S   float64 `json:"over_need_floor_p99_s"`
	BytesOverNeed       float64 `json:"bytes_over_need"`
}

// Slice sums up the tablets whose links came up in one slice of the window.
type Slice struct {
	FromS float64 `json:"from_s"`
	Cohort
}

// Servers is what the servers used, from time 0 to the last finish.
type Servers struct {
	Count             int       `json:"count"`
	CPUMsPerReconnect float64   `json:"cpu_ms_per_reconnect"`
	CPUS              []float64 `json:"cpu_s"` // of each server
	PeakRSSBytes      int64     `json:"peak_rss_bytes"`
	DiskBytes         int64     `json:"disk_bytes"`
	DiskWrittenBytes  int64     `json:"disk_written_bytes"`
	WrittenBytes      int64     `json:"written_bytes"`
	PreparedBytes     int64     `json:"prepared_bytes"`
	ServedBytes       int64     `json:"served_bytes"`
	DictionaryBytes   int64     `json:"dictionary_bytes"` // among those served to light tablets
	BetweenSitesBytes int64     `json:"between_sites_bytes"`

	DayCPUMsPerWrite     *float64 `json:"day_cpu_ms_per_write,omitempty"`     // at the day's real rate, idle time included
	DayCPUMsPerReconnect *float64 `json:"day_cpu_ms_per_reconnect,omitempty"` // the window, its deferred work and a day of those writes

	// These are measured only on one machine.
	DeferredCPUMsPerReconnect *float64 `json:"deferred_cpu_ms_per_reconnect,omitempty"`
	HistoryCPUMsPerWrite      *float64 `json:"history_cpu_ms_per_write,omitempty"`
	CompactionCPUS            float64  `json:"fold_cpu_s,omitempty"` // to compact every log once
}

// Server is what one server used, over all its starts.
type Server struct {
	CPU                                                 time.Duration
	PeakRSS, DiskBytes, DiskWrittenBytes, PreparedBytes int64
	LiveBytes                                           int64 // how much its resident memory grew as the live tablets connected
	Elections                                           []int // that it won, by minute
}

// Simulator shows whether the simulator itself was the limit.
type Simulator struct {
	PrepareS         float64 `json:"prepare_s"`
	CPUS             float64 `json:"cpu_s"`
	FullCopies       int     `json:"full_copies"`
	Processes        int     `json:"processes"` // that played many tablets each
	StartLateP99S    float64 `json:"start_late_p99_s"`
	DeliveryLateP99S float64 `json:"delivery_late_p99_s"` // of each tablet's latest delivery
	NetworkLateP99S  float64 `json:"network_late_p99_s"`  // of the deliveries between servers
	PeakRSSBytes     int64   `json:"peak_rss_bytes"`      // of all that play tablets together
}

// New sums up the tablets. The caller adds what only it knows, such as servers, events and checks, and calls Finish.
func New(w *workload.Workload, tablets []Tablet) *Report {
	r := &Report{Scale: w.Scale, WindowS: w.Window.Seconds(), Cohorts: map[string]Cohort{}, Waits: Waits{}, workload: w, tablets: tablets}
	r.Values = "bytes"
	if w.Samples != nil {
		r.Values = "records"
	}
	byCohort, bySlice := make([][]*Tablet, len(w.Cohorts)), make([][]*Tablet, timelineSlices)
	var all, live, hot, elsewhere []*Tablet
	for i := range tablets {
		t := &tablets[i]
		drawn := &w.Tablets[t.Index]
		byCohort[drawn.Cohort] = append(byCohort[drawn.Cohort], t)
		r.LastFinishS = max(r.LastFinishS, (t.LinkUp + t.Time).Seconds())
		r.Servers.ServedBytes += t.Link.DownBytes
		if t.Failure != "" {
			r.Failed++
			r.noteProblem("tablet %d failed: %s", t.Index, t.Failure)
		}
		if drawn.Live {
			live = append(live, t)
			continue
		}
		slice := min(timelineSlices-1, timelineSlices*drawn.LinkUp/max(w.Window, 1))
		all, bySlice[slice] = append(all, t), append(bySlice[slice], t)
		r.Waits.Add(drawn.Cohort, ForReconnect, w.MinuteOf(t.LinkUp), unlessFailed(t, overLink))
		if w.IsHot(drawn.Home()) {
			hot = append(hot, t)
		} else {
			elsewhere = append(elsewhere, t)
		}
	}
	r.Reconnects = len(all)
	if live != nil {
		r.Live, r.LastFinishS = newLive(live), max(r.LastFinishS, r.WindowS)
	}
	r.countMinutes(tablets)
	r.All, r.Photos = Summarize(all), summarizePhotos(all)
	if w.Hot.Regions > 0 {
		r.Hot, r.Elsewhere = new(Summarize(hot)), new(Summarize(elsewhere))
	}
	r.WorstOverLinkP99S = r.All.OverLinkP99S
	for i, c := range w.Cohorts {
		if c.Live {
			r.Cohorts[c.Name] = summarizeLive(byCohort[i])
			continue
		}
		summary := Summarize(byCohort[i])
		r.Cohorts[c.Name] = summary
		if summary.Tablets > 0 {
			r.SlowestCohortP99S, r.WorstOverLinkP99S = max(r.SlowestCohortP99S, summary.P99S), max(r.WorstOverLinkP99S, summary.OverLinkP99S)
		}
	}
	r.spanWaits = spanWaits(all)
	r.Worst5sServerWaitP99S = r.worstWait(0, math.Inf(1))
	for i, slice := range bySlice {
		r.Timeline = append(r.Timeline, Slice{r.WindowS * float64(i) / timelineSlices, Summarize(slice)})
	}
	all = append(all, live...)
	r.Simulator.StartLateP99S = quantile(all, 0.99, func(t *Tablet) float64 { return t.Late.Seconds() })
	r.Simulator.DeliveryLateP99S = quantile(all, 0.99, func(t *Tablet) float64 { return t.Link.Late.Seconds() })
	return r
}

// waitSpan is the seconds of link-ups over which the worst wait is taken.
const waitSpan = 5

// spanWaits returns, for each second, the p99 wait on servers of the tablets whose links came up in the span from then on.
func spanWaits(tablets []*Tablet) map[int]float64 {
	bySecond := map[int][]*Tablet{}
	for _, t := range tablets {
		for back := range waitSpan {
			if first := int(t.LinkUp/time.Second) - back; first >= 0 {
				bySecond[first] = append(bySecond[first], t)
			}
		}
	}
	waits := map[int]float64{}
	for first, some := range bySecond {
		waits[first] = seconds(some, 0.99, serverWait)
	}
	return waits
}

// worstWait is the highest wait of the spans that start between two moments, in seconds.
func (r *Report) worstWait(from, to float64) (worst float64) {
	for first, wait := range r.spanWaits {
		if from <= float64(first) && float64(first) <= to {
			worst = max(worst, wait)
		}
	}
	return worst
}

// Finish works out what depends on the events and on the live tablets' waits.
func (r *Report) Finish() {
	r.timeEvents()
	r.timeMinutes()
	r.timeSpreads()
	r.timeLive()
}

// timeEvents notes the worst wait around each event. That takes in the tablets that were under way when it began, and those
// that met its recovery.
func (r *Report) timeEvents() {
	for i, e := range r.Events {
		r.Events[i].Worst5sServerWaitP99S = r.worstWait(e.AtS-waitSpan, e.UntilS)
	}
}

// SetDeferred notes the CPU seconds of the work that the window left behind.
func (r *Report) SetDeferred(cpu float64) {
	r.Servers.DeferredCPUMsPerReconnect = new(cpu * 1000 / float64(max(r.Reconnects, 1)))
}

// SetHistory notes the CPU seconds of so many writes before the window.
func (r *Report) SetHistory(cpu float64, writes int64) {
	r.Servers.HistoryCPUMsPerWrite = new(cpu * 1000 / float64(max(writes, 1)))
}

// SetDay notes the CPU seconds of the workload's stretch of an ordinary day. It follows AddServer, and SetDeferred if
// that was measured: each of the day's writes leaves as much behind as one of the window's.
func (r *Report) SetDay(cpu float64) {
	s, w, reconnects := &r.Servers, r.workload, float64(max(r.Reconnects, 1))
	if !w.HasDay() && w.Writes.HistoryPerDay > 0 {
		return
	}
	deferred := *cmp.Or(s.DeferredCPUMsPerReconnect, new(0.0))
	s.DayCPUMsPerReconnect = new(s.CPUMsPerReconnect + deferred)
	if w.HasDay() {
		s.DayCPUMsPerWrite = new(cpu*1000/float64(w.DayWriteCount()) + deferred*reconnects/float64(max(r.Writes, 1)))
		*s.DayCPUMsPerReconnect += *s.DayCPUMsPerWrite * w.Writes.HistoryPerDay * float64(w.Fleet.Tablets) / reconnects
	}
}

// AddServer adds one server's use to the totals.
func (r *Report) AddServer(s Server) {
	total := &r.Servers
	total.Count++
	total.CPUS = append(total.CPUS, s.CPU.Seconds())
	total.CPUMsPerReconnect += s.CPU.Seconds() * 1000 / float64(max(r.Reconnects, 1))
	total.PeakRSSBytes, total.DiskBytes = max(total.PeakRSSBytes, s.PeakRSS), max(total.DiskBytes, s.DiskBytes)
	total.DiskWrittenBytes += s.DiskWrittenBytes
	total.PreparedBytes += s.PreparedBytes
	for minute, won := range s.Elections {
		r.Elections += won
		r.Minutes[minute].Elections += won
	}
	if r.Live != nil {
		r.Live.BytesPerConnection += s.LiveBytes / int64(r.Live.Tablets)
	}
}

// AddViolation counts a broken promise. It is listed before the failed tablets, which could otherwise fill the list.
func (r *Report) AddViolation(what string) {
	r.Problems = slices.Insert(r.Problems, min(r.Violations, len(r.Problems)), "violation: "+what)
	r.Problems = r.Problems[:min(len(r.Problems), maxProblems)]
	r.Violations++
}

// Passed reports whether every region was checked, no promise broke, no tablet failed and no copy needed repair.
func (r *Report) Passed() bool {
	return r.Failed == 0 && r.Violations == 0 && r.Unchecked == 0 && r.DigestRepairs == 0
}

// Err says why the run did not pass, or is nil.
func (r *Report) Err() error {
	if r.Passed() {
		return nil
	}
	return fmt.Errorf("%d violations, %d unchecked regions, %d failed tablets and %d digest repairs", r.Violations, r.Unchecked, r.Failed, r.DigestRepairs)
}

// Save writes the report as JSON.
func (r *Report) Save(path string) error { return save(path, r) }

func save(path string, result any) error {
	text, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// summarizeLive sums up what live tablets have in common with those that reconnect.
func summarizeLive(tablets []*Tablet) Cohort {
	c := Cohort{Tablets: len(tablets)}
	var writers []*Tablet
	for _, t := range tablets {
		if t.Failure != "" {
			c.Failed++
		}
		if t.Failure != "" || t.ReceiptWait > 0 {
			writers = append(writers, t)
		}
	}
	c.ReceiptWaitP99S = seconds(writers, 0.99, func(t *Tablet) time.Duration { return t.ReceiptWait })
	return c
}

// Summarize sums up a set of reconnects.
func Summarize(tablets []*Tablet) Cohort {
	c := summarizeLive(tablets)
	var down, needed int64
	for _, t := range tablets {
		down, needed = down+t.Link.DownBytes, needed+t.Floor.NeedBytes
	}
	c.BytesOverNeed = float64(down) / float64(max(needed, 1))
	total := func(t *Tablet) time.Duration { return t.Time }
	p99 := func(of func(*Tablet) time.Duration) float64 { return seconds(tablets, 0.99, of) }
	c.P50S, c.P99S, c.MaxS = seconds(tablets, 0.5, total), p99(total), seconds(tablets, 1, total)
	c.AckP99S = p99(func(t *Tablet) time.Duration { return t.Ack })
	c.FirstNeedP99S = p99(func(t *Tablet) time.Duration { return t.FirstNeed })
	c.ServerWaitP99S = p99(serverWait)
	c.OverLinkP99S = p99(overLink)
	c.OverRegionFloorP99S = p99(func(t *Tablet) time.Duration { return overFloor(t, t.Floor.Region) })
	c.OverNeedFloorP99S = p99(func(t *Tablet) time.Duration { return overFloor(t, t.Floor.Need) })
	return c
}

func serverWait(t *Tablet) time.Duration { return t.Link.Idle }

// seconds is the quantile of a time, which is infinite for a failed tablet.
func seconds(tablets []*Tablet, q float64, of func(*Tablet) time.Duration) float64 {
	return quantile(tablets, q, func(t *Tablet) float64 { return min(unlessFailed(t, of).Seconds(), failedSeconds) })
}

func unlessFailed(t *Tablet, of func(*Tablet) time.Duration) time.Duration {
	if t.Failure != "" {
		return Never
	}
	return of(t)
}

func quantile(tablets []*Tablet, q float64, of func(*Tablet) float64) float64 {
	if len(tablets) == 0 {
		return 0
	}
	values := make([]float64, len(tablets))
	for i, t := range tablets {
		values[i] = of(t)
	}
	slices.Sort(values)
	return values[nearestRank(len(values), q)-1]
}
