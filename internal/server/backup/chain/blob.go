package chain

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
)

// partBytes bounds one object of a blob. A part is sent from memory, so that a failed request is repeated without a spool on the
// node's disk, and a crash leaves only objects that a listing shows. It is a multiple of listedBytes.
const partBytes = 5 << 20

// The kinds of blob.
const (
	KindLog      = "log"
	KindBase     = "base"
	kindSettings = "settings"
	kindFiles    = "files"
)

// Blob is bytes of any length in a chain.
type Blob struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
}

func (c *Chain) partName(blob string, offset int64) string {
	return c.path(dataFolder, fmt.Sprint(blob, ".", offset/partBytes))
}

// BlobWriter stores a blob as it is written.
type BlobWriter struct {
	ctx   context.Context
	chain *Chain
	blob  Blob
	hash  hash.Hash
	part  []byte
	err   error
}

// NewBlob begins a blob for the point with this number, or a later one.
func (c *Chain) NewBlob(ctx context.Context, number uint64, kind string) *BlobWriter {
	return &BlobWriter{ctx: ctx, chain: c, hash: sha256.New(), blob: Blob{Name: fmt.Sprintf("%010d-%s.%s", number, rand.Text()[:10], kind)}}
}

// Write goes on failing once it has.
func (w *BlobWriter) Write(p []byte) (written int, _ error) {
	for written < len(p) && w.err == nil {
		n := min(len(p)-written, partBytes-len(w.part))
		w.part, written = append(w.part, p[written:written+n]...), written+n
		if len(w.part) == partBytes {
			w.flush()
		}
	}
	return written, w.err
}

func (w *BlobWriter) flush() {
	w.err = w.chain.put(w.ctx, w.chain.partName(w.blob.Name, w.blob.Size), w.part)
	w.hash.Write(w.part)
	w.blob.Size, w.part = w.blob.Size+int64(len(w.part)), w.part[:0]
}

// Err returns why a write has failed, if one has.
func (w *BlobWriter) Err() error { return w.err }

// Finish stores the rest. A blob without bytes is the zero Blob.
func (w *BlobWriter) Finish() (Blob, error) {
	if w.err == nil && len(w.part) > 0 {
		w.flush()
	}
	if w.blob.Size == 0 {
		return Blob{}, w.err
	}
	w.blob.SHA256 = hex.EncodeToString(w.hash.Sum(nil))
	return w.blob, w.err
}

func (c *Chain) putBlob(ctx context.Context, number uint64, kind string, data []byte) (Blob, error) {
	w := c.NewBlob(ctx, number, kind)
	_, _ = w.Write(data) // Finish reports a failure
	return w.Finish()
}

// Copy writes a blob out. The bytes can be trusted only once it has returned nil.
func (c *Chain) Copy(ctx context.Context, to io.Writer, b Blob) error {
	var part bytes.Buffer
	sum := sha256.New()
	for offset := int64(0); offset < b.Size; offset += partBytes {
		name, size := c.partName(b.Name, offset), int(min(partBytes, b.Size-offset))
		part.Reset()
		part.Grow(size + bytes.MinRead)
		if err := c.getInto(ctx, name, &part); err != nil {
			return err
		}
		if part.Len() != size {
			return &Fault{Name: name}
		}
		sum.Write(part.Bytes())
		if _, err := to.Write(part.Bytes()); err != nil {
			return err
		}
	}
	if b.Size > 0 && hex.EncodeToString(sum.Sum(nil)) != b.SHA256 {
		return &Fault{Name: c.path(dataFolder, b.Name+".*")}
	}
	return nil
}

func (c *Chain) getBlob(ctx context.Context, b Blob) ([]byte, error) {
	var data bytes.Buffer
	err := c.Copy(ctx, &data, b)
	return data.Bytes(), err
}
