package attach

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// Session is a run of transfers, one at a time, under one user's token.
type Session struct {
	cache *Cache
	nodes *exchange.Client
	moves *transfer.Client
	token string

	turns   map[string]int // by file: how often it has given way
	stalled time.Duration  // the length of the turns since a transfer last succeeded
	left    []owed         // what the link allowed, and Send has left all the same
	leftAt  queueState

	lanesFailed atomic.Bool
}

// Session returns a session, which connects on first use. The caller must Close it.
func (c *Cache) Session() *Session {
	s := &Session{cache: c, turns: map[string]int{}}
	s.nodes = c.config.Connect(s.presentToken)
	s.moves = transfer.New(s.nodes)
	s.moves.Patience, s.moves.Wake = c.config.Patience, c.flow.linkUp
	return s
}

// Close drops the session's connection.
func (s *Session) Close() { s.nodes.Close() }

func (s *Session) presentToken(ctx context.Context, expired bool) (string, error) {
	if s.token != "" && !expired {
		return s.token, nil
	}
	if s.cache.config.Token == nil {
		return "", errors.New("no token is configured")
	}
	token, err := s.cache.config.Token(ctx, expired)
	if err == nil && s.token != "" && device.UserOf(token).ID != device.UserOf(s.token).ID {
		s.token = ""
		return "", errInterrupted // the file was chosen for the last user
	}
	s.token = token
	return token, err
}

// FileError is the failure of one file, which holds up no other.
type FileError struct {
	Hash string
	Err  error
}

func (e *FileError) Error() string { return fmt.Sprintf("file %.12s: %v", e.Hash, e.Err) }

func (e *FileError) Unwrap() error { return e.Err }

// aboutTheFile reports whether a failure leaves hope for other files.
func aboutTheFile(err error) bool {
	return errors.Is(err, ErrNotHeld) || slices.Contains([]string{
		wire.CodeWrongHash, wire.CodeTooLarge, wire.CodeMalformed, wire.CodeForbidden, wire.CodeNotFound, wire.CodeNotUploaded,
	}, wire.RefusalFor(err).Code)
}

// owed is an upload that is due.
type owed struct {
	transfer.File
	author string
}

// queueState is what the list of uploads depends on, apart from their own progress. While it stays the same, the list need not be read again.
type queueState struct {
	changes int64
	epoch   uint64
	metered bool
}

func (c *Cache) queueState() queueState {
	state := queueState{epoch: c.config.Epoch(), metered: c.deferred(math.MaxInt64)}
	c.mu.Lock()
	defer c.mu.Unlock()
	state.changes = c.uploadChanges
	return state
}

// noteProgress writes to the row of the upload that is running, which is no change to the queue's state.
func (c *Cache) noteProgress(work func(*db)) error {
	return c.transact(lazy, func(d *db) {
		before := c.uploadChanges
		work(d)
		c.uploadChanges = before
	})
}

// due lists the uploads, smallest first. After a restore they include those that the cluster may have lost.
func (c *Cache) due() (due []owed, err error) {
	epoch := int64(c.config.Epoch())
	err = c.transact(ifAny, func(d *db) {
		d.exec("UPDATE uploads SET epoch = ?1 WHERE epoch = 0 AND ?1 != 0", epoch)
		d.exec("UPDATE uploads SET acknowledged_ms = NULL WHERE epoch < ? AND +acknowledged_ms > ? AND "+heldWhole, epoch, c.retainedSince())
		d.each("SELECT hash, size, author FROM uploads CROSS JOIN files USING (hash) WHERE acknowledged_ms IS NULL ORDER BY size, id", func(s *sqlite3.Stmt) {
			due = append(due, owed{transfer.File{Hash: s.ColumnText(0), Size: s.ColumnInt64(1)}, s.ColumnText(2)})
		})
	})
	return due, err
}

// Send uploads the files of the token's user that the link allows. It returns a FileError for each that fails for good.
func (s *Session) Send(ctx context.Context) error { return s.send(ctx, false) }

// Surrender uploads every user's files, whatever the link.
func (s *Session) Surrender(ctx context.Context) error { return s.send(ctx, true) }

func (s *Session) send(ctx context.Context, all bool) error {
	c := s.cache
	select {
	case c.flow.sending <- struct{}{}:
		defer func() { <-c.flow.sending }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	var failures []error
	for failed := map[string]bool{}; ; {
		state := c.queueState()
		due, err := c.due()
		if len(due) > 0 && err == nil {
			_, err = s.presentToken(ctx, false)
		}
		token := s.token
		user := device.UserOf(token)
		sendable := func(o owed) bool {
			return !failed[o.Hash] && (all || (o.author == "" || user.Is(o.author)) && !c.deferred(o.Size))
		}
		// inLine puts last the files that have given way most often.
		inLine := func(due []owed) []owed {
			due = slices.DeleteFunc(slices.Clone(due), func(o owed) bool { return !sendable(o) })
			slices.SortStableFunc(due, func(a, b owed) int { return s.turns[a.Hash] - s.turns[b.Hash] })
			return due
		}
		line := inLine(due)
		if err != nil || len(line) == 0 {
			s.leftAt = state
			s.left = slices.DeleteFunc(due, func(o owed) bool { return c.deferred(o.Size) })
			return errors.Join(append(failures, err)...)
		}
		lineNow := func() []owed {
			due, _ := c.due() // the next round reports the error
			return inLine(due)
		}
		var file owed
		for i := range line {
			file = line[i]
			err = s.sendFirst(ctx, file, all, state, lineNow)
			if err != nil || c.queueState() != state || s.token != token || !all && s.sendSmall(ctx, line[i+1:], state) {
				break
			}
		}
		switch {
		case err == nil || errors.Is(err, errInterrupted) || errors.Is(err, errGaveWay) || errors.Is(err, ErrNotHeld) && !c.owes(file):
		case all && (errors.Is(err, ErrNotHeld) || wire.RefusalFor(err).Code == wire.CodeWrongHash):
			// Damaged bytes can never be handed in, and must not keep the device from being erased.
			if err := c.Remove(file.Hash); err != nil {
				return err
			}
		case aboutTheFile(err):
			failed[file.Hash], failures = true, append(failures, &FileError{file.Hash, err})
		default:
			return errors.Join(append(failures, err)...)
		}
	}
}

// sendFirst gives a turn to the file that was first in line when the queue had this state.
func (s *Session) sendFirst(ctx context.Context, file owed, surrender bool, state queueState, line func() []owed) error {
	// The upload stops if a file that goes ahead of it becomes due, such as a small one behind a video, or if its own file is removed.
	overtaken := func() bool { return s.cache.queueState() != state && slices.Index(line(), file) != 0 }
	return s.takeTurn(ctx, file.Hash, func() bool { return len(line()) > 1 }, func(ctx context.Context) error {
		if surrender {
			return s.upload(ctx, file, func(ctx context.Context, f transfer.File, content io.ReaderAt, progress func(int64)) error {
				return s.moves.Surrender(ctx, f, file.author, content, progress)
			})
		}
		return s.cache.background(ctx, file.Size, overtaken, func(ctx context.Context) error { return s.upload(ctx, file, s.uploader(file)) })
	})
}

// uploadsWait reports whether there is more to send than Send has left.
func (s *Session) uploadsWait() bool {
	if s.cache.queueState() == s.leftAt {
		return false
	}
	due, _ := s.cache.due() // the next Send reports the error
	return slices.ContainsFunc(due, func(o owed) bool { return !s.cache.deferred(o.Size) && !slices.Contains(s.left, o) })
}

func (c *Cache) owes(file owed) bool {
	due, err := c.due()
	return err != nil || slices.Contains(due, file)
}

type sendFunc func(ctx context.Context, file transfer.File, content io.ReaderAt, progress func(int64)) error

// uploader notes that an upload has begun, and returns the way to send it. Only one that has begun before asks where to resume.
func (s *Session) uploader(file owed) sendFunc {
	var first bool
	epoch := int64(s.cache.config.Epoch())
	err := s.cache.noteProgress(func(d *db) {
		first = d.number("UPDATE uploads SET epoch = ? WHERE hash = ? AND author = ? AND epoch IS NULL RETURNING 1", epoch, file.Hash, file.author) == 1
	})
	if first && err == nil {
		return s.moves.UploadNew
	}
	return s.moves.Upload
}

func (s *Session) upload(ctx context.Context, file owed, send sendFunc) (err error) {
	c := s.cache
	progress, end, err := c.claim(ctx, Status{Hash: file.Hash, State: Uploading, Size: file.Size})
	if err != nil {
		return err
	}
	defer func() { end(err) }()
	content, err := c.open(file.Hash)
	if err != nil {
		return err
	}
	defer content.release()
	epoch := int64(c.config.Epoch())
	if err := send(ctx, file.File, content, func(n int64) { progress(n, file.Size) }); err != nil {
		return err
	}
	err = c.noteProgress(func(d *db) {
		d.exec("UPDATE uploads SET acknowledged_ms = ?, epoch = ? WHERE hash = ? AND author = ?", time.Now().UnixMilli(), epoch, file.Hash, file.author)
	})
	content.release()
	if err == nil {
		_, err = c.makeRoom(0, nil)
	}
	return err
}
