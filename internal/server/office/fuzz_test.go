package office

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/grouplog/grouplog/internal/format/wire"
)

// A body is refused for what it is, or gives edits that the leader can read.
func FuzzBodies(f *testing.F) {
	f.Add([]byte(`{"region":"r","atomic":true,"edits":[{"op":"patch","type":"t","id":"1","place":"p","fields":{"a":[1]},"bytes":{"b":"AA=="},"absent":["c"],"seen":{"fields":{"a":2}}}]}`))
	f.Add([]byte(`{"region":"r","sequence":1,"edits":[{"op":"move","type":"t","id":"1","moved_to":"s","require_hash":"00000000000000ff"},{"op":"add","require":{"absent":["a"]}}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		r := request{Request: httptest.NewRequest(http.MethodPost, "/", nil), body: [][]byte{body}, decoding: newBudget(0)}
		var u upload
		if err := r.decode(&u); err != nil {
			if code := wire.RefusalFor(err).Code; code == wire.CodeUnavailable {
				t.Errorf("it is told to try again: %v", err)
			}
			return
		}
		sealed, err := u.Edits.pack("r", u.Atomic)
		if err != nil {
			return
		}
		if list, _, err := wire.DecodeUpload(sealed); err != nil || len(list.Edits) != u.Edits.count {
			t.Errorf("the leader reads %v, %v", list, err)
		}
	})
}
