package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/files"
)

const (
	filesFolder = "files"
	filesList   = "files.txt" // a hash and a size on each line
	filesAtOnce = 8
	fileTries   = 4
)

// Attachments describes a backup's files. Each lies whole in its folder, though it may be a hard link that earlier backups share.
type Attachments struct {
	List   File  `json:"list"`
	Count  int   `json:"count"`
	Bytes  int64 `json:"bytes"`
	Copied int   `json:"copied"` // from the cluster; an earlier backup had the others
	// Missing counts the files that are left out, because no copy of them could be reached.
	Missing int `json:"missing,omitempty"`
}

// readAttachment is read for an attachment.
func (b *Backup) readAttachment(ctx context.Context, hash string, use func(io.Reader) error) error {
	if b.Origin == nil {
		return b.read(chain.FileName(hash), use)
	}
	body, err := b.Origin.repository.OpenFile(ctx, hash)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }() // it was only read
	if err := use(body); err != nil {
		return fmt.Errorf("%s: %w", chain.FileName(hash), err)
	}
	return nil
}

// listFiles returns the page of a shard's catalog that follows a hash.
func listFiles(ctx context.Context, client *admin.Client, shard int, after string) (page []files.Entry, err error) {
	err = persist(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, silence)
		defer cancel()
		return client.Call(ctx, http.MethodGet, fmt.Sprintf("%s?shard=%d&after=%s", files.ListPath, int(placement.FirstRegionShard)+shard, after), nil, &page)
	})
	return page, err
}

// eachCatalogued calls do, a few at a time, for each file that a cluster's catalog has.
func eachCatalogued(ctx context.Context, client *admin.Client, charter pki.Charter, do func(context.Context, files.Entry) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for shard := range charter.Shards {
		for after := ""; ; {
			page, err := listFiles(ctx, client, shard, after)
			if err != nil {
				return cmp.Or(group.Wait(), err)
			}
			if len(page) == 0 {
				break
			}
			for _, e := range page {
				if !record.IsFileHash(e.Hash) {
					return cmp.Or(group.Wait(), fmt.Errorf("the cluster lists a file named %q", e.Hash))
				}
				group.Go(func() error { return do(ctx, e) })
			}
			after = page[len(page)-1].Hash
		}
	}
	return group.Wait()
}

func isLocal(err error) bool {
	_, local := errors.AsType[*os.PathError](err)
	return local
}

// persist rides out the loss of a node.
func persist(ctx context.Context, try func() error) (err error) {
	for i := range fileTries {
		select {
		case <-ctx.Done():
			return cmp.Or(err, context.Cause(ctx))
		case <-time.After(time.Duration(i) * time.Second):
		}
		err = try()
		if err == nil || isLocal(err) || admin.Code(err) == wire.CodeNotFound || admin.Code(err) == wire.CodeMalformed {
			break
		}
	}
	return err
}

// earlierBackups lists the backups to take files from, latest first: those named, or else those beside this one.
func (t *taker) earlierBackups() (earlier []*Backup, err error) {
	if t.Since != "" {
		b, err := Open(t.Since)
		return []*Backup{b}, err
	}
	parent := filepath.Join(t.backup.dir, "..")
	entries, _ := os.ReadDir(parent) // without them, every file is copied
	for _, entry := range entries {
		if b, err := Open(filepath.Join(parent, entry.Name())); err == nil && b.Files != nil {
			earlier = append(earlier, b)
		}
	}
	slices.SortFunc(earlier, func(a, b *Backup) int { return b.Time.Compare(a.Time) })
	return earlier, nil
}

// copyFiles follows the shards. The catalog may by then have more files than they name, and has lost none that they do.
func (t *taker) copyFiles(ctx context.Context) error {
	earlier, err := t.earlierBackups()
	if err != nil {
		return err
	}
	t.backup.Files = nil
	b, limit := t.backup, rate.NewLimiter(rate.Limit(cmp.Or(t.Rate, DefaultRate)), copyBytes)
	var mu sync.Mutex
	var held Attachments
	var list []byte
	folders, failed := map[string]bool{}, map[string]bool{}
	err = eachCatalogued(ctx, t.client, b.Cluster, func(ctx context.Context, e files.Entry) error {
		path := b.path(chain.FileName(e.Hash))
		if err := jsonfile.MakeDir(filepath.Dir(path)); err != nil {
			return err
		}
		// The backup itself comes first, for what an earlier attempt has left.
		found := b.checkAttachment(ctx, e) == nil || slices.ContainsFunc(earlier, func(from *Backup) bool {
			_ = os.Remove(path)
			return from.checkAttachment(ctx, e) == nil && os.Link(from.path(chain.FileName(e.Hash)), path) == nil
		})
		var err error
		if !found {
			err = persist(ctx, func() error {
				err = t.copyFile(ctx, e, path, errors.Is(err, errDamaged), limit)
				return err
			})
		}
		mu.Lock()
		defer mu.Unlock()
		switch {
		case isLocal(err) || ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case err != nil:
			failed[e.Hash] = true
		default:
			list, folders[filepath.Dir(path)] = fmt.Appendln(list, e.Hash, e.Size), true
			held.Count, held.Bytes = held.Count+1, held.Bytes+e.Size
			if !found {
				held.Copied++
			}
		}
		return nil
	})
	// No error shows that a file has been collected meanwhile. Only the catalog can.
	if err == nil && len(failed) > 0 {
		err = eachCatalogued(ctx, t.client, b.Cluster, func(_ context.Context, e files.Entry) error {
			mu.Lock()
			defer mu.Unlock()
			if failed[e.Hash] {
				held.Missing++
			}
			return nil
		})
	}
	if err != nil || held == (Attachments{}) {
		return err
	}
	if err := os.WriteFile(b.path(filesList), list, 0o600); err != nil {
		return err
	}
	for _, path := range append(slices.Collect(maps.Keys(folders)), b.path(filesFolder), b.path(filesList)) {
		if err := syncPath(path); err != nil {
			return err
		}
	}
	held.List, err = describe(b.path(filesList))
	b.Files = &held
	return err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// copyFile leaves nothing at path if it fails. With recheck, the cluster first looks for damage in its copies.
func (t *taker) copyFile(ctx context.Context, e files.Entry, path string, recheck bool, limit *rate.Limiter) (err error) {
	ctx, watched, stop := watch(ctx)
	defer stop()
	_ = os.Remove(path) // it may be a link, whose other names must not be written through
	response, err := t.client.Do(ctx, http.MethodGet, files.ContentPath+e.Hash+map[bool]string{true: "?recheck"}[recheck], nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	paced := writerFunc(func(p []byte) (int, error) { return len(p), limit.WaitN(ctx, len(p)) })
	_, err = io.Copy(io.MultiWriter(file, paced), checked(ctx, watched(response.Body), File{e.Size, e.Hash}))
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		_ = os.Remove(path)
	}
	return err
}

func (b *Backup) checkAttachment(ctx context.Context, e files.Entry) error {
	return b.readAttachment(ctx, e.Hash, func(r io.Reader) error {
		_, err := io.Copy(io.Discard, checked(ctx, r, File{e.Size, e.Hash}))
		return err
	})
}

// checkAttachments compares every attachment with its name, and returns their hashes.
func (b *Backup) checkAttachments(ctx context.Context) (held map[string]bool, _ error) {
	held = map[string]bool{}
	if b.Files == nil {
		return held, nil
	}
	group, checking := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles())
	err := b.read(filesList, func(r io.Reader) error {
		lines := bufio.NewScanner(checked(checking, r, b.Files.List))
		for lines.Scan() {
			var e files.Entry
			if _, err := fmt.Sscan(lines.Text(), &e.Hash, &e.Size); err != nil || !record.IsFileHash(e.Hash) {
				return errDamaged
			}
			held[e.Hash] = true
			group.Go(func() error { return b.checkAttachment(checking, e) })
		}
		return lines.Err()
	})
	return held, cmp.Or(group.Wait(), err)
}
