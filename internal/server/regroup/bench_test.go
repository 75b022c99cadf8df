package regroup_test

import (
	"cmp"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/sim/mapping"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
	"github.com/grouplog/grouplog/internal/server/regroup"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Each of these benchmarks is one experiment on a cluster of its own. Run them with -benchtime 1x.

// cpu returns the CPU time that all nodes spend while do runs.
func (b *bed) cpu(do func()) (total time.Duration) {
	var meters []*usage.Meter
	for i := range b.Size() {
		meters = append(meters, usage.NewMeter(func() int { return b.PID(i) }))
	}
	do()
	for _, meter := range meters {
		total += meter.Sample().CPU
	}
	return total
}

// metric reads a gauge of the first node.
func (b *bed) metric(name string) float64 {
	response, err := b.Admin().Do(b.t.Context(), http.MethodGet, "/metrics", nil)
	b.check(err)
	text, err := io.ReadAll(response.Body)
	b.check(cmp.Or(err, response.Body.Close()))
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(text)[1]), 64)
	b.check(err)
	return value
}

// awaitCompaction waits for the compactions that follow splits.
func (b *bed) awaitCompaction() {
	b.check(b.Admin().Call(b.t.Context(), http.MethodPost, "/admin/v1/trim", nil, nil))
}

// BenchmarkGroupsPerTable is the curve in journal/layout.md: shift-change's reconnects on one node, with every table halved again and again.
func BenchmarkGroupsPerTable(b *testing.B) {
	for halvings := range 8 {
		b.Run(strconv.Itoa(1<<halvings), func(b *testing.B) {
			bed := newBed(b, localcluster.Options{Nodes: 1, Shards: 16, Memory: "2GiB"})
			w := day(b, "shift-change", 0.01, 0)
			bed.freeze()
			bed.load(w)
			for round := range halvings {
				groups := bed.list(regroup.ListRequest{})
				bed.each(len(groups), func(i int) error {
					g, low := groups[i], cmp.Or(groups[i].Low, new(regroup.Bound))
					target := regroup.Target{Region: g.Region, Type: g.Type, Place: low.Place, ID: low.ID}
					_, err := bed.groups.Split(b.Context(), regroup.Order{Target: target, Request: strconv.Itoa(round)})
					return err
				})
			}
			bed.awaitCompaction()
			tablets := bed.history(w)
			var needed, sent float64
			for i, floor := range w.Floors(w.TabletsOf(workload.Part{})) {
				needed += float64(floor.NeedBytes)
				t := &w.Tablets[i]
				tablets[i].store.Enqueue(mapping.Region(t.Held[0].Region), mapping.Edits(w, w.Edits(t)...)...)
			}
			inOrder := make([]tablet, 0, len(tablets))
			for _, t := range slices.SortedFunc(slices.Values(w.Tablets), func(a, b workload.Tablet) int { return cmp.Compare(a.LinkUp, b.LinkUp) }) {
				inOrder = append(inOrder, tablets[t.Index])
			}
			bed.awaitCompaction()
			bed.restart()
			reconnects := float64(len(tablets))
			cpu := bed.cpu(func() { sent = bed.reconnect(inOrder) })
			b.ReportMetric(sent/reconnects/1000, "kB-down")
			b.ReportMetric(sent/needed, "down/need")
			b.ReportMetric(float64(bed.upBytes.Load())/reconnects, "B-asked")
			b.ReportMetric(float64(bed.parts.Load())/reconnects, "parts")
			b.ReportMetric(float64(bed.frameBytes.Load())/float64(bed.parts.Load()), "B/frame")
			b.ReportMetric(cpu.Seconds()*1000/reconnects, "cpu-ms")
			bed.reconnect(tablets)
			const quietRounds = 5
			cpu = bed.cpu(func() {
				for range quietRounds {
					bed.reconnect(tablets)
				}
			})
			b.ReportMetric(cpu.Seconds()*1000/reconnects/quietRounds, "quiet-cpu-ms")
		})
	}
}

// BenchmarkMillionGroups has one node's own advice make a million groups, syncs all of them, and then leaves the node idle.
func BenchmarkMillionGroups(b *testing.B) {
	const regions, places, regionsPerTablet = 62_500, 16, 500
	bed := newBed(b, localcluster.Options{Nodes: 1, Shards: 64, Memory: "4GiB"})
	idle := func(when string) {
		const period = 30 * time.Second
		b.ReportMetric(100*bed.cpu(func() { time.Sleep(period) }).Seconds()/period.Seconds(), "%-core-idle-"+when)
		b.ReportMetric(bed.metric("go_goroutines"), "goroutines-"+when)
	}
	idle("empty")
	bed.send(func(upload func(string, ...*pb.Edit)) {
		for region := range regions {
			upload(strconv.Itoa(region), puts(0, places, places, 500)...)
		}
	})
	fleet := func(ranges ...record.Range) (tablets []tablet) {
		for first := 0; first < regions; first += regionsPerTablet {
			var needs []device.Need
			for region := first; region < first+regionsPerTablet; region++ {
				needs = append(needs, device.Need{Table: record.Table{Region: strconv.Itoa(region), Type: north.Type}, Ranges: ranges})
			}
			tablets = append(tablets, bed.tablet(needs...))
		}
		return tablets
	}
	var everyOther []record.Range
	for i := 0; i < places; i += 2 {
		everyOther = append(everyOther, record.Places(place(i), place(i)))
	}
	for range 24 {
		tablets := fleet(everyOther...)
		bed.each(len(tablets), func(i int) error {
			_, err := tablets[i].SyncHeads(b.Context())
			return err
		})
	}
	start := time.Now()
	advice, err := bed.groups.Advise(b.Context(), regroup.AdviceRequest{Apply: true})
	bed.check(err)
	b.ReportMetric(time.Since(start).Seconds(), "s-to-apply")
	bed.awaitCompaction()
	b.ReportMetric(time.Since(start).Seconds(), "s-to-fold")
	start = time.Now()
	listing, err := bed.groups.List(b.Context(), regroup.ListRequest{})
	bed.check(err)
	if listing.Total != regions*places {
		b.Fatalf("%d groups, after %+v", listing.Total, advice.Comparison)
	}
	b.ReportMetric(time.Since(start).Seconds(), "s-to-list")

	tablets := fleet()
	b.ReportMetric(bed.cpu(func() { bed.reconnect(tablets) }).Seconds()*1e6/float64(listing.Total), "cpu-µs/group-sent")
	if sent := bed.parts.Load(); sent != int64(listing.Total) {
		b.Fatalf("%d groups were sent", sent)
	}
	b.ReportMetric(bed.cpu(func() { bed.reconnect(tablets) }).Seconds()*1e6/float64(listing.Total), "cpu-µs/group-unchanged")
	time.Sleep(20 * time.Second) // the last samples reach the leaders
	idle("full")
	b.ReportMetric(bed.metric("process_resident_memory_bytes")/1e6, "MB-resident")
}

// BenchmarkImport loads one table as fast as it goes, and watches how far its largest group outgrows the limit.
func BenchmarkImport(b *testing.B) {
	const records, batch = 2_000_000, 2000
	for name, places := range map[string]int{"in key order": 1, "in no order": 100} {
		b.Run(name, func(b *testing.B) {
			bed := newBed(b, localcluster.Options{Nodes: 3, Memory: "2GiB"})
			var loaded atomic.Int64
			start := time.Now()
			go func() {
				defer func() { loaded.Store(int64(time.Since(start))) }()
				bed.send(func(upload func(string, ...*pb.Edit)) {
					for first := 0; first < records; first += batch {
						upload(north.Region, puts(first, batch, places, 100)...)
					}
				})
			}()
			var peak uint64
			for settled := false; !settled; time.Sleep(250 * time.Millisecond) {
				done := loaded.Load() > 0
				for _, g := range bed.list(regroup.ListRequest{Scope: regroup.Scope{Region: north.Region}, Sort: regroup.SortSize, Limit: 1}) {
					peak, settled = max(peak, g.Bytes), done && float64(g.Bytes) <= costmodel.Default.Bytes
				}
			}
			b.ReportMetric(records/time.Duration(loaded.Load()).Seconds(), "records/s")
			b.ReportMetric((time.Since(start) - time.Duration(loaded.Load())).Seconds(), "s-to-settle")
			b.ReportMetric(float64(peak)/1e6, "MB-largest")
			b.ReportMetric(float64(len(bed.list(regroup.ListRequest{}))), "groups")
		})
	}
}
