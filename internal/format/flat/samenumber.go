package flat

import (
	"math"
	"strconv"
	"strings"
)

// reading is a number, and the place of its last written digit: -2 for 4.10, and 9 for 1.23E+11.
type reading struct {
	value float64
	place int
}

// readings returns what a number may mean, since its last point or comma is either the decimal mark or a separator of thousands.
func readings(number string) (all []reading) {
	mantissa, power, _ := strings.Cut(strings.ToLower(number), "e")
	exponent, _ := strconv.Atoi(power) // 0 if there is none
	read := func(decimals int) {
		place := exponent - decimals
		value, _ := strconv.ParseFloat(digitsOf(mantissa)+"e"+strconv.Itoa(place), 64) // out of range, it is infinite
		all = append(all, reading{value, place})
	}
	mark := strings.LastIndexAny(mantissa, ".,")
	decimals := len(mantissa) - 1 - mark
	if mark >= 0 {
		read(decimals)
	}
	if mark < 0 || decimals >= 3 { // with a German locale, Excel reads 42.3475 as 423475
		read(0)
	}
	return all
}

func digitsOf(text string) string { return strings.Join(digitRuns.FindAllString(text, -1), "") }

// significant returns a number's digits without its exponent and its outer zeros.
func significant(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(digitsOf(mantissa), "0")
}

// storedDigits is how many a spreadsheet keeps of a number.
const storedDigits = 15

// mayBeSameNumber reports whether one number is the other, padded, trimmed or rounded.
func mayBeSameNumber(exported, now string) bool {
	was, is := significant(exported), significant(now)
	for _, a := range readings(exported) {
		for _, b := range readings(now) {
			off := math.Abs(a.value - b.value)
			switch {
			case len(was) > storedDigits && len(is) >= len(was): // floats cannot tell these apart
				if off == 0 && was == is {
					return true
				}
			case off == 0, len(was) > storedDigits && off <= 1e-14*a.value:
				return true
			case b.place > a.place && off <= 0.51*math.Pow10(b.place):
				return true
			}
		}
	}
	return false
}
