package office

import (
	"testing"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
)

func TestAGroupsRangeIsTextThatDividesTheKeysAlike(t *testing.T) {
	for bound, want := range map[record.Key]string{
		"": "", "é\x00\ufffd": "é\x00\ufffd", "feeder-\xff": "feeder.", "a\xc3": "aÀ", "a\x80": "a\u0080",
		"\ud7ff\xff": "\ue000", "a\U0010ffff\xff": "b", "\xff": "",
	} {
		if got := groupOf(&store.Group{Lineage: &store.Lineage{Range: record.Range{High: bound}}}).High; got != want {
			t.Errorf("%q is given as %q, want %q", bound, got, want)
		}
	}
}
