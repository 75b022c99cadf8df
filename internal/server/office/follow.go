package office

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file has the calls by which a reader of many tables keeps up with the records that move between them.

// These go in the Prefer header.
const (
	preferMoves    = "moves"    // the feed may leave out all but departures and the arrivals from regions that it hides, and includes the moves that have begun
	preferSpelling = "spelling" // see Record.Spelled
	preferSkip     = "skip="    // and the last page's Feed.ShardsRead
)

func (r *request) prefers(what string) bool { return slices.Contains(r.Header.Values("Prefer"), what) }

func (r *request) shardsSkipped() int {
	for _, preference := range r.Header.Values("Prefer") {
		if text, found := strings.CutPrefix(preference, preferSkip); found {
			skip, _ := strconv.Atoi(text) // a preference that is not understood is ignored
			return max(skip, 0)
		}
	}
	return 0
}

func spelledOf(body record.Body) map[string][]byte {
	spelled := map[string][]byte{}
	for f := range body.Fields() {
		if f.Kind == pb.Field_JSON && bytes.ContainsAny(f.Value, " \t\r\n") && oneLine(f.Value) != string(f.Value) {
			spelled[string(f.Name)] = f.Value
		}
	}
	return spelled
}

// Departures visits each move out of the filter's tables that had not ended at the cursor, and has begun before the call.
// It also visits each arrival from a table that the token may not read, with no region as its source. It returns the next cursor.
func (c *Client) Departures(ctx context.Context, f Filter, cursor string, visit func(from record.Table, id, to string)) (string, error) {
	for query, skip := f.Query(), 0; ; {
		var page Feed
		query["cursor"] = cursor
		if err := c.Do(ctx, Call{Path: []string{"feed"}, Query: query, prefer: []string{preferMoves, preferSkip + strconv.Itoa(skip)}}, &page); err != nil {
			return "", err
		}
		for _, change := range page.Changes {
			if change.MovedTo != "" {
				visit(record.Table{Region: change.Region, Type: change.Type}, change.ID, change.MovedTo)
			}
			if change.MovedFrom != "" {
				visit(record.Table{Type: change.Type}, change.ID, change.Region)
			}
		}
		cursor, skip = page.Cursor, page.ShardsRead
		if !page.More {
			return cursor, nil
		}
	}
}

// Follow reads a record as it is stored, in its table or wherever it has moved from there. There is none if it has been deleted,
// or has passed through a region that the token may not read. The regions are those that it has looked in, and the last has the record.
func (c *Client) Follow(ctx context.Context, t record.Table, id string) (regions []string, _ record.Record, _ error) {
	regions = []string{t.Region}
	for range maxTrail {
		found, err := c.Find(ctx, t.Type, map[string][]string{t.Region: {id}})
		if err != nil || len(found) == 0 || found[0].State == "deleted" {
			return regions, record.Record{}, err
		}
		if found[0].State == "moved" {
			t.Region, regions = found[0].MovedTo, append(regions, found[0].MovedTo)
			continue
		}
		var reply Record
		err = c.Do(ctx, Call{Path: []string{"tables", t.Region, t.Type, "records", id}, prefer: []string{preferSpelling}}, &reply)
		if err == nil {
			r, err := reply.stored()
			return regions, r, err
		}
		if wire.RefusalFor(err).Code != wire.CodeNotFound {
			return regions, record.Record{}, err
		}
	}
	return regions, record.Record{}, errStillMoving
}

func (r Record) stored() (record.Record, error) {
	fields, err := r.fields()
	for _, f := range fields {
		if value, differs := r.Spelled[f.Name]; differs {
			f.Value = value
		}
	}
	stored := record.Record{Key: record.MakeKey(r.Place, r.ID), Body: record.MakeBody(fields)}
	if err == nil && Hash(stored.Hash()) != r.Hash {
		err = fmt.Errorf("record %q does not have its hash", r.ID)
	}
	return stored, err
}
