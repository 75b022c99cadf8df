package audit

import (
	"bytes"
	"encoding/gob"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
)

// A run's evidence is millions of groups and receipts, each much like the one before. It is stored as columns of
// differences, which compress several times better than the structures would.

type column int

const (
	counts column = iota
	indexes
	linkUps
	regions
	types
	digests
	lows
	highs
	ids
	versions
	groupPositions
	edits
	receiptPositions
	receiptTimes
	columns
)

// packed is Evidence as it is stored.
type packed struct {
	Columns [columns][]int64
	Bounds  []record.Key
	Notes   []string
	Steps   [][]byte // of Commits
}

// codec moves values into a packed or out of it, so that one walk serves both.
type codec struct {
	packed
	reading bool
	short   bool // a read found its column used up
	last    [columns]int64
	bounds  map[record.Key]int
}

type integer interface {
	~int | ~int64 | ~uint32 | ~uint64
}

func whole[T any](c *codec, values *[]T, v *T) {
	switch {
	case !c.reading:
		*values = append(*values, *v)
	case len(*values) == 0:
		c.short = true
	default:
		*v, *values = (*values)[0], (*values)[1:]
	}
}

func plain[T integer](c *codec, in column, v *T) {
	n := int64(*v)
	whole(c, &c.Columns[in], &n)
	if c.reading {
		*v = T(n)
	}
}

func difference[T integer](c *codec, in column, v *T) {
	step := int64(*v) - c.last[in]
	plain(c, in, &step)
	c.last[in] += step
	if c.reading {
		*v = T(c.last[in])
	}
}

// millis rounds down after adding offset.
func (c *codec) millis(in column, v *time.Duration, offset time.Duration) {
	ms := (*v + offset).Milliseconds()
	difference(c, in, &ms)
	if c.reading {
		*v = time.Duration(ms) * time.Millisecond
	}
}

func list[T any](c *codec, items *[]T, each func(*T)) {
	n := len(*items)
	plain(c, counts, &n)
	if c.reading && n > 0 {
		*items = make([]T, n)
	}
	for i := range *items {
		each(&(*items)[i])
	}
}

func keyed[T any](c *codec, items *map[int]T, each func(*T)) {
	keys := slices.Sorted(maps.Keys(*items))
	if c.reading {
		*items = map[int]T{}
	}
	list(c, &keys, func(key *int) {
		difference(c, indexes, key)
		item := (*items)[*key]
		each(&item)
		if c.reading {
			(*items)[*key] = item
		}
	})
}

func (c *codec) bound(in column, key *record.Key) {
	n, known := c.bounds[*key]
	if !c.reading && !known {
		n = len(c.Bounds)
		c.bounds[*key], c.Bounds = n, append(c.Bounds, *key)
	}
	plain(c, in, &n)
	if c.reading {
		*key = c.Bounds[n]
	}
}

func (c *codec) copy(held *Copy) {
	difference(c, regions, &held.Region)
	plain(c, types, &held.Type)
	plain(c, digests, &held.Digest)
	list(c, &held.Groups, func(g *Group) {
		c.bound(lows, &g.Low)
		c.bound(highs, &g.High)
		difference(c, ids, &g.ID)
		difference(c, versions, &g.Version)
		difference(c, groupPositions, &g.Position)
	})
}

// receipt rounds the time up, and trace rounds the link-up down, so that no write seems due that was not.
func (c *codec) receipt(r *Receipt) {
	list(c, &r.Edits, func(edit *int) { difference(c, edits, edit) })
	list(c, &r.Deferred, func(edit *int) { difference(c, edits, edit) })
	plain(c, counts, &r.Conflicts)
	plain(c, counts, &r.Aborted)
	difference(c, receiptPositions, &r.Position)
	c.millis(receiptTimes, &r.At, time.Millisecond-1)
}

func (c *codec) trace(t **Trace) {
	if c.reading {
		*t = new(Trace)
	}
	trace := *t
	c.millis(linkUps, &trace.LinkUp, 0)
	list(c, &trace.Receipts, c.receipt)
	list(c, &trace.Copies, c.copy)
	list(c, &trace.Commits, func(commits *Commits) {
		c.copy(&commits.Copy)
		whole(c, &c.Steps, &commits.Steps)
	})
	list(c, &trace.Violations, func(text *string) { whole(c, &c.Notes, text) })
	plain(c, counts, &trace.Repairs)
	plain(c, counts, &trace.Snapshots)
	plain(c, counts, &trace.TablesRead)
	plain(c, counts, &trace.DictionaryBytes)
}

func (c *codec) evidence(e *Evidence) {
	keyed(c, &e.Tablets, c.trace)
	keyed(c, &e.Office, func(receipts *[]Receipt) { list(c, receipts, c.receipt) })
	list(c, &e.Before, c.copy)
	list(c, &e.After, c.copy)
}

// GobEncode implements gob.GobEncoder. Times are kept to the millisecond.
func (e *Evidence) GobEncode() ([]byte, error) {
	c := codec{bounds: map[record.Key]int{}}
	c.evidence(e)
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(c.packed)
	return encoded.Bytes(), err
}

// GobDecode implements gob.GobDecoder.
func (e *Evidence) GobDecode(encoded []byte) error {
	c := codec{reading: true}
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&c.packed); err != nil {
		return err
	}
	c.evidence(e)
	if c.short {
		return errors.New("the evidence ends early")
	}
	return nil
}
