// Package fulltext cuts records' fields, and what a user types into a search box, into words that compare equal
// whatever their case and accents.
package fulltext

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/unicode/norm"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Version changes whenever Words may. Stored words of another version must be made again.
const Version = "1 " + unicode.Version + " " + norm.Version

// plainLetters has the letters that Unicode does not take apart, as people type them without the key.
var plainLetters = strings.NewReplacer("ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ı", "i", "ς", "σ")

func fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return plainLetters.Replace(strings.Map(func(r rune) rune {
		if optional(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text)))
}

// optional reports whether people leave a character out as they type: an accent, a Hebrew or Arabic vowel mark, or a soft hyphen.
// The marks of the scripts from Devanagari on are part of the spelling.
func optional(r rune) bool { return r < '\u0900' && unicode.Is(unicode.Mn, r) || r == '\u00ad' }

// unspaced reports whether a letter's script puts no spaces between words.
func unspaced(r rune) bool {
	if '\u3000' <= r && r <= '\u30ff' { // with the signs that Unicode gives no script, such as that of a long vowel
		return true
	}
	return r >= '\u0e00' && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

// Words returns the runs of letters and digits, folded. In a script without spaces, each letter is a word.
func Words(text string) (words []string) {
	text = fold(text)
	start, alone := -1, false
	for at, r := range text {
		if start >= 0 && unicode.IsMark(r) {
			continue
		}
		inWord := unicode.IsLetter(r) || unicode.IsNumber(r)
		if start >= 0 && (!inWord || alone || unspaced(r)) {
			words, start = append(words, text[start:at]), -1
		}
		if start < 0 && inWord {
			start, alone = at, unspaced(r)
		}
	}
	if start >= 0 {
		words = append(words, text[start:])
	}
	return words
}

// Texts returns the Words of each string and number in a body's fields, also inside lists and objects.
func Texts(body record.Body) (texts [][]string) {
	add := func(value jsontext.Value) {
		switch value.Kind() {
		case '"':
			text, _ := jsontext.AppendUnquote(nil, bytes.TrimSpace(value)) // a stray surrogate is replaced, and the rest is kept
			texts = append(texts, Words(string(text)))
		case '0':
			texts = append(texts, Words(string(value)))
		}
	}
	for f := range body.Fields() {
		if f.Kind != pb.Field_JSON {
			continue
		}
		if kind := jsontext.Value(f.Value).Kind(); kind == '[' || kind == '{' {
			eachScalar(f.Value, add)
		} else {
			add(f.Value)
		}
	}
	return texts
}

// eachScalar visits the strings and numbers in a list or an object, but for the names of members.
func eachScalar(text []byte, visit func(jsontext.Value)) {
	d := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	for {
		if kind := d.PeekKind(); kind != '"' && kind != '0' {
			if _, err := d.ReadToken(); err != nil {
				return
			}
			continue
		}
		value, err := d.ReadValue()
		if err != nil {
			return
		}
		if within, read := d.StackIndex(d.StackDepth()); within != '{' || read%2 == 0 {
			visit(value)
		}
	}
}
