package report

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

func TestSpreadsAndRowsShowTheTail(t *testing.T) {
	s, err := scenario.Parse([]byte(`
		type.a.share = 1
		arrival.window_s = 60
		cohort.bulk_new = {tablets = 1}
		cohort.first = {tablets = 100}
		cohort.second = {tablets = 100}`), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	tablets := []Tablet{{Time: 500 * time.Second, Ack: 1500 * time.Millisecond}}
	for i := 1; i <= 200; i++ {
		tablets = append(tablets, Tablet{Index: i, Time: time.Duration(i) * time.Second})
	}
	r := New(workload.New(s), tablets)
	r.Finish()
	if want := []Spread{{"reconnect", 0, 200, 100, 180, 198, 200}, {"bulk_reconnect", 0, 1, 500, 500, 500, 500}}; !slices.Equal(r.Spreads, want) {
		t.Errorf("got %v, want %v", r.Spreads, want)
	}

	path := filepath.Join(t.TempDir(), "tablets.csv")
	if err := r.SaveTablets(path); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) != 202 {
		t.Fatalf("%d rows: %v", len(rows), err)
	}
	for column, want := range map[string]string{"cohort": "bulk_new", "ack_s": "1.500", "current_s": "500.000", "failure": ""} {
		if got := rows[1][slices.Index(rows[0], column)]; got != want {
			t.Errorf("%s is %q, want %q", column, got, want)
		}
	}
}
