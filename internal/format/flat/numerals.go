package flat

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// numeral matches what a spreadsheet may read as a number, a date or a time, and what it then writes.
var numeral = regexp.MustCompile(`(?i)^[ '(+$€£-]*(` +
	`[.,]?\d[\d.,:/ \x{a0}\x{202f}-]*(e[+-]?\d+|[ap]m|[%)$€£])?` + // 007, 1.2E+11, 3-12, 10:30 AM
	`|\d{1,2}[./ -]+\pL{3,9}\.?([./ -]+\d+)?` + // 12-Mar
	`|(jan|feb|m[aä]r|apr|ma[iy]|jun|jul|aug|sep|o[ck]t|nov|de[cz])\pL{0,6}[./ -]*\d[\d,/ -]*) *$`) // Dec-03

var digitRuns = regexp.MustCompile(`\d+`)

func isNumeral(text string) bool {
	return strings.ContainsAny(text, "0123456789") && numeral.MatchString(text)
}

// Reformatted reports whether a numeral looks as a spreadsheet would save the exported one. A person who copies or moves a row
// changes its numbers. A spreadsheet pads, trims or rounds the same numbers, in any notation.
func Reformatted(exported, now string) bool {
	if exported == now || exported == "" || !isNumeral(now) {
		return false
	}
	notation := digitRuns.ReplaceAllString(exported, "0")
	switch {
	case notation == digitRuns.ReplaceAllString(now, "0"):
		return isRounded(exported, now) || len(exported) != len(now) && slices.Equal(numbersIn(exported), numbersIn(now))
	case strings.Trim(bareDigits(exported), "0") == strings.Trim(bareDigits(now), "0"):
		return true
	case notation == "0":
		// A whole number only gains an exponent, separators or zeros, so 12.1 after 12 is a person's.
		return strings.ContainsAny(now, "eE") || isRounded(bareDigits(exported), bareDigits(now))
	}
	return strings.ContainsFunc(exported+now, unicode.IsLetter) || isRounded(exported, now) || mayBeSameMoment(exported, now)
}

var (
	dateStart  = regexp.MustCompile(`^\W*\d{1,4}[-./ ]\d`)
	serialDate = regexp.MustCompile(`^\d{5,7}([.,]\d+)?$`) // days since 1900
	century    = regexp.MustCompile(`\b(?:19|20)(\d\d)\b`)
)

// mayBeSameMoment reports whether a spreadsheet that took the exported numeral for a date, a time or a fraction could save it so:
// as a count of days, or with parts added or dropped.
func mayBeSameMoment(exported, now string) bool {
	if dateStart.MatchString(exported) && serialDate.MatchString(now) || strings.ContainsAny(exported, ":/") && strings.ContainsAny(now, ":.,") {
		return true
	}
	fewer, more := numbersIn(century.ReplaceAllString(exported, "$1")), numbersIn(century.ReplaceAllString(now, "$1"))
	if len(fewer) > len(more) {
		fewer, more = more, fewer
	}
	return len(fewer) > 1 && !slices.ContainsFunc(fewer, func(n string) bool { return !slices.Contains(more, n) })
}

func bareDigits(text string) string { return strings.Join(digitRuns.FindAllString(text, -1), "") }

func parseNumber(text string) (float64, error) {
	return strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
}

// isRounded allows for the 15 digits that a spreadsheet keeps, and the ten of a fraction that it shows.
func isRounded(exported, now string) bool {
	a, errA := parseNumber(exported)
	b, errB := parseNumber(now)
	if errA != nil || errB != nil {
		return false
	}
	if len(now) < len(exported) {
		return math.Abs(a-b) <= 1e-9*max(math.Abs(a), 1)
	}
	losesDigits := len(strings.Trim(bareDigits(exported), "0")) > 15
	return len(strings.TrimRight(now, "0")) < len(strings.TrimRight(exported, "0")) && (a == b || losesDigits && math.Abs(a-b) <= 1e-14*math.Abs(a))
}

// numbersIn returns a numeral's numbers without padding. A date's are in order, and without the century.
func numbersIn(text string) []string {
	numbers := digitRuns.FindAllString(text, -1)
	isDate := len(numbers) == 3
	for i, n := range numbers {
		if isDate && len(n) == 4 && (n[:2] == "19" || n[:2] == "20") {
			n = n[2:]
		}
		numbers[i] = strings.TrimLeft(n, "0")
	}
	if isDate {
		slices.Sort(numbers)
	}
	return numbers
}
