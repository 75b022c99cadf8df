package files

import (
	"cmp"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// The connector to PostgreSQL may read every table, but a reference in a row may have been copied there from anybody's request.
// So a file is unproven while the author of any request that named it has no right to it. The connector's references to it
// then count only for the records that have it by right: in another region, or from a request that names them.
// They also count in a table where another does, since that gives the file to no new reader.

// unprovenRows go on with a hash and a claimKey. They hold the FileTime of a request's reference that did not count, and outlive the request.
const unprovenRows = "files/q/"

var connectorKey = writerKey(request.Connector)

// senderRows go on with a hash and a sender. They hold a FileTime whose sponsors have named the file in that tablet's requests.
const senderRows = "files/n/"

// withTabletsUsers adds to what a request has earned. Its author sees the files that the tablet's other users have attached,
// before any row has them, so the upload of an earlier one who has named the file there counts too.
func withTabletsUsers(rows *store.Shard, use *pb.FileUse, earned entitlement) (_ entitlement, err error) {
	var earlier pb.FileTime
	if use.Sender != "" && !earned.counts {
		_, err = rows.Row(senderRows+use.Hash+use.Sender, &earlier)
	}
	earned.add(entitlement{sponsors: earlier.Sponsors})
	for i := 0; i < len(earlier.Sponsors) && !earned.counts && err == nil; i++ {
		earned.counts, err = hasRow(rows, uploaderRows+use.Hash+earlier.Sponsors[i])
	}
	return earned, err
}

func (c *accessCheck) noteTabletsUser(b *decide.Batch, use *pb.FileUse) error {
	if use.Sender == "" {
		return nil
	}
	var row pb.FileTime
	_, err := b.Shard.Row(senderRows+use.Hash+use.Sender, &row)
	if own := []string{c.writer, cmp.Or(c.userID, c.writer)}; !includes(row.Sponsors, own) {
		b.Entry.SetRow(senderRows+use.Hash+use.Sender, &pb.FileTime{Sponsors: union(row.Sponsors, own, maxSponsors)})
	}
	return err
}

// noteUnproven passes over a reference that was copied from a published row, and waits for whatever that does.
func (c *accessCheck) noteUnproven(b *decide.Batch, use *pb.FileUse, earned entitlement) {
	if strings.HasPrefix(use.Region, request.RegionPrefix) && !earned.counts && len(earned.sponsors) > 0 && !slices.Contains(earned.sponsors, connectorKey) {
		b.Entry.SetRow(unprovenRows+use.Hash+c.claim, &pb.FileTime{Sponsors: earned.sponsors, Claims: earned.claims})
	}
}

// noteUnprovenClaims keeps the claims that namesakeCounts may need.
func noteUnprovenClaims(rows *store.Shard, claimed map[string]bool) error {
	names, err := rowsUnder(rows, unprovenRows, "", allRows)
	for _, name := range names {
		claimed[name[hashSize:]] = true
	}
	return err
}

// rightless returns the claims of the requests that make a file unproven, once their sponsors and claims have been followed.
func (t *settlement) rightless(hash string) (claims []string, _ error) {
	keys, err := rowsUnder(t.rows, unprovenRows+hash, "", allRows)
	for _, key := range keys {
		if counts, err := t.rowCounts(hash, unprovenRows+hash+key); err != nil {
			return nil, err
		} else if !counts {
			claims = append(claims, key)
		}
	}
	return claims, err
}

// rowCounts follows the sponsors and claims in a request's row. One without any has counted from the start.
func (t *settlement) rowCounts(hash, name string) (bool, error) {
	var row pb.FileTime
	_, err := t.rows.Row(name, &row)
	s := entitlement{counts: len(row.Sponsors) == 0, claims: row.Claims}
	for i := 0; i < len(row.Sponsors) && !s.counts && err == nil; i++ {
		s.counts, err = hasRow(t.rows, uploaderRows+hash+row.Sponsors[i])
	}
	if err == nil {
		err = t.followClaims(&s, hash, false)
	}
	return s.counts && err == nil, err
}

// namesakeCounts reports whether a reference to the file counts under the same type and id, in any region. That may be in a column
// which is hidden from this region. So for the author of a rightless request, it must be known to be in the same one.
func (t *settlement) namesakeCounts(use *pb.FileUse, rightless []string) (bool, error) {
	suspect, err := t.anyReads(rightless, record.Table{Region: use.Region, Type: use.Type})
	var alike map[string]bool
	if suspect && err == nil {
		alike, err = inOneColumn(t.rows, use.Hash, use.Type)
	}
	if err != nil || suspect && !alike[tableKey(use.Region, use.Type)] {
		return false, err
	}
	tables, err := newAccessCheck(t.inquiry, &pb.FileClaim{Reads: []string{"*/*"}}).readableTables(t.rows, use.Hash)
	for _, table := range tables {
		name, _ := parseTableKey(table.key)
		if name.Type != use.Type || suspect && !alike[table.key] {
			continue
		}
		s, _, err := entitlementOf(t.rows, use.Hash, table.key, use.Id)
		if err == nil {
			err = t.followClaims(&s, use.Hash, false)
		}
		if err == nil && s.counts && request.InRegion(name.Region) {
			s.counts, err = t.hasApplied(use.Hash, name, use.Id)
		}
		if err != nil || s.counts {
			return s.counts, err
		}
	}
	return false, err
}

// anyReads reports whether one of the claims covers a table, or is no longer known.
func (t *settlement) anyReads(claims []string, table record.Table) (bool, error) {
	for _, key := range claims {
		var claim pb.FileClaim
		if found, err := t.rows.Row(claimRows+key, &claim); !found || newAccessCheck(t.inquiry, &claim).reads(table) {
			return true, err
		}
	}
	return false, nil
}

// neighbourCounts reports whether the file opens from another record of the same table.
func (t *settlement) neighbourCounts(use *pb.FileUse, rightless []string) (bool, error) {
	table := tableKey(use.Region, use.Type)
	ids, err := rowsUnder(t.rows, referenceRows+use.Hash+table, "", maxSponsors)
	for _, id := range ids {
		s, _, err := entitlementOf(t.rows, use.Hash, table, id)
		if err == nil && !s.counts {
			s.counts, err = t.namesakeCounts(parseReference(use.Hash+table+id), rightless)
		}
		if err != nil {
			return false, err
		}
		if s.counts {
			if past, _ := t.historyOf(use.Hash + table + id); past.named {
				return true, nil
			}
		}
	}
	return false, err
}

// isForgotten reports whether the cluster neither has a file nor knows of a reference to it.
func isForgotten(rows *store.Shard, hash string) (bool, error) {
	if stored, err := hasRow(rows, fileRows+hash); stored || err != nil {
		return false, err
	}
	return noRows(rows, referenceRows+hash)
}
