package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/flat"
)

const maxNotes = 10

// Report says what a file held, and what became of it.
type Report struct {
	Rows      int64 `json:"rows"`
	Rejected  int64 `json:"rejected"`
	Repeated  int64 `json:"repeated"` // rows that are the same as an earlier one
	Records   int64 `json:"records"`  // the other rows
	Changed   int64 `json:"changed"`
	Moved     int64 `json:"moved"` // records that were taken to their rows' regions
	Unchanged int64 `json:"unchanged"`
	Kept      int64 `json:"kept"`      // records that differ from their rows, and were left as they are
	Conflicts int64 `json:"conflicts"` // records, changed or kept, of which some new value of the file lost to another writer's
	Skipped   int64 `json:"skipped"`   // records that an earlier run had saved
	Defaulted int64 `json:"defaulted"` // records that had no region
	DryRun    bool  `json:"dry_run"`

	Regions []Region `json:"regions"` // largest first
	Skew    float64  `json:"skew"`    // the largest region's records over the mean
	Notes   []string `json:"notes,omitempty"`
}

// Region is one region's share of a file.
type Region struct {
	Name    string `json:"name"`
	Records int64  `json:"records"`
	Bytes   int64  `json:"bytes"` // uncompressed
}

func (c *collector) report() *Report {
	r := c.counts
	r.DryRun, r.Changed = c.options.Sender == nil, c.batches.changed.Load()
	r.Kept, r.Conflicts, r.Rejected = c.batches.kept.Load(), c.batches.conflicts.Load(), c.rejects.count()
	r.Moved = c.batches.moved.Load()
	r.Records -= c.batches.refused.Load()
	r.Unchanged = max(c.options.Progress.Sent.Load()-r.Changed-r.Kept, 0)
	r.Regions = []Region{}
	index := map[string]int{}
	for name, t := range c.tables {
		if name != t.Table {
			r.Notes = append(r.Notes, fmt.Sprintf("rows of the region %+q go to %+q, which differs only in how its accents are encoded", name.Region, t.Region))
			continue
		}
		if _, known := index[t.Region]; !known {
			index[t.Region], r.Regions = len(r.Regions), append(r.Regions, Region{Name: t.Region})
		}
		r.Regions[index[t.Region]].Records += int64(len(t.ids))
		r.Regions[index[t.Region]].Bytes += t.bytes
	}
	slices.SortFunc(r.Regions, func(a, b Region) int { return cmp.Or(cmp.Compare(b.Records, a.Records), cmp.Compare(a.Name, b.Name)) })
	if r.Records > 0 {
		r.Skew = float64(r.Regions[0].Records) * float64(len(r.Regions)) / float64(r.Records)
	}
	slices.Sort(r.Notes)
	r.Notes = slices.Compact(r.Notes)
	r.Notes = r.Notes[:min(len(r.Notes), maxNotes)]
	if columns := slices.DeleteFunc(slices.Sorted(maps.Keys(c.options.rewritten)), c.options.meant); len(columns) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("the columns %q have changed throughout; an export as .xlsx keeps a spreadsheet from rewriting them", columns))
	}
	alike := map[string]string{}
	for _, region := range r.Regions {
		spelling := strings.TrimLeft(strings.Join(strings.Fields(flat.Fold(region.Name)), " "), "0")
		if other, found := alike[spelling]; !found {
			alike[spelling] = region.Name
		} else if len(r.Notes) < maxNotes {
			r.Notes = append(r.Notes, fmt.Sprintf("%q and %q look alike, and are separate regions", other, region.Name))
		}
	}
	return &r
}

// Shortfall says which of the file's new values were not stored, if any.
func (r *Report) Shortfall() error {
	var rejected, conflicts error
	if r.Rejected > 0 {
		rejected = fmt.Errorf("%d of %d rows were rejected", r.Rejected, r.Rows)
	}
	if r.Conflicts > 0 {
		conflicts = fmt.Errorf("%d of %d rows differ from values that may be another writer's, which were kept: "+
			"see `grouplog office conflicts`, or import with --overwrite", r.Conflicts, r.Rows)
	}
	return errors.Join(rejected, conflicts)
}

// Print writes the report for a person.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	count := func(n int64, what string) {
		if n > 0 {
			fmt.Fprintf(&text, ", %d %s", n, what)
		}
	}
	fmt.Fprintf(&text, "%d rows: ", r.Rows)
	if r.DryRun {
		fmt.Fprintf(&text, "%d to import", r.Records)
	} else {
		fmt.Fprintf(&text, "%d written, %d unchanged", r.Changed, r.Unchanged)
	}
	count(r.Moved, "moved from other regions")
	count(r.Kept, "kept as others have edited them")
	count(r.Conflicts, "with conflicts")
	count(r.Skipped, "saved by an earlier run")
	count(r.Repeated, "repeated")
	fmt.Fprintf(&text, ", %d rejected\n", r.Rejected)
	if r.Records > 0 {
		fmt.Fprintf(&text, "regions: %d, skew %.1f (the largest over the mean)", len(r.Regions), r.Skew)
		count(r.Defaulted, "took the default")
		text.WriteString("\n")
	}
	if r.DryRun {
		for _, region := range r.Regions[:min(len(r.Regions), 10)] {
			fmt.Fprintf(&text, "%10d %5.1f%%  %q\n", region.Records, 100*float64(region.Records)/float64(r.Records), region.Name)
		}
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "note: %s\n", note)
	}
	_, err := io.WriteString(w, text.String())
	return err
}
