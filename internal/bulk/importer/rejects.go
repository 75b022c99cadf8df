package importer

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/bulk/workbook"
)

// rejects takes the rows that are bad, or that the server refuses. Its methods may be called concurrently.
type rejects struct {
	source  source
	charset charset
	file    io.Writer           // may be nil
	tell    func(reason string) // likewise
	book    *workbook.Writer    // is file, if the rows come from a workbook

	mu   sync.Mutex
	rows int64
}

// origin is as much of a good row as it takes to reject it later.
type origin struct {
	number int
	raw    []byte // only if there is a rejects file
}

func (rs *rejects) origin(r *row) origin {
	if rs.file == nil {
		return origin{number: r.number}
	}
	return origin{r.number, r.raw}
}

func (rs *rejects) add(r *row, cause error) error {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.rows++
	reason := fmt.Sprintf("%s %d: %v", rs.source.unit(), r.number, cause)
	if rs.tell != nil {
		rs.tell(reason)
	}
	if rs.file == nil {
		return nil
	}
	text := rs.source.rejected(r, reason)
	if rs.rows == 1 {
		text = append(rs.source.rejectsHeader(), text...)
	}
	if _, err := rs.file.Write(rs.charset.encode(text, rs.rows == 1)); err != nil {
		return fmt.Errorf("write the rejects file: %w", err)
	}
	return nil
}

func (rs *rejects) count() int64 {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return rs.rows
}

// rejectsFile takes its name only when the import has ended, since the file of that name may be on its way in through a pipe.
type rejectsFile struct {
	*bufio.Writer
	file *os.File
	path string
}

func createRejectsFile(path string, input io.Reader) (_ *rejectsFile, err error) {
	f := &rejectsFile{path: path}
	old, statErr := os.Stat(path)
	if in, ok := input.(*os.File); ok && statErr == nil {
		if info, err := in.Stat(); err == nil && old.Mode().IsRegular() && os.SameFile(old, info) {
			return nil, errors.New("the rejects file would overwrite the file being imported")
		}
	}
	// A link or a device, such as /dev/stderr, must not be replaced.
	if link, err := os.Lstat(path); err == nil && !link.Mode().IsRegular() {
		f.file, statErr = os.Create(path)
		f.Writer = bufio.NewWriter(f.file)
		return f, statErr
	}
	f.file, err = os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	f.Writer = bufio.NewWriter(f.file)
	return f, err
}

// finish names the file. After an import that stopped early it replaces no other, whose rows may not have been read.
func (f *rejectsFile) finish(complete bool) error {
	err := f.Flush()
	info, statErr := f.file.Stat()
	if statErr == nil && info.Mode().IsRegular() {
		err = errors.Join(err, f.file.Sync())
	}
	err = errors.Join(err, statErr, f.file.Close())
	if err != nil || f.file.Name() == f.path {
		return err
	}
	if !complete && info.Size() == 0 {
		return os.Remove(f.file.Name())
	}
	if _, err := os.Stat(f.path); err == nil && !complete {
		return fmt.Errorf("%s is as it was; the rows rejected so far are in %s", f.path, f.file.Name())
	}
	if err := os.Rename(f.file.Name(), f.path); err != nil {
		return err
	}
	return jsonfile.SyncDir(filepath.Dir(f.path))
}
