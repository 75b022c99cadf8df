package importer

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/grouplog/grouplog/internal/format/flat"
)

// titleLines is how many lines may stand above the header.
const titleLines = 50

// header is the row that names a CSV file's columns.
type header struct {
	dialect
	row
	offset int // of its first byte
}

// findHeader takes the first row that, with some separator, has the columns that the mapping names.
func findHeader(head []byte, m *Mapping) (header, error) {
	var widest header
	for number, offset := 1, 0; number <= titleLines && offset < len(head); number++ {
		line, rest := head[offset:], head[offset:]
		if end := bytes.IndexAny(line, "\r\n"); end >= 0 {
			line = line[:end]
		}
		var best header
		for _, separator := range []byte(",;\t|") {
			spaced := separator != '\t' && !m.Verbatim && bytes.Contains(line, []byte{separator, ' '})
			h := header{dialect: dialect{separator: separator, spaced: spaced, returns: true}, offset: offset}
			h.row, _ = newRowScanner(bytes.NewReader(rest), h.dialect).next() // there is a row, and it is in memory
			h.number, h.returns = number, h.lineEnd(rest[len(h.raw):]) == 1 && rest[len(h.raw)] == '\r'
			if h.err == errTooWide {
				return h, fmt.Errorf("line %d: %w", number, h.err)
			}
			if blank(h.cells) {
				continue
			}
			if len(h.cells) > len(widest.cells) {
				widest = h
			}
			if len(h.cells) > len(best.cells) && m.missingFrom(h.cells) == "" {
				best = h
			}
		}
		if best.cells != nil {
			return best, best.checkTitles(head[:offset])
		}
		offset += len(line) + dialect{returns: true}.lineEnd(rest[len(line):])
	}
	switch {
	case widest.cells == nil:
		return widest, fmt.Errorf("none of the first %d lines names the columns", titleLines)
	case !utf8.Valid(widest.raw):
		return widest, fmt.Errorf("line %d: %w", widest.number, errNotText)
	}
	return widest, fmt.Errorf("%s; line %d has the columns %.80q", m.missingFrom(widest.cells), widest.number, widest.cells[:min(len(widest.cells), 60)])
}

// checkTitles refuses to skip what looks like data: a row that is as full as the header and has a number, or two such rows.
// One without a number may be a heading over groups of columns.
func (h header) checkTitles(above []byte) error {
	filled := func(cells []string) []string {
		return slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return strings.TrimSpace(cell) == "" })
	}
	width, full := len(filled(h.cells)), 0
	rows := newRowScanner(bytes.NewReader(above), h.dialect)
	for r, err := rows.next(); err == nil && width > 1; r, err = rows.next() {
		cells := filled(r.cells)
		if len(cells) < width {
			continue
		}
		full++
		if full > 1 || slices.ContainsFunc(cells, startsWithDigit) {
			return fmt.Errorf("line %d names the columns, and %.80q above it looks like data: remove what stands there, or give it the same header", h.number, r.raw)
		}
	}
	return nil
}

func isExport(header []string) bool {
	return !slices.ContainsFunc(flat.Identity, func(name string) bool { return !slices.Contains(header, name) })
}

// laterHeaders recognises the headers of further files that were joined to the first.
type laterHeaders struct {
	first []string
	names map[string]bool // the first header's, folded
	id    int             // a column that holds the id
}

func newLaterHeaders(first []string, id int) laterHeaders {
	h := laterHeaders{first: first, names: map[string]bool{}, id: id}
	for _, name := range first {
		h.names[flat.Fold(name)] = true
	}
	return h
}

// matches reports whether a row is a header: it has the id's name in the id's column, or no numbers and the first header's names
// in half of its cells.
func (h laterHeaders) matches(cells []string) bool {
	idName := flat.Fold(h.first[h.id])
	if idName != "" && h.id < len(cells) && flat.Fold(cells[h.id]) == idName {
		return true
	}
	known, other, namesID := 0, 0, false
	for _, cell := range cells {
		switch name := flat.Fold(cell); {
		case name == "":
		case h.names[name]:
			known, namesID = known+1, namesID || name == idName
		case startsWithDigit(name) || other > len(h.first):
			return false
		default:
			other++
		}
	}
	return known >= other && (known >= 2 || namesID)
}

// isData reports whether a row that matches, and has other columns than the header above it, is one of that header's rows after all.
// Taking a header for data would put all the rows below it in the wrong fields, so that takes evidence from a neighbouring row.
// Both rows are in the order of the first header.
func (h laterHeaders) isData(cells, neighbour []string) bool {
	id, otherID := cells[h.id], neighbour[h.id]
	var names, ticks, unticked, repeats, numbers int
	for i, column := range h.first {
		cell, other, name := flat.Fold(cells[i]), flat.Fold(neighbour[i]), flat.Fold(column)
		switch {
		case i == h.id && cell == name:
		case cell == "":
			unticked += min(len(name), 1)
		case cell == name:
			names++
			if other == "" || other == name {
				ticks++
			}
		case h.names[cell]:
			return false
		case i == h.id:
		case cell == other:
			repeats++
		case startsWithDigit(cell) && startsWithDigit(other):
			numbers++
		}
	}
	sameShape := shapeOf(id) == shapeOf(otherID)
	if flat.Fold(id) == flat.Fold(h.first[h.id]) { // such as the state ID, below the header id and the state IA
		return id != h.first[h.id] && sameShape && names == 0 && repeats+numbers > 0
	}
	// Forms save a ticked box as its column's name.
	numbered := strings.ContainsFunc(id, unicode.IsDigit)
	return numbered && digits.ReplaceAllString(id, "0") == digits.ReplaceAllString(otherID, "0") ||
		ticks == names && (unticked+repeats > 0 || numbered && sameShape)
}

var digits = regexp.MustCompile(`\d+`)

func startsWithDigit(text string) bool { return text != "" && text[0] >= '0' && text[0] <= '9' }

// shapeOf keeps only the case of a text's letters, and where it has digits and signs.
func shapeOf(text string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case unicode.IsDigit(r):
			return '0'
		case unicode.IsUpper(r):
			return 'A'
		case unicode.IsLetter(r):
			return 'a'
		}
		return r
	}, text)
}

var errOtherHeader = errors.New("it looks like the header of another file, with other columns: import each file by itself, or give --one-header if this row is data")

// order returns, for each column of the first header, its place in this one. It returns nil if they are the same.
func (h laterHeaders) order(cells []string) ([]int, error) {
	if slices.Equal(cells, h.first) {
		return nil, nil
	}
	if len(cells) != len(h.first) {
		return nil, errOtherHeader
	}
	order, left := make([]int, len(cells)), slices.Clone(cells)
	for i, name := range h.first {
		found, err := flat.FindName(left, name)
		order[i] = slices.Index(left, found)
		if err != nil || order[i] < 0 {
			return nil, errOtherHeader
		}
		left[order[i]] = "\x00" // taken
	}
	return order, nil
}
