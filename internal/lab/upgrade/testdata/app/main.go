// App is a tablet app that a test steers, one JSON line at a time. It builds with every release from 0.3.0 on.
package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/grouplog/grouplog/client"
)

type order struct {
	Do, Address, Token, File string
	Edits                    []client.Edit
	Needs                    []client.Need
}

type app struct {
	*client.Client
	order     atomic.Pointer[order]
	attaching map[string]func() error
}

func main() {
	a := &app{attaching: map[string]func() error{}}
	a.order.Store(new(order))
	config := client.Config{
		Servers: []string{"localhost:1"}, TLS: &tls.Config{InsecureSkipVerify: true},
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", a.order.Load().Address)
		},
		Token: func(context.Context, bool) (string, error) {
			if token := a.order.Load().Token; token != "" {
				return token, nil
			}
			return "", errors.New("nobody has signed in")
		},
	}
	if key := os.Args[2]; key != "" {
		config.Key = []byte(key)
	}
	var err error
	if a.Client, err = client.Open(os.Args[1], config); err != nil {
		log.Fatal(err)
	}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for o := new(order); in.Decode(o) == nil; o = new(order) {
		a.order.Store(o)
		a.SetUser(client.UserOf(o.Token))
		var answer struct{ Error, Shown, Queue string }
		if err := a.do(o); err != nil {
			answer.Error = err.Error()
		}
		answer.Shown, answer.Queue = a.describe()
		check(out.Encode(answer))
	}
	check(a.Close())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (a *app) do(o *order) error {
	switch o.Do {
	case "needs":
		return a.SetNeeds(o.Needs...)
	case "apply":
		return a.Apply(o.Edits...)
	case "sync":
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
		defer stop()
		return a.Sync(ctx)
	case "withdraw":
		calls, err := a.Unsaved()
		check(err)
		return a.Withdraw(calls[len(calls)-1].ID)
	case "resolve":
		problems, err := a.Problems()
		check(err)
		return a.Resolve(problems[0].ID, o.Edits...)
	case "begin attach": // the file's content is its name
		content, feed := io.Pipe()
		ended := make(chan error)
		go func() {
			_, err := a.Attach(o.Edits[0].Ref, "photo", o.File, content)
			content.CloseWithError(err)
			ended <- err
		}()
		a.attaching[o.File] = func() error { return errors.Join(feed.Close(), <-ended) }
		_, err := io.WriteString(feed, o.File)
		return err
	case "end attach":
		return a.attaching[o.File]()
	}
	return nil
}

// describe returns the records and problems in short, and all that the library tells of the queue.
func (a *app) describe() (shown, queue string) {
	var lines []string
	for r, err := range a.Select(context.Background(), "true ORDER BY region, id") {
		check(err)
		var fields []string
		for name, value := range r.Fields {
			text := fmt.Sprintf("%s", value)
			if files := (client.Fields{name: value}).Files(); len(files) > 0 {
				text = files[0].Name
			} else if len(text) > 100 {
				text = fmt.Sprint(len(text), "B")
			}
			fields = append(fields, name+"="+strings.ReplaceAll(text, `"`, ""))
		}
		slices.Sort(fields)
		lines = append(lines, fmt.Sprint(r.Region, "/", r.ID, " ", r.State, " ", strings.Join(fields, " ")))
	}
	problems, err := a.Problems()
	check(err)
	for _, p := range problems {
		lines = append(lines, fmt.Sprint(p.Edit.Op, " ", p.Edit.ID, " is ", p.Code))
	}
	calls, err := a.Unsaved()
	check(err)
	files, err := a.UnsentFiles()
	check(err)
	text, err := json.Marshal([]any{calls, problems, len(files)})
	check(err)
	return strings.Join(lines, "; "), string(text)
}
