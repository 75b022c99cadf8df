package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/proto/pb"
)

func (s *Service) serveDownload(w http.ResponseWriter, r *http.Request, grant *auth.Grant) error {
	use := &pb.FileUse{Hash: r.PathValue("hash"), Region: wire.PathName(r, "region"), Type: wire.PathName(r, "type"), Id: wire.PathName(r, "id")}
	if err := errors.Join(record.CheckName("region", use.Region), record.CheckName("type", use.Type), record.CheckName("id", use.Id)); err != nil {
		return wire.Refuse(wire.CodeMalformed, "%v", err)
	}
	if !record.IsFileHash(use.Hash) {
		return errBadHash
	}
	if !grant.CanRead(use.Region, use.Type) {
		return wire.Refuse(wire.CodeForbidden, "the token may not read this region and type")
	}
	var (
		named *pb.FileFlags
		found *pb.FileAnswer
	)
	asking, ctx := errgroup.WithContext(r.Context())
	asking.Go(func() (err error) {
		named, err = s.catalog.named.Call(ctx, s.router.ShardOf(use.Region), &pb.FileUses{Uses: []*pb.FileUse{use}})
		return err
	})
	asking.Go(func() (err error) {
		found, err = s.find(ctx, use.Hash, &pb.FileQuery{Region: use.Region, Type: use.Type, Id: use.Id})
		return err
	})
	if err := asking.Wait(); err != nil {
		return err
	}
	if named.Flags[0] && !found.Counts && found.File != nil && s.cluster.Latest() {
		settled, err := s.catalog.settle.Call(r.Context(), s.shardOf(use.Hash), &pb.FileUses{Uses: []*pb.FileUse{use}, Writer: grant.Subject, Reads: grant.ReadScopes})
		if err != nil {
			return err
		}
		found.Counts = settled.Flags[0]
	}
	switch {
	case !named.Flags[0]:
		return wire.Refuse(wire.CodeNotFound, "record %q does not name this file", use.Id)
	case !found.Counts || found.File == nil: // the same words for both, or they would tell whether somebody else has the file
		return wire.Refuse(wire.CodeNotUploaded, "whoever attached this file has not uploaded it yet")
	}
	return s.serveFile(w, r, use.Hash, found.File)
}

// serveFile answers a request for a file or a range of it. A client that has had wrong bytes adds ?recheck, and the copies are then checked first.
func (s *Service) serveFile(w http.ResponseWriter, r *http.Request, hash string, file *pb.StoredFile) error {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Time{}) // which would end a long download
	content, err := s.content(r.Context(), hash, file, r.URL.Query().Has("recheck"))
	if err != nil {
		return err
	}
	defer content.close()
	content.reading = func() { _ = control.SetWriteDeadline(clock.Now().Add(stallLimit)) } // fails only once the write would
	defer context.AfterFunc(r.Context(), func() { _ = control.SetWriteDeadline(clock.Now()) })()
	header := w.Header()
	// Whatever a file holds, a browser must not run it.
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Disposition", "attachment")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	header.Set("ETag", strconv.Quote(hash))
	// For several ranges, ServeContent would read on a goroutine that outlives the request. HTTP lets a server send the whole file instead.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range")
	}
	http.ServeContent(w, r, "", time.Time{}, content)
	return nil
}

// content reads a stored file from whichever copy works, and goes on from another if that one fails.
type content struct {
	ctx     context.Context
	size    int64
	offset  int64
	served  prometheus.Counter
	sources []func(offset int64) (io.ReadCloser, error)
	open    io.ReadCloser // the first source, at offset
	reading func()        // if set, is called before each read
}

var errOutOfReach = wire.Refuse(wire.CodeUnavailable, "%v", errLost)

func (s *Service) content(ctx context.Context, hash string, file *pb.StoredFile, verify bool) (*content, error) {
	c := &content{ctx: ctx, size: file.Size, served: s.servedBytes}
	if file.Object != "" {
		bucket, err := s.bucket()
		if bucket == nil {
			return nil, cmp.Or[error](err, errOutOfReach)
		}
		c.sources = append(c.sources, func(offset int64) (io.ReadCloser, error) { return bucket.get(ctx, file.Object, offset) })
		return c, bucket.check(ctx, file)
	}
	holders := convert[peer.NodeID](file.Holders)
	if here := slices.Contains(holders, s.self()) && s.disk.has(hash); !here || verify {
		holders = s.holding(ctx, file, &pb.FileCheck{Hashes: []string{hash}, Verify: verify})
	}
	if verify && len(holders) < len(file.Holders) {
		_ = s.secure(ctx, hash, file) // the next pass of repairs tries again
	}
	for _, node := range holders {
		open := func(offset int64) (io.ReadCloser, error) { return s.open(ctx, node, &pb.FilePart{Hash: hash}, offset) }
		if node == s.self() {
			c.sources = slices.Insert(c.sources, 0, open)
		} else {
			c.sources = append(c.sources, open)
		}
	}
	if len(c.sources) == 0 {
		return nil, errOutOfReach
	}
	return c, nil
}

func (c *content) Read(p []byte) (n int, err error) {
	if c.offset >= c.size {
		return 0, io.EOF
	}
	if c.reading != nil {
		c.reading()
	}
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	for ; len(c.sources) > 0; c.sources = c.sources[1:] {
		if c.open == nil {
			opened, err := c.sources[0](c.offset)
			if err != nil {
				continue
			}
			c.open = opened
		}
		n, _ = fill(c.open, p[:min(int64(len(p)), c.size-c.offset)])
		if n > 0 { // an error will come again
			c.offset += int64(n)
			c.served.Add(float64(n))
			return n, nil
		}
		c.close()
	}
	return 0, errOutOfReach
}

func (c *content) Seek(offset int64, whence int) (int64, error) {
	c.close()
	c.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: c.offset, io.SeekEnd: c.size}[whence]
	return c.offset, nil
}

func (c *content) close() {
	if c.open == nil {
		return
	}
	if c.offset == c.size {
		_, _ = c.open.Read(make([]byte, 1)) // a stream's connection is used again only if its end was read
	}
	_ = c.open.Close() // it was only read
	c.open = nil
}
