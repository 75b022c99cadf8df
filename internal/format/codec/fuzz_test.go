package codec

import (
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
)

// checkDecoding checks that data is refused or decodes within the limit, and that what it decodes to survives another trip.
func checkDecoding(t *testing.T, m *Model, data []byte) {
	const key, limit = "place\x00id", 1 << 15
	body, err := m.DecodeBody(nil, data, key, limit)
	if len(body) > limit || err != nil && len(body) > 0 {
		t.Fatalf("a body of %d bytes, with %v", len(body), err)
	}
	roundTrip(t, m, record.Update{Op: record.Put, Key: key, Body: body})
	plain, err := m.DecodeUpdates(nil, data, limit)
	if len(plain) > limit || err != nil && len(plain) > 0 {
		t.Fatalf("updates of %d bytes, with %v", len(plain), err)
	}
	if body, _, err := m.TranscodePut(nil, nil, data, limit); len(body) > limit || err != nil && len(body) > 0 {
		t.Fatalf("a put of %d bytes, with %v", len(body), err)
	}
	if _, name, err := m.DecodeName(nil, data, limit); err != nil && len(name) > 0 {
		t.Fatalf("a name of %d bytes, with %v", len(name), err)
	}
	updates, _ := record.ParseUpdates(plain)
	roundTrip(t, m, updates...)
}

func seedCodes(m *Model) (codes [][]byte) {
	s := newSource(2)
	for _, odd := range []string{"prose", "han", "nested", "noise", "run", "framed"} {
		for _, size := range []int{40, 3000} {
			r := s.order(oddValues[odd](s, size))
			codes = append(codes, m.AppendBody(nil, r.Key, r.Body), m.AppendUpdates(nil, []record.Update{s.patch(), record.PutOf(r)}))
		}
	}
	return codes
}

func FuzzDecode(f *testing.F) {
	m := open(f, ordersModel(300))
	for _, code := range seedCodes(m) {
		f.Add(code)
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkDecoding(t, m, data) })
}

// FuzzOpen checks that whatever opens is safe to use, in both directions.
func FuzzOpen(f *testing.F) {
	encoded := ordersModel(30)
	for _, code := range seedCodes(open(f, encoded)) {
		f.Add(append([]byte{formatVersion, stored}, unpacked(f, encoded)...), code)
		f.Add(encoded, code)
	}
	s := newSource(3)
	updates := []record.Update{s.patch(), record.PutOf(s.order(text("new", "żółć żółć")))}
	f.Fuzz(func(t *testing.T, model, data []byte) {
		m, err := Open(model)
		if err != nil {
			return
		}
		checkDecoding(t, m, data)
		roundTrip(t, m, updates...)
	})
}
