package workbook

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
)

// richText is a cell's text, whole or in runs that differ in font.
type richText struct {
	Text string   `xml:"t"`
	Runs []string `xml:"r>t"`
}

// Each escape is a unit of UTF-16, so a character beyond U+FFFF takes two.
var escapes = regexp.MustCompile(`(_x[[:xdigit:]]{4}_)+`)

// String decodes the escapes. If one is half a character, the result is Unread.
func (t richText) String() string {
	spelled, whole := t.Text+strings.Join(t.Runs, ""), true
	text := escapes.ReplaceAllStringFunc(spelled, func(run string) string {
		var units []uint16
		for escape := range slices.Chunk([]byte(run), len("_x0000_")) {
			unit, _ := strconv.ParseUint(string(escape[2:6]), 16, 16) // it has matched
			units = append(units, uint16(unit))
		}
		runes := utf16.Decode(units)
		whole = whole && slices.Equal(utf16.Encode(runes), units)
		return string(runes)
	})
	if !whole {
		return fmt.Sprintf("%shalf of a character, as an escape: %q", unreadPrefix, spelled)
	}
	return text
}

type cell struct {
	Name    string    `xml:"r,attr"`
	Type    string    `xml:"t,attr"`
	Style   int       `xml:"s,attr"`
	Formula *struct{} `xml:"f"`
	Value   *string   `xml:"v"`
	Inline  richText  `xml:"is"`
}

type styleSheet struct {
	Formats []numberFormat `xml:"numFmts>numFmt"`
	Styles  []numberFormat `xml:"cellXfs>xf"`
}

type numberFormat struct {
	ID   int    `xml:"numFmtId,attr"`
	Code string `xml:"formatCode,attr"`
}

// plainFormat matches those that only round a number or group its digits. So do the built-in ones up to lastPlainFormat.
var plainFormat = regexp.MustCompile(`^(?i:general|@|[#,]*0?(\.[0#]+)?)$`)

const lastPlainFormat = 4

// meaningful returns the styles that make a number something else, such as a date, a percentage or a code with leading zeros.
func (s styleSheet) meaningful() map[int]bool {
	plain, styles := map[int]bool{textFormat: true}, map[int]bool{}
	for id := range lastPlainFormat + 1 {
		plain[id] = true
	}
	for _, format := range s.Formats {
		plain[format.ID] = plainFormat.MatchString(format.Code)
	}
	for number, style := range s.Styles {
		styles[number] = !plain[style.ID]
	}
	return styles
}

var (
	wholeNumber = regexp.MustCompile(`^-?\d+$`)
	// An export quotes these, so a spreadsheet has made them of other text.
	controlCharacter = regexp.MustCompile(`[\x00-\x08\x0b\x0c\x0e-\x1f]`)
)

// text returns a cell as an export in CSV would have it.
func (r *Reader) text(c cell) (text string, err error) {
	var value string
	if c.Value != nil {
		value = *c.Value
	}
	switch {
	case c.Formula != nil && (r.uncalculated || c.Value == nil || value == "" && c.Type != "str"):
		return unreadPrefix + "a formula whose result was not saved: save the file in a spreadsheet first", nil
	case c.Type == "inlineStr":
		text = c.Inline.String()
	case c.Type == "str":
		text = richText{Text: value}.String()
	case value == "":
		return "", nil
	case c.Type == "s":
		number, notNumber := strconv.Atoi(value)
		if notNumber != nil {
			return "", notNumber
		}
		text, err = r.texts.get(number)
	case c.Type == "b":
		truth, err := strconv.ParseBool(value)
		return strings.ToUpper(fmt.Sprint(truth)), err
	case c.Type == "e":
		return unreadPrefix + "the error " + value, nil
	case c.Type == "d" || r.meaningful[c.Style]:
		return unreadPrefix + value + ", formatted as a date, a time, a percentage or the like: enter it as text", nil
	case wholeNumber.MatchString(value):
		return value, nil
	default:
		number, err := strconv.ParseFloat(value, 64) // Excel stores 0.1 as 0.10000000000000001
		return strconv.FormatFloat(number, 'f', -1, 64), err
	}
	if controlCharacter.MatchString(text) {
		return fmt.Sprintf("%sa control character, which a spreadsheet may have made of other text: %q", unreadPrefix, text), err
	}
	return forCSV(text), err
}

func forCSV(cell string) string {
	if _, unread := Unread(cell); unread {
		return cell
	}
	text := unescape(cell)
	if strings.HasPrefix(text, "'") || strings.HasPrefix(text, unreadPrefix) || strings.ContainsAny(text, "\r\n") {
		return quote(text)
	}
	return text
}
