//go:build long

package files_test

import (
	"bytes"
	"os"
	"testing"
)

func TestFilesOfTheThirdReleaseAreCheckedAsTheyAreServed(t *testing.T) {
	t.Parallel()
	s, upgrade := upgrading(t, "0.3.0", 3)
	p := s.user("ana").at(0).attach(300_000)
	_, damaged := flipped("", bytes.Clone(p.content))
	must(t, os.WriteFile(s.path(0, p), damaged, 0o600))
	upgrade()
	if status, got, err := s.get(0, p, "", "bytes=149000-150999"); !bytes.Equal(got, p.content[149_000:151_000]) {
		t.Errorf("a range got %d and other bytes: %v", status, err)
	}
	s.reads(0, p)
}
