package merge

import (
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// The nightly file changes a height, after an export has brought a technician's edit of several fields into the imprint.
func TestARowThatTakesBackAWideEditIsDoubted(t *testing.T) {
	field := func(name, value string) record.Field {
		if value == "" {
			return record.Field{Name: []byte(name), Kind: pb.Field_ABSENT}
		}
		return record.Field{Name: []byte(name), Value: []byte(value)}
	}
	for _, before := range []string{"", "0"} { // the edit added the fields, or changed them
		for width := 1; width < 12; width++ {
			cells := []cell{{given: field("height", "9"), held: field("height", "9")}, {given: field("status", "1"), held: field("status", "2")}}
			for i := range width {
				cells = append(cells, cell{given: field(fmt.Sprint("t", i), before), held: field(fmt.Sprint("t", i), "1")})
			}
			h := inheritance{earlier: shortSum(shortRow(cells, noPlace))[:rowHashSize]}
			cells[0].given = field("height", "10")
			if !h.takesBack(cells, noPlace) {
				t.Errorf("an edit of %d more fields, which were %q, is undone", width, before)
			}
		}
	}
}
