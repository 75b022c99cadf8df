package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/client"
)

const (
	orderType = "order"
	noteType  = "note"
	usage     = "commands: orders | claim ID NAME | finish ID HOURS | note PLACE TEXT | handover ID REGION | problems | dismiss N | status"
)

type order struct {
	Summary string `json:"summary"`
	Status  string `json:"status"`
	Crew    string `json:"crew"`
}

type crew struct {
	tablet *client.Client
	region string
	out    io.Writer
	shown  map[string]client.Version // of the orders, as they were last listed
}

func (c *crew) need(typ string) client.Need { return client.Need{Region: c.region, Type: typ} }

func (c *crew) order(id string) client.Ref {
	return client.Ref{Region: c.region, Type: orderType, ID: id}
}

func (c *crew) do(ctx context.Context, command string, args []string) error {
	switch n := len(args); {
	case command == "orders":
		return c.listOrders(ctx)
	case command == "claim" && n == 2:
		// If another crew's claim reaches the office first, this one comes back as a problem.
		return c.tablet.Apply(client.Patch(c.order(args[0]), client.Fields{"status": "claimed", "crew": args[1]}).If(client.Fields{"status": "open"}))
	case command == "finish" && n == 2:
		// Hours are added, not set, so that two crews' hours both count.
		// If the office has cancelled the order since it was listed, that comes back as a conflict.
		return c.tablet.Apply(
			client.Add(c.order(args[0]), client.Fields{"hours": json.Number(args[1])}),
			client.Patch(c.order(args[0]), client.Fields{"status": "done"}).FromVersion(c.shown[args[0]]),
		)
	case command == "note" && n >= 2:
		note := client.Ref{Region: c.region, Type: noteType, ID: rand.Text()}
		return c.tablet.Apply(client.Put(note, client.Fields{"text": strings.Join(args[1:], " ")}).At(args[0]))
	case command == "handover" && n == 2:
		return c.tablet.Apply(client.Move(c.order(args[0]), args[1]).At("").FromVersion(c.shown[args[0]]))
	case command == "problems":
		return c.listProblems()
	case command == "dismiss" && n == 1:
		id, err := strconv.ParseInt(args[0], 10, 64)
		if err != nil {
			return err
		}
		return c.tablet.Resolve(id)
	case command == "status":
		s, err := c.tablet.Status()
		fmt.Fprintf(c.out, "%s; %d edits unsaved; %d problems\n", s.Activity, s.Unsaved, s.Problems)
		return err
	}
	return errors.New(usage)
}

func (c *crew) listOrders(ctx context.Context) error {
	if !c.tablet.Ready(c.need(orderType)) {
		fmt.Fprintln(c.out, "(the orders have not all arrived yet)")
	}
	for r, err := range c.tablet.Select(ctx, "type = ? AND field(fields, 'status') IN ('open', 'claimed') ORDER BY key", orderType) {
		var o order
		if err := errors.Join(err, r.Fields.Decode(&o)); err != nil {
			return err
		}
		c.shown[r.ID] = r.Version
		fmt.Fprintf(c.out, "%s at %s: %s, %s [%s]\n", r.ID, r.Place, o.Summary, strings.TrimSpace(o.Status+" "+o.Crew), r.State)
	}
	return nil
}

func (c *crew) listProblems() error {
	problems, err := c.tablet.Problems()
	for _, p := range problems {
		fmt.Fprintf(c.out, "%d: %s of %s: %s, %s\n", p.ID, p.Edit.Op, p.Edit.Ref, p.Kind, p.Code)
	}
	return err
}
