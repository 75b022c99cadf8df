package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// Row is what a row publishes now. One that does not exist, or cannot be published, has no records.
type Row struct {
	Ref
	Records []Record // one for each region
	Problem string
	// Version changes whenever the row or one of its parents is written, even back to how it was. It is read only on request.
	Version uint64

	crowded string // a problem that leaves it published
}

// Detail is how much of a row is read. Each includes the one before.
type Detail int

// The levels of detail.
const (
	Places Detail = iota // the records have no fields
	Values
	Versions
)

// Record is a row as one audience sees it.
type Record struct {
	Region, Place string
	Fields        []*pb.Field
	// Stamp changes with all that a parent row decides about the record, apart from its region. It is 0 for a type that follows none.
	Stamp int64

	node   *node
	rivals []string // the other places that its parents give it
}

// The lowest bits of a stamp, less the hash of the place, tell the section. Format 2 had its number in the plan, and a survey has none.
const sectionShift, sectionBits = 16, 32

// PlaceStamp is the Stamp of a record at this place, from a section that is not known.
func PlaceStamp(place string) int64 { return int64(xxhash.Sum64String(place)) }

func (r *Record) moveTo(place string) {
	r.Place, r.Stamp = place, r.Stamp-PlaceStamp(r.Place)+PlaceStamp(place)
}

// StayAt keeps a record that has several places at the one that has this stamp, so that a second crew does not take it from the first.
func (r *Record) StayAt(stamp int64) {
	for _, place := range r.rivals {
		if uint64(stamp-PlaceStamp(place))>>sectionBits == 0 {
			r.moveTo(place)
		}
	}
}

// Put returns the edit that publishes one of the row's records.
func (r *Row) Put(of *Record) *pb.Edit {
	return &pb.Edit{Op: pb.Edit_PUT, Type: r.Type, Id: r.ID, Place: &of.Place, Fields: of.Fields}
}

// Size is about what a record takes in memory.
func (r *Record) Size() (size int) {
	const perField = 120
	for _, f := range r.Fields {
		size += perField + len(f.Value)
	}
	return size
}

// OwnRegions starts the regions of the connector's own records, to which no row can go.
const OwnRegions = "_postgres"

// readBytes bounds the records that are read at once, unless they are one row's.
const readBytes = 16 << 20

// Read visits what these distinct rows publish now, in parts that fit in memory. Verdicts that come last are visited last.
// Rows that fit in one part, and have no problem, are read in one snapshot. It ends with a Stall at a type that cannot be read.
func (p *Plan) Read(ctx context.Context, conn *pgx.Conn, refs []Ref, detail Detail, visit func([]Row) error) error {
	var part []Row
	held := 0
	for todo := [][]Ref{refs}; len(todo) > 0; {
		refs, todo = todo[0], todo[1:]
		rows, size, err := p.read(ctx, conn, refs, detail)
		if !errors.As(err, new(*Stall)) && refused(conn, err) {
			if types := byType(refs); len(types) > 1 {
				todo = append(types, todo...)
				continue
			}
			err = p.blame(ctx, conn, p.Type(refs[0].Type), err)
		}
		if stall, ok := errors.AsType[*Stall](err); ok {
			stall.Rows, stall.Unread = refs, slices.Concat(refsOf(part), refs, slices.Concat(todo...))
			return stall
		}
		if pieces := max(2, 1+size/(readBytes/2)); len(refs) > 1 && (CausedByData(err) || size > readBytes) {
			todo = append(slices.Collect(slices.Chunk(refs, (len(refs)+pieces-1)/pieces)), todo...)
			continue
		}
		if CausedByData(err) {
			rows, err = p.failedRow(ctx, conn, refs[0], err)
		}
		if err != nil {
			return err
		}
		part, held = append(part, rows...), held+size
		if len(todo) == 0 || held > readBytes/4 {
			if err := visit(part); err != nil {
				return err
			}
			part, held = nil, 0
		}
	}
	return nil
}

func refsOf(rows []Row) (refs []Ref) {
	for _, row := range rows {
		refs = append(refs, row.Ref)
	}
	return refs
}

// byType divides rows by their types, in the order in which those first come.
func byType(refs []Ref) (types [][]Ref) {
	for _, ref := range refs {
		at := slices.IndexFunc(types, func(of []Ref) bool { return of[0].Type == ref.Type })
		if at < 0 {
			at, types = len(types), append(types, nil)
		}
		types[at] = append(types[at], ref)
	}
	return types
}

// blame makes a Stall of a refusal, unless some row's values have caused it. A statement that a migration has broken must withdraw no records.
func (p *Plan) blame(ctx context.Context, conn *pgx.Conn, t *Type, refusal error) error {
	if !CausedByData(refusal) {
		return t.stall(conn, refusal)
	}
	return cmp.Or(p.tryStatements(ctx, conn, t), refusal)
}

// failedRow tells a row that cannot be read from an id that is no value of the key's type, and so names no row.
func (p *Plan) failedRow(ctx context.Context, conn *pgx.Conn, ref Ref, cause error) ([]Row, error) {
	key := p.Type(ref.Type).table.key()
	values := make(given, len(key))
	values.add(keyOf(ref.ID, len(key)))
	casts := list(key, ", ", func(i int, c column) string { return fmt.Sprintf("v%d::%s", i, c.Type) })
	err := conn.PgConn().ExecParams(ctx, fmt.Sprintf("SELECT %s FROM %s", casts, givenSQL(key)), values.encode(conn), nil, binary, nil).Read().Err
	if CausedByData(err) {
		return []Row{{Ref: ref}}, nil
	}
	failure, _ := errors.AsType[*pgconn.PgError](cause)
	return []Row{{Ref: ref, Problem: failure.Message}}, err
}

// reading is one snapshot's queries, and what they have given.
type reading struct {
	rows    []Row
	index   map[Ref]*Row
	size    int
	queries []query
}

type query struct {
	sql     string
	values  [][]byte
	formats []int16
	take    func(values [][]byte)
}

// read returns the rows and their size. If that is over readBytes, and there are several, the rows are not whole.
func (p *Plan) read(ctx context.Context, conn *pgx.Conn, refs []Ref, detail Detail) ([]Row, int, error) {
	r := &reading{rows: make([]Row, len(refs)), index: make(map[Ref]*Row, len(refs))}
	ids := map[string][]string{}
	for i, ref := range refs {
		r.rows[i].Ref, r.index[ref] = ref, &r.rows[i]
		ids[ref.Type] = append(ids[ref.Type], ref.ID)
	}
	if err := p.ask(ctx, conn, r, ids, detail); err != nil {
		return nil, 0, err
	}
	for i := range r.rows {
		if r.rows[i].Problem != "" {
			r.rows[i].Records = nil
		} else {
			r.rows[i].Problem = r.rows[i].crowded
		}
	}
	return r.rows, r.size, nil
}

// ask reads the rows with these ids, by type.
func (p *Plan) ask(ctx context.Context, conn *pgx.Conn, r *reading, ids map[string][]string, detail Detail) error {
	var tables []*table
	for _, t := range p.Types {
		if _, asked := ids[t.Name]; !asked {
			continue
		}
		if t.Trouble != nil {
			return &Stall{Type: t, Cause: t.Trouble}
		}
		r.askForRecords(conn, t, ids[t.Name], detail)
		if p.marks && detail >= Values && t.Name != request.VerdictType {
			r.askForMarks(conn, t, ids[t.Name])
		}
		tables = append(tables, slices.DeleteFunc(t.tables(), func(other *table) bool { return slices.Contains(tables, other) })...)
	}
	if len(tables) == 0 {
		return nil
	}
	return runWithoutLookups(ctx, conn, tables, r.queries)
}

func (r *reading) askForRecords(conn *pgx.Conn, t *Type, ids []string, detail Detail) {
	columns := len(t.table.key())
	keys := make(given, columns)
	for _, id := range ids {
		keys.add(keyOf(id, columns))
	}
	encoded := keys.encode(conn)
	for _, n := range t.nodes {
		q := query{sql: n.placesSQL, values: encoded, formats: make([]int16, columns+2)}
		if detail >= Values {
			q.sql = n.recordsSQL
			q.formats = append(q.formats, slices.Repeat(binary, len(n.fields))...) // in which bytes are not spelled out, and text is as ever
		}
		q.take = func(values [][]byte) {
			// A key may equal one that is spelled in another way, as 1.0 does 1.00. That is another record.
			if row := r.index[Ref{t.Name, ID(values[:columns])}]; row != nil && values[columns] != nil {
				r.add(row, t, Record{Region: string(values[columns]), Place: string(values[columns+1]), node: n}, values[columns+2:])
			}
		}
		r.queries = append(r.queries, q)
		if detail >= Versions {
			r.queries = append(r.queries, query{sql: n.versionsSQL(), values: encoded, take: func(values [][]byte) {
				if row := r.index[Ref{t.Name, ID(values[:columns])}]; row != nil {
					row.Version += xxhash.Sum64(values[columns])
				}
			}})
		}
	}
}

func (r *reading) add(row *Row, t *Type, add Record, values [][]byte) {
	size := 0
	for _, value := range values {
		size += len(value)
	}
	if size > record.MaxSize {
		row.Problem = fmt.Sprintf("its values take %d bytes; the limit is %d", size, record.MaxSize)
		return
	}
	add.Fields = add.node.fieldsOf(values, size)
	if t.Name == request.VerdictType && len(values) > 0 {
		add.Fields = sealVerdict(add.Fields)
	}
	r.size += add.Size()
	if r.size > readBytes && len(r.rows) > 1 {
		return
	}
	if t.Follows {
		add.Stamp = PlaceStamp(add.Place) + int64(1+slices.Index(t.nodes, add.node))<<sectionShift
	}
	if err := errors.Join(record.CheckName("region", add.Region), record.CheckName("id", row.ID)); err != nil {
		row.Problem = err.Error()
	}
	if strings.HasPrefix(add.Region, OwnRegions) && !strings.HasPrefix(t.Name, keeperPrefix) {
		row.Problem = "the region " + add.Region + " is the connector's own"
	}
	at := slices.IndexFunc(row.Records, func(other Record) bool { return other.Region == add.Region })
	switch {
	case at < 0:
		row.Records = append(row.Records, add)
	case row.Records[at].node != add.node: // either choice could show one audience the other's columns
		row.Problem = fmt.Sprintf("two sections of the configuration put it in the region %q", add.Region)
	case add.Place != row.Records[at].Place:
		row.crowded = fmt.Sprintf("its parents give it several places in the region %q, and only the crew that had it first has it: give its section a `place` that the crews share", add.Region)
		kept := &row.Records[at]
		kept.rivals = append(kept.rivals, max(add.Place, kept.Place))
		kept.moveTo(min(add.Place, kept.Place))
	}
}

var null = []byte("null")

// fieldsOf copies a row's values, which take so many bytes.
func (n *node) fieldsOf(values [][]byte, size int) []*pb.Field {
	fields, storage, bytes := make([]*pb.Field, len(values)), make([]pb.Field, len(values)), make([]byte, 0, size)
	for i, value := range values {
		f := &storage[i]
		fields[i], f.Name, f.Value = f, n.fields[i].name, null
		if value != nil {
			bytes = append(bytes, value...)
			f.Value = slices.Clip(bytes[len(bytes)-len(value):])
			if n.fields[i].raw {
				f.Kind = pb.Field_BYTES
			}
		}
	}
	return fields
}
