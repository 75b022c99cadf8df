package connector

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/postgres/mapping"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
	"github.com/grouplog/grouplog/internal/tablet/profile"
)

const childVariable = "GROUPLOG_TEST_CONNECTOR"

type childSetup struct {
	Config      mapping.Config
	Profile     profile.Profile
	Connections int // which a mapping leaves out of its JSON
}

// TestMain lets the test's own executable be a connector that can be killed and paused, and that applies requests.
func TestMain(m *testing.M) {
	var setup childSetup
	if json.Unmarshal([]byte(os.Getenv(childVariable)), &setup) != nil {
		m.Run()
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // it closes when the test ends
		os.Exit(2)
	}()
	if setup.Config.Requests != nil {
		setup.Config.Requests.Connections = &setup.Connections
	}
	access := exchange.Options{Addresses: setup.Profile.Addresses, TLS: setup.Profile.TLS(), Token: exchange.FixedToken(setup.Profile.Token)}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil)).With("pid", os.Getpid())
	fmt.Fprintln(os.Stderr, New(&setup.Config, access, log).Run(context.Background()))
	os.Exit(1)
}

// process is a connector in a process of its own.
type process struct {
	*os.Process
	output lockedBuffer
	ended  chan struct{}
}

func (s *site) spawn() *process {
	s.t.Helper()
	setup := childSetup{*s.config, *s.cluster.Profile(), s.config.Requests.Concurrency()}
	setup.Profile.Token = s.token(auth.Claims{Device: Name, Read: []string{auth.Everything}, Write: []string{auth.Everything}})
	text, err := json.Marshal(setup)
	must(s.t, err)
	p, cmd := &process{ended: make(chan struct{})}, exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), childVariable+"="+string(text)), io.MultiWriter(&p.output, &s.log)
	_, err = cmd.StdinPipe()
	must(s.t, err)
	must(s.t, cmd.Start())
	p.Process = cmd.Process
	go func() {
		defer close(p.ended)
		_ = cmd.Wait() // its output says why
	}()
	s.t.Cleanup(p.kill)
	return p
}

func (p *process) kill() {
	_ = p.Kill() // it may have ended
	<-p.ended
}

func (p *process) running() bool {
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}
