package exporter

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/format/record"
)

const (
	batchBytes = 256 << 10
	batchRows  = 256 // in CSV even an empty record takes a byte for each column
	// mostBatches bounds those in hand. One walk cannot keep more cores busy.
	mostBatches = 16
)

type row struct {
	record.Table
	record.Record
}

// batch is consecutive records on their way to a file.
type batch struct {
	rows     []row
	bodies   []byte // of the rows, since a walk only lends them
	size     int
	text     bytes.Buffer
	rendered sync.WaitGroup
}

func (b *batch) add(t record.Table, r record.Record) {
	start := len(b.bodies)
	b.bodies = append(b.bodies, r.Body...)
	r.Body = b.bodies[start:len(b.bodies):len(b.bodies)]
	b.rows, b.size = append(b.rows, row{t, r}), b.size+r.Size()
}

// writeBatches calls render on several cores at once, and writes the texts in the walk's order.
func writeBatches(out io.Writer, walk Walk, render func(*bytes.Buffer, []row)) (records int64, _ error) {
	inHand := min(2*runtime.GOMAXPROCS(0), mostBatches)
	free, begun := make(chan *batch, inHand), make(chan *batch, inHand)
	for range inHand - 1 {
		free <- new(batch)
	}
	var rendering sync.WaitGroup
	defer rendering.Wait()
	writer, writing := errgroup.WithContext(context.Background())
	writer.Go(func() error {
		for b := range begun {
			b.rendered.Wait()
			if _, err := b.text.WriteTo(out); err != nil {
				return err
			}
			b.rows, b.bodies, b.size = b.rows[:0], b.bodies[:0], 0
			free <- b
		}
		return nil
	})
	begin := func(b *batch) {
		b.rendered.Add(1)
		rendering.Go(func() {
			defer b.rendered.Done()
			render(&b.text, b.rows)
		})
		begun <- b
	}
	next := new(batch)
	err := walk(func(t record.Table, r record.Record) error {
		if next.size >= batchBytes || len(next.rows) == batchRows {
			begin(next)
			select {
			case next = <-free:
			case <-writing.Done():
				return context.Cause(writing)
			}
		}
		records++
		next.add(t, r)
		return nil
	})
	if err == nil {
		begin(next)
	}
	close(begun)
	return records, cmp.Or(writer.Wait(), err)
}
