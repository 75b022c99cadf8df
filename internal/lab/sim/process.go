package sim

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
)

// serverProcess is the one server of a machine. Only PID may be called concurrently.
type serverProcess struct {
	binary    string
	args, via []string
	dir       string
	output    io.Writer

	running atomic.Pointer[os.Process]
	gone    chan struct{}
	asked   atomic.Bool                 // to end
	crashed atomic.Pointer[func(error)] // if set, is told of a server that ends unasked
}

// lastWords keeps the end of what passes through it.
type lastWords struct {
	io.Writer
	kept []byte
}

func (w *lastWords) Write(text []byte) (int, error) {
	const most = 1000
	w.kept = append(w.kept, text...)
	w.kept = w.kept[max(0, len(w.kept)-most):]
	return w.Writer.Write(text)
}

func (s *serverProcess) Dir() string { return s.dir }

func (s *serverProcess) PID() int {
	if process := s.running.Load(); process != nil {
		return process.Pid
	}
	return 0
}

func (s *serverProcess) Start() error {
	cmd := exec.Command(s.binary, slices.Concat([]string{"serve", "--data", s.dir, "--exit-with-stdin"}, s.args, s.via)...)
	output := &lastWords{Writer: s.output}
	cmd.Stdout, cmd.Stderr = output, output
	s.asked.Store(false)
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	gone := make(chan struct{})
	s.gone = gone
	s.running.Store(cmd.Process)
	go func() {
		defer close(gone)
		err := cmd.Wait()
		s.running.Store(nil)
		if crashed := s.crashed.Load(); crashed != nil && !s.asked.Load() {
			(*crashed)(fmt.Errorf("the server has ended by itself (%v); from its log:\n%s", err, output.kept)) //nolint:errorlint // it may be nil
		}
	}()
	return nil
}

func (s *serverProcess) signal(signal os.Signal) error {
	if process := s.running.Load(); process != nil {
		if err := process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
			return err
		}
	}
	return nil
}

func (s *serverProcess) end(signal os.Signal) error {
	s.asked.Store(true)
	if err := errors.Join(s.signal(signal), s.Resume()); err != nil {
		return err
	}
	if s.gone != nil { // or else it has never run
		<-s.gone
	}
	return nil
}

func (s *serverProcess) Stop() error   { return s.end(syscall.SIGTERM) }
func (s *serverProcess) Kill() error   { return s.end(syscall.SIGKILL) }
func (s *serverProcess) Pause() error  { return s.signal(syscall.SIGSTOP) }
func (s *serverProcess) Resume() error { return s.signal(syscall.SIGCONT) }

// Wipe empties the folder and leaves it, since it may be a mount point.
func (s *serverProcess) Wipe() error {
	if err := s.Kill(); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.dir, entry.Name())))
	}
	return err
}
