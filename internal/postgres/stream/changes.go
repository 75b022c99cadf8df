package stream

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
)

// Watch asks for the values that some columns had before and after each change. They must be part of the replica identity.
type Watch struct {
	Relations []uint32 // a table, or its partitions
	Columns   []string
}

// Key is the values of a watch's columns as text, with a zero byte between each two. No text of PostgreSQL's holds one.
type Key string

// Values divides a key.
func (k Key) Values() []string { return strings.Split(string(k), "\x00") }

// Size is about the memory that a key takes.
func (k Key) Size() int { return 24 + len(k) }

// Touched is what has changed under one watch.
type Touched struct {
	Keys []Key // each once
	// All is set if any row may have changed: after a TRUNCATE, or a change that did not show the columns.
	All bool
}

// Changes come from committed transactions.
type Changes struct {
	Touched      []Touched // by watch
	Transactions []uint32
	First        LSN       // where the first of them committed
	Oldest       time.Time // and when
	// Bulk has the changes of large transactions, in order and in parts. The last transaction may go on in the next Changes.
	// Only small ones are left in Touched, each of them whole, so that they need not wait for those.
	Bulk []*Changes
	// Through is the position to confirm once these, their Bulk and all earlier changes have been dealt with, or 0. It also advances over
	// the WAL of other tables and databases, which an idle slot would otherwise hold.
	Through LSN
	// Inserted has the columns of Options.Inserts for each new row, in the order of the commits, also for those in Bulk. A NULL is empty.
	Inserted []Key
	// Size is about what the keys of Touched take in memory.
	Size int
}

// watchedKey is a change under a watch. With all, it is Touched.All.
type watchedKey struct {
	watch int
	key   Key
	all   bool
}

// gathering is Changes that still grow.
type gathering struct {
	*Changes
	seen map[watchedKey]struct{}
}

func (g *gathering) restart(watches int) (done *Changes) {
	done, g.Changes = g.Changes, &Changes{Touched: make([]Touched, watches)}
	clear(g.seen)
	return done
}

func (g *gathering) size() int { return max(len(g.seen), len(g.Transactions)) }

func (g *gathering) add(of *pglogrepl.BeginMessage, change watchedKey) {
	if len(g.Transactions) == 0 {
		g.First, g.Oldest = of.FinalLSN, of.CommitTime
	}
	if len(g.Transactions) == 0 || g.Transactions[len(g.Transactions)-1] != of.Xid {
		g.Transactions = append(g.Transactions, of.Xid)
	}
	touched := &g.Touched[change.watch]
	touched.All = touched.All || change.all
	if _, repeated := g.seen[change]; !repeated && !touched.All {
		g.seen[change] = struct{}{}
		touched.Keys, g.Size = append(touched.Keys, change.key), g.Size+change.key.Size()
	}
}

// projection finds a watch's columns in the tuples of one relation.
type projection struct {
	watch   int
	columns []int // nil if one is missing
}

// smallTransaction is the most changes of one that is not bulk. A row counts under each of its watches, and twice if its old key is shown.
const smallTransaction = 1000

// decoder turns pgoutput's messages into Changes.
type decoder struct {
	Options
	relations map[uint32][]projection
	inserts   []int                   // where the columns of Inserts are, or -1
	open      *pglogrepl.BeginMessage // the transaction that is being sent
	held      []watchedKey            // its changes, until it is known to be small or large
	isLarge   bool
	through   LSN // the highest Changes.Through

	small, large gathering
	bulkSize     int // of small.Bulk
}

func newDecoder(options Options) *decoder {
	d := &decoder{Options: options, relations: map[uint32][]projection{}}
	for _, g := range []*gathering{&d.small, &d.large} {
		g.seen = map[watchedKey]struct{}{}
		g.restart(len(d.Watches))
	}
	return d
}

func (d *decoder) take() *Changes {
	d.endPart()
	d.bulkSize = 0
	return d.small.restart(len(d.Watches))
}

func (d *decoder) endPart() {
	if len(d.large.Transactions) > 0 {
		d.bulkSize += d.large.Size
		d.small.Bulk = append(d.small.Bulk, d.large.restart(len(d.Watches)))
	}
}

func (d *decoder) full() bool { return d.small.size() >= d.Limit || d.bulkSize >= d.BulkLimit }

// ready reports whether a part of a large transaction waits, or no transaction is under way.
func (d *decoder) ready() bool { return !d.inTransaction() || len(d.small.Bulk) > 0 }

func (d *decoder) advance(to LSN) {
	d.through = max(d.through, to)
	d.small.Through = d.through
}

// forgetOpen is for a transaction that has ended, or will be sent again.
func (d *decoder) forgetOpen() { d.open, d.held, d.isLarge = nil, d.held[:0], false }

// touch notes a change of the open transaction.
func (d *decoder) touch(change watchedKey) {
	d.held = append(d.held, change)
	d.isLarge = d.isLarge || len(d.held) > smallTransaction
	if !d.isLarge {
		return
	}
	for _, change := range d.held {
		d.large.add(d.open, change)
		if d.large.size() >= d.Limit {
			d.endPart()
		}
	}
	d.held = d.held[:0]
}

func (d *decoder) inTransaction() bool { return d.open != nil }

func (d *decoder) decode(data []byte) error {
	if len(data) > 0 && data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if !d.inTransaction() {
			d.advance(keepalive.ServerWALEnd)
		}
		return err
	}
	if len(data) == 0 || data[0] != pglogrepl.XLogDataByteID {
		return errors.New("the replication stream has a message of an unknown kind")
	}
	wal, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	message, err := pglogrepl.Parse(wal.WALData)
	switch m := message.(type) {
	case *pglogrepl.BeginMessage:
		d.open = m
	case *pglogrepl.CommitMessage:
		for _, change := range d.held {
			d.small.add(d.open, change)
		}
		d.forgetOpen()
		d.advance(m.TransactionEndLSN)
	case *pglogrepl.RelationMessage:
		d.describe(m)
	case *pglogrepl.InsertMessage:
		d.note(m.RelationID, m.Tuple, nil)
		d.noteInsert(m)
	case *pglogrepl.UpdateMessage:
		d.note(m.RelationID, m.OldTuple, nil)
		d.note(m.RelationID, m.NewTuple, m.OldTuple)
	case *pglogrepl.DeleteMessage:
		d.note(m.RelationID, m.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		for _, relation := range m.RelationIDs {
			for _, p := range d.relations[relation] {
				d.touch(watchedKey{watch: p.watch, all: true})
			}
		}
	}
	return err
}

// describe reads a relation's columns as they were when the changes that follow were made.
func (d *decoder) describe(m *pglogrepl.RelationMessage) {
	const inReplicaIdentity = 1
	var projections []projection
	for i, watch := range d.Watches {
		if !slices.Contains(watch.Relations, m.RelationID) {
			continue
		}
		p := projection{watch: i}
		for _, name := range watch.Columns {
			p.columns = append(p.columns, slices.IndexFunc(m.Columns, func(c *pglogrepl.RelationMessageColumn) bool {
				return c.Name == name && c.Flags&inReplicaIdentity != 0
			}))
		}
		if slices.Contains(p.columns, -1) {
			p.columns = nil
		}
		projections = append(projections, p)
	}
	d.relations[m.RelationID] = projections
	if slices.Contains(d.Inserts.Relations, m.RelationID) {
		d.inserts = nil
		for _, name := range d.Inserts.Columns {
			d.inserts = append(d.inserts, slices.IndexFunc(m.Columns, func(c *pglogrepl.RelationMessageColumn) bool { return c.Name == name }))
		}
	}
}

func (d *decoder) noteInsert(m *pglogrepl.InsertMessage) {
	if !slices.Contains(d.Inserts.Relations, m.RelationID) {
		return
	}
	var row []byte
	for _, at := range d.inserts {
		if at >= 0 {
			row = append(row, m.Tuple.Columns[at].Data...)
		}
		row = append(row, 0)
	}
	d.small.Inserted = append(d.small.Inserted, Key(row[:len(row)-1]))
}

// note takes the keys of a tuple. A TOASTed value that has not changed is only in the old one.
func (d *decoder) note(relation uint32, tuple, old *pglogrepl.TupleData) {
	if tuple == nil {
		return
	}
watches:
	for _, p := range d.relations[relation] {
		change := watchedKey{watch: p.watch, all: p.columns == nil}
		var key []byte
		for _, at := range p.columns {
			column := tuple.Columns[at]
			if column.DataType == pglogrepl.TupleDataTypeToast && old != nil {
				column = old.Columns[at]
			}
			if column.DataType == pglogrepl.TupleDataTypeNull {
				continue watches // it equals nothing
			}
			change.all = change.all || column.DataType != pglogrepl.TupleDataTypeText
			key = append(append(key, column.Data...), 0)
		}
		if !change.all {
			change.key = Key(key[:len(key)-1])
		}
		d.touch(change)
	}
}
