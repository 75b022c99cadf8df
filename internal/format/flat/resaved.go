package flat

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// longestNumeral is in bytes, and saves matching each note.
const longestNumeral = 64

// Resaved reports whether a field is the exported number, date or time as a spreadsheet would save it.
// It asks more than Reformatted does, since people often mend a field's sign or decimal point.
func Resaved(exported, now record.Field) bool {
	a, b := numeralIn(exported), numeralIn(now)
	if a == "" || b == "" || !Reformatted(a, b) {
		return false
	}
	x, errA := parseNumber(a)
	y, errB := parseNumber(b)
	if errA != nil || errB != nil {
		return isSameMoment(a, b)
	}
	return isRounded(a, b) || x == y || strings.Contains(b, "E+") && math.Abs(x-y) <= 0.005*math.Abs(x) // three digits, at the least
}

// numeralIn returns the text of a JSON number or string, if it is a numeral.
func numeralIn(f record.Field) string {
	if f.Kind != pb.Field_JSON || len(f.Value) > longestNumeral {
		return ""
	}
	text, err := jsontext.AppendUnquote(nil, f.Value)
	if err != nil {
		text = f.Value
	}
	if !isNumeral(string(text)) {
		return ""
	}
	return string(text)
}

var (
	// months holds each month's English name, and those of other languages that begin like it.
	months = [][]string{
		{"january", "januari", "janvier", "janeiro"}, {"february", "februari", "febrero", "febbraio"}, {"march", "mars", "marts", "marzo", "março"},
		{"april", "aprile"}, {"may", "mayo"}, {"june", "junio", "junho"}, {"july", "julio", "julho"}, {"august", "augustus", "augusti"},
		{"september", "septembre", "septiembre"}, {"october", "octobre", "octubre"}, {"november", "novembre", "noviembre", "novembro"}, {"december"},
	}
	words = regexp.MustCompile(`\pL+`)
	// moment matches a date with its year, a time, or a day with its month's name: what a spreadsheet writes.
	moment    = regexp.MustCompile(`^\d{1,4}[-./]\d\d?[-./]\d{2,4}\b|^\d\d?:\d\d|\pL`)
	wholeYear = regexp.MustCompile(`\b20\d\d\b`)
)

// isSameMoment allows for the year that a spreadsheet adds, and the seconds that it drops.
func isSameMoment(exported, now string) bool {
	parts := partsOf(now)
	if !moment.MatchString(now) || parts == nil {
		return false
	}
	a, b := monthIn(exported), monthIn(now)
	if a != 0 && b != 0 && a != b {
		return false // the day and the month may change places only as numbers
	}
	if strings.Count(exported, ":") == 2 && slices.Equal(partsOf(exported[:strings.LastIndex(exported, ":")]), parts) {
		return true
	}
	was := partsOf(exported)
	return slices.Equal(was, parts) || len(was) == 2 && slices.Equal(was, partsOf(wholeYear.ReplaceAllString(now, "")))
}

// monthIn returns the number of the month that a text's first word names, whole or shortened, or else 0.
func monthIn(text string) int {
	word := strings.ToLower(words.FindString(text))
	return 1 + slices.IndexFunc(months, func(names []string) bool {
		return len(word) >= 3 && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, word) })
	})
}

// partsOf returns the numbers of a date or a time, sorted and without zeros or centuries. It returns nil if there is a word of another kind.
func partsOf(text string) (parts []int) {
	for _, word := range words.FindAllString(strings.ToLower(text), -1) {
		month := monthIn(word)
		if month == 0 && word != "am" {
			return nil
		}
		parts = append(parts, month)
	}
	for _, digits := range digitRuns.FindAllString(century.ReplaceAllString(text, "$1"), -1) {
		n, _ := strconv.Atoi(digits) // one that is too long is the largest, and no date has that
		parts = append(parts, n)
	}
	slices.Sort(parts)
	return slices.DeleteFunc(parts, func(n int) bool { return n == 0 })
}
