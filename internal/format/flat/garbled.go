package flat

import (
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
)

// isGarbled reports whether a text has been saved with question marks for the characters that an encoding lacks,
// or opened in an encoding of single bytes, as Excel opens a CSV file by default.
func isGarbled(exported, now string) bool {
	was, is := []rune(exported), []rune(now)
	if slices.EqualFunc(was, is, func(a, b rune) bool { return a == b || a >= utf8.RuneSelf && b == '?' }) {
		return true
	}
	return len(was) < len(is) && len(is) == len(exported) && slices.ContainsFunc(charmap.All, func(e encoding.Encoding) bool {
		table, single := e.(*charmap.Charmap)
		return single && slices.EqualFunc([]byte(exported), is, func(b byte, r rune) bool {
			return table.DecodeByte(b) == r || table.DecodeByte(b) == utf8.RuneError // programs differ on a byte that has no character
		})
	})
}
