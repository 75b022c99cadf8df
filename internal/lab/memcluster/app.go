package memcluster

import (
	"context"
	"errors"
	"io"

	"github.com/grouplog/grouplog/internal/lab/check"
)

type app struct {
	*process
	io.Writer
	io.Reader
	hangUp func() error
}

// StartApp runs one of the checker's apps, whose store is in dir.
func (m *Machines) StartApp(dir string) check.App {
	orders, in := io.Pipe()
	out, answers := io.Pipe()
	a := &app{m.newProcess(clientsHost, dir), in, out, func() error { return errors.Join(orders.Close(), out.Close()) }}
	a.start(func(ctx context.Context) error {
		err := check.RunApp(ctx, orders, answers, a.host.Dial)
		return errors.Join(err, orders.Close(), answers.Close())
	})
	return a
}

func (a *app) Kill() error { return a.kill(a.hangUp) }
