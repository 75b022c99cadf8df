package memcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"

	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/node"
)

type server struct {
	*process
	disk *disk
}

// Launch runs a node as `grouplog serve` of the test build would, with the settings in its environment.
func (m *Machines) Launch(l localcluster.Launch) (localcluster.Process, error) {
	memory, err := humanize.ParseBytes(l.Memory)
	if err != nil {
		return nil, fmt.Errorf("the node's memory: %w", err)
	}
	s := &server{m.newProcess(hostOf(int(l.Member.ID)), l.DataDir), m.disk(l.DataDir)}
	config := node.Config{Identity: l.Identity, Dir: l.DataDir, MarkDir: l.MarkDir, Memory: int64(memory), Network: s.host, Started: s.disk.node.Store}
	for _, variable := range l.Env {
		if settings, ok := strings.CutPrefix(variable, hooks.SettingsVariable+"="); ok {
			err = errors.Join(err, hooks.Configure(&config, settings))
		}
	}
	if err != nil {
		return nil, err
	}
	config.FS, err = s.disk.mount(s)
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(l.LogPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	config.Logger = slog.New(slog.NewTextHandler(log, nil))
	s.start(func(ctx context.Context) error { return errors.Join(node.Run(ctx, config), log.Close()) })
	return s, nil
}

// Node returns the latest that has served from a data folder, for a test that must reach inside it.
func (m *Machines) Node(dataDir string) *node.Node { return m.disk(dataDir).node.Load() }

// Signal cannot pause a node.
func (s *server) Signal(signal os.Signal) error {
	switch signal {
	case syscall.SIGKILL:
		return s.kill(s.disk.keepAll)
	case syscall.SIGTERM:
		s.stop()
		return nil
	case syscall.SIGCONT:
		return nil
	}
	return fmt.Errorf("%v: %w", signal, errors.ErrUnsupported)
}
