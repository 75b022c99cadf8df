package exporter

import (
	"bytes"
	"encoding/csv"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/grouplog/grouplog/internal/format/flat"
)

// column is a field in one of its forms.
type column struct {
	name string
	form flat.Form
}

func writeCSV(out io.Writer, walk Walk) (records int64, _ error) {
	names, err := findColumns(walk)
	if err != nil {
		return 0, err
	}
	header, index := slices.Concat(leadingColumns, slices.Sorted(maps.Values(names))), map[column]int{}
	for c, name := range names {
		at, _ := slices.BinarySearch(header[len(leadingColumns):], name)
		index[c] = len(leadingColumns) + at
	}
	if err := csv.NewWriter(out).WriteAll([][]string{header}); err != nil {
		return 0, err
	}
	return writeBatches(out, walk, func(text *bytes.Buffer, rows []row) {
		lines, cells := csv.NewWriter(text), make([]string, len(header))
		for _, r := range rows {
			clear(cells)
			for i, cell := range leadingCells(r.Table, r.Record) {
				cells[i] = flat.Guard(cell)
			}
			for f := range r.Body.Fields() {
				form := flat.FormOf(f)
				cells[index[column{string(f.Name), form}]] = form.Text(f)
			}
			_ = lines.Write(cells) // a buffer takes all
		}
		lines.Flush()
	})
}

// findColumns returns the header's cell for each column that some record needs.
func findColumns(walk Walk) (map[column]string, error) {
	var mu sync.Mutex // guards all
	all := map[column]string{}
	_, err := writeBatches(io.Discard, walk, func(_ *bytes.Buffer, rows []row) {
		found := map[column]string{}
		for _, r := range rows {
			for f := range r.Body.Fields() {
				form := flat.FormOf(f)
				if _, known := found[column{string(f.Name), form}]; !known {
					found[column{string(f.Name), form}] = form.Column(string(f.Name))
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(all, found)
	})
	return all, err
}
