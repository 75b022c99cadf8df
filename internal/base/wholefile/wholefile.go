// Package wholefile writes a command's output so that it appears only when it is whole.
package wholefile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// ErrNotRegular refuses a folder or a device.
var ErrNotRegular = errors.New("not a regular file")

// Write replaces the file at path with what write writes, or changes nothing if that fails.
func Write(path string, write func(io.Writer) error) error {
	// A device such as /dev/stdout must not be replaced.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is %w", path, ErrNotRegular)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	err = errors.Join(write(file), file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return jsonfile.SyncDir(filepath.Dir(path))
}
