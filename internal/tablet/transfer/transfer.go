// Package transfer moves a file's bytes between a client and a cluster, and resumes at the byte after any fault.
package transfer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/proto/pb"
)

const (
	// A file this small is sent without asking first what has arrived, which would take longer than repeating it.
	askAbove = 32 << 10
	// Requests are cut into pieces only for a browser, or a proxy that limits their size, or holds each back until it is whole.
	firstPiece, leastPiece = 512 << 10, 16 << 10
)

// File is some bytes, named by their SHA-256.
type File struct {
	Hash string
	Size int64
}

// Describe reads content to its end.
func Describe(content io.Reader) (File, error) {
	sum := sha256.New()
	size, err := io.Copy(sum, content)
	return File{hex.EncodeToString(sum.Sum(nil)), size}, err
}

// Client makes one transfer at a time. Each retries transient faults until its context ends.
type Client struct {
	// Patience, if set, is how long a transfer goes on without progress.
	Patience time.Duration
	// Wake, if set, ends a pause between attempts.
	Wake <-chan struct{}
	// Failed, if set, is told of each attempt that fails.
	Failed func(error)

	nodes   *exchange.Client
	piece   int64 // the most that one request carries
	ceiling int64 // of piece, once a proxy has refused one
}

// browserDownloads leaves half of the six connections that a browser opens to a host for syncs, their pings and uploads.
var browserDownloads = semaphore.NewWeighted(3)

// New returns a client that uses these connections.
func New(nodes *exchange.Client) *Client {
	if exchange.WholeRequests { // each is held in memory, and shows no progress
		return &Client{nodes: nodes, piece: firstPiece / 4, ceiling: 2 * firstPiece}
	}
	return &Client{nodes: nodes, piece: record.MaxFileSize, ceiling: record.MaxFileSize}
}

// persist repeats attempt until it is done, or fails for good.
func (c *Client) persist(ctx context.Context, attempt func(patience time.Duration) (done, progressed bool, err error)) error {
	for backoff := (exchange.Backoff{First: 100 * time.Millisecond, Longest: 30 * time.Second, Patience: c.Patience, Roaming: true}); ; {
		done, progressed, failure := attempt(backoff.Left())
		if progressed {
			backoff.Reset()
		}
		if done || ctx.Err() != nil && failure != nil {
			return failure
		}
		if failure == nil {
			continue
		}
		if c.Failed != nil {
			c.Failed(failure)
		}
		pause, err := backoff.Next(failure)
		if err != nil {
			return err
		}
		if link, broke := errors.AsType[*exchange.LinkError](failure); broke && (link.Replaced || !link.AllNodes && backoff.Failures() == 1) {
			continue
		}
		if err := exchange.Pause(ctx, pause, c.Wake, failure); err != nil {
			return err
		}
	}
}

// Upload returns nil once the cluster has acknowledged the file. progress, if set, is told how many bytes have arrived there.
func (c *Client) Upload(ctx context.Context, file File, content io.ReaderAt, progress func(int64)) error {
	return c.upload(ctx, &upload{Client: c, File: file, content: content, progress: progress})
}

// UploadNew is Upload for a file of which nothing has been sent yet. It saves the round trip that asks where to resume.
func (c *Client) UploadNew(ctx context.Context, file File, content io.ReaderAt, progress func(int64)) error {
	return c.upload(ctx, &upload{Client: c, File: file, content: content, progress: progress, known: true})
}

// Surrender is Upload for a device that has been ordered to erase itself, which hands in the files of all its users.
func (c *Client) Surrender(ctx context.Context, file File, author string, content io.ReaderAt, progress func(int64)) error {
	return c.upload(ctx, &upload{Client: c, File: file, content: content, progress: progress, author: author})
}

// Stage sends content ahead of the request that needs it, and returns its name.
func (c *Client) Stage(ctx context.Context, content []byte) (File, error) {
	file := File{fmt.Sprintf("%x", sha256.Sum256(content)), int64(len(content))}
	return file, c.upload(ctx, &upload{Client: c, File: file, content: bytes.NewReader(content), staged: true})
}

// StageUpload stages the content of a sync's upload, and returns a copy of the upload that names it.
// For a token that may write nothing it returns the upload itself, so that the edits are told so.
func (c *Client) StageUpload(ctx context.Context, whole *pb.Upload) (*pb.Upload, error) {
	file, err := c.Stage(ctx, whole.Content)
	if wire.RefusalFor(err).Code == wire.CodeForbidden {
		return whole, nil
	} else if err != nil {
		return nil, err
	}
	named := proto.CloneOf(whole)
	named.Content, named.Staged = nil, &pb.StagedContent{Sha256: file.Hash, Size: uint32(file.Size)}
	return named, nil
}

type upload struct {
	*Client
	File
	content  io.ReaderAt
	progress func(int64)
	staged   bool
	author   string

	offset   int64 // as the cluster last said
	known    bool  // nothing has been sent since
	furthest int64
	restarts int
	cutEnd   int64 // where the last request that was cut would have ended
}

func (c *Client) upload(ctx context.Context, u *upload) error {
	u.known = u.known || u.Size <= askAbove && !u.staged // content is staged because it may not get through whole
	return c.persist(ctx, func(patience time.Duration) (done, progressed bool, err error) {
		from, furthest, length := u.offset, u.furthest, int64(0)
		if u.known {
			length = min(u.Size-from, c.piece)
		}
		last, err := u.put(ctx, length, patience)
		progressed, u.known = u.furthest > furthest, err == nil
		switch code := wire.RefusalFor(err).Code; {
		case err == nil && length > 0 && last.Offset > from:
			c.piece = min(2*c.piece, c.ceiling)
		case err == nil && !last.Stored && (length > 0 || last.Offset == u.Size && !u.staged):
			err = wire.Refuse(wire.CodeUnavailable, "the node did not keep the file's bytes")
		case err == nil && progressed && last.Offset < u.cutEnd: // part of it arrived, so no proxy holds requests back
			c.piece = c.ceiling
		case err == nil:
		case code == wire.CodeTooLarge && length > leastPiece && u.Size <= record.MaxFileSize:
			c.ceiling = min(length/2, firstPiece)
			c.piece, err = c.ceiling, nil
		case code == wire.CodeWrongHash && u.restarts == 0: // a node may have lost the start in a power cut
			u.restarts, u.offset, u.furthest, err = 1, 0, 0, nil
		case length > 0 && !progressed && exchange.Cut(err):
			c.piece, u.cutEnd = max(min(length/2, firstPiece), leastPiece), from+length
		}
		return err == nil && u.known && (last.Stored || u.staged && last.Offset == u.Size), progressed, err
	})
}

// put sends so many bytes from the offset, and returns the reply's last line.
func (u *upload) put(ctx context.Context, length int64, patience time.Duration) (line wire.FileProgress, err error) {
	request := exchange.Request{
		Method: http.MethodPut, Path: fmt.Sprintf("%s%s?size=%d&offset=%d", wire.FilesPath, u.Hash, u.Size, u.offset),
		Header: wire.AskHeartbeat(wire.FileHeartbeat), Heartbeat: wire.FileHeartbeat, Patience: patience, MoreSize: length,
	}
	if u.staged {
		request.Path += "&staged"
	} else if u.author != "" {
		request.Path += "&author=" + url.QueryEscape(u.author)
	}
	var unreadable error
	defer func() {
		if unreadable != nil {
			err = fmt.Errorf("read the file: %w", unreadable)
		}
	}()
	from := u.offset
	request.More = func(w *bufio.Writer) error {
		// The node starts its heartbeats on the header, which must not wait for a whole TLS record to cross a slow link.
		if err := w.Flush(); err != nil {
			return err
		}
		buffer := make([]byte, min(length, int64(w.Size())))
		for at := from; at < from+length; at += int64(len(buffer)) {
			piece := buffer[:min(int64(len(buffer)), from+length-at)]
			if n, err := u.content.ReadAt(piece, at); n < len(piece) {
				unreadable = err
				return err
			}
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	}
	body, err := u.nodes.Do(ctx, request)
	if err != nil {
		return line, err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; {
		line = wire.FileProgress{}
		if err := lines.Decode(&line); err != nil {
			return line, body.Broke(err)
		}
		if line.Error != nil {
			return line, body.Refused(line.Error)
		}
		if line.Offset < 0 || line.Offset > u.Size {
			return line, fmt.Errorf("the node claims %d bytes of a file of %d", line.Offset, u.Size)
		}
		if !line.More || line.Offset > u.offset {
			u.offset, u.furthest = line.Offset, max(u.furthest, line.Offset)
			if u.progress != nil {
				u.progress(u.offset)
			}
		}
		if !line.More {
			_, _ = io.Copy(io.Discard, body) // so that the connection is kept
			return line, nil
		}
	}
}

// Source is a file as a record names it. Without a table, the cluster looks for a record that the token may read.
type Source struct {
	Table record.Table
	ID    string
	Hash  string
	// Recheck has the cluster check its copies first, after a download that did not match the hash.
	Recheck bool
	// Unchecked lets the cluster send at once a file that it has no checksums for. It suits a caller that can download it again.
	Unchecked bool
}

func (s Source) path() string {
	if s.Table == (record.Table{}) {
		return wire.FilesPath + url.PathEscape(s.Hash)
	}
	// A segment of dots would be taken for a step in the path.
	escape := func(segment string) string { return strings.ReplaceAll(url.PathEscape(segment), ".", "%2E") }
	return fmt.Sprintf("/v1/tables/%s/%s/records/%s/files/%s", escape(s.Table.Region), escape(s.Table.Type), escape(s.ID), escape(s.Hash))
}

// slackAfter is how much longer a download waits after so many silences. Its reply cannot carry heartbeats, so a node that waits for
// a slow bucket or disk sounds like one that is frozen. Once that is the likelier cause; a second time it is not.
func slackAfter(silences int) time.Duration {
	return [...]time.Duration{0, 0, 4 * time.Second, 16 * time.Second, time.Minute}[min(silences, 4)]
}

// Download writes a file's bytes from offset, which must lie before its end or be 0. The caller checks them against the hash.
// sized, if set, is told the file's size before any bytes, and may refuse it.
func (c *Client) Download(ctx context.Context, source Source, offset int64, to io.Writer, sized func(int64) error) error {
	silences := 0 // attempts in a row that have ended in one, with nothing gained
	return c.persist(ctx, func(patience time.Duration) (done, progressed bool, err error) {
		if exchange.WholeRequests {
			if err := browserDownloads.Acquire(ctx, 1); err != nil {
				return false, false, context.Cause(ctx)
			}
			defer browserDownloads.Release(1)
		}
		slack := slackAfter(silences)
		defer func() {
			if link, broke := errors.AsType[*exchange.LinkError](err); progressed {
				silences = min(silences, 1)
			} else if broke && !link.AllNodes && link.Waited > 0 {
				silences++
			}
		}()
		request := exchange.Request{Method: http.MethodGet, Path: source.path(), Header: http.Header{}, Heartbeat: wire.FileHeartbeat + slack, Patience: patience}
		if offset > 0 {
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
		}
		if source.Recheck {
			request.Path += "?recheck"
			request.Heartbeat = time.Minute
		} else if source.Unchecked {
			request.Path += "?unchecked"
		}
		body, err := c.nodes.Do(ctx, request)
		if err != nil {
			return false, false, err
		}
		defer body.Close()
		body.Expect(wire.WaitingHeartbeat + slack) // the bytes are their own heartbeats
		size, skip := offset+body.Length(), int64(0)
		if body.Status() != http.StatusPartialContent { // a proxy may ignore the range
			size, skip = body.Length(), offset
		}
		if body.Length() < 0 || size > record.MaxFileSize {
			return false, false, fmt.Errorf("the reply gives the file's size as %d", body.Length())
		}
		if sized != nil {
			if err := sized(size); err != nil {
				return true, false, err
			}
		}
		if _, err := io.CopyN(io.Discard, body, skip); err != nil {
			return false, false, err
		}
		n, err := io.Copy(to, body)
		offset, source.Recheck = offset+n, false
		return err == nil, n > 0, err
	})
}
