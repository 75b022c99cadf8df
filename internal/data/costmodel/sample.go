package costmodel

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// SampleSize is the most distinct needs that a table's sample holds.
const SampleSize = 128

// Demand stands for the syncs that had one need. Its counts fade with time, so they are fractions.
type Demand struct {
	Need Need
	// Full counts syncs that held nothing, Busy those that fetched changes, and Quiet those that found none.
	Full, Busy, Quiet float32
	// Bytes is what the busy syncs fetched, until Table.Calibrate turns it into Lag: the log bytes written to the whole
	// table while they were away. Bytes depend on the layout of the day, and Lag does not.
	Bytes, Lag float32
	// Sightings is how often this very need was seen. The counts may also stand for needs that were dropped.
	Sightings uint16
	// Served marks a need that wasted nothing when the table was last examined.
	Served bool
}

// Syncs is how many syncs d stands for.
func (d *Demand) Syncs() float64 { return float64(d.Full + d.Busy + d.Quiet) }

func (d *Demand) scale(by float64) {
	f := float32(by)
	d.Full, d.Busy, d.Quiet, d.Bytes, d.Lag = d.Full*f, d.Busy*f, d.Quiet*f, d.Bytes*f, d.Lag*f
}

// Sample is a bounded summary of what syncs needed of one table. It names no device.
type Sample []Demand

// Add counts d under need, which it copies only if it is new, and reports whether that need is known to be served.
//
// In a full sample, a new need competes with the lightest one. Each wins in proportion to its weight and then stands
// for both, so common needs stay, and the expected weight of every need is its true one.
func (s *Sample) Add(need []byte, d Demand) (served bool) {
	for i := range *s {
		if have := &(*s)[i]; have.Need == Need(need) {
			have.Full, have.Busy, have.Quiet = have.Full+d.Full, have.Busy+d.Busy, have.Quiet+d.Quiet
			have.Bytes, have.Lag = have.Bytes+d.Bytes, have.Lag+d.Lag
			have.Sightings = uint16(min(int(have.Sightings)+int(d.Sightings), 1<<16-1))
			return have.Served
		}
	}
	if len(*s) < SampleSize {
		d.Need = Need(need)
		*s = append(*s, d)
		return false
	}
	lightest := &(*s)[0]
	for i := range *s {
		if (*s)[i].Syncs() < lightest.Syncs() {
			lightest = &(*s)[i]
		}
	}
	both := lightest.Syncs() + d.Syncs()
	// The random choice is seeded by the two needs and their weight, so that the same syncs always give the same sample.
	draw := rand.NewPCG(xxhash.Sum64(need), math.Float64bits(both)^xxhash.Sum64String(string(lightest.Need))).Uint64()
	if float64(draw)/(1<<64)*both < d.Syncs() {
		d.Need = Need(need)
		*lightest = d
	}
	lightest.scale(both / lightest.Syncs())
	return false
}

// Fade multiplies every count by factor, and forgets needs that have faded away.
func (s *Sample) Fade(factor float64) {
	for i := range *s {
		(*s)[i].scale(factor)
	}
	*s = slices.DeleteFunc(*s, func(d Demand) bool { return d.Syncs() < 0.01 })
}

// Syncs is how many syncs the sample stands for.
func (s Sample) Syncs() (total float64) {
	for i := range s {
		total += s[i].Syncs()
	}
	return total
}
