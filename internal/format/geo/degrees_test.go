package geo

import "testing"

func TestDegreesInReadsEverySpellingAndNoOtherText(t *testing.T) {
	for _, value := range []string{`-71.5`, `-7.15e1`, ` "-7.15E+1" `, `" -71,5 "`, `"−71.5"`, `"\u221271.5"`, `"\t-71\u002e5\n"`} {
		if degrees, ok := DegreesIn([]byte(value)); !ok || degrees != -71.5 {
			t.Errorf("%s: %v, %v", value, degrees, ok)
		}
	}
	for _, value := range []string{`"4/3/2015"`, `"10:30"`, `"Ward 20"`, `"0x10"`, `"\u0037x"`, `[1]`, `"e"`, `null`} {
		if degrees, ok := DegreesIn([]byte(value)); ok {
			t.Errorf("%s: %v", value, degrees)
		}
	}
}
