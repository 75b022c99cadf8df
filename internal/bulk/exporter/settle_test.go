package exporter

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
)

// restlessWorld has several records with one id, which move, go and come between any two reads.
type restlessWorld struct {
	Cluster
	mu      sync.Mutex
	random  *rand.Rand
	pace    float64 // the chance of another change
	made    int
	holder  map[int]int // by region, the record that is there or has left a redirect
	movedTo map[int]int // by region, its redirect
	moves   [][2]int
}

const worldRegions = 6

func (w *restlessWorld) change() {
	for w.random.Float64() < w.pace {
		from, to := w.random.IntN(worldRegions), w.random.IntN(worldRegions)
		which := w.holder[from]
		_, left := w.movedTo[from]
		switch {
		case which == 0 && w.random.IntN(4) == 0:
			w.create(from)
		case which == 0 || left:
		case w.random.IntN(5) == 0:
			for region, holder := range w.holder {
				if holder == which {
					delete(w.holder, region)
					delete(w.movedTo, region)
				}
			}
		case to != from && (w.holder[to] == 0 || w.holder[to] == which):
			delete(w.movedTo, to)
			w.holder[to], w.movedTo[from], w.moves = which, to, append(w.moves, [2]int{from, to})
		}
	}
}

func (w *restlessWorld) create(region int) {
	w.made++
	w.holder[region] = w.made
}

// look returns the record in a region, or where it went, or neither.
func (w *restlessWorld) look(region int) (which, movedTo int, left bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.change()
	if to, left := w.movedTo[region]; left {
		return 0, to, true
	}
	return w.holder[region], 0, false
}

func (w *restlessWorld) Departures(_ context.Context, cursor string, visit func(record.Table, string, string)) (string, error) {
	w.change()
	if read, err := strconv.Atoi(cursor); err == nil {
		for _, move := range w.moves[read:] {
			visit(record.Table{Region: strconv.Itoa(move[0])}, "truck", strconv.Itoa(move[1]))
		}
	}
	return strconv.Itoa(len(w.moves)), nil
}

func (w *restlessWorld) Follow(_ context.Context, t record.Table, _ string) (regions []string, r record.Record, _ error) {
	region, err := strconv.Atoi(t.Region)
	for {
		regions = append(regions, strconv.Itoa(region))
		which, to, left := w.look(region)
		if which != 0 {
			r.Key = record.MakeKey(strconv.Itoa(which), "truck")
		}
		if !left {
			return regions, r, err
		}
		region = to
	}
}

func TestAnExportHasEachRecordOnceWhileIDsMoveAndAreUsedAgain(t *testing.T) {
	for seed := range uint64(20_000) {
		w := &restlessWorld{random: rand.New(rand.NewPCG(seed, 0)), pace: 0.3 + float64(seed%6)/10, holder: map[int]int{}, movedTo: map[int]int{}}
		const atFirst = 3
		for region := range atFirst {
			w.create(region)
		}
		began, _ := startNow(t.Context(), w)
		tables := map[name]int{}
		for region := range worldRegions {
			tables[name{record.Table{Region: strconv.Itoa(region)}, "truck"}], _, _ = w.look(region)
		}
		s := newSettlement(w, began, func(n name) (bool, error) { return tables[n] != 0, nil })
		if err := s.run(t.Context()); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		copies := map[string]int{}
		for n, which := range tables {
			if which != 0 && !s.outdated[n] {
				copies[fmt.Sprint(which)]++
			}
		}
		for _, finds := range s.found {
			copies[finds[0].Key.Place()]++
		}
		for which, count := range copies {
			if count > 1 {
				t.Fatalf("seed %d: record %s is there %d times", seed, which, count)
			}
		}
		for _, which := range w.holder {
			if which <= atFirst && copies[fmt.Sprint(which)] == 0 {
				t.Fatalf("seed %d: record %d is left out", seed, which)
			}
		}
	}
}
