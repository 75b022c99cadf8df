package importer

import (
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
