package importer

import (
	"strings"
	"testing"
)

func TestARejectedRowOfAJoinedFileKeepsItsHeader(t *testing.T) {
	plain := Mapping{Type: "t", Region: "r"}
	o := newMemory().load("id,status,height\n1,open,7\nid,height,status\n2,8,open,stray\n,9,shut\n", plain)
	m := newMemory()
	m.load(strings.NewReplacer(",stray", "", `"","shut"`, `3,shut`).Replace(o.rejects), plain)
	for _, want := range []string{`height="8" id="2" status="open"`, `height="9" id="3" status="shut"`} {
		if !strings.Contains(m.String(), want) {
			t.Errorf("the mended rejects file\n%s\ngave\n%s", o.rejects, m)
		}
	}
}

func TestRowsOfDataAboveTheHeaderAreNoTitles(t *testing.T) {
	for above, data := range map[string]bool{"key,state\n1,open\n": true, "7,open\n": true, "a,open\nb,shut\n": true, "Poles, north\n": false, "Printed 2027\n\n": false} {
		if o := newMemory().load(above+"id,state\n2,open\n", Mapping{Type: "t", Region: "r"}); (o.err != nil) != data {
			t.Errorf("with %q above the header: %v", above, o.err)
		}
	}
}

func TestALeadingApostropheIsText(t *testing.T) {
	for file, want := range map[string]string{
		"_region,_type,_id,_place,_exported,street\nr,t,1,,,'s-Gravenweg\n": `street="'s-Gravenweg"`,
		"_region,_type,_id,_place,_exported,street\nr,t,1,,,''=1\n":         `street="'=1"`,
		"_region,_type,_id,_place,street\nr,t,1,,''s-Gravenweg\n":           `street="'s-Gravenweg"`, // as 0.3.0 exported it
	} {
		m := newMemory()
		if o := m.load(file, Mapping{}); !strings.Contains(m.String(), want) {
			t.Errorf("%q gave %s: %v %q", file, m, o.err, o.reasons)
		}
	}
}

func TestARowOfColumnNamesIsNotAlwaysAHeader(t *testing.T) {
	for file, records := range map[string]int{
		"id,area,leaning,cracked,rotten\nP-2,east,leaning,cracked,\nP-3,east,,,\n":         2,
		"id,area,leaning,cracked,rotten\nP-2,east,leaning,cracked,rotten\nP-3,east,,,\n":   2,
		"id,area,leaning,cracked,rotten\nelm,east,leaning,cracked,\nP-3,east,,,\n":         2,
		"id,leaning,cracked\nash,,\nleaning,cracked,id\nleaning,cracked,elm\n,,oak\n":      3,
		"id,name\nIA,Iowa\nID,Idaho\nIL,Illinois\n":                                        3,
		"id,area,height\nP-1,east,9\nkey,area,height\nP-2,east,9\n":                        0,
		"id,area,height\nP-1,east,9\nID,name,colour\nP-2,elm,red\n":                        0,
		"id,area,height,note\nP-1,east,9,\nid,area,colour,\nP-2,east,red,\n":               0,
		"id,area,height,note\nP-1,east,9,\ncolumn1,height,area,note\nP-2,9,east,leaning\n": 0,
	} {
		m := newMemory()
		o := m.load(file, Mapping{Type: "t", Region: "r"})
		if stopped := records == 0; (o.err != nil) != stopped || len(m.records) != max(records, 1) {
			t.Errorf("%q gave %v and\n%s", file, o.err, m)
		}
	}
}
