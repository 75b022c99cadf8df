package files

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// These bound the work for a file that a great many have named and none has uploaded. Any one of them is enough.
const maxSponsors, maxClaims = 256, 16

// entitlement is what a reference gives.
type entitlement struct {
	counts   bool
	sponsors []string // otherwise: the writers whose upload would make it count
	claims   []string // and the claimKeys of those for whom another reference could
	// A record that moves also brings these of its row.
	rewriters []string
	sinceMs   int64
}

func (s *entitlement) add(other entitlement) {
	s.counts = s.counts || other.counts
	s.sponsors, s.claims = union(s.sponsors, other.sponsors, maxSponsors), union(s.claims, other.claims, maxClaims)
}

// covers reports whether adding another entitlement would change nothing.
func (s *entitlement) covers(other entitlement) bool {
	return s.counts || !other.counts && includes(s.sponsors, other.sponsors) && (len(s.claims) == maxClaims || includes(s.claims, other.claims))
}

func union(keys, more []string, limit int) []string {
	keys = slices.Clip(keys)
	for _, key := range more {
		if !slices.Contains(keys, key) && len(keys) < limit {
			keys = append(keys, key)
		}
	}
	return keys
}

func includes(keys, others []string) bool {
	return !slices.ContainsFunc(others, func(key string) bool { return !slices.Contains(keys, key) })
}

// entitlementOf returns that of a record's reference, and its row. A node of 0.2.0 asks without the record, and wrote no sponsors.
func entitlementOf(rows *store.Shard, hash, table, id string) (s entitlement, row *pb.FileTime, err error) {
	row = new(pb.FileTime)
	if found, err := referenceRow(rows, hash, table, id, row); err != nil || !found && id != "" {
		return s, nil, err
	}
	s.sponsors, s.claims = row.Sponsors, row.Claims
	for i := 0; i < len(s.sponsors) && !s.counts && err == nil; i++ {
		s.counts, err = hasRow(rows, uploaderRows+hash+s.sponsors[i])
	}
	for i := 0; i < len(row.Rewriters) && !s.counts && err == nil; i++ {
		var upload pb.FileTime
		_, err = rows.Row(uploaderRows+hash+row.Rewriters[i], &upload)
		s.counts = upload.TimeMs != 0 && upload.TimeMs >= row.SinceMs
	}
	if len(s.sponsors) > 0 {
		return s, row, err
	}
	s.counts, err = hasRow(rows, tableRows+hash+table)
	if s.counts || err != nil {
		return s, row, err
	}
	promises, err := rowsUnder(rows, promiseRows+hash, "", maxSponsors)
	for _, promise := range promises {
		if promise[writerKeySize:] == table {
			s.sponsors = append(s.sponsors, promise[:writerKeySize])
		}
	}
	return s, row, err
}

// parseReference reads the name of a row under referenceRows.
func parseReference(name string) *pb.FileUse {
	table, id := parseTableKey(name[hashSize:])
	return &pb.FileUse{Hash: name[:hashSize], Region: table.Region, Type: table.Type, Id: id}
}

// accessCheck decides what one writer's references give. A reference counts if the writer has uploaded the file, or could read it
// through another reference that counts: now, or before that was removed, as a tablet that has been offline may have.
// It likewise inherits another's sponsors, so a record may be copied or moved before its photo arrives.
// The other reference may also come later, so the writer's claim is kept, for settle to ask again.
type accessCheck struct {
	*inquiry
	*pb.FileClaim
	writer, claim string                  // its keys
	userID        string                  // the key of the writer's lasting id, if that is another. The writer may upload under a later subject, or have done so under an earlier one
	only          func(record.Table) bool // if set, the tables in which the writer's scopes count
	proven        bool                    // for the connector: the file is known not to be unproven; see requests.go
}

func newAccessCheck(q *inquiry, claim *pb.FileClaim) *accessCheck {
	return &accessCheck{inquiry: q, FileClaim: claim, writer: writerKey(claim.Writer), claim: claimKey(claim)}
}

func claimKey(claim *pb.FileClaim) string {
	return writerKey(fmt.Sprintf("%q%q", claim.Writer, claim.Reads))
}

// readBy reports whether the writer was reading a table by a moment, which may be 0 for none.
func (c *accessCheck) readBy(table string, ms int64) bool {
	if ms == 0 {
		return false
	}
	name, _ := parseTableKey(table)
	for scope, since := range c.readerOf(c.Writer).GetSinceMs() {
		if since <= ms && auth.ScopesCover([]string{scope}, name.Region, name.Type) {
			return true
		}
	}
	return false
}

// decide writes the references' rows, unless it leaves questions open.
func (c *accessCheck) decide(b *decide.Batch, uses []*pb.FileUse) error {
	c.begin()
	byFile, rows, revived := map[string]entitlement{}, make([]*pb.FileTime, len(uses)), make([]bool, len(uses))
	for i, use := range uses {
		earned, err := c.entitlementFor(b.Shard, use, byFile)
		if err == nil {
			rows[i], err = c.rowFor(b, use, earned)
		}
		if err == nil {
			revived[i], err = c.revives(b.Shard, use, earned)
		}
		if err != nil {
			return err
		}
	}
	if c.waiting() {
		return nil
	}
	for i, use := range uses {
		if err := cmp.Or(setReference(b, use, rows[i]), c.noteTabletsUser(b, use)); err != nil {
			return err
		}
		c.noteUnproven(b, use, byFile[use.Hash])
		noteColumn(b, use, revived[i])
		noteVerdict(b, use, byFile[use.Hash])
	}
	if slices.ContainsFunc(rows, func(row *pb.FileTime) bool { return slices.Contains(row.Claims, c.claim) }) {
		b.Entry.SetRow(claimRows+c.claim, &pb.FileClaim{Writer: c.Writer, Reads: c.Reads, TimeMs: b.Now.UnixMilli()})
	}
	return nil
}

func setReference(b *decide.Batch, use *pb.FileUse, row *pb.FileTime) error {
	hashed, err := hasRow(b.Shard, hashedName(use))
	if err != nil {
		return err
	}
	if hashed && !decide.IsHashedID(use.Id) {
		b.Entry.DeleteRow(hashedName(use))
	}
	table := tableKey(use.Region, use.Type)
	b.Entry.SetRow(referenceRows+use.Hash+table+use.Id, row)
	if len(row.Sponsors) == 0 {
		b.Entry.SetRow(tableRows+use.Hash+table, new(emptypb.Empty))
	}
	for _, sponsor := range row.Sponsors {
		b.Entry.SetRow(promiseRows+use.Hash+sponsor+table, new(emptypb.Empty))
	}
	return nil
}

// entitlementFor returns what a use brings. A record that moves brings what it had, whoever moves it.
func (c *accessCheck) entitlementFor(rows *store.Shard, use *pb.FileUse, byFile map[string]entitlement) (s entitlement, err error) {
	if use.MovedFrom != "" {
		had, row, err := entitlementOf(rows, use.Hash, tableKey(use.MovedFrom, use.Type), use.Id)
		if len(row.GetRewriters()) > 0 {
			had.rewriters, had.sinceMs = row.Rewriters, row.SinceMs
		}
		if err != nil || had.counts || len(had.sponsors) > 0 {
			return had, err
		}
	}
	s, known := byFile[use.Hash]
	if !known {
		s, err = c.earned(rows, use.Hash)
	}
	if err == nil {
		s, err = withTabletsUsers(rows, use, s)
	}
	byFile[use.Hash] = s
	return s, err
}

// earned returns what any reference of the writer's to a file gives.
func (c *accessCheck) earned(rows *store.Shard, hash string) (s entitlement, err error) {
	if c.Writer == operator { // who may read every file, even one that has yet to come
		return entitlement{counts: true}, nil
	}
	s.sponsors, s.claims = []string{c.writer}, []string{c.claim}
	s.counts, err = hasRow(rows, uploaderRows+hash+c.writer)
	if c.userID != "" && !s.counts && err == nil {
		s.sponsors = append(s.sponsors, c.userID)
		s.counts, err = hasRow(rows, uploaderRows+hash+c.userID)
	}
	if s.counts || err != nil || c.Writer == request.Connector && !c.proven {
		return s, err
	}
	tables, err := c.readableTables(rows, hash)
	if err != nil {
		return s, err
	}
	mostOpen := len(c.open) + c.perFile
	for _, table := range tables {
		for after, more := "", true; more; {
			ids, err := rowsUnder(rows, referenceRows+hash+table.key, after, maxSponsors)
			for i := 0; i < len(ids) && err == nil && !s.counts && len(c.open) < mostOpen; i++ {
				err, after = c.inherit(rows, &s, hash, table.key, ids[i]), ids[i]
			}
			if err != nil || s.counts || len(c.open) >= mostOpen {
				return s, err
			}
			more = len(ids) == maxSponsors && table.counts
		}
	}
	return s, nil
}

// inherit adds to an entitlement that of a reference in a table that the writer reads, if the writer can have seen it.
func (c *accessCheck) inherit(rows *store.Shard, s *entitlement, hash, table, id string) error {
	other, row, err := entitlementOf(rows, hash, table, id)
	s.counts = c.readBy(table, row.GetCountedUntilMs())
	if err != nil || s.covers(other) {
		return err
	}
	if past, _ := c.historyOf(hash + table + id); past.named || c.readBy(table, past.droppedMS) {
		s.add(other)
	}
	return nil
}

type namingTable struct {
	key    string
	counts bool // some reference there does
}

// readableTables lists the tables that the writer reads, in which a reference to a file counts or may come to.
func (c *accessCheck) readableTables(rows *store.Shard, hash string) (tables []namingTable, _ error) {
	counting, err := rowsUnder(rows, tableRows+hash, "", allRows)
	if err != nil {
		return nil, err
	}
	promises, err := rowsUnder(rows, promiseRows+hash, "", maxSponsors)
	listed := map[string]bool{}
	add := func(key string, counts bool) {
		if table, _ := parseTableKey(key); !listed[key] && c.reads(table) {
			tables = append(tables, namingTable{key, counts})
		}
		listed[key] = true
	}
	for _, key := range counting {
		add(key, true)
	}
	for _, promise := range promises {
		if promise[:writerKeySize] != c.writer {
			add(promise[writerKeySize:], false)
		}
	}
	return tables, err
}

func (c *accessCheck) reads(t record.Table) bool {
	return (c.only == nil || c.only(t)) && (t.Region == record.FleetRegion || auth.ScopesCover(c.Reads, t.Region, t.Type))
}

// rowFor returns a reference's row. Writing a reference again takes nothing from it, unless it has been removed since.
// One that has never been in its record may be another's, whose edit is about to apply.
func (c *accessCheck) rowFor(b *decide.Batch, use *pb.FileUse, earned entitlement) (*pb.FileTime, error) {
	table := tableKey(use.Region, use.Type)
	existing, old, err := entitlementOf(b.Shard, use.Hash, table, use.Id)
	if err != nil {
		return nil, err
	}
	if !existing.counts && c.Writer != operator {
		if row, err := c.rewrite(b.Shard, use, earned); row != nil || err != nil {
			return row, err
		}
	}
	if earned.counts {
		return new(pb.FileTime), nil
	}
	row := &pb.FileTime{Sponsors: earned.sponsors, Claims: earned.claims, CountedUntilMs: old.GetCountedUntilMs(), Rewriters: earned.rewriters, SinceMs: b.Now.UnixMilli()}
	if len(earned.rewriters) > 0 {
		row.SinceMs = earned.sinceMs
	}
	if old == nil || len(old.Rewriters) == 0 && earned.covers(existing) {
		return row, nil
	}
	past, _ := c.historyOf(use.Hash + table + use.Id)
	switch removed := !past.named && (past.droppedMS != 0 || old.TimeMs != 0); {
	case removed && existing.counts:
		row.CountedUntilMs = past.droppedMS
	case existing.counts:
		return new(pb.FileTime), nil
	case !removed:
		existing.add(earned)
		row.Sponsors, row.Claims = existing.sponsors, existing.claims
		row.Rewriters, row.SinceMs = union(old.Rewriters, earned.rewriters, maxSponsors), min(cmp.Or(old.SinceMs, row.SinceMs), row.SinceMs)
	}
	return row, nil
}
