// Package costmodel chooses the boundaries of a table's groups. It is pure: a description of the table and a sample of
// what syncs needed go in, and cuts and joins come out. DESIGN.md explains the model.
//
// A Table is surveyed into cells, the smallest pieces worth telling apart. A group's cost depends only on its own
// cells, so a shortest path over cell boundaries finds the cheapest layout exactly.
package costmodel

import (
	"iter"
	"math"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Prices weigh everything against one byte sent to a device.
type Prices struct {
	// Asked is paid by every sync for each group that it needs: the cursor sent up, and the server's look at it.
	Asked float64
	// Frame is the bytes that announce a group which has changed, and Changed the server's work for it.
	Frame, Changed float64
	// Upkeep is paid for each group, however many syncs there are: its compactions, its memory and its rows.
	Upkeep float64
}

// Limits bound a group.
type Limits struct {
	// Bytes and RawBytes bound its snapshot, compressed and not. No merge makes a group over half of either.
	Bytes, RawBytes float64
	// HotRate is the log bytes per second at which a group of HotBytes or more is halved. No merge makes a
	// group over a quarter of that rate.
	HotRate, HotBytes float64
}

// Model is the constants of the cost model.
type Model struct {
	Prices
	Limits
}

// Default holds the constants. A byte sent up counts twice, and a microsecond of CPU as ten bytes. The first three
// prices come from BenchmarkGroupsPerTable in package regroup.
var Default = Model{
	Prices{Asked: 19, Frame: 21, Changed: 100, Upkeep: 1000},
	Limits{Bytes: 500_000, RawBytes: 4 << 20, HotRate: 50_000, HotBytes: 32_000},
}

// Group describes a live group.
type Group struct {
	Range   record.Range
	Records int
	// Bytes and RawBytes are its snapshot's size, compressed and not.
	Bytes, RawBytes float64
	// LogBytes were written to it in Versions commits over Seconds.
	LogBytes, Versions, Seconds float64
	// Rate is the log bytes per second lately spent on rewriting its records.
	Rate float64
	// Keys yields its keys in order, each with the size of its record. Without it the group is not cut.
	Keys iter.Seq2[record.Key, int]
	// ByID offers cuts inside a place, as are always offered in a group that is past a limit.
	ByID bool
	// KeepLow forbids removing the boundary at its start.
	KeepLow bool
}

// fill is the size of a snapshot as a share of the limit.
func (l Limits) fill(bytes, raw float64) float64 { return max(bytes/l.Bytes, raw/l.RawBytes) }

// Oversized reports whether g is too large, and can be split.
func (l Limits) Oversized(g *Group) bool { return g.Records > 1 && l.fill(g.Bytes, g.RawBytes) > 1 }

// Hot reports whether g is rewritten so fast that it should be split.
func (l Limits) Hot(g *Group) bool {
	return g.Records > 1 && g.Rate > l.HotRate && g.Bytes > l.HotBytes
}

// Fits reports whether two groups are small enough to merge.
func (l Limits) Fits(a, b *Group) bool { return l.fill(a.Bytes+b.Bytes, a.RawBytes+b.RawBytes) <= 0.5 }

// InsidePlace reports whether a boundary divides one place's records, rather than two places.
func InsidePlace(boundary record.Key) bool { return strings.Contains(string(boundary), "\x00") }

// Table is a table's live groups, in order.
type Table []Group

// Holding returns the index of the group whose range has key.
func (t Table) Holding(key record.Key) int { return spanOf(t.lows(), key) }

func (t Table) lows() []record.Key {
	lows := make([]record.Key, len(t))
	for i := range t {
		lows[i] = t[i].Range.Low
	}
	return lows
}

// context estimates the bytes that every snapshot spends on text which later records can refer to. That is about
// one and a half times what compression saves on a record, unless records are large enough to compress alone.
func (t Table) context() float64 {
	var saved, records float64
	for i := range t {
		saved, records = saved+t[i].RawBytes-t[i].Bytes, records+float64(t[i].Records)
	}
	return min(1.5*max(saved, 0)/max(records, 1), 16_000)
}

// net is the part of g's snapshot that grows with its records.
func (g *Group) net(context float64) float64 { return max(g.Bytes-context, g.Bytes/4) }

// writes returns each group's share of the table's writes, and the mean size of a version. A group with little
// history is taken to be written like the rest, in proportion to its records.
func (t Table) writes() (shares []float64, versionBytes float64) {
	var logBytes, versions, exposure, total float64
	exposed := func(g *Group) float64 { return float64(g.Records+1) * max(g.Seconds, 1) }
	for i := range t {
		logBytes, versions, exposure = logBytes+t[i].LogBytes, versions+t[i].Versions, exposure+exposed(&t[i])
	}
	versionBytes = (logBytes + 200) / (versions + 1)
	prior, density := 20*versionBytes, (logBytes+1)/exposure
	shares = make([]float64, len(t))
	for i := range t {
		g := &t[i]
		shares[i] = float64(g.Records+1) * (g.LogBytes + prior) / (exposed(g) + prior/density)
		total += shares[i]
	}
	for i := range shares {
		shares[i] /= total
	}
	// An import's versions are far larger than the edits that follow it.
	return shares, min(versionBytes, 1000)
}

// changed is how many of some busy syncs find a change in a group from which they fetch bytes between them.
func changed(busy, bytes, versionBytes float64) float64 {
	if busy == 0 {
		return 0
	}
	return -busy * math.Expm1(-bytes/(busy*versionBytes))
}

// Calibrate turns the bytes that syncs fetched under this layout into Lag, which holds under any.
func (t Table) Calibrate(sample Sample) {
	shares, _ := t.writes()
	lows := t.lows()
	for i := range sample {
		d := &sample[i]
		if d.Bytes == 0 {
			continue
		}
		var share float64
		for g := range d.Need.touched(lows) {
			share += shares[g]
		}
		if share > 0 {
			d.Lag += d.Bytes / float32(share)
		}
		d.Bytes = 0
	}
}
