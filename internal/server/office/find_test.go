package office

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
)

// That is all that release 0.2.0 left of an imported record, once its log has been trimmed.
func TestASearchTakesAnImprintWithoutARecordForADelete(t *testing.T) {
	s, table := decidetest.New(t, 1, 32<<20), record.Table{Region: "east", Type: "pole"}
	s.Check(s.Do(t.Context(), decide.Job{Decide: func(b *decide.Batch) error { b.Entry.SetImprint(table, "1", []byte{1}); return nil }}))
	found, err := findAnywhere(s.Replicas[0].Shard, []record.Table{table}, []string{"1", "2"})
	if err != nil || len(found) != 1 || found[0].ID != "1" || found[0].State != "deleted" {
		t.Errorf("%v: %+v", err, found)
	}
}
