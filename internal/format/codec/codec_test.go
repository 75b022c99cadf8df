package codec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// checkDecoder checks that decode appends want, within exactly its size, and leaves dst alone otherwise.
func checkDecoder(t failer, want []byte, decode func(dst []byte, limit int) ([]byte, error)) {
	t.Helper()
	got, err := decode([]byte("kept"), len(want))
	if err != nil || string(got) != "kept"+string(want) {
		t.Fatalf("decoded %.300q, %v; want %.300q", got, err, want)
	}
	if len(want) == 0 {
		return
	}
	got, err = decode([]byte("kept"), len(want)-1)
	if !errors.Is(err, ErrTooLarge) || string(got) != "kept" {
		t.Fatalf("over the limit: %.300q, %v", got, err)
	}
}

func roundTrip(t failer, m *Model, updates ...record.Update) (size int) {
	t.Helper()
	coded := m.AppendUpdates([]byte{7}, updates)[1:]
	checkDecoder(t, plainOf(updates), func(dst []byte, limit int) ([]byte, error) { return m.DecodeUpdates(dst, coded, limit) })
	for _, u := range updates {
		body := m.AppendBody([]byte{7}, u.Key, u.Body)[1:]
		checkDecoder(t, u.Body, func(dst []byte, limit int) ([]byte, error) { return m.DecodeBody(dst, body, u.Key, limit) })
		checkAlone(t, m, u, body)
	}
	return len(coded)
}

// checkAlone checks what compaction reads from an update's own code. bodyCode is AppendBody's.
func checkAlone(t failer, m *Model, u record.Update, bodyCode []byte) {
	t.Helper()
	coded, want := m.AppendUpdates(nil, []record.Update{u}), u.ID
	if u.Op == record.Put {
		want = string(u.Key)
		body, code, err := m.TranscodePut([]byte{7}, []byte{8}, coded, 1<<30)
		if err != nil || string(body) != "\x07"+string(u.Body) || string(code) != "\x08"+string(bodyCode) {
			t.Fatalf("a put is transcoded to %x, with %v; want %x", code, err, bodyCode)
		}
	}
	if op, name, err := m.DecodeName([]byte{7}, coded, 1<<30); err != nil || op != u.Op || string(name) != "\x07"+want {
		t.Fatalf("update %d of %q is read as %d of %q, with %v", u.Op, want, op, name, err)
	}
}

func TestHeldOutSamplesBeatOneZstdStream(t *testing.T) {
	m, s := open(t, ordersModel(1000)), newSource(2)
	for name, next := range map[string]func() record.Update{"records": func() record.Update { return record.PutOf(s.order()) }, "patches": s.patch} {
		updates, size := repeatedly(300, next), 0
		for _, u := range updates {
			size += roundTrip(t, m, u)
		}
		if stream := zstdSize(plainOf(updates)); size > stream {
			t.Errorf("%s take %d bytes alone, and %d in one stream", name, size, stream)
		}
	}
}

// anyUpdate draws updates that are near the samples, at the format's limits, or malformed.
func anyUpdate(t *rapid.T) record.Update {
	s := newSource(rapid.Uint64().Draw(t, "seed"))
	piece := rapid.OneOf(rapid.String(), rapid.StringMatching(`"?[a-e0-9 é]{0,40}"?`), rapid.StringMatching(`"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ"`),
		rapid.Map(rapid.SliceOf(rapid.Byte()), func(b []byte) string { return string(b) }),
		rapid.Map(rapid.SampledFrom([]int{31, 32, 33, 127, 128, 129, 512, 513, maxValue - 2, maxValue, maxValue + 1}),
			func(n int) string { return s.prose(latin, n)[:n] }))
	value := rapid.Custom(func(t *rapid.T) string {
		return strings.Repeat(piece.Draw(t, "piece"), rapid.SampledFrom([]int{1, 1, 1, 1, 2, 9}).Draw(t, "times"))
	})
	u := rapid.SampledFrom([]record.Update{record.PutOf(s.order()), s.patch(), {Op: record.Delete, ID: s.id()}}).Draw(t, "base")
	for range rapid.IntRange(0, 8).Draw(t, "changes") {
		name := rapid.OneOf(rapid.SampledFrom([]string{"id", "opened", "seen", "note", "street", "visits"}), piece).Draw(t, "name")
		f := record.Field{Name: []byte(name), Value: []byte(value.Draw(t, "value")), Kind: pb.Field_Kind(rapid.IntRange(0, 3).Draw(t, "kind"))}
		switch rapid.IntRange(0, 12).Draw(t, "change") {
		case 0:
			u.ID, u.Key = name, record.MakeKey(string(f.Value), name)
		case 1:
			u.Body = u.Body.With(f) // out of order
		case 2:
			u.Key, u.Body = record.Key(name), f.Value
		default:
			u.Body = u.Body.Patched(record.Body{}.With(f))
		}
	}
	return u
}

func TestAnyUpdatesRoundTrip(t *testing.T) {
	usual := open(t, ordersModel(300))
	rapid.Check(t, func(t *rapid.T) {
		updates := rapid.SliceOfN(rapid.Custom(anyUpdate), 0, 12).Draw(t, "updates")
		roundTrip(t, usual, updates...)
		// The same updates under many ids put everything that they hold into a model.
		var samples []record.Update
		for i := range 12 * len(updates) {
			u := updates[i%len(updates)]
			u.ID = fmt.Sprint(u.ID, i)
			samples = append(samples, u)
		}
		own, err := Open(Train(nil, samples))
		if err != nil {
			t.Fatal(err)
		}
		roundTrip(t, own, updates...)
		for _, u := range updates {
			roundTrip(t, own, u)
		}
	})
}

func TestLongVersionsAndWideRecordsRoundTrip(t *testing.T) {
	m, s := open(t, ordersModel(300)), newSource(2)
	roundTrip(t, m, repeatedly(2000, func() record.Update { return record.PutOf(s.order()) })...)
	for _, n := range []int{maxFields - 1, maxFields, maxFields + 1, record.MaxFields} {
		wide := func() record.Record {
			var fields []*pb.Field
			for i := range n {
				fields = append(fields, &pb.Field{Name: fmt.Sprint(i), Value: fmt.Append(nil, s.IntN(3))})
			}
			return record.Record{Key: record.MakeKey("", s.id()), Body: record.MakeBody(fields)}
		}
		roundTrip(t, m, record.PutOf(wide()))
		if encoded := Train(repeatedly(40, wide), nil); encoded != nil {
			roundTrip(t, open(t, encoded), record.PutOf(wide()))
		}
	}
}

var standard = sync.OnceValue(func() *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window))
	return e
})

func zstdSize(plain []byte) int { return len(standard().EncodeAll(plain, nil)) }

// oddValues make fields of about a size, of sorts that a model is not made for.
var oddValues = map[string]func(s source, size int) *pb.Field{
	"prose":    func(s source, size int) *pb.Field { return text("odd", s.prose(latin, size)) },
	"cyrillic": func(s source, size int) *pb.Field { return text("odd", s.prose(cyrillic, size)) },
	"han":      func(s source, size int) *pb.Field { return text("odd", s.prose(han, size)) },
	"hex":      func(s source, size int) *pb.Field { return text("odd", fmt.Sprintf("%x", s.noise(size/2))) },
	"run":      func(_ source, size int) *pb.Field { return text("odd", strings.Repeat("e", size)) },
	"noise": func(s source, size int) *pb.Field {
		return &pb.Field{Name: "odd", Kind: pb.Field_BYTES, Value: s.noise(size)}
	},
	"zeros": func(s source, size int) *pb.Field {
		return &pb.Field{Name: "odd", Kind: pb.Field_BYTES, Value: append(s.noise(4), make([]byte, size)...)}
	},
	"echo": func(s source, size int) *pb.Field {
		return &pb.Field{Name: "odd", Kind: pb.Field_BYTES, Value: bytes.Repeat(s.noise(size/3), 3)}
	},
	"framed": func(s source, size int) *pb.Field {
		return &pb.Field{Name: "odd", Kind: pb.Field_BYTES, Value: append(s.noise(size/3), newSource(9).noise(size/3+s.IntN(size/3+1))...)}
	},
	"nested": func(s source, size int) *pb.Field {
		list := []byte("[")
		for len(list) < size {
			list = fmt.Appendf(list, `{"reading":{"at":%q,"volts":%d,"phase":%q},"ok":true},`, s.time(), s.IntN(250), s.oneOf("A", "B", "C"))
		}
		return &pb.Field{Name: "odd", Value: append(list, "null]"...)}
	},
}

func TestNothingCostsMuchMoreThanZstd(t *testing.T) {
	unrelated := ordersModel(300)
	for name, odd := range oddValues {
		for _, size := range []int{20, 90, 300, 1000, 2000, 5000, 200_000} {
			s := newSource(3)
			trained := Train(repeatedly(60, func() record.Record { return s.order(odd(s, min(size, 1000))) }), nil)
			for _, encoded := range [][]byte{nil, unrelated, trained} {
				m := open(t, encoded)
				patch := record.Update{Op: record.Patch, ID: s.id(), Body: record.MakeBody([]*pb.Field{odd(s, size)})}
				for _, updates := range [][]record.Update{{patch}, {record.PutOf(s.order(odd(s, size)))}, slices.Repeat([]record.Update{patch}, 7),
					slices.Repeat([]record.Update{patch}, 2000/size)} {
					if got, want := roundTrip(t, m, updates...), zstdSize(plainOf(updates)); got > want+want/10+16 {
						t.Errorf("%d updates with %d bytes of %s, a model of %d: %d bytes, and %d as zstd", len(updates), size, name, len(encoded), got, want)
					}
				}
			}
		}
	}
}

func TestCodesDoNotDependOnWhatWasCodedBefore(t *testing.T) {
	encoded, s := ordersModel(300), newSource(2)
	var versions [][]record.Update
	var want [][]byte
	for i := range 200 {
		versions = append(versions, []record.Update{record.PutOf(s.order(oddValues["nested"](s, i*i/8))), s.patch()})
		want = append(want, open(t, encoded).AppendUpdates(nil, versions[i]))
	}
	shared := open(t, encoded)
	var wg sync.WaitGroup
	for worker := range uint64(4) {
		wg.Go(func() {
			for _, i := range newSource(worker).Perm(len(versions)) {
				plain, err := shared.DecodeUpdates(nil, want[i], noLimit)
				if err != nil || !bytes.Equal(plain, plainOf(versions[i])) || !bytes.Equal(shared.AppendUpdates(nil, versions[i]), want[i]) {
					t.Errorf("version %d differs: %v", i, err)
				}
			}
		})
	}
	wg.Wait()
}

func TestCutOrPaddedCodesAreRefused(t *testing.T) {
	m, s := open(t, ordersModel(300)), newSource(2)
	for _, r := range []record.Record{s.order(), s.order(oddValues["prose"](s, 3000))} {
		coded := m.AppendBody(nil, r.Key, r.Body)
		for size := range len(coded) + 2 {
			_, err := m.DecodeBody(nil, append(coded, 0)[:size], r.Key, noLimit)
			if errors.Is(err, ErrCorrupt) == (size == len(coded)) {
				t.Errorf("%d of %d bytes: %v", size, len(coded), err)
			}
		}
	}
}
