package record

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestPlainStringsAreJSON(t *testing.T) {
	for c := range 256 {
		value := []byte{'"', 'a', byte(c), '"'}
		if want := c < 128 && json.Valid(value); IsPlainString(value) != want {
			t.Errorf("byte %d: want %v", c, want)
		}
	}
	if IsPlainString([]byte(`"`)) || IsPlainString([]byte(`"a`)) {
		t.Error("an open string passed")
	}
}

func TestDepthIgnoresBracketsInText(t *testing.T) {
	if got := depth([]byte(`[{"a\"[":"` + strings.Repeat("[", 9) + `\\"},[[1]],[]]`)); got != 3 {
		t.Errorf("depth %d", got)
	}
}
