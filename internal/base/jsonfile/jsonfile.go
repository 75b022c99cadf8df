// Package jsonfile reads and durably writes small JSON files that state their format version.
package jsonfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Read decodes the file into v. It refuses a file whose "format" member is not from 1 to format.
func Read(path string, format int, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var head struct {
		Format int `json:"format"`
	}
	if err := json.Unmarshal(data, &head); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if head.Format < 1 || head.Format > format {
		return fmt.Errorf("%s has format %d, and this release reads format %d", path, head.Format, format)
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// Write replaces the file with the object v and a "format" member. Only its owner can read it.
// After a crash the file is wholly old or wholly new.
func Write(path string, format int, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	members["format"] = fmt.Append(nil, format)
	data, err = json.MarshalIndent(members, "", "  ")
	if err != nil {
		return err
	}
	return Replace(path, append(data, '\n'))
}

// Replace is Write for bytes that carry their own format version.
func Replace(path string, data []byte) error { return replace(path, data, false) }

// ReplacePublic is Replace for a file that anyone may read.
func ReplacePublic(path string, data []byte) error { return replace(path, data, true) }

func replace(path string, data []byte, public bool) error {
	temp, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = temp.Write(data)
	if public {
		_ = temp.Chmod(0o644) // some file systems have no modes
	}
	err = errors.Join(err, temp.Sync(), temp.Close())
	if err == nil {
		err = os.Rename(temp.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temp.Name()))
	}
	return SyncDir(filepath.Dir(path))
}

// MakeDir durably makes a folder that only its owner can use, and any that are missing above it.
func MakeDir(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a folder outlast a power cut.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" { // it refuses to sync a folder, and journals its changes in order
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
