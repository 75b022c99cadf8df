package importer

import (
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
)

// restless is a cluster whose first searches of all regions meet the record on the move.
type restless struct {
	shardSender
	searches *int
}

func (s restless) Find(typ string, ids map[string][]string) ([]Holder, error) {
	holders, err := s.shardSender.Find(typ, ids)
	if ids[""] != nil && *s.searches > 0 {
		*s.searches--
		holders = append(holders, Holder{Region: "north", ID: "1", State: "present", Moving: true})
	}
	return holders, err
}

func TestARowWaitsForItsRecordsMoveToEnd(t *testing.T) {
	for searches, want := range map[int]string{2: "west", 100: "east"} {
		m := &importModel{shardSender: shardSender{decidetest.New(t, 1, 32<<20), t, "t"}}
		mapping := Mapping{Type: m.typ, RegionColumn: "area", IDs: IDsUnique}
		m.load("id,area\n1,east\n", mapping)
		report, err := Run(t.Context(), strings.NewReader("id,area\n1,west\n"), Options{Mapping: mapping, Sender: restless{m.shardSender, &searches}})
		m.require(err == nil && m.state()["_region"] == want && (report.Rejected == 0) == (want == "west"), "want %s: %v, %+v", want, err, report)
	}
}
