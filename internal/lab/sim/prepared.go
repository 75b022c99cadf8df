package sim

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
)

const preparationFile = "preparation.bin"

// savedPreparation lies beside a copy of the run's folder at time 0.
type savedPreparation struct {
	Setup string
	Left  preparation
}

// setup names all that a preparation depends on. The window's length, its events and writes, and all links are not part of that.
func (l *local) setup() string {
	s := *l.Scenario
	s.Window, s.Cohorts, s.Photos = 0, nil, scenario.Photos{}
	s.Sites, s.Dispatch, s.Notices = scenario.Sites{Zones: s.Sites.Zones}, scenario.Dispatch{}, nil
	for _, c := range l.Scenario.Cohorts {
		s.Cohorts = append(s.Cohorts, scenario.Cohort{Name: c.Name, Tablets: c.Tablets, OfflineHours: c.OfflineHours, Need: c.Need, Moved: c.Moved})
	}
	s.Events = slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.Kind.IsFault() || !e.BeforeWindow() })
	return fmt.Sprintf("scenario %x at scale %g with %d readers, %d servers, %d shards and full copies %g",
		fingerprint(&s), s.Scale, s.Readers, l.options.Servers, l.options.Shards, l.FullCopies)
}

// reusePreparation copies a saved preparation into the run's folder, and reports whether there was one.
func (l *local) reusePreparation() (bool, error) {
	from := l.options.Prepared
	if entries, _ := os.ReadDir(from); len(entries) == 0 {
		return false, nil
	}
	var saved savedPreparation
	if err := readFile(filepath.Join(from, preparationFile), &saved); err != nil {
		return false, fmt.Errorf("%s is neither empty nor a whole preparation: %w", from, err)
	}
	if saved.Setup != l.setup() {
		return false, fmt.Errorf("%s was prepared for %s, but this run is %s", from, saved.Setup, l.setup())
	}
	l.logf("reusing the preparation in %s", from)
	l.part.left = saved.Left
	return true, copyTree(from, l.dir)
}

// savePreparation needs the servers to be stopped.
func (l *local) savePreparation() error {
	l.logf("saving the preparation in %s", l.options.Prepared)
	if err := copyTree(l.dir, l.options.Prepared); err != nil {
		return err
	}
	return writeFile(filepath.Join(l.options.Prepared, preparationFile), savedPreparation{l.setup(), l.part.left})
}

// copyTree copies a folder. The store's tables and segments never change after a stop, so they are linked where that is possible.
func copyTree(from, to string) error {
	return filepath.WalkDir(from, func(source string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		relative, err := filepath.Rel(from, source)
		target, extension := filepath.Join(to, relative), filepath.Ext(source)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case slices.Contains([]string{".sst", ".blob", ".seg"}, extension) && os.Link(source, target) == nil:
			return nil
		}
		return copyFile(source, target)
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	return createFile(to, func(w io.Writer) error { _, err := io.Copy(w, source); return err })
}

// createFile syncs what it writes, so that the disk is not still busy with it during a window.
func createFile(path string, write func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Sync(), f.Close())
}
