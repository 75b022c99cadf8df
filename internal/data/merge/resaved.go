package merge

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// checkResaved rejects an exported row with a change that a spreadsheet could have made.
// The file has only fingerprints of the exported values, so it takes the record to tell.
func (row *merger) checkResaved() *pb.Error {
	if !row.Import.MayBeResaved || len(row.Import.Baseline) == 0 {
		return nil
	}
	index := sync.OnceValue(flat.Baseline(row.Import.Baseline).Index)
	for _, c := range row.cells {
		if !row.Blind && c.identical() || c.isPlace() || slices.Contains(row.Import.EditedFields, string(c.given.Name)) {
			continue
		}
		exported := index()
		if !exported.Named(c.given.Name) || exported.Had(c.given) {
			continue
		}
		// If the exported value is gone, the cell makes a conflict, unless the row replaces the record.
		suspect := row.replaces && flat.Typed(flat.CellText(c.given))
		if !row.Blind && exported.Had(c.held) {
			suspect = flat.ResavedField(c.held, c.given)
		}
		if suspect {
			// The remedy comes first, since a receipt keeps only the start of a message.
			return &pb.Error{Code: record.CodeInvalid, Message: fmt.Sprintf(
				"a map program or a spreadsheet may have rewritten it (delete the column, or give --edited): %.40q holds %s", c.given.Name, cmp.Or(string(c.given.Value), "nothing"))}
		}
	}
	return nil
}
