package geo

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

const longestDegrees = 100 // bytes, which saves parsing each note of each record

// A comma cannot be a thousands separator in a number of degrees.
var degreeSpellings = strings.NewReplacer(",", ".", "\u2212", "-")

// Degrees reads a latitude or a longitude, with a decimal point or comma.
func Degrees(text string) (degrees float64, ok bool) {
	if strings.Trim(text, "-.0123456789") != "" {
		text = degreeSpellings.Replace(strings.TrimSpace(text))
		if strings.Trim(text, "+-.0123456789eE") != "" { // ParseFloat also takes hexadecimal, "inf" and "nan"
			return 0, false
		}
	}
	degrees, err := strconv.ParseFloat(text, 64)
	return degrees, err == nil
}

// DegreesIn reads a JSON number or string as Degrees does.
func DegreesIn(value []byte) (float64, bool) {
	value = bytes.TrimSpace(value)
	if len(value) > longestDegrees || hasForeignSign(value) || !bytes.ContainsAny(value, "0123456789") {
		return 0, false
	}
	if value[0] == '"' {
		value, _ = jsontext.AppendUnquote(nil, value) // what is not text is no number either
	}
	return Degrees(string(value))
}

// hasForeignSign rules out most texts, dates and times at a glance, since an export tries every field of every record.
func hasForeignSign(value []byte) bool {
	for _, c := range value {
		if c == '\\' { // the letters that follow may stand for anything
			return false
		}
		if lower := c | 0x20; c == '/' || c == ':' || lower >= 'a' && lower <= 'z' && lower != 'e' {
			return true
		}
	}
	return false
}

// PointOf returns the middle of a geometry, or the point of a latitude and a longitude. It is not known if a field is missing or empty.
func PointOf(fields []record.Field) (at Point, known bool, err error) {
	var degrees []float64
	for _, f := range fields {
		if text := string(f.Value); f.Kind != pb.Field_JSON || text == "null" || text == `""` {
			continue
		}
		if len(fields) == 1 {
			return MiddleOf(f.Value)
		}
		value, ok := DegreesIn(f.Value)
		if !ok {
			return at, false, fmt.Errorf("%q holds %.40s, which is not degrees written like -71.0587", f.Name, f.Value)
		}
		degrees = append(degrees, value)
	}
	if len(degrees) != 2 {
		return at, false, nil
	}
	at = Point{degrees[0], degrees[1]}
	err = at.Check()
	return at, err == nil, err
}
