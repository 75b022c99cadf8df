package workbook

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"

	"github.com/grouplog/grouplog/internal/format/flat"
)

const (
	// The library holds a workbook in memory as it is stored, and unpacks its sheets into the temporary folder.
	maxStored, maxUnpacked = 128 << 20, 4 << 30
	// titleRows is how many rows may stand above the header.
	titleRows = 50
)

// ErrNoExport is the error of any other workbook, whose numbers and dates could not be read without interpreting them.
var ErrNoExport = errors.New("this is a workbook or a zip archive, and not an export: save the sheet as CSV, or unpack it")

// Reader reads a workbook's export as CSV, with a line for each of the sheet's rows. A cell that is not text is read as it is shown.
type Reader struct {
	book    *excelize.File
	rows    *excelize.Rows
	width   int
	csv     *csv.Writer
	pending bytes.Buffer
}

// Open returns a Reader, which the caller must Close.
func Open(file io.Reader) (*Reader, error) {
	stored := &io.LimitedReader{R: file, N: maxStored + 1}
	book, err := excelize.OpenReader(stored, excelize.Options{UnzipSizeLimit: maxUnpacked})
	if err != nil && stored.N == 0 {
		return nil, fmt.Errorf("a workbook may be up to %d MiB: save the sheet as CSV", maxStored>>20)
	} else if err != nil {
		return nil, fmt.Errorf("%w (%w)", ErrNoExport, err)
	}
	r := &Reader{book: book}
	r.csv = csv.NewWriter(&r.pending)
	if err := r.findSheet(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

func (r *Reader) findSheet() (err error) {
	var exports []string
	for _, name := range r.book.GetSheetList() {
		if width := r.headerWidth(name); width > 0 {
			exports, r.width = append(exports, name), width
		}
	}
	switch len(exports) {
	case 0:
		return ErrNoExport
	case 1:
		r.rows, err = r.book.Rows(exports[0])
		return err
	}
	return fmt.Errorf("the sheets %q are all exports: give each a file of its own", exports)
}

// headerWidth returns 0 if the sheet is no export.
func (r *Reader) headerWidth(sheet string) int {
	rows, err := r.book.Rows(sheet)
	if err != nil {
		return 0 // as for a chart
	}
	defer func() { _ = rows.Close() }() // it was only read
	for n := 0; n < titleRows && rows.Next(); n++ {
		if cells, _ := rows.Columns(); slices.Contains(cells, flat.Region) && slices.Contains(cells, flat.ID) {
			return len(cells)
		}
	}
	return 0
}

func (r *Reader) Read(p []byte) (int, error) {
	if r.pending.Len() == 0 && r.rows.Next() {
		cells, err := r.rows.Columns()
		if err != nil {
			return 0, err
		}
		for i, cell := range cells {
			cells[i] = unescape(cell)
			if strings.HasPrefix(cells[i], "'") || strings.ContainsAny(cells[i], "\r\n") {
				cells[i] = quote(cells[i])
			}
		}
		// A sheet leaves out a row's last cells if they are empty.
		if err := r.csv.WriteAll([][]string{append(cells, make([]string, max(r.width-len(cells), 0))...)}); err != nil {
			return 0, err
		}
	}
	if err := r.rows.Error(); err != nil {
		return 0, err
	}
	return r.pending.Read(p)
}

// Close deletes what was unpacked.
func (r *Reader) Close() (err error) {
	if r.rows != nil {
		err = r.rows.Close()
	}
	return errors.Join(err, r.book.Close())
}
