package connector

import (
	"slices"
	"testing"
)

func TestParallelRequestsRaceUnderEveryFault(t *testing.T) {
	raceUnder(t, func(r *race) []fault {
		r.crowd = 6
		r.sql(ledger + "ALTER TABLE timesheet ADD began timestamptz DEFAULT now()")
		r.amendFunction("PERFORM post(id);")
		overlap := func() {
			r.awaitSQL(`SELECT count(*) > 10 FROM (SELECT began, lag(decided) OVER (ORDER BY turn) FROM grouplog.request JOIN timesheet ON request = id
WHERE decided > '` + r.texts("SELECT now()")[0] + "') q WHERE began < lag")
		}
		faults := r.everyFault()
		for i, f := range faults { // each strikes while requests run side by side
			faults[i].do = func() { overlap(); f.do() }
		}
		return faults
	})
}

// verifyLedger wants the result of the recorded order, and that order to have only grown.
func (r *race) verifyLedger() {
	r.wantSerialLedger()
	turns := r.texts("SELECT verdict_id FROM grouplog.request ORDER BY turn, number")
	if len(turns) < len(r.turns) || !slices.Equal(turns[:len(r.turns)], r.turns) {
		r.t.Error("the order of earlier requests has changed")
	}
	r.turns = turns
}
