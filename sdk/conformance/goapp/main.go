// Command goapp answers the benchmark's commands with the Go library itself, as the measure for the bindings.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"

	"github.com/grouplog/grouplog/client"
)

type command struct {
	Do, Path, SQL, Token string
	Fields               []string
	Times, Among, First  int
	Needs                []client.Need
	Config               struct {
		Servers   []string
		CA, Token string
	}
}

type app struct{ *client.Client }

func main() {
	var a app
	for input := json.NewDecoder(os.Stdin); ; {
		var c command
		if err := input.Decode(&c); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		result, err := a.run(context.Background(), c)
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(map[string]any{"ok": result}))
		if err != nil {
			log.Fatal(err)
		}
	}
}

func (a *app) run(ctx context.Context, c command) (any, error) {
	switch c.Do {
	case "userOf":
		return client.UserOf(c.Token), nil
	case "open":
		trust, err := client.Trust(c.Config.CA)
		if err == nil {
			a.Client, err = client.Open(c.Path, client.Config{
				Servers: c.Config.Servers, TLS: trust, Token: client.FixedToken(c.Config.Token), User: client.UserOf(c.Config.Token),
			})
		}
		return nil, err
	case "setNeeds":
		return nil, a.SetNeeds(c.Needs...)
	case "sync":
		return nil, a.Sync(ctx)
	case "index":
		return nil, a.Index(c.Fields...)
	}
	hours := 0
	for i := range c.Times {
		if err := a.once(ctx, c, i, &hours); err != nil {
			return nil, err
		}
	}
	return hours, nil
}

func (a *app) once(ctx context.Context, c command, i int, hours *int) error {
	ref := client.Ref{Region: "north", Type: "order", ID: strconv.Itoa(i % c.Among)}
	// The bindings give every field as a native value. This is how docs/client.md reads one.
	count := func(r client.Record, err error) error {
		var order struct{ Hours int }
		err = errors.Join(err, r.Fields.Decode(&order))
		*hours += order.Hours
		return err
	}
	switch c.Do {
	case "repeatEdit":
		return a.Apply(client.Patch(ref, client.Fields{"visits": c.First + i}))
	case "repeatGet":
		return count(a.Get(ctx, ref))
	case "repeatSelect":
		for r, err := range a.Select(ctx, c.SQL, "crew "+ref.ID) {
			if err := count(r, err); err != nil {
				return err
			}
		}
		return nil
	}
	return fmt.Errorf("there is no command %q", c.Do)
}
