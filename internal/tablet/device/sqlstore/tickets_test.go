package sqlstore

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/proto/pb"
)

func TestATicketKeepsItsAttachmentNoLongerThanItsEditDoes(t *testing.T) {
	t.Parallel()
	s := open(t, Options{}, filepath.Join(t.TempDir(), "store.db"))
	ticket := Ticket{Caller: "tab", Number: 1, Oldest: 1, Result: `{"$file":"` + strings.Repeat("a", 64) + `","size":1,"name":"private\u003c.jpg"}`}
	put := &pb.Edit{Op: pb.Edit_PUT, Type: "order", Id: "1", Fields: []*pb.Field{{Name: "photo", Value: []byte(ticket.Result)}}}
	must(t, s.ApplyWith(ticket, "ana", []Edit{{"north", put}}, nil))
	must(t, s.ForgetResults())
	if done, value, err := s.Outcome(ticket); !done || string(value) != ticket.Result || err != nil {
		t.Errorf("while its edit waits: %v, %s, %v", done, value, err)
	}
	must(t, s.write(lazy, func(tx *tx) { tx.script("DELETE FROM edits; DELETE FROM stored") }))
	must(t, s.ForgetResults())
	if _, value, err := s.Outcome(ticket); err == nil {
		t.Errorf("once its edit is gone: %s", value)
	}
	for _, suffix := range []string{"", "-wal"} {
		if content, _ := os.ReadFile(s.Path() + suffix); bytes.Contains(content, []byte("private")) {
			t.Errorf("the file %q has the photo's name", suffix)
		}
	}
}
