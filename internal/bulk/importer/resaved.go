package importer

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/grouplog/grouplog/internal/format/flat"
)

// A spreadsheet takes ids, regions and places for numbers or dates, and saves them so. Such a row would double or move its record.

// formatted matches a long number as a spreadsheet shows it: 1.01E+11, or 101,001,240,735.
var formatted = regexp.MustCompile(`^-?(\d([.,]\d+)?[eE]\+\d+|\d{1,3}([,\x{a0}\x{202f}]\d{3}){2,}([.,]0+)?)$`)

func checkFormatted(column, text string) error {
	if strings.ContainsAny(text, "+,\u00a0\u202f") && formatted.MatchString(text) {
		return fmt.Errorf("%q holds %s, which a spreadsheet seems to have reformatted: save that column as text, or use --verbatim", column, text)
	}
	return nil
}

// checkResaved compares the cells of flat.Identity with what was exported.
func (m *Mapping) checkResaved(identity [4]string, stamp flat.Stamp, v *values) error {
	replaced := [4]bool{m.Region != "", m.Type != ""}
	for i, now := range identity {
		column, exported := flat.Identity[i], stamp.Numerals[i]
		if m.Verbatim || replaced[i] || now == exported {
			continue
		}
		if flat.Reformatted(exported, now) {
			return fmt.Errorf("its %s %q was exported as %q, and a spreadsheet seems to have reformatted it: open that column as text, or use --verbatim if the change is meant",
				column, now, exported)
		}
		if err := checkFormatted(column, now); err != nil && v.columns != nil {
			return err
		}
	}
	return nil
}
