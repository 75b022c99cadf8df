package flat

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Fold returns a column's name without the differences that a person does not mean: case, outer spaces and how accents are encoded.
func Fold(name string) string { return strings.ToLower(norm.NFC.String(strings.TrimSpace(name))) }

// AppendFold appends Fold(name). For ASCII it allocates nothing.
func AppendFold(dst []byte, name string) []byte {
	start := len(dst)
	dst = append(dst, strings.TrimSpace(name)...)
	for i, c := range dst[start:] {
		if c >= utf8.RuneSelf {
			return append(dst[:start], Fold(name)...)
		}
		if c-'A' <= 'Z'-'A' {
			dst[start+i] += 'a' - 'A'
		}
	}
	return dst
}

// FindName returns the name among a file's columns, or a table's fields, that a flag means: its very text, or else the only one that
// folds to the same. If there is none, it returns the flag's text.
func FindName(names []string, flag string) (string, error) {
	if slices.Contains(names, flag) {
		return flag, nil
	}
	var alike []string
	for _, name := range names {
		if Fold(name) == Fold(flag) && !slices.Contains(alike, name) {
			alike = append(alike, name)
		}
	}
	if len(alike) > 1 {
		slices.Sort(alike)
		return "", fmt.Errorf("%q could mean %q or %q: write it exactly", flag, alike[0], alike[1])
	}
	return append(alike, flag)[0], nil
}
