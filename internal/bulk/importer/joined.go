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
// So a row that holds a column's name is a header if it has many, or only words among rows with numbers, unless it has a value
// like its neighbour's, which no header has.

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

// isHeader judges a row by the last row of data and by the row below it, which is peek(next). That stands for both if there is no last.
func (s *csvSource) isHeader(cells []string, next int) bool {
	if s.oneHeader || s.export {
		return !s.oneHeader && isExport(cells) // a record of an export may have any id, even "_id"
	}
	if !slices.ContainsFunc(cells, s.later.isName) {
		return onlyWords(cells) && s.later.interrupts(s.reorder(row{cells: cells}).cells, s.last, s.peek(next).cells)
	}
	if _, err := s.later.order(cells); err == nil {
		return true
	}
	cells, below := s.reorder(row{cells: cells}).cells, s.reorder(s.peek(next).row).cells
	above := s.last
	if above == nil {
		above = below
	}
	return !s.later.isData(cells, above) && (s.checkWidth(cells, s.needed) != nil || s.later.standsOut(cells, above, below))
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
		if s.isHeader(below, n+1) {
			return !s.later.isData(s.reorder(row{cells: cells}).cells, s.last)
		}
		if !sparse(below) {
			break
		}
	}
	return false
}

// isName sees every cell of a file, twice and on one core.
func (h laterHeaders) isName(cell string) bool {
	var room [128]byte
	return h.names[string(flat.AppendFold(room[:0], cell))]
}

// onlyWords reports whether a row has different words in all of its cells.
func onlyWords(cells []string) bool {
	if slices.ContainsFunc(cells, func(cell string) bool { return startsWithDigit(cell) || !strings.ContainsFunc(cell, unicode.IsLetter) }) {
		return false
	}
	return len(slices.Compact(slices.Sorted(slices.Values(cells)))) == len(cells)
}

// interrupts reports whether such a row, with none of the first header's names, stands among rows with numbers. Data may have
// a word such as "unknown" in place of one, so it takes two, or an id that is a word among numbered ones.
func (h laterHeaders) interrupts(cells, above, below []string) bool {
	if len(cells) < 2 || !slices.ContainsFunc(below, code.MatchString) || above == nil || h.isData(cells, above) {
		return false
	}
	signs := 0
	for i := range min(len(cells), len(above)) {
		if hasWordFor(quantity, cells[i:i+1], above[i:]) {
			signs++
		}
		if i == h.id && hasWordFor(code, cells[i:i+1], above[i:]) {
			signs++
			if slices.ContainsFunc(below, func(next string) bool { return h.alike(i, next, above[i]) }) {
				signs++
			}
		}
	}
	return signs >= 2
}

// standsOut reports whether more than a stray name speaks for a header. All three rows are in the order of the first header.
func (h laterHeaders) standsOut(cells, above, below []string) bool {
	if h.id < len(cells) && flat.Fold(cells[h.id]) == h.folded[h.id] {
		return true
	}
	names, others := map[string]bool{}, 0
	for _, cell := range cells {
		if name := flat.Fold(cell); h.names[name] {
			names[name] = true
		} else if name != "" {
			others++
		}
	}
	namesID := names[h.folded[h.id]]
	if len(names) >= others && (len(names) > 1 || namesID) {
		return true
	}
	if below == nil && !namesID { // no row could go into the wrong fields
		return false
	}
	// Among words, an id such as bolt-m8 may come by chance, so it takes one on each side.
	codeAbove, codeBelow := hasWordFor(code, cells, above), hasWordFor(code, cells, below)
	return codeAbove && codeBelow || namesID && (codeAbove || codeBelow) || hasWordFor(quantity, cells, above) || hasWordFor(quantity, cells, below)
}

// hasWordFor reports whether a row has a word in a column where the other has a value of this kind.
func hasWordFor(kind *regexp.Regexp, cells, other []string) bool {
	for i := range min(len(cells), len(other)) {
		cell := flat.Fold(cells[i])
		if cell != "" && !code.MatchString(cell) && kind.MatchString(flat.Fold(other[i])) {
			return true
		}
	}
	return false
}

// isData reports whether a row has a value like its neighbour's in the same column. Both are in the order of the first header.
// The neighbour may be nil.
func (h laterHeaders) isData(cells, neighbour []string) bool {
	if neighbour == nil {
		neighbour = make([]string, len(h.first))
	}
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
		if h.alike(i, cells[i], neighbour[i]) || len(cells) == len(h.first) && h.isMeasure(i, cells[i], neighbour[i]) {
			return true
		}
	}
	return false
}

var (
	numbers = regexp.MustCompile(`\S+@\S+|([0-9a-f]{8}(-?[0-9a-f]{4})+|\d)+`) // e-mail addresses and UUIDs count as such
	year    = regexp.MustCompile(`^(19|20)\d\d\b`)

	quantity = regexp.MustCompile(`^[-+]?\d+([.,]\d+)*$`)
	code     = regexp.MustCompile(`^\S*[\d@]`)
)

// isMeasure reports whether a cell is a number, and no year, under a name that is a word. Beside a word, only an id counts.
func (h laterHeaders) isMeasure(column int, cell, other string) bool {
	a, b := flat.Fold(cell), flat.Fold(other)
	return quantity.MatchString(a) && !year.MatchString(a) && !startsWithDigit(h.folded[column]) && (column == h.id || b == "" || quantity.MatchString(b))
}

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
