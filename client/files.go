package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"mime"
	"path"
	"path/filepath"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device/attach"
	"github.com/grouplog/grouplog/internal/tablet/device/sqlstore"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
	"github.com/grouplog/grouplog/proto/pb"
)

// MaxFileSize is the largest attachment.
const MaxFileSize = record.MaxFileSize

// ErrFileNotHeld is returned by OpenFile for a file that has not been fetched, or that the user may not read.
var ErrFileNotHeld = attach.ErrNotHeld

// File refers to an attachment. It is an ordinary JSON value: put it in a field, append it to a list, or nest it in an object.
type File struct {
	Hash      string `json:"$file"` // the SHA-256 of its bytes
	Size      int64  `json:"size"`
	Name      string `json:"name,omitempty"`
	MediaType string `json:"media_type,omitempty"`
}

// FileConfig holds the settings of attachments. Its zero value suits most apps.
type FileConfig struct {
	// CacheBytes bounds the files on the device: 2 GiB by default. Files that are open or not yet acknowledged stay even past it,
	// as do the device's own that a problem or an unsaved edit names.
	CacheBytes int64
	// MeteredBytes is the largest file that is uploaded or prefetched after SetMetered(true): 1 MiB by default. Negative allows none.
	MeteredBytes int64
	// Progress is told when a file's state changes and as its bytes travel, on any goroutine. It should return quickly.
	Progress func(FileStatus)
}

// FileState is where a file is.
type FileState string

// The states of a file.
const (
	FileAbsent       = FileState(attach.Absent) // not on the device, or only in part
	FileDownloading  = FileState(attach.Downloading)
	FileCached       = FileState(attach.Cached) // on the device, and safe in the cluster
	FileQueued       = FileState(attach.Queued) // on the device alone
	FileWaitsForWiFi = FileState(attach.WaitsForWiFi)
	FileUploading    = FileState(attach.Uploading)
)

// FileStatus is how one file stands.
type FileStatus struct {
	Hash        string    `json:"hash"`
	State       FileState `json:"state"`
	Size        int64     `json:"size"`
	Transferred int64     `json:"transferred"`
	Err         error     `json:"-"` // why its last transfer failed
}

func fileStatusOf(s attach.Status) FileStatus {
	return FileStatus{s.Hash, FileState(s.State), s.Size, s.Transferred, s.Err}
}

// openFiles returns the cache that goes with an opening's store.
func (c *Client) openFiles(o *opening) (*attach.Cache, error) {
	config := attach.Config{
		Store: sqlstore.Options{Key: c.config.Key}, Limit: c.config.Files.CacheBytes, MeteredLimit: c.config.Files.MeteredBytes,
		Retain: c.config.forEngine().Retain, Patience: c.config.Patience, Token: c.config.Token, Connect: o.device.ConnectWith, Epoch: o.device.Epoch,
		Uses: o.store.FileUses, Lost: o.store.ReportLostFiles, Borrow: o.store.LendRoom,
	}
	if progress := c.config.Files.Progress; progress != nil {
		config.Changed = func(s attach.Status) { progress(fileStatusOf(s)) }
	}
	path, err := filepath.EvalSymlinks(c.path)
	if err != nil {
		return nil, err
	}
	files := attach.New(path, config)
	files.SetMetered(c.metered)
	return files, files.Encrypt()
}

// FileReader reads an attachment, which stays on the device until the reader is closed.
type FileReader interface {
	io.ReadSeekCloser
	io.ReaderAt
	Size() int64
}

// AddFile copies content to the device's cache, durably, and returns the value that refers to it. The next sync uploads it.
// name is for people, and may be empty; its extension gives the media type.
func (c *Client) AddFile(name string, content io.Reader) (File, error) {
	var author string
	var awaited bool
	err := c.asAuthor(func(user string) error {
		awaited = c.users.overdue.Load() > 0
		return c.use(func(o *opening) (err error) {
			if user != sqlstore.Undecided {
				author, err = o.store.Attribute(user)
			}
			return err
		})
	})
	if err != nil {
		return File{}, err
	}
	file, err := c.copyFile(name, content, author)
	if err == nil && awaited && c.users.overdue.Load() == 0 { // the answer has come while the file was being copied
		err = c.use(func(o *opening) error {
			author, err := o.store.Attribute("")
			return cmp.Or(err, o.attributeFiles(author))
		})
	}
	if err != nil {
		return File{}, err
	}
	return file, nil
}

func (c *Client) copyFile(name string, content io.Reader, author string) (File, error) {
	o, err := c.opened()
	if err != nil {
		return File{}, err
	}
	added, err := o.files.Add(content, author)
	if errors.Is(err, ErrClosed) {
		c.awaitErasure()
		switch cause := context.Cause(o.open); {
		case errors.Is(cause, ErrSuspended):
			err = cause
		case errors.Is(cause, errErasing):
			err = ErrErased
		}
	}
	if err != nil {
		return File{}, err
	}
	return File{Hash: added.Hash, Size: added.Size, Name: name, MediaType: mime.TypeByExtension(path.Ext(name))}, nil
}

// Fetch opens a file that a record names, and first downloads what the device lacks of it, on any link.
// It rides out faults as Sync does, and a later call resumes at the byte. Code is "not_uploaded" for a file that is still on its writer's device.
func (c *Client) Fetch(ctx context.Context, ref Ref, file File) (content FileReader, err error) {
	if !record.IsFileHash(file.Hash) {
		return nil, wire.Refuse(wire.CodeMalformed, "%q is not the hash of a file", file.Hash)
	}
	c.askWhoReads()
	err = c.run(ctx, func(ctx context.Context, o *opening) error {
		if _, err := c.followUser(o, false); err != nil {
			return err
		}
		if hidden, err := o.hiddenFiles(ctx, file.Hash); err != nil || hidden[file.Hash] {
			return cmp.Or[error](err, wire.Refuse(wire.CodeForbidden, "no record that this user may read names the file"))
		}
		session := o.files.Session()
		defer session.Close()
		fetched, err := session.Fetch(ctx, sourceOf(ref, file.Hash))
		if unknownThere(err) {
			fetched, err = fetchElsewhere(ctx, o, session, sourceOf(ref, file.Hash), err)
		}
		if err == nil {
			content = fetched
		}
		return err
	})
	return content, err
}

// unknownThere reports whether a download has failed because of the record that it went through, and not of the file.
func unknownThere(err error) bool {
	refusal, refused := errors.AsType[*wire.Refusal](err)
	return refused && (refusal.Code == wire.CodeNotFound || refusal.Code == wire.CodeForbidden)
}

// fetchElsewhere goes through the other records that name a file, since the server knows nothing of an unsaved move or copy.
// If none will do, it returns the first refusal.
func fetchElsewhere(ctx context.Context, o *opening, session *attach.Session, tried transfer.Source, refusal error) (*attach.Reader, error) {
	var sources []transfer.Source
	err := o.store.SavedWithFile(tried.Hash, func(table record.Table, id string) {
		if source := (transfer.Source{Table: table, ID: id, Hash: tried.Hash}); source != tried {
			sources = append(sources, source)
		}
	})
	for _, source := range sources {
		if content, err := session.Fetch(ctx, source); !unknownThere(err) {
			return content, err
		}
	}
	return nil, cmp.Or(err, refusal)
}

func sourceOf(ref Ref, hash string) transfer.Source {
	return transfer.Source{Table: record.Table{Region: ref.Region, Type: ref.Type}, ID: ref.ID, Hash: hash}
}

// OpenFile opens a file that is on the device, or returns ErrFileNotHeld. It does not use the network.
func (c *Client) OpenFile(file File) (content FileReader, err error) {
	err = c.read(func(o *opening) error {
		if hidden, err := o.hiddenFiles(c.open, file.Hash); err != nil || hidden[file.Hash] {
			return cmp.Or(err, ErrFileNotHeld)
		}
		held, err := o.files.Open(file.Hash)
		if err == nil {
			content = held
		}
		return err
	})
	return content, err
}

// RemoveFile deletes a file from the device. One that has not been acknowledged is lost: use it after its edit is withdrawn.
// Such a file stays, and is sent, if another edit, a problem or a record still names it.
func (c *Client) RemoveFile(file File) error {
	return c.use(func(o *opening) error {
		if owed, err := c.stillOwed(o, file.Hash); owed || err != nil {
			return err
		}
		return errors.Join(o.files.Remove(file.Hash), o.files.Scrub())
	})
}

// FileStatus returns how a file stands.
func (c *Client) FileStatus(file File) (status FileStatus, err error) {
	err = c.use(func(o *opening) error {
		s, err := o.files.Status(file.Hash)
		status = fileStatusOf(s)
		return err
	})
	status.Size = cmp.Or(status.Size, file.Size)
	return status, err
}

// UnsentFiles returns the files that the cluster has not acknowledged, oldest first, but for those that the user may not read.
func (c *Client) UnsentFiles() (unsent []FileStatus, err error) {
	err = c.read(func(o *opening) error {
		all, err := o.files.Unsent()
		if err != nil {
			return err
		}
		hashes := make([]string, len(all))
		for i, s := range all {
			hashes[i] = s.Hash
		}
		hidden, err := o.hiddenFiles(c.open, hashes...)
		if err != nil {
			return err
		}
		unsent = make([]FileStatus, 0, len(all))
		for _, s := range all {
			if !hidden[s.Hash] {
				unsent = append(unsent, fileStatusOf(s))
			}
		}
		return nil
	})
	return unsent, err
}

// SetMetered says whether the link is a metered one. While it is, larger files than FileConfig.MeteredBytes travel only for Fetch.
// Call it when the operating system says so. A client starts as not metered.
func (c *Client) SetMetered(metered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.metered = metered
	c.current.Load().files.SetMetered(metered)
}

// Files returns the attachments that the fields refer to, by field name and then in the order of any list.
func (f Fields) Files() (files []File) {
	encoded, _ := f.encode() // a value that cannot be written refers to nothing
	for _, field := range encoded {
		files = append(files, filesIn(field.Kind, field.Value)...)
	}
	return files
}

func filesIn(kind pb.Field_Kind, text []byte) []File {
	hashes := slices.Collect(record.FilesIn(kind, text))
	var value any
	if len(hashes) == 0 || json.Unmarshal(text, &value) != nil {
		return nil
	}
	return appendFiles(nil, value, hashes)
}

func appendFiles(files []File, value any, hashes []string) []File {
	switch v := value.(type) {
	case []any:
		for _, item := range v {
			files = appendFiles(files, item, hashes)
		}
	case map[string]any:
		if hash, _ := v["$file"].(string); slices.Contains(hashes, hash) {
			size, _ := v["size"].(float64)
			name, _ := v["name"].(string)
			mediaType, _ := v["media_type"].(string)
			files = append(files, File{hash, int64(min(max(size, 0), MaxFileSize)), name, mediaType})
		}
		for _, name := range slices.Sorted(maps.Keys(v)) {
			files = appendFiles(files, v[name], hashes)
		}
	}
	return files
}
