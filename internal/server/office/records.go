package office

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/route"
)

// Table names a region and type.
type Table struct {
	Region string `json:"region"`
	Type   string `json:"type"`
}

// Tables is the tables that have ever been written, of those that the token may read, or may write.
type Tables struct {
	Tables []Table `json:"tables"`
}

func (s *Server) listTables(ctx context.Context, r *request) (any, error) {
	filter, err := r.filter()
	if err != nil {
		return nil, err
	}
	access := cmp.Or(r.query.Get("access"), "read")
	if access != "read" && access != "write" {
		return nil, wire.Refuse(wire.CodeMalformed, "access must be read or write")
	}
	found, err := onEach(ctx, s.shardsOf(filter), s.tables, tableScope{Filter: filter, Token: r.token, Write: access == "write"})
	if err != nil {
		return nil, err
	}
	tables := append([]Table{}, slices.Concat(found...)...)
	slices.SortFunc(tables, func(a, b Table) int { return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Type, b.Type)) })
	return Tables{tables}, nil
}

func (s *Server) tablesOn(shard *store.Shard, v tableScope) (tables []Table, err error) {
	shows, err := s.open(v)
	if err != nil {
		return nil, err
	}
	names, err := shard.Tables()
	for _, name := range names {
		if shows(name.Region, name.Type) {
			tables = append(tables, Table(name))
		}
	}
	return tables, err
}

type recordQuery struct {
	Table record.Table
	ID    string
	Small bool // the request has been charged only for a small record
	Spell bool `json:",omitzero"` // give Record.Spelled
}

func (s *Server) getRecord(ctx context.Context, r *request) (any, error) {
	t, err := r.readableTable()
	err = cmp.Or(err, checkName("id", r.pathName("id")))
	if err != nil {
		return nil, err
	}
	found, err := s.readRecord(ctx, r, s.router.ShardOf(t.Region), recordQuery{Table: t, ID: r.pathName("id"), Small: true, Spell: r.prefers(preferSpelling)})
	if err == nil {
		r.response.Header().Set("ETag", strconv.Quote(found.Hash.String()))
	}
	return found, err
}

// readRecord reads a record that turns out large again, once the request has been charged for it and its reply.
func (s *Server) readRecord(ctx context.Context, r *request, shard replica.ShardID, q recordQuery) (Record, error) {
	found, err := s.record(ctx, shard, q)
	if err == nil || wire.RefusalFor(err).Code != errUncharged.Code {
		return found, err
	}
	if err := s.raiseWeight(ctx, r, 2*record.MaxSize); err != nil {
		return Record{}, err
	}
	q.Small = false
	return s.record(ctx, shard, q)
}

// recordOrTrail is sizeOrRead, but sends nobody after a record that has been deleted since it moved: another may have its id there.
func (s *Server) recordOrTrail(ctx context.Context, local *route.Local, q recordQuery) (Record, error) {
	found, failure := s.sizeOrRead(local.Shard, q)
	if failure == nil || wire.RefusalFor(failure).Code != wire.CodeNotFound {
		return found, failure
	}
	movedTo, err := redirectOn(local.Shard, q)
	if err != nil || movedTo == "" {
		return found, cmp.Or(err, failure)
	}
	holder, err := s.router.Holder(ctx, q.Table, q.ID, movedTo)
	if err != nil || holder != nil {
		return found, cmp.Or(err, failure)
	}
	return found, wire.Refuse(wire.CodeNotFound, "%s", missing(q.ID, ""))
}

// sizeOrRead is recordOn. Only decoding a record tells its size, so among large ones the requests that are charged little take turns.
func (s *Server) sizeOrRead(shard *store.Shard, q recordQuery) (Record, error) {
	if q.Small && amongLargeRecords(shard, q) {
		s.sizing.Lock()
		defer s.sizing.Unlock()
		defer s.busy.collectAfter(largeReply)
	}
	return recordOn(shard, q)
}

func recordOn(shard *store.Shard, q recordQuery) (Record, error) {
	found, movedTo, err := shard.Get(q.Table, q.ID)
	if err == nil && !found.Exists() {
		err = wire.Refuse(wire.CodeNotFound, "%s", missing(q.ID, movedTo))
	}
	if found.Size() > requestBytes && q.Small {
		return Record{}, errUncharged
	}
	reply := recordOf(found)
	if q.Spell {
		reply.Spelled = spelledOf(found.Body)
	}
	return reply, err
}

// amongLargeRecords reports whether a record's group could hold a large one. The read that follows meets any failure.
func amongLargeRecords(shard *store.Shard, q recordQuery) bool {
	t, _, tableErr := shard.Table(q.Table)
	where, err := shard.Locate(q.Table, q.ID)
	if tableErr != nil || err != nil || !where.Exists {
		return false
	}
	g := t.GroupAt(record.MakeKey(where.Place, q.ID))
	return g.RawBytes > largeReply && g.RawBytes > g.Records*(requestBytes/16)
}

func missing(id, movedTo string) string {
	if movedTo != "" {
		return fmt.Sprintf("record %q has moved to the region %q", id, movedTo)
	}
	return fmt.Sprintf("there is no record %q", id)
}

// Records is one page of a table, in order of place and id.
type Records struct {
	Position record.Position `json:"position"`
	Records  []Record        `json:"records"`
	Next     string          `json:"next,omitzero"`
}

type pageQuery struct {
	Table     record.Table
	Low, High []byte
	Limit     int
}

func (s *Server) listRecords(ctx context.Context, r *request) (any, error) {
	t, tableErr := r.readableTable()
	limit, limitErr := r.limit()
	after, afterErr := r.after()
	if err := cmp.Or(tableErr, limitErr, afterErr); err != nil {
		return nil, err
	}
	within := record.PlacesUnder(r.query.Get("place"))
	if len(after) > 0 {
		within.Low = max(within.Low, record.Key(after)+"\x00")
	}
	return s.records(ctx, s.router.ShardOf(t.Region), pageQuery{t, []byte(within.Low), []byte(within.High), limit})
}

// after returns what the previous page gave as its next.
func (r *request) after() ([]byte, error) {
	after, err := base64.RawURLEncoding.DecodeString(r.query.Get("after"))
	if err != nil {
		return nil, errBadAfter
	}
	return after, nil
}

var errBadAfter = wire.Refuse(wire.CodeMalformed, `after must be the "next" of an earlier page`)

func recordsOn(shard *store.Shard, q pageQuery) (Records, error) {
	t, position, err := shard.Table(q.Table)
	if err != nil {
		return Records{}, err
	}
	page := Records{Position: position, Records: []Record{}}
	within := record.Range{Low: record.Key(q.Low), High: record.Key(q.High)}
	var last record.Key
	size := 0
	for _, g := range t.Live(within) {
		err := shard.Scan(t, g, within, func(r record.Record) error {
			if len(page.Records) == q.Limit || size > 0 && size+r.Size() > pageBytes {
				page.Next = base64.RawURLEncoding.EncodeToString([]byte(last))
				return io.EOF
			}
			page.Records, last, size = append(page.Records, recordOf(r)), r.Key, size+r.Size()
			return nil
		})
		if err != nil || page.Next != "" {
			return page, err
		}
	}
	return page, nil
}
