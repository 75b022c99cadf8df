package wire

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
)

func TestMalformedSummariesAndThinningsAreRefused(t *testing.T) {
	var spans []Span
	var ranges []record.Range
	for i := range MaxSpans + 1 {
		key := record.Key(fmt.Sprintf("%05d", i))
		spans, ranges = append(spans, Span{key, uint64(i) << 50}), append(ranges, record.Range{Low: key, High: key + "x"})
	}
	most, thinning := EncodeSpans(spans[1:]), Thinning{ranges[1:], 7}
	if got, err := DecodeSpans(most); err != nil || !reflect.DeepEqual(got, spans[1:]) {
		t.Errorf("the most spans come back as %d: %v", len(got), err)
	}
	if got, err := DecodeThinning(thinning.Encode()); err != nil || !reflect.DeepEqual(got, thinning) {
		t.Errorf("the most ranges come back as %d: %v", len(got.Omitted), err)
	}
	long := record.Key(strings.Repeat("k", maxBoundSize+1))
	for name, encoded := range map[string][]byte{
		"too many": EncodeSpans(spans), "cut": most[:len(most)-1], "out of order": EncodeSpans([]Span{{Low: "b"}, {Low: "a"}}), "too long": EncodeSpans([]Span{{Low: long}}),
	} {
		if _, err := DecodeSpans(encoded); err == nil {
			t.Errorf("spans that are %s pass", name)
		}
	}
	for name, encoded := range map[string][]byte{
		"too many": Thinning{Omitted: ranges}.Encode(), "cut": thinning.Encode()[:4], "too long": Thinning{Omitted: []record.Range{{High: long}}}.Encode(),
	} {
		if _, err := DecodeThinning(encoded); err == nil {
			t.Errorf("ranges that are %s pass", name)
		}
	}
}
