package check

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
)

// Platform runs the workload's clients in place of this machine's sockets and processes. Package memcluster has one.
type Platform interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	// Listen opens a free port, which Dial and the apps can reach.
	Listen() (net.Listener, error)
	// StartApp calls RunApp, for a store in dir.
	StartApp(dir string) App
}

// App is a running RunApp, with its input and output.
type App interface {
	io.ReadWriter
	Kill() error
	// Wait returns when it has ended, with the reason.
	Wait() error
}

// DialTCP connects as a client does that has no Platform.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (w *Workload) dial(ctx context.Context, address string) (net.Conn, error) {
	if w.Platform != nil {
		return w.Platform.Dial(ctx, address)
	}
	return DialTCP(ctx, address)
}

func (w *Workload) listen() (net.Listener, error) {
	if w.Platform != nil {
		return w.Platform.Listen()
	}
	return net.Listen("tcp", "127.0.0.1:0")
}

func (w *Workload) startApp(command []string, dir string) (App, error) {
	if w.Platform != nil {
		return w.Platform.StartApp(dir), nil
	}
	a := &appProcess{cmd: exec.Command(command[0], command[1:]...)}
	a.cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	// An interrupt meant for the checker must not reach the app, whose end would count as a failure. It ends with its input.
	a.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	a.cmd.Stderr = &a.stderr
	var err error
	a.Writer, err = a.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	a.Reader, err = a.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return a, a.cmd.Start()
}

type appProcess struct {
	io.Writer
	io.Reader
	cmd    *exec.Cmd
	stderr bytes.Buffer
}

func (a *appProcess) Kill() error { return a.cmd.Process.Kill() }

func (a *appProcess) Wait() error {
	if err := a.cmd.Wait(); err != nil {
		return fmt.Errorf("%w: %s", err, &a.stderr)
	}
	return nil
}
