package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/flat"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A spreadsheet takes cells for numbers or dates, and saves them in its own notation.
// In an id, region or place that would double or move a record, and in an export's field it would pass for an edit.

// formatted matches a long number as a spreadsheet shows it: 1.01E+11, or 101,001,240,735.
var formatted = regexp.MustCompile(`^-?(\d([.,]\d+)?[eE]\+\d+|\d{1,3}([,\x{a0}\x{202f}]\d{3}){2,}([.,]0+)?)$`)

func checkFormatted(column, text string) error {
	if strings.ContainsAny(text, "+,\u00a0\u202f") && formatted.MatchString(text) {
		return fmt.Errorf("%q holds %s, which a spreadsheet seems to have reformatted: save that column as text, or use --verbatim", column, text)
	}
	return nil
}

// meant reports whether the user has said that the changes in an export's column are a person's.
func (m *Mapping) meant(name string) bool { return m.Verbatim || slices.Contains(m.Edited, name) }

// checkResavedNames compares the cells of flat.Identity with what was exported.
func (m *Mapping) checkResavedNames(identity [4]string, stamp flat.Stamp, v *values) error {
	replaced := [4]bool{m.Region != "", m.Type != ""}
	for i, now := range identity {
		column, exported := flat.Identity[i], stamp.Names[i]
		if m.meant(column) || replaced[i] || now == exported {
			continue
		}
		if flat.Resaved(exported, now) {
			return fmt.Errorf("its %s %q was exported as %q, and a spreadsheet may have rewritten it: export as .xlsx, or give --edited %[1]s if the change is meant",
				column, now, exported)
		}
		if err := checkFormatted(column, now); err != nil && v.columns != nil {
			return err
		}
	}
	return nil
}

func asField(f *pb.Field) record.Field {
	return record.Field{Name: []byte(f.Name), Kind: f.Kind, Value: f.Value}
}

// checkResavedFields rejects a row for a change in a column that has changed throughout. The servers judge the other changes, by the exported values.
// They lack those for a copy in another table, so there any column counts.
func (m *Mapping) checkResavedFields(fields []*pb.Field, baseline flat.Baseline, copied bool) error {
	if !copied && len(m.rewritten) == 0 {
		return nil
	}
	exported := baseline.Index()
	for _, f := range fields {
		if !copied && !m.rewritten[f.Name] || m.meant(f.Name) {
			continue
		}
		if now := asField(f); exported.Named(now.Name) && !exported.Had(now) && flat.Typed(flat.CellText(now)) {
			return fmt.Errorf("%q holds %s, and a spreadsheet may have rewritten that column: delete it from the file, or give --edited %[1]q if its changes are meant", f.Name, f.Value)
		}
	}
	return nil
}

// changes counts, by field, the exported cells of a file's first rows that hold numbers, dates or times, and those of them that have changed.
type changes map[string]struct{ cells, changed int }

func (c changes) count(v *values) {
	identity, stamp, err := v.openExport()
	if err != nil {
		return
	}
	exported := stamp.BaselineFor(identity[1], identity[2]).Index()
	for _, f := range v.fields {
		now := asField(f)
		if !exported.Named(now.Name) || !flat.Typed(flat.CellText(now)) {
			continue
		}
		counts := c[f.Name]
		counts.cells++
		if !exported.Had(now) {
			counts.changed++
		}
		c[f.Name] = counts
	}
}

// throughout returns the columns in which four of five cells have changed, and at least five. A format, such as two decimals, leaves a few as they were.
func (c changes) throughout() map[string]bool {
	columns := map[string]bool{}
	for name, counts := range c {
		if counts.changed >= 5 && 5*counts.changed >= 4*counts.cells {
			columns[name] = true
		}
	}
	return columns
}
