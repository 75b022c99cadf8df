package report

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

// Spread shows the typical wait of one kind in one minute, and its tail.
type Spread struct {
	Kind  string  `json:"kind"`
	FromS float64 `json:"from_s"`
	Count int     `json:"count"`
	P50S  float64 `json:"p50_s"`
	P90S  float64 `json:"p90_s"`
	P99S  float64 `json:"p99_s"`
	MaxS  float64 `json:"max_s"`
}

// timeSpreads joins the cohorts, but keeps the reconnects of bulk ones apart.
func (r *Report) timeSpreads() {
	for _, of := range []struct {
		name string
		kind WaitKind
		bulk bool
	}{{"reconnect", ForReconnect, false}, {"bulk_reconnect", ForReconnect, true}, {"change", ForChange, false}, {"dispatch", ForDispatch, false}, {"call", ForCall, false}} {
		for minute, m := range r.Minutes {
			waits := histogram{}
			for cohort, c := range r.workload.Cohorts {
				if of.kind != ForReconnect || of.bulk == scenario.IsBulk(c.Name) {
					waits.join(r.Waits[series{cohort, of.kind, minute}])
				}
			}
			if len(waits) > 0 {
				r.Spreads = append(r.Spreads, Spread{of.name, m.FromS, waits.count(), waits.quantile(0.5), waits.quantile(0.9), waits.quantile(0.99), waits.quantile(1)})
			}
		}
	}
}

const tabletColumns = "tablet cohort home hot edits link_up_s ack_s first_need_s current_s wait_s server_wait_s receipt_wait_s late_s dials drops up_bytes down_bytes live_turns_s failure"

// SaveTablets writes a row of CSV for each tablet, from which to learn why the last ones were last.
func (r *Report) SaveTablets(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	rows := [][]string{strings.Fields(tabletColumns)}
	for i := range r.tablets {
		rows = append(rows, r.tabletRow(&r.tablets[i]))
	}
	return errors.Join(csv.NewWriter(file).WriteAll(rows), file.Close())
}

func (r *Report) tabletRow(t *Tablet) []string {
	w := r.workload
	drawn := &w.Tablets[t.Index]
	wait := ""
	if !drawn.Live {
		wait = fmt.Sprintf("%.3f", overLink(t).Seconds())
	}
	var turns []string
	for _, turn := range t.LiveTurns {
		turns = append(turns, fmt.Sprintf("%.2f", turn.Seconds()))
	}
	var row []string
	for _, value := range []any{
		t.Index, w.Cohorts[drawn.Cohort].Name, drawn.Home(), w.IsHot(drawn.Home()), drawn.EditCount,
		t.LinkUp.Seconds(), t.Ack.Seconds(), t.FirstNeed.Seconds(), t.Time.Seconds(), wait,
		t.Link.Idle.Seconds(), t.ReceiptWait.Seconds(), t.Link.Late.Seconds(),
		t.Link.Dials, t.Link.Drops, t.Link.UpBytes, t.Link.DownBytes, strings.Join(turns, " "), t.Failure,
	} {
		if seconds, ok := value.(float64); ok {
			value = fmt.Sprintf("%.3f", seconds)
		}
		row = append(row, fmt.Sprint(value))
	}
	return row
}
