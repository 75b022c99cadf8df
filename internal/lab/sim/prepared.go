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

// savedPreparation lies beside a copy of a folder at time 0: a run's on one machine, or a part's or a server's on many.
type savedPreparation struct {
	Setup string
	Left  preparation
}

// setup names all that a preparation depends on. The window's length, its events and writes, and all links are not part of that.
// layout is the rest: what the caller is.
func (r *run) setup(layout string) string {
	s := *r.Scenario
	s.Window, s.Cohorts, s.Photos = 0, nil, scenario.Photos{}
	s.Sites, s.Dispatch, s.Notices = scenario.Sites{Zones: s.Sites.Zones}, scenario.Dispatch{}, nil
	for _, c := range r.Scenario.Cohorts {
		s.Cohorts = append(s.Cohorts, scenario.Cohort{Name: c.Name, Tablets: c.Tablets, OfflineHours: c.OfflineHours, Need: c.Need, Moved: c.Moved})
	}
	s.Events = slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.Kind.IsFault() || !e.BeforeWindow() })
	return fmt.Sprintf("scenario %x at scale %g with %d readers, %s", fingerprint(&s), s.Scale, s.Readers, layout)
}

// hasPreparation reports whether there is one to start from.
func (o *Options) hasPreparation() bool {
	entries, _ := os.ReadDir(o.Prepared)
	return len(entries) > 0
}

// readPreparation requires the saved preparation to suit the run.
func (r *run) readPreparation(layout string) (preparation, error) {
	var saved savedPreparation
	if err := readFile(filepath.Join(r.Prepared, preparationFile), &saved); err != nil {
		return saved.Left, fmt.Errorf("%s is neither empty nor a whole preparation: %w", r.Prepared, err)
	}
	if saved.Setup != r.setup(layout) {
		return saved.Left, fmt.Errorf("%s was prepared for %s, but this run is %s", r.Prepared, saved.Setup, r.setup(layout))
	}
	r.logf("reusing the preparation in %s", r.Prepared)
	return saved.Left, nil
}

// reusePreparation copies the saved preparation into a folder.
func (p *part) reusePreparation(layout, dir string) (err error) {
	p.left, err = p.readPreparation(layout)
	if err != nil {
		return err
	}
	return copyTree(p.Prepared, dir)
}

// savePreparation copies a folder, in which no server may be running.
func (r *run) savePreparation(layout, dir string, left preparation) error {
	r.logf("saving the preparation in %s", r.Prepared)
	if err := copyTree(dir, r.Prepared); err != nil {
		return err
	}
	return writeFile(filepath.Join(r.Prepared, preparationFile), savedPreparation{r.setup(layout), left})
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
		case err != nil || relative == preparationFile:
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
