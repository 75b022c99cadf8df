package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
)

// This file sees that a file can be read to its end before any of it is written. A gzip file's checksum, for one, comes only there.

// readThrough returns what would stop an import of the file part of the way.
func readThrough(ctx context.Context, file io.Reader, name string, m Mapping) error {
	if err := m.check(); err != nil {
		return err
	}
	in, err := openInput(file, name, &m)
	defer in.close()
	if err != nil {
		return err
	}
	for last := 0; ctx.Err() == nil; {
		r, err := in.next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return unreadableAfter(in, last, err)
		}
		last = r.number
	}
	return ctx.Err()
}

// runWhole is Run for a file that has first been read through. Unless it is a regular one, the temporary folder gets a copy.
func runWhole(ctx context.Context, input io.Reader, regular *os.File, options Options) (*Report, error) {
	var err error
	if regular == nil {
		regular, err = spool(ctx, input, options)
		defer func() { _ = regular.Close() }() // it was only a copy
	} else {
		err = readThrough(ctx, regular, options.Name, options.Mapping)
	}
	var size int64
	if err == nil {
		size, err = regular.Seek(0, io.SeekCurrent)
	}
	if err != nil {
		_ = options.Sender.Close() // nothing was sent
		return nil, err
	}
	return Run(ctx, io.NewSectionReader(regular, 0, size), options)
}

// spool reads a stream through, and returns a copy that has no name, so that not even a kill leaves it behind.
func spool(ctx context.Context, stream io.Reader, options Options) (*os.File, error) {
	file, err := os.CreateTemp("", "grouplog-import-")
	if err != nil {
		return nil, err
	}
	copied := bufio.NewWriter(file)
	err = errors.Join(os.Remove(file.Name()), readThrough(ctx, io.TeeReader(stream, copied), options.Name, options.Mapping))
	if err := copied.Flush(); err != nil {
		return file, fmt.Errorf("the temporary folder needs room for a copy of the input: %w", err)
	}
	return file, err
}
