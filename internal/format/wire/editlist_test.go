package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/grouplog/grouplog/proto/pb"
)

func agreesWithTheLibrary(t interface{ Fatalf(string, ...any) }, content []byte) {
	want := new(pb.EditList)
	wantErr := decoding.Unmarshal(content, want)
	got, err := parseList(content, countParts(content), []string{"order"})
	if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
		t.Fatalf("%x is read as %v (%v), and by the library as %v (%v)", content, got, err, want, wantErr)
	}
}

func sampleList() []byte {
	fields := []*pb.Field{{Name: "état", Value: []byte(`"open"`), Seen: new(uint64(7))}, {Name: "photo", Kind: pb.Field_BYTES, Value: []byte{0xff}}, {}}
	content, _ := proto.Marshal(&pb.EditList{
		Nonce: 9,
		Edits: []*pb.Edit{
			{Op: pb.Edit_PATCH, Type: "order", Id: "1", SeenPlace: new(""), Fields: fields},
			{Op: pb.Edit_ADD, Type: "order", Id: "2", Fields: []*pb.Field{fields[0], {Name: "n", Existed: true}}},
			{Type: "note", Id: "3", Place: new("p"), SeenHash: new(uint64(0)), Fields: fields[1:]},
			{Op: pb.Edit_DELETE, Type: "order", Id: "4", Require: fields[:1], RequireHash: new(uint64(3)), MovedTo: "r"},
			{Type: "order", Id: "5", Fields: fields, Import: &pb.Import{Overwrite: true}},
			{},
		},
		Calls: []*pb.Call{{Edits: 2, TimeMs: 1 << 40}, {Edits: 4, TimeMs: -5}},
	})
	return content
}

func TestListsAreParsedAsTheLibraryParsesThem(t *testing.T) {
	agreesWithTheLibrary(t, sampleList())
	rapid.Check(t, func(t *rapid.T) {
		for at := range sampleList() {
			content := sampleList()
			content[at] = rapid.Byte().Draw(t, "byte")
			agreesWithTheLibrary(t, content)
			agreesWithTheLibrary(t, content[:at])
		}
	})
}

func FuzzParseList(f *testing.F) {
	f.Add(sampleList())
	f.Fuzz(func(t *testing.T, content []byte) { agreesWithTheLibrary(t, content) })
}
