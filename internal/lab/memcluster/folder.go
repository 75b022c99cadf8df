package memcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// folderCopy is what a real folder held at one moment.
type folderCopy struct {
	root    string
	paths   []string // parents first
	entries map[string]entry
}

type entry struct {
	mode     fs.FileMode
	modified time.Time
	content  []byte
}

// copyFolder takes a folder that does not exist for an empty one.
func copyFolder(root string) (*folderCopy, error) {
	c := &folderCopy{root: root, entries: map[string]entry{}}
	return c, c.walk(func(path string, info fs.FileInfo) (err error) {
		e := entry{mode: info.Mode(), modified: info.ModTime()}
		if !info.IsDir() {
			e.content, err = os.ReadFile(path)
		}
		c.paths, c.entries[path] = append(c.paths, path), e
		return err
	})
}

func (c *folderCopy) walk(visit func(string, fs.FileInfo) error) error {
	return filepath.Walk(c.root, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return visit(path, info)
	})
}

// restore writes over the files that are still there. A tablet's store would take a new file for a restored backup.
func (c *folderCopy) restore() error {
	err := c.walk(func(path string, _ fs.FileInfo) error {
		if _, kept := c.entries[path]; kept {
			return nil
		}
		return os.RemoveAll(path)
	})
	for _, path := range c.paths {
		if e := c.entries[path]; e.mode.IsDir() {
			err = errors.Join(err, os.MkdirAll(path, e.mode.Perm()))
		} else {
			err = errors.Join(err, os.WriteFile(path, e.content, e.mode.Perm()), os.Chtimes(path, e.modified, e.modified))
		}
	}
	return err
}
