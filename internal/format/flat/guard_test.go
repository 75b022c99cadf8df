package flat

import "testing"

func TestGuardChangesOnlyWhatItMustAndIsUndone(t *testing.T) {
	for text, changed := range map[string]bool{
		"'s-Gravenweg": false, "'": false, "''": false, "-5": false, `"a"`: false, "": false,
		"=1": true, "'=1": true, "''@a": true, "'-5": true, `'"a"`: true, `''"a"`: true, "a\rb": true, "'\r": true,
	} {
		if cell := Guard(text); (cell != text) != changed || Unguard(cell, true) != text {
			t.Errorf("%q is written as %q, and read as %q", text, cell, Unguard(cell, true))
		}
	}
}
