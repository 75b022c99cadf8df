package memcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// folderCopy is what a real folder held at one moment.
type folderCopy struct {
	root    string
	entries []entry // parents first
}

type entry struct {
	path    string
	mode    fs.FileMode
	content []byte
}

// copyFolder accepts a folder that does not exist.
func copyFolder(root string) (*folderCopy, error) {
	c := &folderCopy{root: root}
	return c, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		e := entry{path: path, mode: info.Mode()}
		if !info.IsDir() {
			e.content, err = os.ReadFile(path)
		}
		c.entries = append(c.entries, e)
		return err
	})
}

func (c *folderCopy) restore() error {
	err := os.RemoveAll(c.root)
	for _, e := range c.entries {
		if e.mode.IsDir() {
			err = errors.Join(err, os.Mkdir(e.path, e.mode.Perm()))
		} else {
			err = errors.Join(err, os.WriteFile(e.path, e.content, e.mode.Perm()))
		}
	}
	return err
}
