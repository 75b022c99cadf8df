package importer

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

const checkpointFormat = 1

// Checkpoint is a file that says how far an import got. Its name stands for the file as it was, the mapping and the
// cluster since its last restore, so that a change in any of them starts from the first row.
type Checkpoint struct {
	path string
	Rows int64 `json:"rows"`
}

func newCheckpoint(dir, path string, info os.FileInfo, m Mapping, cluster string) (*Checkpoint, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	subject, err := json.Marshal([]any{path, info.Size(), info.ModTime().UnixNano(), m, cluster})
	return &Checkpoint{path: filepath.Join(dir, fmt.Sprintf("import-%.12x.json", sha256.Sum256(subject)))}, err
}

func (c *Checkpoint) load() error {
	if err := jsonfile.Read(c.path, checkpointFormat, c); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Advance notes that this many rows are saved.
func (c *Checkpoint) Advance(rows int64) error {
	if rows <= c.Rows {
		return nil
	}
	if err := jsonfile.MakeDir(filepath.Dir(c.path)); err != nil {
		return err
	}
	err := jsonfile.Write(c.path, checkpointFormat, Checkpoint{Rows: rows})
	if err == nil {
		c.Rows = rows
	}
	return err
}

// Clear forgets the import.
func (c *Checkpoint) Clear() error { return os.RemoveAll(c.path) }
