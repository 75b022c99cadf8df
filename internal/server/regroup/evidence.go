package regroup

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/data/costmodel"
	"github.com/grouplog/grouplog/internal/format/record"
)

const (
	// halfLife is how fast a sync is forgotten.
	halfLife = 7 * 24 * time.Hour
	// A table is examined after leastThreshold syncs whose needs it may serve badly. Each look that changes nothing
	// raises that number, up to mostThreshold.
	leastThreshold, mostThreshold = 4, 256
	// demandBytes and tableBytes are about what a need and a table take in memory, without their text.
	demandBytes, tableBytes = 64, 200
	// mostMet is how many of a shard's tables have their boundaries checked in a round. Others wait for their next sync.
	mostMet = 64
)

// evidence is what a shard's leader knows of the syncs of its tables. It is kept only in memory.
type evidence struct {
	mu     sync.Mutex
	tables map[record.Table]*tableEvidence
	due    []record.Table // to be examined, oldest first
	met    []record.Table // whose first sync has been seen, and whose boundaries are yet to be checked
	swept  time.Time
	size   int
	budget int // new tables and needs go unsampled while size is above it
}

type tableEvidence struct {
	sample costmodel.Sample
	// since is when the sample began. It has missed none of the table's syncs since then, barring faults.
	since, faded, examined time.Time
	poorFits, threshold    float64
	queued, met            bool
}

// absorb adds a batch. Tables that pass their threshold of poorly served syncs become due, as do those unexamined for reviewEvery.
func (e *evidence) absorb(batch []byte, now time.Time, reviewEvery time.Duration) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return readSightings(batch, func(item *sighting) {
		t := e.tables[record.Table{Region: string(item.region), Type: string(item.typ)}]
		if t == nil {
			if e.size > e.budget {
				return
			}
			if e.tables == nil {
				e.tables = map[record.Table]*tableEvidence{}
			}
			t = &tableEvidence{since: now, faded: now, examined: now, threshold: leastThreshold}
			e.tables[item.table()], e.size = t, e.size+tableBytes+len(item.region)+len(item.typ)
		}
		if !t.met && len(e.met) < mostMet {
			t.met, e.met = true, append(e.met, item.table())
		}
		if began := now.Add(-item.watched); began.Before(t.since) {
			t.since = began
		}
		if e.size > e.budget && !slices.ContainsFunc(t.sample, func(d costmodel.Demand) bool { return d.Need == costmodel.Need(item.need) }) {
			t.since = now // the sample is missing a need, so it must not be taken for the whole fleet
			return
		}
		t.fade(now)
		needs := len(t.sample)
		// A need for the whole table wastes nothing under any layout.
		if served := t.sample.Add(item.need, item.demand); !served && !item.demand.Served && len(item.need) > 0 {
			t.poorFits += item.demand.Syncs()
		}
		e.size += (len(t.sample) - needs) * (demandBytes + len(item.need))
		if !t.queued && (t.poorFits >= t.threshold || now.Sub(t.examined) > reviewEvery) {
			t.queued, e.due = true, append(e.due, item.table())
		}
	})
}

func (s *sighting) table() record.Table {
	return record.Table{Region: string(s.region), Type: string(s.typ)}
}

func (t *tableEvidence) fade(now time.Time) {
	if passed := now.Sub(t.faded); passed > time.Hour {
		t.sample.Fade(math.Exp2(-float64(passed) / float64(halfLife)))
		t.faded = now
	}
}

// sweep, once an hour, forgets the tables that nobody has synced for months, and counts the size afresh.
func (e *evidence) sweep(now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if now.Sub(e.swept) < time.Hour {
		return
	}
	e.size, e.swept = 0, now
	for name, t := range e.tables {
		t.fade(now)
		if len(t.sample) == 0 {
			delete(e.tables, name)
			continue
		}
		e.size += tableBytes + len(name.Region) + len(name.Type)
		for i := range t.sample {
			e.size += demandBytes + len(t.sample[i].Need)
		}
	}
}

// reopen has a table examined again, because its records are no longer those that it was examined with.
func (e *evidence) reopen(name record.Table) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if t := e.tables[name]; t != nil && !t.queued {
		for i := range t.sample {
			t.sample[i].Served = false
		}
		t.threshold = leastThreshold
		if t.sample.Syncs() >= leastThreshold {
			t.queued, e.due = true, append(e.due, name)
		}
	}
}

// nextDue takes the table that has waited longest to be examined.
func (e *evidence) nextDue() (name record.Table, found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for len(e.due) > 0 {
		name, e.due = e.due[0], e.due[1:]
		if t := e.tables[name]; t != nil && t.queued {
			t.queued = false
			return name, true
		}
	}
	e.due = nil
	return name, false
}

// calibrated returns a copy of a table's sample and when it began, having first set its bytes against the layout.
func (e *evidence) calibrated(name record.Table, groups costmodel.Table, now time.Time) (costmodel.Sample, time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	t := e.tables[name]
	if t == nil {
		return nil, now
	}
	t.fade(now)
	groups.Calibrate(t.sample)
	return slices.Clone(t.sample), t.since
}

// conclude notes that a table has been examined, and which needs its layout now serves.
func (e *evidence) conclude(name record.Table, marked costmodel.Sample, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	t := e.tables[name]
	if t == nil {
		return
	}
	var unserved float64
	for i := range t.sample {
		d := &t.sample[i]
		d.Served = i < len(marked) && marked[i].Need == d.Need && marked[i].Served
		if !d.Served {
			unserved += d.Syncs()
		}
	}
	// Waste that was not worth a cut is looked at again once it has doubled. Needs that are merely new get the
	// benefit of the doubt for as long as the layout has served the others.
	t.poorFits, t.threshold = 0, min(max(leastThreshold, unserved, t.sample.Syncs()/2), mostThreshold)
	t.queued, t.examined = false, now
}

// handOver empties the evidence into batches for another leader. A table is never divided between two.
func (e *evidence) handOver(now time.Time) (batches [][]byte) {
	e.mu.Lock()
	tables := e.tables
	e.tables, e.due, e.size = nil, nil, 0
	e.mu.Unlock()
	var batch []byte
	for name, t := range tables {
		t.fade(now)
		for i := range t.sample {
			batch = appendSighting(batch, name, []byte(t.sample[i].Need), &t.sample[i], now.Sub(t.since))
		}
		if len(batch) > maxBatchBytes {
			batches, batch = append(batches, batch), nil
		}
	}
	if batch != nil {
		batches = append(batches, batch)
	}
	return batches
}
