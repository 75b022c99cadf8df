package wire

import "testing"

func TestAUsersIDIsTheSubjectUnlessThatIsALogin(t *testing.T) {
	for _, c := range []struct {
		sub  string
		uid  any
		want string
	}{
		{"ana@example.com", nil, "ana@example.com"},
		{"ana@example.com", "4711", "4711"},
		{"ana", "00u1", "00u1"},
		{"f81d4fae", "alopez", "f81d4fae"},
		{"ana@example.com", 7, "ana@example.com"},
		{"ana@example.com", "\x00operator", "ana@example.com"},
	} {
		if got := UserID(map[string]any{"sub": c.sub, "uid": c.uid}); got != c.want {
			t.Errorf("%+v: %q", c, got)
		}
	}
}
