package versions

import (
	"fmt"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func recordWith(field string, value int) record.Record {
	return record.Record{Key: record.MakeKey("p", "17"), Body: record.MakeBody([]*pb.Field{{Name: field, Value: fmt.Append(nil, value)}})}
}

func TestAPastStaysBoundedAndInDoubt(t *testing.T) {
	for name, version := range map[string]func(int) record.Record{
		"one field":  func(i int) record.Record { return recordWith("f0", i) },
		"new fields": func(i int) record.Record { return recordWith(fmt.Sprint("f", i), i) },
	} {
		var p Past
		for i := range 2000 {
			p = p.After(Download{Before: version(i), Expected: version(i), After: version(i + 1)}, When{Moment: Moment(i + 2)})
			if d := p.doubt("f0", Span{1, 1}, true); len(p) > mostEvents || len(d.values) != 1 || d.values[0] != unknown && d.values[0] != printOf(version(0), "f0") {
				t.Fatalf("%s: after %d changes it has %d events, and the doubt %v", name, i+1, len(p), d)
			}
		}
		if got := DecodePast(p.Encode(), 0); !slices.Equal(got, p) {
			t.Errorf("%s: it was stored as %v", name, got)
		}
	}
}

func TestADamagedPastPutsEveryFieldInDoubt(t *testing.T) {
	data := Past{}.After(Download{Before: recordWith("a", 1), Expected: recordWith("a", 1), After: recordWith("a", 2)}, When{Moment: 2}).Encode()
	for at := range data {
		zeroed := append(slices.Clone(data[:at]), make([]byte, len(data)-at)...)
		if d := DecodePast(zeroed, 9).doubt("b", Span{1, 1}, false); !slices.Equal(d.values, []uint64{unknown}) {
			t.Errorf("with zeros from %d on, the doubt is %v", at, d)
		}
	}
}

func TestReadsPastTheBoundCountForMore(t *testing.T) {
	var reads Reads
	reads.Load([]byte{0}, 5)
	scope := func(i int) Scope { return Scope{record.Table{Region: fmt.Sprint(i / 2), Type: "order"}, fmt.Sprint(i)} }
	for i := range 10 * MostScopes {
		reads.Note(scope(i))
	}
	var loaded Reads
	loaded.Load(reads.Encode(true), 6)
	for i := range 10 * MostScopes {
		if span := loaded.Of(scope(i)); span != (Span{5, 5}) || len(loaded.spans) > 2*MostScopes+1 {
			t.Fatalf("read %d is %v, among %d", i, span, len(loaded.spans))
		}
	}
}
