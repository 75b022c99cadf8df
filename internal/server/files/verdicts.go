package files

import (
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// A request's reference vouches for the one that the connector writes in the same row only if the request has applied.
// Otherwise the row may have the file from another request, whose author knows only its hash.

// verdictRows go on with a hash, a table, the writerKey of a record's id, and the id of the verdict on a request that has named
// the file for that record. They hold a FileTime with that request's own sponsors and claims, or with none if it counts.
const verdictRows = "files/v/"

func verdictPrefix(hash, table, id string) string { return verdictRows + hash + table + writerKey(id) }

func noteVerdict(b *decide.Batch, use *pb.FileUse, earned entitlement) {
	if use.Verdict == "" {
		return
	}
	row := new(pb.FileTime)
	if !earned.counts {
		row.Sponsors, row.Claims = earned.sponsors, earned.claims
	}
	b.Entry.SetRow(verdictPrefix(use.Hash, tableKey(use.Region, use.Type), use.Id)+use.Verdict, row)
}

// hasApplied reports whether a request that had a right to a file, and named it for a record, has applied.
// Release 0.6.0 noted no verdicts, so its references are taken as they were.
func (t *settlement) hasApplied(hash string, table record.Table, id string) (bool, error) {
	prefix := verdictPrefix(hash, tableKey(table.Region, table.Type), id)
	verdicts, err := rowsUnder(t.rows, prefix, "", allRows)
	for _, verdict := range verdicts {
		rightful, err := t.rowCounts(hash, prefix+verdict)
		if err != nil {
			return false, err
		}
		if !rightful {
			continue
		}
		if past, _ := t.historyOf(hash + tableKey(table.Region, request.VerdictType) + verdict); past.applied {
			return true, nil
		}
	}
	return len(verdicts) == 0 && err == nil, err
}

func isApplied(use *pb.FileUse, found record.Record) bool {
	return use.Type == request.VerdictType && found.Exists() && !request.Refuses(found.Body.Get(request.SealedField).Value)
}
