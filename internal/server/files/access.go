package files

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// maxSponsors bounds the work for a file that a great many have named and none has uploaded. Any one of them is enough.
const maxSponsors = 256

// entitlement is what a reference gives.
type entitlement struct {
	counts   bool
	sponsors []string // otherwise: the writers whose upload would make it count
}

func (s *entitlement) add(other entitlement) {
	s.counts = s.counts || other.counts
	for _, sponsor := range other.sponsors {
		if !slices.Contains(s.sponsors, sponsor) && len(s.sponsors) < maxSponsors {
			s.sponsors = append(s.sponsors, sponsor)
		}
	}
}

// covers reports whether adding another entitlement would change nothing.
func (s *entitlement) covers(other entitlement) bool {
	return s.counts || !other.counts && !slices.ContainsFunc(other.sponsors, func(sponsor string) bool { return !slices.Contains(s.sponsors, sponsor) })
}

// entitlementOf returns that of a record's reference, and its row. A node of 0.2.0 asks without the record, and wrote no sponsors.
func entitlementOf(rows *store.Shard, hash, table, id string) (s entitlement, row *pb.FileTime, err error) {
	row = new(pb.FileTime)
	if found, err := rows.Row(referenceRows+hash+table+id, row); err != nil || !found && id != "" {
		return s, nil, err
	}
	s.sponsors = row.Sponsors
	for i := 0; i < len(s.sponsors) && !s.counts && err == nil; i++ {
		s.counts, err = hasRow(rows, uploaderRows+hash+s.sponsors[i])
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
type accessCheck struct {
	*pb.FileUses
	writer    string
	histories map[string]history // by the name of a reference's row
	reader    *pb.Reader         // the writer's, once it has been wanted
	perFile   int                // how many histories of one file an attempt asks for

	// What the last attempt lacked.
	open        map[string]bool
	wantsReader bool
}

func (c *accessCheck) waiting() bool { return len(c.open) > 0 || c.wantsReader }

// historyOf returns a reference's history, or asks for it.
func (c *accessCheck) historyOf(name string) (past history, known bool) {
	past, known = c.histories[name]
	if !known {
		c.open[name] = true
	}
	return past, known
}

// readBy reports whether the writer was reading a table by a moment, which may be 0 for none.
func (c *accessCheck) readBy(table string, ms int64) bool {
	if ms == 0 {
		return false
	}
	c.wantsReader = c.reader == nil
	name, _ := parseTableKey(table)
	for scope, since := range c.reader.GetSinceMs() {
		if since <= ms && auth.ScopesCover([]string{scope}, name.Region, name.Type) {
			return true
		}
	}
	return false
}

func newAccessCheck(uses *pb.FileUses) *accessCheck {
	return &accessCheck{FileUses: uses, writer: writerKey(uses.Writer), histories: map[string]history{}, perFile: 4}
}

// decide writes the references' rows, unless it leaves questions open.
func (c *accessCheck) decide(b *decide.Batch) error {
	c.open, c.wantsReader = map[string]bool{}, false
	byFile, rows := map[string]entitlement{}, make([]*pb.FileTime, len(c.Uses))
	for i, use := range c.Uses {
		earned, known := byFile[use.Hash]
		var err error
		if !known {
			earned, err = c.earned(b.Shard, use.Hash)
			byFile[use.Hash] = earned
		}
		if err == nil {
			rows[i], err = c.rowFor(b.Shard, use, earned)
		}
		if err != nil {
			return err
		}
	}
	if c.waiting() {
		return nil
	}
	for i, use := range c.Uses {
		table := tableKey(use.Region, use.Type)
		b.Entry.SetRow(referenceRows+use.Hash+table+use.Id, rows[i])
		if len(rows[i].Sponsors) == 0 {
			b.Entry.SetRow(tableRows+use.Hash+table, new(emptypb.Empty))
		}
		for _, sponsor := range rows[i].Sponsors {
			b.Entry.SetRow(promiseRows+use.Hash+sponsor+table, new(emptypb.Empty))
		}
	}
	return nil
}

// earned returns what any reference of the writer's to a file gives.
func (c *accessCheck) earned(rows *store.Shard, hash string) (s entitlement, err error) {
	s.sponsors = []string{c.writer}
	s.counts, err = hasRow(rows, uploaderRows+hash+c.writer)
	if s.counts || err != nil {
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
	return t.Region == record.FleetRegion || auth.ScopesCover(c.Reads, t.Region, t.Type)
}

// rowFor returns a reference's row. Writing a reference again takes nothing from it, unless it has been removed since.
// One that has never been in its record may be another's, whose edit is about to apply.
func (c *accessCheck) rowFor(rows *store.Shard, use *pb.FileUse, earned entitlement) (*pb.FileTime, error) {
	if earned.counts {
		return new(pb.FileTime), nil
	}
	table := tableKey(use.Region, use.Type)
	existing, old, err := entitlementOf(rows, use.Hash, table, use.Id)
	row := &pb.FileTime{Sponsors: earned.sponsors, CountedUntilMs: old.GetCountedUntilMs()}
	if err != nil || old == nil || earned.covers(existing) {
		return row, err
	}
	past, _ := c.historyOf(use.Hash + table + use.Id)
	switch removed := !past.named && (past.droppedMS != 0 || old.TimeMs != 0); {
	case removed && existing.counts:
		row.CountedUntilMs = past.droppedMS
	case existing.counts:
		return new(pb.FileTime), nil
	case !removed:
		existing.add(earned)
		row.Sponsors = existing.sponsors
	}
	return row, nil
}

// answerOpen finds out what the last attempt lacked.
func (s *Service) answerOpen(ctx context.Context, c *accessCheck) (err error) {
	if c.wantsReader {
		c.reader, err = s.reader(ctx, c.Writer)
		if err != nil {
			return err
		}
	}
	c.perFile = min(4*c.perFile, 16*pageRows)
	names := slices.Collect(maps.Keys(c.open))
	uses := make([]*pb.FileUse, len(names))
	for i, name := range names {
		uses[i] = parseReference(name)
	}
	found, err := s.histories(ctx, uses)
	for i, name := range names {
		c.histories[name] = found[i]
	}
	return err
}
