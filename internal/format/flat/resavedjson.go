package flat

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// listAsText matches how GDAL writes a list to a format that has none: (2:a,b).
var listAsText = regexp.MustCompile(`^"\(\d+:`)

// ResavedField is Resaved for two different values of a field. A map program gives each column one type, so it also turns numbers,
// lists and objects into text and back, wraps values in lists, and cuts off whole numbers at 64 bits. It rounds a geometry's coordinates too.
func ResavedField(exported, now record.Field) bool {
	if exported.Kind == pb.Field_JSON && now.Kind == pb.Field_ABSENT { // in a table that was made of GeoJSON, these are empty cells
		return string(exported.Value) == "null" || string(exported.Value) == `""`
	}
	if exported.Kind != pb.Field_JSON || now.Kind != pb.Field_JSON {
		return false
	}
	switch was, is := jsontext.Value(exported.Value).Kind(), jsontext.Value(now.Value).Kind(); {
	case was == '[' && listAsText.Match(now.Value), is == 'n' && emptyValue.Match(exported.Value), hasSamePoints(exported.Value, now.Value):
		return true
	case was == '"' && (is == '[' || is == '{') && strings.HasPrefix(CellText(exported), string(is)): // GDAL reads JSON loosely
		return true
	}
	return slices.EqualFunc(scalars(exported.Value), scalars(now.Value), func(was, is string) bool {
		return was == is || Resaved(was, is) || isStoredAs(was, is) || isCut(was, is)
	})
}

var emptyValue = regexp.MustCompile(`^(" *"|\[\s*\]|\{\s*\})$`)

// isCut reports whether a text ends at a zero byte of the other, or about where a shapefile's or MapInfo's column does.
func isCut(was, is string) bool {
	const width = 254
	rest, begins := strings.CutPrefix(was, strings.TrimRight(is, "\ufffd"))
	spaces := len(rest) - len(strings.TrimLeft(rest, " "))
	return begins && rest != "" && (rest[0] == 0 || len(is)+spaces > width-utf8.UTFMax && utf8.RuneCountInString(is) <= width+1)
}

// hasSamePoints reports whether two values are geometries through the same points. A map program turns rings around, makes a geometry
// a multiple one, and drops its box and its heights.
func hasSamePoints(was, is []byte) bool {
	before, heights := pointsOf(was)
	after, heightsNow := pointsOf(is)
	near := func(a, b [2]float64) bool { return math.Abs(a[0]-b[0]) < 1e-6 && math.Abs(a[1]-b[1]) < 1e-6 }
	return len(before) > 0 && slices.EqualFunc(before, after, near) && (heightsNow == nil || slices.Equal(heights, heightsNow))
}

// pointsOf returns a geometry's different points, and its heights other than 0, both in order.
func pointsOf(value []byte) (points [][2]float64, heights []float64) {
	var geometry map[string]any
	_ = json.Unmarshal(value, &geometry) // any other value has none
	for open := []any{geometry["coordinates"]}; len(open) > 0; open = open[1:] {
		list, _ := open[0].([]any)
		var position [3]float64
		numbers := 0
		for _, item := range list {
			if n, is := item.(float64); is && numbers < len(position) {
				position[numbers], numbers = n, numbers+1
			} else {
				open = append(open, item)
			}
		}
		if numbers >= 2 {
			points = append(points, [2]float64(position[:2]))
		}
		if position[2] != 0 {
			heights = append(heights, position[2])
		}
	}
	slices.SortFunc(points, func(a, b [2]float64) int { return slices.Compare(a[:], b[:]) })
	slices.Sort(heights)
	return slices.Compact(points), slices.Compact(heights)
}

// isStoredAs reports whether a program that keeps one number in 64 bits may write it as the other.
func isStoredAs(was, is string) bool {
	a, notA := strconv.ParseFloat(was, 64)
	b, notB := strconv.ParseFloat(is, 64)
	if nearest, err := strconv.ParseInt(was, 10, 64); errors.Is(err, strconv.ErrRange) && b == float64(nearest) {
		return true
	}
	return a == b && (math.IsInf(a, 0) || notA == nil && notB == nil && strings.ContainsAny(is, ".eE"))
}

// scalars returns the texts of a JSON value's names and plain values, also those of a list or object that it holds as text.
func scalars(value []byte) (texts []string) {
	if text, err := jsontext.AppendUnquote(nil, value); err == nil && bytes.ContainsAny(text[:min(len(text), 1)], "[{") && jsontext.Value(text).IsValid() {
		value = text
	}
	value, _ = jsontext.AppendFormat(nil, value, jsontext.ReorderRawObjects(true)) // it is appended as it is otherwise
	decoder := jsontext.NewDecoder(bytes.NewBuffer(value))
	for token, err := decoder.ReadToken(); err == nil; token, err = decoder.ReadToken() {
		if !bytes.ContainsRune([]byte("[]{}"), rune(token.Kind())) {
			texts = append(texts, token.String())
		}
	}
	return texts
}
