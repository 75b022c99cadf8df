package importer

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/grouplog/grouplog/internal/format/record"
)

// maxLeadingRejects is how many bad rows, without one good one, show that the mapping or the file is the wrong one.
const maxLeadingRejects = 10_000

// collector takes rows in the file's order.
type collector struct {
	options *Options
	source  source
	batches *batches
	rejects *rejects
	regions spellings
	check   regionCheck
	tables  map[record.Table]*table // under each spelling that the file has
	seed    maphash.Seed
	seen    []bool // for each of the mapping's columns, whether some row has it
	counts  Report
}

// table is what the file has held so far for one region and type.
type table struct {
	record.Table
	// ids is keyed by a hash, at a fraction of the memory. A collision, under one in a million for 5 million ids in one
	// table, rejects a row by name, and does not recur in the next run.
	ids   map[uint64]firstUse
	bytes int64
	batch *batch // being filled

	begun, checked bool // it has had a row; its rows go through the regionCheck
}

type firstUse struct{ number, sum uint32 }

func newCollector(options *Options) *collector {
	rejects := &rejects{file: options.Rejects, tell: options.Rejected}
	return &collector{
		options: options,
		batches: newBatches(options.Sender, options.Progress, rejects),
		rejects: rejects,
		regions: spellings{sender: options.Sender},
		tables:  map[record.Table]*table{},
		seed:    maphash.MakeSeed(),
		seen:    make([]bool, len(options.columns())),
	}
}

func (c *collector) collect(ctx context.Context, chunk *chunk) error {
	for i, seen := range chunk.seen {
		c.seen[i] = c.seen[i] || seen
	}
	for i := range chunk.rows {
		r := &chunk.rows[i]
		if r.err == nil {
			t, err := c.tableOf(&chunk.puts[i])
			if err != nil {
				return err
			}
			if c.options.Sender != nil && !t.begun {
				t.begun = true
				t.checked, err = c.needsCheck(t)
			}
			if err != nil {
				return err
			}
			r.err = c.accept(r, t, &chunk.puts[i])
		}
		c.counts.Rows++
		if r.err != nil {
			if err := c.reject(r); err != nil {
				return err
			}
		}
	}
	c.options.Progress.Rows.Store(c.counts.Rows)
	// A misspelt member would quietly send every JSON row to the default region, so nothing leaves before each is seen.
	if err := c.checkColumns(); err != nil {
		if c.batches.underPressure() || c.check.unchecked.bytes > heldBytes {
			return err
		}
		return nil
	}
	return c.release(ctx, false)
}

func (c *collector) release(ctx context.Context, end bool) error {
	if err := c.checkRegions(ctx, end); err != nil {
		return err
	}
	return c.batches.release(ctx, c.firstWaiting(), end)
}

func (c *collector) tableOf(p *put) (_ *table, err error) {
	name := record.Table{Region: p.region, Type: p.typ}
	if t := c.tables[name]; t != nil {
		return t, nil
	}
	stored := name
	if p.respelt && name.Region != c.options.Region {
		stored, err = c.regions.choose(name)
		if err != nil {
			return nil, err
		}
	}
	if c.tables[stored] == nil {
		c.tables[stored] = &table{Table: stored, ids: map[uint64]firstUse{}}
	}
	c.tables[name] = c.tables[stored]
	return c.tables[name], nil
}

func (c *collector) idKey(p *put) uint64 {
	if p.respelt {
		return maphash.String(c.seed, norm.NFC.String(p.id)) // the two spellings may name one record
	}
	return maphash.String(c.seed, p.id)
}

// accept keeps the first row with each id. Were the last kept, a second import would write each of them again.
func (c *collector) accept(r *row, t *table, p *put) error {
	id := c.idKey(p)
	if first, again := t.ids[id]; again {
		if first.sum != uint32(p.sum) {
			return fmt.Errorf("%s %d has the id %q too, with other values; that one is kept", c.source.unit(), first.number, p.id)
		}
		c.counts.Repeated++
		return nil
	}
	t.ids[id] = firstUse{uint32(r.number), uint32(p.sum)}
	t.bytes += int64(len(p.encoded))
	c.counts.Records++
	if p.defaulted {
		c.counts.Defaulted++
	}
	if c.counts.Rows < c.options.Skip {
		c.counts.Skipped++
	} else if t.checked {
		c.check.unchecked.add(waiting{table: t, put: *p, from: c.rejects.origin(r), index: c.counts.Rows})
	} else if c.options.Sender != nil {
		c.batches.add(t, p, c.rejects.origin(r), c.counts.Rows)
	}
	return nil
}

func (c *collector) reject(r *row) error {
	if usage, ok := errors.AsType[usageError](r.err); ok {
		return usage.error
	}
	if err := c.rejects.add(r, r.err); err != nil {
		return err
	}
	if c.counts.Rows == maxLeadingRejects && c.counts.Records == 0 {
		return fmt.Errorf("the first %d rows are all bad, the last at %s %d: %w", maxLeadingRejects, c.source.unit(), r.number, r.err)
	}
	return nil
}

func (c *collector) checkColumns() error {
	if i := slices.Index(c.seen, false); i >= 0 && c.counts.Records > 0 {
		return fmt.Errorf("none of the %d rows read has a member %q; nothing was written", c.counts.Rows, c.options.columns()[i])
	}
	return nil
}

func (c *collector) finish(ctx context.Context) error {
	if err := c.checkColumns(); err != nil {
		return err
	}
	return c.release(ctx, true)
}
