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

// Touched is what has changed under one watch.
type Touched struct {
	Keys []Key // each once
	// All is set if any row may have changed: after a TRUNCATE, or a change that did not show the columns.
	All bool
}

// Changes come from committed transactions. The last of those may go on in the next Changes.
type Changes struct {
	Touched      []Touched // by watch
	Transactions []uint32
	First        LSN       // where the first of them committed
	Oldest       time.Time // and when
	// Through is the position to confirm once these and all earlier changes have been dealt with, or 0. It also advances over
	// the WAL of other tables and databases, which an idle slot would otherwise hold.
	Through LSN
}

type watchedKey struct {
	watch int
	key   Key
}

// projection finds a watch's columns in the tuples of one relation.
type projection struct {
	watch   int
	columns []int // nil if one is missing
}

// decoder turns pgoutput's messages into Changes.
type decoder struct {
	watches   []Watch
	relations map[uint32][]projection
	open      *pglogrepl.BeginMessage // the transaction that is being sent
	changes   *Changes
	seen      map[watchedKey]struct{}
}

func newDecoder(watches []Watch) *decoder {
	d := &decoder{watches: watches, relations: map[uint32][]projection{}, seen: map[watchedKey]struct{}{}}
	d.take()
	return d
}

func (d *decoder) take() *Changes {
	taken := d.changes
	d.changes = &Changes{Touched: make([]Touched, len(d.watches))}
	clear(d.seen)
	return taken
}

func (d *decoder) size() int { return max(len(d.seen), len(d.changes.Transactions)) }

func (d *decoder) inTransaction() bool { return d.open != nil }

func (d *decoder) decode(data []byte) error {
	if len(data) > 0 && data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		if !d.inTransaction() {
			d.changes.Through = max(d.changes.Through, keepalive.ServerWALEnd)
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
		d.open, d.changes.Through = nil, max(d.changes.Through, m.TransactionEndLSN)
	case *pglogrepl.RelationMessage:
		d.describe(m)
	case *pglogrepl.InsertMessage:
		d.note(m.RelationID, m.Tuple, nil)
	case *pglogrepl.UpdateMessage:
		d.note(m.RelationID, m.OldTuple, nil)
		d.note(m.RelationID, m.NewTuple, m.OldTuple)
	case *pglogrepl.DeleteMessage:
		d.note(m.RelationID, m.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		for _, relation := range m.RelationIDs {
			for _, p := range d.relations[relation] {
				d.touch(p.watch).All = true
			}
		}
	}
	return err
}

// describe reads a relation's columns as they were when the changes that follow were made.
func (d *decoder) describe(m *pglogrepl.RelationMessage) {
	const inReplicaIdentity = 1
	var projections []projection
	for i, watch := range d.watches {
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
}

// note takes the keys of a tuple. A TOASTed value that has not changed is only in the old one.
func (d *decoder) note(relation uint32, tuple, old *pglogrepl.TupleData) {
	if tuple == nil {
		return
	}
watches:
	for _, p := range d.relations[relation] {
		touched := d.touch(p.watch)
		touched.All = touched.All || p.columns == nil
		var key []byte
		for _, at := range p.columns {
			column := tuple.Columns[at]
			if column.DataType == pglogrepl.TupleDataTypeToast && old != nil {
				column = old.Columns[at]
			}
			if column.DataType == pglogrepl.TupleDataTypeNull {
				continue watches // it equals nothing
			}
			touched.All = touched.All || column.DataType != pglogrepl.TupleDataTypeText
			key = append(append(key, column.Data...), 0)
		}
		if touched.All {
			continue
		}
		entry := watchedKey{p.watch, Key(key[:len(key)-1])}
		if _, repeated := d.seen[entry]; !repeated {
			d.seen[entry] = struct{}{}
			touched.Keys = append(touched.Keys, entry.key)
		}
	}
}

// touch notes that the open transaction has changed something under a watch.
func (d *decoder) touch(watch int) *Touched {
	c := d.changes
	if len(c.Transactions) == 0 {
		c.First, c.Oldest = d.open.FinalLSN, d.open.CommitTime
	}
	if len(c.Transactions) == 0 || c.Transactions[len(c.Transactions)-1] != d.open.Xid {
		c.Transactions = append(c.Transactions, d.open.Xid)
	}
	return &c.Touched[watch]
}
