// Package importer loads CSV, JSON Lines and GeoJSON files, and exports, as records.
//
// One goroutine cuts the file into rows, several turn rows into encoded puts, and one takes those in the file's order to
// drop repeated ids and gather them by region. No two uploads hold the same record, so they may commit in any order.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/bulk/workbook"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// Sender takes uploads to a cluster. Close waits for their acknowledgements.
type Sender interface {
	SendUpload(upload *pb.Upload, done func(*pb.Receipt) error) error
	// Do sends edits, and waits for their acknowledgement.
	Do(region string, edits []*pb.Edit) (*pb.Receipt, error)
	Close() error
	// Identity tells the cluster from all others, and from its own restored backups.
	Identity() (string, error)
	// Tables lists the tables that have been written, of those that the token may read or write.
	Tables() ([]record.Table, error)
	// Find looks for ids of a type, which are given by region, or under "" for any.
	Find(typ string, ids map[string][]string) ([]Holder, error)
}

// Options describe one import.
type Options struct {
	Mapping
	Name    string    // of the file; its extension helps to tell the format
	Sender  Sender    // nil for a dry run; Run closes it
	Skip    int64     // rows that an earlier run has saved: see Progress.Saved
	Rejects io.Writer // if set, gets the bad rows in the file's own format, each with its reason
	// Rejected is told of each bad row, as in "line 7: the id is empty".
	Rejected func(reason string)
	Progress *Progress // if set, is kept up to date
}

// Progress may be read while an import runs.
type Progress struct {
	Bytes atomic.Int64 // of the file, as stored, that have been read
	Rows  atomic.Int64 // read
	Sent  atomic.Int64 // records acknowledged
	Saved atomic.Int64 // rows from the file's start of which every record is acknowledged
}

const (
	chunkRows  = 512
	chunkBytes = 256 << 10
	// aheadBytes bounds the rows that are read and not yet collected, since a chunk may be one row of many megabytes.
	aheadBytes = maxRowSize + chunkBytes
)

// chunk is consecutive rows, and the puts that they become.
type chunk struct {
	rows  []row
	puts  []put
	seen  []bool // for each of the mapping's columns, whether some row has it
	size  int64
	ready chan struct{}
}

// put is a good row.
type put struct {
	target
	typ, id, place string
	encoded        []byte // an EditList of one edit; such lists join by concatenation
	sum            uint64 // of encoded
}

// Run imports a file. Bad rows do not stop it: they are counted in the report, which covers what was done even after a failure.
func Run(ctx context.Context, file io.Reader, options Options) (*Report, error) {
	if options.Progress == nil {
		options.Progress = new(Progress)
	}
	c := newCollector(&options)
	err := c.run(ctx, counted{file, &options.Progress.Bytes})
	if options.Sender != nil {
		if closeErr := options.Sender.Close(); err == nil {
			err = closeErr
		}
	}
	if c.rejects.book != nil {
		err = errors.Join(err, c.rejects.book.Close(nil))
	}
	for _, s := range c.check.searches { // left by a failure; closing the sender has ended them
		<-s.done
	}
	return c.report(), err
}

func (c *collector) run(ctx context.Context, file io.Reader) (err error) {
	if err := c.options.check(); err != nil {
		return err
	}
	in, err := openInput(file, c.options.Name, &c.options.Mapping)
	defer in.close()
	if err != nil {
		return err
	}
	c.source, c.rejects.source, c.rejects.charset = in.source, in.source, in.charset
	if in.book != nil && c.rejects.file != nil {
		c.rejects.book = workbook.NewWriter(c.rejects.file)
		c.rejects.file = c.rejects.book
	}
	ahead := semaphore.NewWeighted(aheadBytes)
	workers := min(runtime.GOMAXPROCS(0), 8)
	work, ordered := make(chan *chunk, 2*workers), make(chan *chunk, 4*workers)
	group, ctx := errgroup.WithContext(ctx)
	var unreadable error // the rows before it are still loaded, so that the outcome does not depend on timing
	group.Go(func() error {
		defer close(work)
		defer close(ordered)
		unreadable = cutChunks(ctx, c.source, ahead, work, ordered)
		return nil
	})
	for range workers {
		group.Go(func() error {
			v := &values{verbatim: c.options.Verbatim}
			for chunk := range work {
				chunk.convert(c.source, &c.options.Mapping, v)
			}
			return nil
		})
		group.Go(func() error { return c.batches.send(ctx) })
	}
	group.Go(func() error {
		defer c.batches.close()
		for chunk := range ordered {
			<-chunk.ready
			if err := c.collect(ctx, chunk); err != nil {
				return err
			}
			ahead.Release(chunk.size)
		}
		return c.finish(ctx)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return unreadable
}

func cutChunks(ctx context.Context, s source, ahead *semaphore.Weighted, work, ordered chan<- *chunk) error {
	var unreadable error
	last := 0
	for unreadable == nil {
		c := &chunk{rows: make([]row, 0, chunkRows), ready: make(chan struct{})}
		for len(c.rows) < chunkRows && c.size < chunkBytes {
			var r row
			r, unreadable = s.next()
			if unreadable != nil {
				break
			}
			c.rows, c.size, last = append(c.rows, r), min(c.size+int64(len(r.raw)), aheadBytes), r.number
		}
		if err := ahead.Acquire(ctx, c.size); err != nil {
			return err
		}
		if err := offer(ctx, c, work, ordered); err != nil {
			return err
		}
	}
	if unreadable == io.EOF {
		return nil
	}
	return unreadableAfter(s, last, unreadable)
}

func unreadableAfter(s source, last int, err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the file is cut short")
	}
	if _, located := errors.AsType[lineError](err); located {
		return err
	}
	if last == 0 {
		return fmt.Errorf("cannot read the first %s: %w", s.unit(), err)
	}
	return fmt.Errorf("cannot read what follows %s %d: %w", s.unit(), last, err)
}

func offer(ctx context.Context, c *chunk, work, ordered chan<- *chunk) error {
	work <- c // the workers never stop early
	select {
	case ordered <- c:
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// convert turns each row into a put, or notes why it is bad.
func (c *chunk) convert(s source, m *Mapping, v *values) {
	defer close(c.ready)
	columns := m.columns()
	_, hasHeader := s.(*csvSource)
	c.puts, c.seen = make([]put, len(c.rows)), make([]bool, len(columns))
	edit := &pb.Edit{Import: new(pb.Import)}
	list := &pb.EditList{Edits: []*pb.Edit{edit}}
	var encoded []byte
	for i := range c.rows {
		r := &c.rows[i]
		v.reset()
		if r.err == nil {
			r.err = s.parse(r, v)
		}
		for j, column := range columns {
			c.seen[j] = c.seen[j] || hasHeader || v.export || v.index(column) >= 0
		}
		var to target
		if r.err == nil {
			to, r.err = m.fill(edit, v)
		}
		if r.err != nil {
			continue
		}
		if room := min(4*len(r.raw), record.MaxSize); cap(encoded)-len(encoded) < room {
			encoded = slices.Grow([]byte(nil), max(room, 64<<10))
		}
		start := len(encoded)
		encoded, r.err = proto.MarshalOptions{}.MarshalAppend(encoded, list)
		if r.err == nil && len(encoded)-start > record.MaxSize { // a record is smaller than its edit
			r.err = checkSize(edit)
		}
		c.puts[i] = put{to, edit.Type, edit.Id, edit.GetPlace(), encoded[start:], xxhash.Sum64(encoded[start:])}
	}
}

func checkSize(put *pb.Edit) error {
	r := record.Record{Key: record.MakeKey(put.GetPlace(), put.Id), Body: record.MakeBody(put.Fields)}
	if r.Size() > record.MaxSize {
		return fmt.Errorf("the record would be %d bytes; the limit is %d", r.Size(), record.MaxSize)
	}
	return nil
}

// counted counts the bytes that are read through it.
type counted struct {
	io.Reader
	n *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.n.Add(int64(n))
	return n, err
}
