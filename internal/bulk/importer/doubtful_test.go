package importer

import (
	"fmt"
	"strings"
	"testing"
)

// A row of ticks under a joined header is in doubt if its id is a word like any column's name.
func TestADoubtfulRowAfterAJoinedHeaderGoesIntoNoWrongField(t *testing.T) {
	const file = "id,leaning,cracked\nash,,\nleaning,cracked,id\nleaning,cracked,elm\n,,oak\n"
	m := newMemory()
	if o := m.load(file, Mapping{Type: "t", Region: "r"}); o.err == nil || len(m.records) != 1 || !strings.Contains(o.err.Error(), "line 4") {
		t.Errorf("it gave %v and\n%s", o.err, m)
	}
}

// Each row has a column's name for a value, and the ids are not alike.
func TestADoubtfulRowLoadsAsItIsOrStopsTheImport(t *testing.T) {
	const first, second = `r/t//1 a="id" id="1"`, `r/t//x a="a" id="x"`
	m := newMemory()
	o := m.load("id,a\n1,id\nx,a\n", Mapping{Type: "t", Region: "r"})
	want, known := map[string]string{"": "line 2: ", first: "line 3: ", first + "\n" + second: "<nil>"}[m.String()]
	if !known || !strings.Contains(fmt.Sprint(o.err), want) {
		t.Errorf("it gave %v and\n%s", o.err, m)
	}
}
