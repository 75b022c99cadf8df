package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

func TestAFolderThatWasPutBackFromACopyShowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(dir, log string) error
		copied bool
	}{
		"untouched":     {func(_, _ string) error { return nil }, false},
		"with new mode": {func(_, log string) error { return os.Chmod(log, 0o640) }, false},
		"copied whole": {func(dir, _ string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		}, true},
		"with a changed file replaced": {func(_, log string) error {
			info, err := os.Stat(log)
			return errors.Join(err, os.Remove(log), os.WriteFile(log, nil, 0o600), os.Chtimes(log, info.ModTime(), info.ModTime()))
		}, true},
	} {
		n := &Node{Config: Config{Dir: filepath.Join(t.TempDir(), "data")}}
		log := filepath.Join(n.raftDir(), "1.log")
		err := errors.Join(os.MkdirAll(n.raftDir(), 0o700), os.WriteFile(log, nil, 0o600))
		born := birthTime(n.raftDir())
		if born == 0 {
			t.Skip("this file system keeps no times of birth")
		}
		time.Sleep(50 * time.Millisecond) // files are stamped by a coarse clock
		err = errors.Join(err, jsonfile.Write(filepath.Join(n.Dir, originFile), originFormat, origin{Born: born}), c.change(n.Dir, log))
		for start := range 2 {
			found, failure := n.readOrigin()
			if err := errors.Join(err, failure, os.WriteFile(log, []byte("a batch"), 0o600)); err != nil || found.Copied != c.copied {
				t.Errorf("at start %d, a folder %s counts as a copy: %v (%v)", start, name, found.Copied, err)
			}
		}
	}
}
