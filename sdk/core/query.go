package core

import (
	"bytes"
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/client"
)

// pageSize is where a page of rows ends. Most queries fit in one, and so cost one call.
const pageSize = 256 << 10

type queryRequest struct {
	SQL     string     `json:"sql"`
	Args    []argument `json:"args"`
	records bool
}

// ofRecords takes the SQL as a condition. Client.Select does the same, but its iterator could not be continued from another thread.
func (q queryRequest) ofRecords() queryRequest {
	q.SQL, q.records = "SELECT region, type, id, place, state, fields, version(key, fields) FROM records WHERE "+q.SQL, true
	return q
}

func (q queryRequest) values() ([]any, error) {
	values := each(q.Args, func(a argument) any { return a.value })
	return values, bindLongIntegers(q.SQL, values)
}

type argument struct{ value any }

func (a *argument) UnmarshalJSON(text []byte) error {
	switch jsontext.Value(text).Kind() {
	case '0':
		if whole, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			a.value = whole
			return nil
		}
		if !bytes.ContainsAny(text, ".eE") {
			a.value = longInteger(text)
			return nil
		}
	case '{', '[':
		var blob struct {
			Bytes []byte `json:"bytes"`
		}
		if err := json.Unmarshal(text, &blob, strictly); err != nil || blob.Bytes == nil {
			return errors.New("an SQL argument must be text, a number, a boolean, bytes or null")
		}
		a.value = blob.Bytes
		return nil
	}
	return json.Unmarshal(text, &a.value)
}

// cursor is a running query.
type cursor struct {
	*sql.Rows
	records bool
	columns []string
	ended   bool
}

func (t *tablet) query(ctx context.Context, q queryRequest) (*cursor, error) {
	values, err := q.values()
	if err != nil {
		return nil, err
	}
	rows, err := t.Query(ctx, q.SQL, values...)
	if err != nil {
		return nil, err
	}
	columns, err := rows.Columns()
	if err != nil {
		return nil, errors.Join(err, rows.Close())
	}
	for i, name := range columns {
		if slices.Contains(columns[:i], name) { // a row goes by name, so one would hide the other
			return nil, errors.Join(invalid("two columns are named %q: rename one with AS", name), rows.Close())
		}
	}
	return &cursor{Rows: rows, records: q.records, columns: columns}, nil
}

// page returns a list of rows, which ends with the first to pass size bytes.
func (c *cursor) page(size int) Reply {
	out := append(make([]byte, 0, 4096), '[')
	for len(out) < size {
		if !c.Next() {
			c.ended = true
			break
		}
		var err error
		out, err = c.appendRow(out)
		if err != nil {
			return failure(errors.Join(err, c.Close()))
		}
		out = append(out, ',')
	}
	if err := c.Err(); err != nil {
		return failure(err)
	}
	return Reply{Data: closeWith(out, ']')}
}

func (c *cursor) appendRow(out []byte) ([]byte, error) {
	if c.records {
		var r client.Record
		err := c.Scan(&r.Region, &r.Type, &r.ID, &r.Place, (*string)(&r.State), &r.Fields, (*string)(&r.Version))
		return appendRecord(out, r), err
	}
	values := make([]any, len(c.columns))
	into := make([]any, len(values))
	for i := range values {
		into[i] = &values[i]
	}
	if err := c.Scan(into...); err != nil {
		return nil, err
	}
	out = append(out, '{')
	for i, name := range c.columns {
		out = append(appendCell(append(appendText(out, name), ':'), name, values[i]), ',')
	}
	return closeWith(out, '}'), nil
}

func appendRecord(out []byte, r client.Record) []byte {
	out = appendText(append(out, `{"region":`...), r.Region)
	out = appendText(append(out, `,"type":`...), r.Type)
	out = appendText(append(out, `,"id":`...), r.ID)
	out = appendText(append(out, `,"place":`...), r.Place)
	out = appendText(append(out, `,"state":`...), string(r.State))
	out = appendText(append(out, `,"version":`...), string(r.Version))
	return append(fieldsJSON(r.Fields).appendTo(append(out, `,"fields":`...)), '}')
}

func appendCell(out []byte, column string, value any) []byte {
	switch v := value.(type) {
	case int64:
		return strconv.AppendInt(out, v, 10)
	case float64:
		return appendReal(out, v)
	case string:
		return appendText(out, v)
	case []byte:
		var fields client.Fields
		if column == "fields" && fields.Scan(v) == nil {
			// A query can give that name to any blob.
			if with := fieldsJSON(fields).appendTo(out); jsontext.Value(with[len(out):]).IsValid(leniently) {
				return with
			}
		}
		return append(appendBase64(append(out, `{"bytes":`...), v), '}')
	}
	return append(out, "null"...)
}

// appendReal writes a number that cannot be taken for an integer. Infinity is written as SQLite does in JSON.
func appendReal(out []byte, real float64) []byte {
	switch {
	case math.IsInf(real, 1):
		return append(out, "9e999"...)
	case math.IsInf(real, -1):
		return append(out, "-9e999"...)
	}
	start := len(out)
	out = strconv.AppendFloat(out, real, 'g', -1, 64)
	if !bytes.ContainsAny(out[start:], ".e") {
		out = append(out, ".0"...)
	}
	return out
}

// firstPage also returns a stream of the other pages, if there may be any.
func (t *tablet) firstPage(ctx context.Context, q queryRequest) Reply {
	s := t.newStream()
	defer context.AfterFunc(ctx, s.end)()
	c, err := t.query(s.life, q)
	if err != nil {
		s.end()
		return failure(err)
	}
	reply := c.page(pageSize)
	if c.ended || reply.Status == Failed {
		s.end()
		return reply
	}
	s.next = func() Reply {
		if c.ended && c.Err() == nil {
			return Reply{Status: End}
		} else if s.life.Err() != nil {
			return t.ended()
		}
		return c.page(pageSize)
	}
	reply.Handle = t.adopt(s.life, s)
	return reply
}

func (t *tablet) watchQuery(_ context.Context, q queryRequest) Reply {
	return t.watch(func(ctx context.Context) (Reply, error) {
		c, err := t.query(ctx, q)
		if err != nil {
			return failure(err), err
		}
		return c.page(math.MaxInt), c.Err()
	})
}

// watch returns a stream of a read's whole result: at once, and then whenever it differs. read also returns the cause of a failure.
func (t *tablet) watch(read func(context.Context) (Reply, error)) Reply {
	s := t.newStream()
	changed := t.Watch(s.life) // before the first run, so that no change is missed
	var shown [sha256.Size]byte
	stale, resumed := true, t.resumed.Load()
	s.next = func() Reply {
		for {
			if !stale {
				select {
				case <-*resumed:
				case _, open := <-changed:
					if !open {
						<-s.life.Done()
						return t.ended()
					}
				}
			}
			stale, resumed = false, t.resumed.Load()
			closings := t.closings.Load()
			reply, err := read(s.life)
			switch {
			case errors.Is(err, client.ErrSuspended), errors.Is(err, client.ErrClosed), errors.Is(err, client.ErrErased):
				continue // opening the store again counts as a change
			case reply.Status == Failed && s.life.Err() != nil:
				return t.ended()
			case reply.Status == Failed && (closings%2 == 1 || closings != t.closings.Load()):
				stale = true // the store was closed under the query, and the next one will be told so
				continue
			case reply.Status == Failed:
				return reply
			}
			if sum := sha256.Sum256(reply.Data); sum != shown {
				shown = sum
				return reply
			}
		}
	}
	return created(t.adopt(s.life, s), nil)
}
