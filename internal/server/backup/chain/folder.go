package chain

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
)

// folder keeps objects as files under a path.
type folder string

// unfinished follows the name of a file that is being written. One that a crash has left is pruned when that name would be.
const unfinished = ".unfinished-"

func isUnfinished(name string) bool { return strings.Contains(name, unfinished) }

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

// Put does not make the folder itself, which may be missing because its file system is not mounted.
func (f folder) Put(ctx context.Context, name, _ string, _ int64, send func(context.Context, io.Writer) error) error {
	if _, err := os.Stat(string(f)); err != nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	dir, base := filepath.Split(f.path(name))
	if err := jsonfile.MakeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, base+unfinished)
	if err != nil {
		return err
	}
	err = errors.Join(send(ctx, file), file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), f.path(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return jsonfile.SyncDir(dir)
}

func (f folder) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.Open(f.path(name))
}

func (f folder) Has(_ context.Context, name string, size int64) (bool, error) {
	info, err := os.Stat(f.path(name))
	return err == nil && info.Size() == size, unlessAbsent(err)
}

func (f folder) List(ctx context.Context, folder string, visit func(name string) error) error {
	return fs.WalkDir(os.DirFS(string(f)), folder, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || ctx.Err() != nil || entry.IsDir() {
			return errors.Join(unlessAbsent(err), ctx.Err())
		}
		return visit(name)
	})
}

func (f folder) Remove(_ context.Context, name string) error {
	return unlessAbsent(os.Remove(f.path(name)))
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
