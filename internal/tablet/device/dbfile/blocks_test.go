package dbfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A file that is open only for writing fails every read, as a bad sector does.
func TestReadThatFailsAndThenWorksIsNoDamage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, make([]byte, 2*blockSize), 0o600); err != nil {
		t.Fatal(err)
	}
	b, err := openBlocks(path)
	failing, failure := os.OpenFile(path, os.O_WRONLY, 0)
	if err := errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	defer b.close()
	defer failing.Close()
	sound := b.file
	b.file = failing
	if b.read(make([]byte, 10), blockSize) || b.recovered() {
		t.Error("a block that cannot be read passes for sound")
	}
	if log := indexLog(b, syncNote{}, blockSize); !log.damaged {
		t.Error("a log that cannot be read passes for empty")
	}
	b.file = sound
	if !b.recovered() {
		t.Error("a rebuild would pass over rows that can be read after all")
	}
}
