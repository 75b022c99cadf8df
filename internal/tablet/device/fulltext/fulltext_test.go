package fulltext

import (
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestWhatIsTypedFindsWhatWasWritten(t *testing.T) {
	for _, c := range []struct {
		value         string
		finds, misses []string
	}{
		{`"Blown fuse at TX-204"`,
			[]string{"fuse BLOWN", "blo", "tx-2", "tx 204", `"blown fuse"`, "“blown fuse”", `"blown fu`, "fuse - *", "(fuse"},
			[]string{"use", "fuse pole", `"fuse blown"`, `"blo"`, "204-tx", "fuse OR pole"}},
		{`"Stra\u00dfe des Cafe\u0301s, Łódź"`, []string{"STRASSE", "cafés", "cafes", "lodz"}, []string{"strase"}},
		{`"ΟΔΌΣ Ёлка"`, []string{"οδος", "елка"}, nil},
		{`"変圧器を交換ＡＢ１"`, []string{"交換", "圧器", "ab1"}, []string{"換交"}},
		{`[{"by": "ana", "hours": 1.5}, "pole leans", true]`, []string{"ana pole", "1.5"}, []string{"by", "hours", "true", `"5 pole"`}},
		{`"ブレーカー3号 ﾓｰﾀｰA1"`, []string{"3号", "a1", "モーター"}, []string{"モタ"}},
		{` 4711`, []string{"47"}, []string{"11"}},
	} {
		texts := Texts(record.MakeBody([]*pb.Field{{Name: "note", Value: []byte(c.value)}, {Name: "raw", Kind: pb.Field_BYTES, Value: []byte(`"use"`)}}))
		for want, all := range map[bool][]string{true: c.finds, false: c.misses} {
			for _, typed := range all {
				if q := Parse(typed); len(q) == 0 || q.Matches(texts) != want {
					t.Errorf("%v in %q: want %v", q, texts, want)
				}
			}
		}
	}
}
