package flat

import (
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/unicode/norm"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A spreadsheet reads a CSV cell as a number, a date, a time or a truth value if it can, and saves it in a notation of its own.
// There is no end to those, so none is decoded here. A change of such a cell is a person's only if it keeps the notation and alters the value.

var (
	// numeral matches what a spreadsheet may read as a number, a date or a time.
	numeral = regexp.MustCompile(`(?i)^[ '(+\p{Sc}\x{2212}-]*(` +
		`[.,]?\d[\d.,:/'’ \x{a0}\x{202f}-]*(e[+-]?\d+|[ap]\.?\pZ?m\.?|[%)\p{Sc}]|t\d\d:[\d:.,+-]+z?)?` + // 007, 1.2E+11, 3-12, 10:30 AM, 2027-03-12T10:30Z
		`|\d{1,2}[./ -]+\pL{3,9}\.?([./ -]+\d+)?` + // 12-Mar
		`|(jan|feb|m[aä]r|apr|ma[iy]|jun|jul|aug|sep|o[ck]t|nov|de[cz])\pL{0,6}[./ -]*\d[\d,/ -]*) *$`) // Dec-03

	digitRuns   = regexp.MustCompile(`\d+`)
	failure     = regexp.MustCompile(`^(#{3,}|#[\pL/0]{3,}[!?]|#N/A)$`) // what stands for a value that cannot be shown
	oneWord     = regexp.MustCompile(`^\pL{4,10}$`)
	words       = regexp.MustCompile(`\pL+`)
	numbers     = regexp.MustCompile(`\d+([.,]\d{3,})*([.,]\d+)?([eE][+-]?\d+)?`)
	digit       = regexp.MustCompile(`\d`)
	dayAndMonth = regexp.MustCompile(`^\d\d?\.\d+$`)
	countOfDays = regexp.MustCompile(`^\d{5,7}([.,]\d+)?$`)
	century     = regexp.MustCompile(`\b(?:19|20)(\d\d)\b`)

	// GDAL reads these as truth values too.
	yesWord = regexp.MustCompile(`(?i)^(t|y|yes|on)$`)
	noWord  = regexp.MustCompile(`(?i)^(f|n|no|off)$`)
)

// longestTyped is in bytes, and saves matching each note.
const longestTyped = 64

func isNumeral(text string) bool {
	const digits = "0123456789"
	return strings.ContainsAny(text, digits) && (strings.Trim(text, digits) == "" || numeral.MatchString(text)) // most ids need no more
}

// Typed reports whether a text may be a number, a date, a time or a truth value as a spreadsheet writes it, in any language.
func Typed(text string) bool {
	if len(text) > longestTyped {
		return false
	}
	// Beyond numerals, it has several numbers, and no more words than "Freitag, 12. März 2027 um 10:30 Uhr".
	return text == "TRUE" || text == "FALSE" || isNumeral(text) || len(digitRuns.FindAllString(text, 2)) == 2 && len(words.FindAllString(text, 5)) < 5
}

// Resaved reports whether a spreadsheet could have made one text of the other, by opening and saving the file.
func Resaved(exported, now string) bool {
	switch {
	case exported == now || exported == "" || now == "":
		return false
	case isGarbled(exported, now) || failure.MatchString(now) || normal(exported) == normal(now):
		return true
	case len(exported) > longestTyped:
		return false
	case isTruth(exported): // as TRUE, WAHR or 1
		return strings.EqualFold(exported, now) || now == strings.ToUpper(now) && (!isTruth(now) || exported != strings.ToUpper(exported))
	case yesWord.MatchString(exported):
		return now == "1" || strings.EqualFold(now, "true")
	case noWord.MatchString(exported):
		return now == "0" || strings.EqualFold(now, "false")
	case oneWord.MatchString(exported): // which may be "true" in the spreadsheet's language
		return now == strings.ToUpper(exported)
	}
	exported, now = normal(exported), normal(now)
	if !Typed(exported) || !Typed(now) || !isNumeral(exported) && !isNumeral(now) {
		return false
	}
	return notation(exported) != notation(now) || mayBeSameValue(exported, now)
}

// CellText returns the text of a JSON string, or a JSON number or truth value as it is written. It returns "" for other values.
func CellText(f record.Field) string {
	if f.Kind != pb.Field_JSON || len(f.Value) == 0 || f.Value[0] == '[' || f.Value[0] == '{' {
		return ""
	}
	text, err := jsontext.AppendUnquote(nil, f.Value)
	if err != nil {
		return string(f.Value)
	}
	return string(text)
}

// normal leaves out zero bytes, outer spaces, and how accents and wide characters are encoded.
func normal(text string) string {
	return norm.NFKC.String(strings.TrimSpace(strings.ReplaceAll(text, "\x00", "")))
}

func isTruth(text string) bool {
	return strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
}

// notation is a text with one mark for each number, and one for each word.
func notation(text string) string {
	return words.ReplaceAllString(numbers.ReplaceAllString(strings.TrimLeft(text, "+-"), "0"), "a")
}

// mayBeSameValue compares two texts in one notation.
func mayBeSameValue(exported, now string) bool {
	sameWord := func(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) }
	wordsOf := func(text string) []string {
		return words.FindAllString(strings.ToLower(numbers.ReplaceAllString(text, "0")), -1)
	}
	otherSign := (exported[0] == '-') != (now[0] == '-') && strings.ContainsAny(now, "123456789")
	if otherSign || !slices.EqualFunc(wordsOf(exported), wordsOf(now), sameWord) {
		return false
	}
	if slices.EqualFunc(numbers.FindAllString(exported, -1), numbers.FindAllString(now, -1), mayBeSameNumber) {
		return true
	}
	if notation(now) == "0" { // 12.5 may have been taken for 12 May
		return dayAndMonth.MatchString(exported) && countOfDays.MatchString(now)
	}
	// A date's parts may change places. If each keeps its width, a person has swapped the day and the month.
	widths := func(text string) string { return digit.ReplaceAllString(text, "0") }
	return slices.Equal(sortedParts(exported), sortedParts(now)) && widths(exported) != widths(now)
}

func sortedParts(text string) []string {
	parts := digitRuns.FindAllString(century.ReplaceAllString(text, "$1"), -1)
	for i := range parts {
		parts[i] = strings.TrimLeft(parts[i], "0")
	}
	slices.Sort(parts)
	return parts
}
