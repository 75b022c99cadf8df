package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
)

const maxDataFrame = 256 << 10

var errAbandoned = errors.New("the stream was closed before its end")

// Stream opens a byte stream. It ends with io.EOF only if the handler returned nil, and fails when ctx ends or
// the peer is lost. The handler's error comes from Read, as a RemoteError.
func (t *Transport) Stream(ctx context.Context, to NodeID, method string, req []byte) (io.ReadCloser, error) {
	if to == t.cfg.Self {
		return t.localStream(ctx, method, req)
	}
	l := t.link(to)
	s, err := l.await(ctx)
	if err != nil {
		return nil, err
	}
	c := s.idleStream()
	if c == nil {
		c, err = s.dialStream(ctx)
		if err != nil {
			return nil, errors.Join(ctx.Err(), l.unreachable(err))
		}
	}
	r := &streamReader{ctx: ctx, session: s, conn: c}
	r.unwatch = context.AfterFunc(ctx, func() { c.close(ctx.Err()) })
	if err := c.write(frame{kind: frameRequest, method: method, body: req}); err != nil {
		r.release(false)
		return nil, err
	}
	return r, nil
}

func (t *Transport) runStream(ctx context.Context, from NodeID, method string, req []byte, w io.Writer) error {
	h := lookup(t, t.streams, method)
	if h == nil {
		return t.unknownMethod(method)
	}
	return h(ctx, from, req, w)
}

func (t *Transport) localStream(ctx context.Context, method string, req []byte) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	r, w := io.Pipe()
	started := t.spawn(func() {
		defer cancel()
		defer context.AfterFunc(t.ctx, cancel)()
		defer context.AfterFunc(ctx, func() { w.CloseWithError(ctx.Err()) })()
		err := t.runStream(ctx, t.cfg.Self, method, req, w)
		if err != nil {
			err = &RemoteError{err.Error()}
		}
		w.CloseWithError(err)
	})
	if !started {
		cancel()
		return nil, ErrUnreachable
	}
	return localReader{r, cancel}, nil
}

type localReader struct {
	*io.PipeReader
	cancel context.CancelFunc
}

func (r localReader) Close() error {
	r.cancel()
	return r.PipeReader.Close()
}

type streamReader struct {
	ctx      context.Context
	session  *session
	conn     *conn
	unwatch  func() bool
	released sync.Once
	left     int // unread bytes of the present data frame
	err      error
}

func (r *streamReader) Read(p []byte) (int, error) {
	for r.left == 0 && r.err == nil {
		r.err = r.nextFrame()
	}
	if r.err != nil {
		return 0, r.err
	}
	n, err := r.conn.tls.Read(p[:min(len(p), r.left)])
	r.left -= n
	if err != nil {
		r.err = r.fail(err)
	}
	return n, r.err
}

func (r *streamReader) nextFrame() error {
	f, size, err := r.conn.readHeader()
	if err != nil {
		return r.fail(err)
	}
	switch f.kind {
	case frameData:
		r.left = size
		return nil
	case frameEnd:
		r.release(true)
		return io.EOF
	case frameError:
		text := make([]byte, size)
		if _, err := io.ReadFull(r.conn.tls, text); err != nil {
			return r.fail(err)
		}
		r.release(true)
		return &RemoteError{string(text)}
	}
	return r.fail(unexpected(f))
}

func (r *streamReader) fail(err error) error {
	err = r.conn.broken(err)
	if r.ctx.Err() != nil {
		return r.ctx.Err()
	}
	return err
}

// release gives the connection back if the stream was read to its end, and closes it otherwise.
func (r *streamReader) release(finished bool) {
	r.released.Do(func() {
		if r.unwatch() && finished {
			r.session.keepIdle(r.conn)
		} else {
			r.conn.close(errAbandoned)
		}
	})
}

func (r *streamReader) Close() error {
	r.release(false)
	return nil
}

// serveStreams answers one stream request after another. It reads while a handler runs, so that the handler's
// context ends as soon as the reader leaves.
func (l *link) serveStreams(c *conn) {
	s, err := l.await(c.ctx)
	if err != nil {
		return
	}
	defer context.AfterFunc(s.ctx, func() { c.close(context.Cause(s.ctx)) })()
	var handler sync.WaitGroup
	defer handler.Wait()
	defer c.close(net.ErrClosed)
	for {
		req, err := c.expect(frameRequest)
		if err != nil {
			return
		}
		handler.Wait()
		handler.Add(1)
		l.t.handlers.Go(func() {
			defer handler.Done()
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			end, w := frame{kind: frameEnd}, &streamWriter{conn: c}
			if err := l.t.runStream(ctx, l.node, req.method, req.body, w); err != nil {
				end = errorFrame(0, err)
			}
			w.end(end)
		})
	}
}

// streamWriter sends every Write at once, until it is ending.
type streamWriter struct {
	conn   *conn
	ending bool
}

// Ending says that a StreamHandler will return without waiting for anything more. What it still writes to w then shares a packet with the stream's end.
func Ending(w io.Writer) {
	if stream, ok := w.(*streamWriter); ok && !stream.ending {
		stream.ending = true
		stream.conn.sock.cork()
	}
}

// end reports no failure, which reaches the reader as a broken stream.
func (w *streamWriter) end(last frame) {
	Ending(w)
	_ = w.conn.write(last)
	if err := w.conn.sock.uncork(); err != nil {
		w.conn.close(err)
	}
}

func (w *streamWriter) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, maxDataFrame) {
		if err := w.conn.write(frame{kind: frameData, body: part}); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}
