package usage

import (
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestAMachinesRowFitsItsColumns(t *testing.T) {
	columns, row := strings.Split(machineColumns, ","), strings.Split(machineRow(), ",")
	if len(row) != len(columns) {
		t.Fatalf("%q does not fit %q", row, columns)
	}
	for _, column := range []string{"unix_s", "user_s", "used_memory_bytes"} {
		if value, err := strconv.ParseFloat(row[slices.Index(columns, column)], 64); err != nil || value <= 0 {
			t.Errorf("%s is %v: %v", column, value, err)
		}
	}
}
