package files

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A tablet may copy a reference offline, and send that after its user has lost the table that it came from. The cluster cannot tell this
// from a former reader who has only the hash. So the copy gives the file to nobody who could not have had it, and never to its writer.

// formerCheck judges a writer by all the scopes that it has ever been served with, in some tables only.
func formerCheck(q *inquiry, writer string, only func(record.Table) bool) *accessCheck {
	c := newAccessCheck(q, &pb.FileClaim{Writer: writer, Reads: slices.Sorted(maps.Keys(q.readerOf(writer).GetSinceMs()))})
	c.only = only
	return c
}

// countsForAsker reports whether one of a reference's writers has copied it from a table that the downloader may read.
// The connector has only passed on what a request has named.
func (t *settlement) countsForAsker(hash string, reference *pb.FileTime) (bool, error) {
	claims := reference.GetClaims()
	if slices.Index(reference.GetSponsors(), connectorKey) == 0 {
		authors, err := t.rightless(hash)
		if err != nil {
			return false, err
		}
		claims = slices.Concat(claims, authors)
	}
	asker := newAccessCheck(t.inquiry, t.asker)
	for _, key := range claims {
		claim := new(pb.FileClaim)
		if _, err := t.rows.Row(claimRows+key, claim); err != nil {
			return false, err
		}
		writer := newAccessCheck(t.inquiry, claim)
		lost := func(table record.Table) bool { return asker.reads(table) && !writer.reads(table) }
		former := formerCheck(t.inquiry, claim.Writer, lost)
		earned, err := former.earned(t.rows, hash)
		if err == nil && !earned.counts && slices.Contains(earned.sponsors, connectorKey) {
			earned.counts, err = t.opensFromRow(former, hash)
		}
		if earned.counts || err != nil {
			return earned.counts, err
		}
	}
	return false, nil
}

// opensFromRow reports whether a download from one of a check's tables would succeed. The connector's references count only once one is tried.
func (t *settlement) opensFromRow(c *accessCheck, hash string) (bool, error) {
	tables, err := c.readableTables(t.rows, hash)
	for _, table := range tables {
		ids, err := rowsUnder(t.rows, referenceRows+hash+table.key, "", maxClaims)
		for i := 0; i < len(ids) && err == nil; i++ {
			if past, _ := t.historyOf(hash + table.key + ids[i]); !past.named {
				continue
			}
			if counts, _, err := t.counts(parseReference(hash + table.key + ids[i])); counts || err != nil {
				return counts, err
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, err
}

// copiedWithinLostRegion reports whether a reference's writer had lost its own table too, and has copied it within that region.
// It then counts for all once a reader of the file applies it: the writer gains nothing, and the file gets to no other region.
func (c *accessCheck) copiedWithinLostRegion(rows *store.Shard, hash string, r repeated) (bool, error) {
	if len(r.claims) == 0 {
		return false, nil
	}
	table, _ := parseTableKey(r.table)
	claim := new(pb.FileClaim) // a reference's first is its writer's
	if found, err := rows.Row(claimRows+r.claims[0], claim); !found || err != nil {
		return false, err
	}
	if len(claim.Reads) == 0 || auth.ScopesCover(claim.Reads, table.Region, table.Type) { // a call that is noted late has no known scopes
		return false, nil
	}
	former := formerCheck(c.inquiry, claim.Writer, func(t record.Table) bool { return t.Region == table.Region })
	if !former.reads(table) {
		return false, nil
	}
	earned, err := former.earned(rows, hash)
	return earned.counts, err
}

// hasWaitingCopy reports whether a file has a reference that is still in its record and does not count, and so may rest on one that is gone.
func hasWaitingCopy(rows *store.Shard, hash string) (waits bool, _ error) {
	promises, err := rowsUnder(rows, promiseRows+hash, "", maxSponsors)
	for i := 0; i < len(promises) && !waits && err == nil; i++ {
		err = rows.Rows(referenceRows+hash+promises[i][writerKeySize:], "", func(_ string, value []byte) error {
			var row pb.FileTime
			err := proto.Unmarshal(value, &row)
			waits = waits || row.TimeMs == 0 && len(row.Claims) > 0
			return err
		})
	}
	return waits, err
}
