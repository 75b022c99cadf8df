package files

import (
	"bufio"
	"cmp"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/wakeups"
	"github.com/grouplog/grouplog/internal/server/gateway"
)

const (
	tlsRecordBytes = 16<<10 + 256 // at most, on the wire
	// readAhead is more than TLS and net/http take from a socket beyond what they have been asked for.
	readAhead = 64 << 10
	// mostBatched bounds what an upload leaves waiting in the kernel.
	mostBatched = 512 << 10
)

// body reads an upload's bytes in batches. Waking a server for each packet of a slow link costs more than all that it does with them.
// So they wait in the kernel until a batch is full or wake is called. journal/attachments.md has what that gains.
type body struct {
	request  *http.Request
	control  *http.ResponseController
	socket   syscall.RawConn // nil if the connection has none
	unread   atomic.Int64
	lowWater sync.Mutex // orders the changes of the socket's mark
	raised   bool
}

func newBody(r *http.Request, control *http.ResponseController, length int64) *body {
	b := &body{request: r, control: control, socket: gateway.RawConn(r)}
	b.unread.Store(length)
	return b
}

var diskWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 128<<10) }}

// copyTo passes on every byte before it waits for more. wanted says how many more are worth waiting for.
func (b *body) copyTo(to io.Writer, wanted func() int64) (err error) {
	defer b.wake()
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	for err == nil && b.unread.Load() > 0 {
		b.wakeAt(min(wanted(), mostBatched, b.unread.Load()-readAhead))
		err = b.copyBatch(to, buffer[:])
	}
	return err
}

// copyBatch waits for bytes, and passes on all that have arrived. It holds a large buffer only while they do not have to be waited for.
func (b *body) copyBatch(to io.Writer, buffer []byte) error {
	n, err := b.read(buffer)
	gathered := diskWriters.Get().(*bufio.Writer)
	defer diskWriters.Put(gathered)
	gathered.Reset(to)
	defer gathered.Reset(nil)
	for {
		if _, failure := gathered.Write(buffer[:n]); failure != nil {
			return failure
		}
		if err != nil || b.unread.Load() == 0 || b.socket == nil || wakeups.Unread(b.socket) < tlsRecordBytes {
			break
		}
		n, err = b.read(buffer)
	}
	if err == io.EOF { // a body in chunks may stop short of the file's end
		b.unread.Store(0)
		err = nil
	}
	return cmp.Or(gathered.Flush(), err)
}

func (b *body) read(p []byte) (int, error) {
	_ = b.control.SetReadDeadline(clock.Now().Add(stallLimit)) // fails only once the read would
	if err := b.request.Context().Err(); err != nil {
		return 0, err
	}
	n, err := b.request.Body.Read(p[:min(int64(len(p)), b.unread.Load())])
	if b.unread.Add(int64(-n)) == 0 || err == io.EOF {
		// net/http goes on reading to notice a closed connection, and would take the deadline for one.
		_ = b.control.SetReadDeadline(time.Time{})
	}
	return n, err
}

// wakeAt has the next read wait for so many bytes.
func (b *body) wakeAt(bytes int64) {
	b.lowWater.Lock()
	defer b.lowWater.Unlock()
	if b.socket != nil && (b.raised || bytes > 1) {
		wakeups.SetLowWater(b.socket, int(max(bytes, 1)))
		b.raised = bytes > 1
	}
}

// wake ends the wait for a batch. It may be called from any goroutine.
func (b *body) wake() { b.wakeAt(1) }
