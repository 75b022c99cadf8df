package importer

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/grouplog/grouplog/internal/format/flat"
)

// Further files may be joined to a CSV file. Taking a header for data would put all the rows below it in the wrong fields, in silence.
// So a row that holds the name of any column is a header, unless it has a value like its neighbour's, which no header has.

// laterHeaders recognises the headers of such files.
type laterHeaders struct {
	first  []string
	folded []string        // likewise
	names  map[string]bool // those of folded that are words
	id     int             // a column that holds the id
}

func newLaterHeaders(first []string, id int) laterHeaders {
	h := laterHeaders{first: first, names: map[string]bool{}, id: id}
	for i, name := range first {
		name = flat.Fold(name)
		h.folded = append(h.folded, name)
		if name != "" && (i == id || !startsWithDigit(name)) {
			h.names[name] = true
		}
	}
	return h
}

// isHeader judges a row by the last row of data, or by the next if there is none.
func (s *csvSource) isHeader(cells []string) bool {
	if s.oneHeader || s.export {
		return !s.oneHeader && isExport(cells) // a record of an export may have any id, even "_id"
	}
	if !slices.ContainsFunc(cells, s.later.isName) {
		return false
	}
	if _, err := s.later.order(cells); err == nil {
		return true
	}
	neighbour := s.last
	if neighbour == nil {
		neighbour = s.reorder(s.peek(0).row).cells
	}
	return !s.later.isData(s.reorder(row{cells: cells}).cells, neighbour)
}

var errTitle = errors.New("it looks like a title above the next file's header: remove it, or import each file by itself")

// isTitle reports whether a row may be a title of the next file: it is no fuller than the first file's, and only such rows
// stand between it and a header. It may be a sparse row of data too, so it cannot be skipped in silence.
func (s *csvSource) isTitle(cells []string) bool {
	const usualTitles = 3
	sparse := func(cells []string) bool { return filled(cells) <= max(s.titles.cells, 1) }
	if s.oneHeader || s.export || len(s.names) == 1 || s.last == nil && s.titles.rows == 0 || !sparse(cells) {
		return false
	}
	for n := range max(s.titles.rows, usualTitles) {
		below := s.unmarked(s.peek(n).row)
		if s.isHeader(below) {
			return !s.later.isData(s.reorder(row{cells: cells}).cells, s.last)
		}
		if !sparse(below) {
			break
		}
	}
	return false
}

func (h laterHeaders) isName(cell string) bool { return h.names[flat.Fold(cell)] }

// isData reports whether a row has a value like its neighbour's in the same column. Both are in the order of the first header.
func (h laterHeaders) isData(cells, neighbour []string) bool {
	width := min(len(cells), len(neighbour), len(h.first))
	if h.id >= width {
		return false
	}
	id, otherID := cells[h.id], neighbour[h.id]
	if h.isName(id) { // such as the state ID, below the header id and the state IA
		if id == h.first[h.id] || shapeOf(id) != shapeOf(otherID) || slices.ContainsFunc(slices.Concat(cells[:h.id], cells[h.id+1:]), h.isName) {
			return false
		}
	}
	for i := range width {
		if h.alike(i, cells[i], neighbour[i]) {
			return true
		}
	}
	return false
}

var (
	numbers = regexp.MustCompile(`\S+@\S+|([0-9a-f]{8}(-?[0-9a-f]{4})+|\d)+`) // e-mail addresses and UUIDs count as such
	year    = regexp.MustCompile(`^(19|20)\d\d\b`)
)

// alike reports whether two cells of a column are the same but for their numbers. The column's own name shows nothing,
// with whatever number, and nor does a year, which tables name columns after.
func (h laterHeaders) alike(column int, cell, other string) bool {
	a, b := flat.Fold(cell), flat.Fold(other)
	pattern := numbers.ReplaceAllString(a, "0")
	if a == "" || year.MatchString(a) && (column != h.id || !year.MatchString(b)) ||
		pattern == numbers.ReplaceAllString(h.folded[column], "0") {
		return false
	}
	return pattern == numbers.ReplaceAllString(b, "0") || column == h.id && pattern != a && shapeOf(cell) == shapeOf(other)
}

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
