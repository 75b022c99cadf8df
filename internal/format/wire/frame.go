// Package wire holds the byte formats between tablets and servers: frames, uploads, log blocks, dictionaries and snapshots.
// It does no I/O of its own, and is shared by the server and the client. docs/protocol.md is its specification.
package wire

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// Capability is what this release's clients understand, for SyncRequest.capability. docs/protocol.md lists the numbers.
const Capability = 1

// SyncPath is the endpoint, and ContentType marks its framed bodies. FirstSyncPath was that of version 1, which is refused.
const (
	SyncPath      = "/v2/sync"
	FirstSyncPath = "/v1/sync"
	ContentType   = "application/x-grouplog"
)

// WaitedHeader says for how many seconds overloaded nodes have been sending a client away.
const WaitedHeader = "Grouplog-Waited"

// DefaultRetain is how long a tablet keeps its saved edits for a restore, unless its app says otherwise.
const DefaultRetain = 14 * 24 * time.Hour

// Limits on one request.
const (
	MaxRequestSize = 64 << 20 // the whole body
	MaxFrameSize   = 32 << 20
	MaxUploadSize  = 16 << 20 // one upload's content, uncompressed
	MaxUploadEdits = 50_000
	MaxUploadTypes = 1024
	MaxAwaited     = 16 // earlier uploads that one depends on
	MaxUploads     = 20_000
	MaxTables      = 4096
	MaxNeeds       = 16_384 // ranges, in all tables together
	MaxCursors     = 1 << 18
	MaxMarks       = 4096   // that a request asks about, in all tables together
	MaxWriters     = 16_384 // that a request asks about, in all tables together
	MaxFirst       = 64     // ranges that are to come first, in one table. Further ones are passed over
	MaxLocated     = 64     // records that a request asks about
)

// Kind is a frame's first byte.
type Kind byte

// The kinds of frame. Each carries the message of the same name, but for End, which is empty,
// and Amend, which is empty or holds a request's frames.
const (
	SyncRequest Kind = 1 + iota
	Upload
	Hello
	Receipt
	TableStart
	Part
	Commit
	TableEnd
	Error
	End
	Heartbeat
	Whereabouts
	Amend
	Referral
)

// AppendFrame appends a frame. m is nil for an empty one.
func AppendFrame(dst []byte, kind Kind, m proto.Message) ([]byte, error) {
	dst = binary.AppendUvarint(append(dst, byte(kind)), uint64(proto.Size(m)))
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(dst, m)
}

// WriteFrame writes a frame to w's buffer.
func WriteFrame(w *bufio.Writer, kind Kind, m proto.Message) error {
	frame, err := AppendFrame(w.AvailableBuffer(), kind, m)
	if err == nil {
		_, err = w.Write(frame)
	}
	return err
}

// ReadFrame reads one frame. It returns io.EOF only between frames. The bytes that follow a Part are read from r itself.
// If only the payload cannot be read, the kind comes with the error.
func ReadFrame(r *bufio.Reader) (Kind, []byte, error) {
	kind, err := r.ReadByte()
	if err != nil {
		return 0, nil, err
	}
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return 0, nil, cutShort(err)
	}
	if size > MaxFrameSize {
		return Kind(kind), nil, Refuse(CodeTooLarge, "a frame is %d bytes; the limit is %d", size, MaxFrameSize)
	}
	// Memory follows the bytes that arrive, not the size that is claimed.
	var payload []byte
	for uint64(len(payload)) < size {
		have := len(payload)
		payload = append(payload, make([]byte, min(int(size)-have, max(have, 64<<10)))...)
		if _, err := io.ReadFull(r, payload[have:]); err != nil {
			return Kind(kind), nil, cutShort(err)
		}
	}
	return Kind(kind), payload, nil
}

func cutShort(err error) error {
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return fmt.Errorf("inside a frame: %w", err)
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

// BorrowWriter returns a buffer for frames to w, large enough that a reply takes few system calls.
func BorrowWriter(w io.Writer) *bufio.Writer {
	buffer := writers.Get().(*bufio.Writer)
	buffer.Reset(w)
	return buffer
}

// ReturnWriter gives back what BorrowWriter lent, without flushing it.
func ReturnWriter(buffer *bufio.Writer) {
	buffer.Reset(nil)
	writers.Put(buffer)
}
