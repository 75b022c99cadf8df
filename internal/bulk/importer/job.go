package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// shownRejects is how many bad rows the log names when a rejects file has them all.
const shownRejects = 20

// Job is an import of a named file, with its rejects file, checkpoint and progress log.
type Job struct {
	Mapping
	Path        string // "-" reads Stdin
	Stdin       io.Reader
	RejectsPath string
	Resume      bool
	Connect     func(context.Context) Sender // nil for a dry run
	Log         io.Writer
	Terminal    bool // Log can rewrite its last line
}

// Run does the job. Like the package's Run, it may return both a report and an error.
func (j *Job) Run(ctx context.Context) (report *Report, err error) {
	log := &progressLog{w: j.Log, terminal: j.Terminal, start: time.Now()}
	options := Options{Mapping: j.Mapping, Name: j.Path, Progress: &log.Progress}
	input := j.Stdin
	var info os.FileInfo
	var regular *os.File
	if j.Path != "-" {
		file, err := os.Open(j.Path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }() // it was only read
		info, err = file.Stat()
		if err != nil {
			return nil, err
		}
		input, log.size = file, info.Size()
		if info.Mode().IsRegular() {
			regular = file
		}
	}
	if j.RejectsPath != "" {
		file, createErr := createRejectsFile(j.RejectsPath, input)
		if createErr != nil {
			return nil, createErr
		}
		defer func() { err = errors.Join(err, file.finish(err == nil)) }()
		options.Rejects = file
	}
	if j.Connect != nil {
		options.Sender = j.Connect(ctx)
	}
	checkpoint, err := j.checkpoint(info, options.Sender, log)
	if err != nil {
		if options.Sender != nil {
			_ = options.Sender.Close() // nothing was sent
		}
		return nil, err
	}
	if checkpoint != nil {
		options.Skip = checkpoint.Rows
	}
	rejected := 0
	options.Rejected = func(reason string) {
		rejected++
		if options.Rejects == nil || rejected <= shownRejects {
			log.line(reason)
		} else if rejected == shownRejects+1 {
			log.line("more are in " + j.RejectsPath)
		}
	}

	stop := every(time.Second, func() {
		log.tick()
		if checkpoint != nil {
			_ = checkpoint.Advance(log.Saved.Load()) // the last attempt, below, decides whether resuming is offered
		}
	})
	if options.Sender == nil {
		report, err = Run(ctx, input, options)
	} else {
		report, err = runWhole(ctx, input, regular, options)
	}
	stop()
	log.line("")
	if err != nil && ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	switch {
	case err != nil && checkpoint != nil && log.Saved.Load() > 0 && checkpoint.Advance(log.Saved.Load()) == nil:
		return report, fmt.Errorf("%s: %w\nthe first %d rows are saved; --resume skips them", j.Path, err, checkpoint.Rows)
	case err != nil:
		return report, fmt.Errorf("%s: %w", j.Path, err)
	case checkpoint != nil:
		return report, checkpoint.Clear()
	}
	return report, nil
}

// checkpoint returns nil for an import that cannot be resumed.
func (j *Job) checkpoint(info os.FileInfo, to Sender, log *progressLog) (*Checkpoint, error) {
	cache, err := os.UserCacheDir()
	if err != nil || to == nil || info == nil || !info.Mode().IsRegular() {
		if j.Resume {
			return nil, errors.Join(errors.New("--resume needs a regular file, a cache folder and no --dry-run"), err)
		}
		return nil, nil
	}
	cluster, err := to.Identity()
	if err != nil {
		return nil, err
	}
	c, err := newCheckpoint(filepath.Join(cache, "grouplog"), j.Path, info, j.Mapping, cluster)
	if err != nil || !j.Resume {
		return c, err
	}
	err = c.load()
	if err == nil && c.Rows == 0 {
		log.line("no interrupted import has this file, as it is now, these flags and this cluster: starting from the first row")
	}
	return c, err
}

// every calls f at an interval, until stop is called.
func every(interval time.Duration, f func()) (stop func()) {
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for ticks := time.Tick(interval); ; f() {
			select {
			case <-ticks:
			case <-done:
				return
			}
		}
	})
	return func() { close(done); running.Wait() }
}

// progressLog shows progress: each second on a terminal, and every five in a log.
type progressLog struct {
	Progress
	w        io.Writer
	terminal bool
	size     int64
	start    time.Time

	mu    sync.Mutex
	ticks int
}

const eraseLine = "\r\x1b[K"

func (l *progressLog) tick() {
	if l.Bytes.Load() == 0 {
		return // the file is still being read through
	}
	text := fmt.Sprintf("%d rows read", l.Rows.Load())
	if l.size > 0 {
		text += fmt.Sprintf(" (%d%%)", 100*l.Bytes.Load()/l.size)
	}
	if sent := l.Sent.Load(); sent > 0 {
		text += fmt.Sprintf(", %d saved, %.0f a second", sent, float64(sent)/time.Since(l.start).Seconds())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ticks++
	if l.terminal {
		_, _ = io.WriteString(l.w, eraseLine+text)
	} else if l.ticks%5 == 1 {
		_, _ = io.WriteString(l.w, text+"\n")
	}
}

// line erases the progress from a terminal, and writes text unless it is empty.
func (l *progressLog) line(text string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if text != "" {
		text += "\n"
	}
	if l.terminal && l.ticks > 0 {
		text = eraseLine + text
	}
	_, _ = io.WriteString(l.w, text)
}
