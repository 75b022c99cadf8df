package importer

import (
	"testing"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A file may be refused, but it must not stop the program, nor have anything sent that is not a record.
func FuzzFiles(f *testing.F) {
	for _, seed := range []string{
		polesCSV, "sep=;\r\nid;note\r\n1;\"a\r\nb\"\r\n;x\r\n", "id\tn\n1\t2\nid\tn\n", "\xff\xfei\x00d\x00\n\x001\x00\n\x00", "\xef\xbb\xbfid,a:json,b:base64\r1,[1],AA==\r",
		"_id,_region,_place,_exported,n\n1,north,p,x,'=1\n", `{"id":1,"lat":1e2,"lon":"3,5"}` + "\n{]\n", `[{"id":"a","o":{"b":null}},7]`,
		collection(`{"type":"Feature","id":1,"geometry":{"type":"LineString","coordinates":[[1,2],[3,4]]},"properties":{"area":"x"}}`),
	} {
		f.Add(seed, false)
		f.Add(seed, true)
	}
	f.Fuzz(func(t *testing.T, text string, mapped bool) {
		mapping, m := Mapping{Type: "t", Region: "r"}, newMemory()
		if mapped {
			mapping = poles
		}
		m.load(text, mapping)
		for at, r := range m.records {
			e := &pb.Edit{Type: at.table.Type, Id: at.id, Place: new(r.Key.Place())}
			for field := range r.Body.Fields() {
				e.Fields = append(e.Fields, field.Proto())
			}
			if rejection, err := record.Validate(e), record.CheckName("region", at.table.Region); rejection != nil || err != nil {
				t.Errorf("it sent %v: %v, %v", e, rejection, err)
			}
		}
	})
}
