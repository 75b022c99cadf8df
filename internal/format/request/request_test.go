package request

import (
	"bytes"
	"strings"
	"testing"
)

const sound = `{"format":1,"author":"ana","stream":"s","number":7,"made":"2026-01-02T03:04:05Z","app_version":"2",
"edits":[{"type":"order","id":"17"}],"key":"AAECAwQFBgcICQoLDA0ODw=="}`

func TestAMalformedRequestCanStillBeAnswered(t *testing.T) {
	if r, err := Parse([]byte(sound)); err != nil || r.Place() != Sender("s")+"/0000000000000000007" {
		t.Fatal(r, err)
	}
	for _, change := range [][2]string{{`"format":1`, `"format":2`}, {":7", ":0"}, {"2026-01", "soon"}, {`"id":"17"`, `"id":17`}, {`"order"`, `""`}, {`"2"`, "2"}} {
		r, err := Parse([]byte(strings.Replace(sound, change[0], change[1], 1)))
		if err == nil || r.Author != "ana" || r.Stream != "s" || len(r.Key) != KeySize {
			t.Error(change, r, err)
		}
	}
}

func TestOnlyItsKeyOpensAVerdict(t *testing.T) {
	key, refusal := bytes.Repeat([]byte{1}, KeySize), Verdict{"23514", "no"}
	sealed := refusal.Seal(key)
	if got, err := OpenVerdict(key, sealed); got != refusal || err != nil {
		t.Error(got, err)
	}
	if !bytes.Equal(sealed, refusal.Seal(key)) || bytes.HasPrefix(Verdict{}.Seal(key), sealed[:1+nonceSize]) {
		t.Error("the nonce does not follow from the verdict")
	}
	for name, given := range map[string][2][]byte{"another key": {make([]byte, KeySize), sealed}, "a part": {key, sealed[:len(sealed)-1]}, "nothing": {key, nil}} {
		if _, err := OpenVerdict(given[0], given[1]); err == nil {
			t.Error("it opens with ", name)
		}
	}
}
