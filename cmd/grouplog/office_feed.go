package main

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/server/office"
)

func (o *officeTool) feedCommand() *cobra.Command {
	var (
		filter           office.Filter
		cursor, consumer string
		follow, force    bool
	)
	cmd := o.command("feed", "Show changes, with their writers and times", cobra.NoArgs, func([]string) error {
		query := filter.Query()
		query["cursor"], query["consumer"] = cursor, consumer
		if follow {
			query["wait"] = "5"
		}
		if force {
			query["force"] = "1"
		}
		previous := cursor
		for page, err := range o.client.Pages(o.cmd.Context(), query, follow) {
			if err != nil && follow && o.cmd.Context().Err() != nil {
				return nil
			}
			if err == nil {
				err = o.showChanges(page, consumer, previous)
			}
			if err != nil {
				return err
			}
			previous = page.Cursor
		}
		return nil
	})
	cmd.Long = cmd.Short + ". With --json, each page of changes is followed by a line with the cursor to go on from."
	filterFlags(cmd, &filter)
	cmd.Flags().StringVar(&cursor, "cursor", "", "start after this `cursor`, or at now or oldest (default: the consumer's, or the cluster's first write)")
	cmd.Flags().StringVar(&consumer, "consumer", "", "read as the consumer with this `name`, and commit each page once it is printed")
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "keep waiting for changes")
	cmd.Flags().BoolVar(&force, "force", false, "read on from the cursor although the token has gained tables, whose changes it may have passed")
	return cmd
}

func (o *officeTool) showChanges(page office.Feed, consumer, previous string) error {
	out := bufio.NewWriterSize(o.cmd.OutOrStdout(), 64<<10)
	for _, c := range page.Changes {
		var cells []any
		if !o.json { // they cost as much as the JSON
			cells = []any{c.Time, sentence(writerText(c.Writer, c.Author)), c.Op, c.Region, c.Type, c.ID, sentence(changeText(c))}
		}
		if err := o.showTo(out, c, cells); err != nil {
			return err
		}
	}
	if err := out.Flush(); err != nil {
		return err
	}
	commit := office.Commit{Cursor: page.Cursor}
	switch {
	case consumer != "" && page.Cursor != previous:
		return o.do(office.Call{Method: http.MethodPost, Path: []string{"consumers", consumer, "commit"}, Body: commit}, new(office.Consumer))
	case consumer == "" && (len(page.Changes) > 0 && (o.json || !page.More) || !page.More && !o.cmd.Flags().Changed("follow")):
		return o.show(commit, sentence("cursor"), page.Cursor)
	}
	return nil
}

func changeText(c office.FeedChange) string {
	text := c.Summary()
	if c.MovedTo != "" {
		text += " moved to " + cellText(c.MovedTo)
	}
	if c.MovedFrom != "" {
		text += " moved from " + cellText(c.MovedFrom)
	}
	if p := c.Previous; p != nil && p.Exists {
		text += " was " + office.Update{Place: p.Place, Content: p.Content}.Summary()
	}
	return strings.TrimSpace(text)
}

func (o *officeTool) previousCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "previous [TYPE on|off]",
		Short: "Show or set the types whose changes have their previous values in the feed",
		Args:  cobra.MaximumNArgs(2),
		RunE: o.conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) (err error) {
			var types []office.PreviousSetting
			o.cmd = cmd
			switch {
			case len(args) == 0:
				err = client.Call(cmd.Context(), http.MethodGet, office.PreviousPath, nil, &types)
			case len(args) == 2 && (args[1] == "on" || args[1] == "off"):
				err = client.Call(cmd.Context(), http.MethodPost, office.PreviousPath, office.PreviousSetting{Type: args[0], Keep: args[1] == "on"}, &types)
			default:
				err = errors.New("give a type, and on or off")
			}
			for i := 0; i < len(types) && err == nil; i++ {
				err = o.show(types[i], types[i].Type, "on")
			}
			return err
		}),
	}
}

func (o *officeTool) consumerCommand() *cobra.Command {
	var (
		setup office.ConsumerSetup
		hold  time.Duration
	)
	show := func(c office.Consumer) error {
		held := time.Duration(c.HoldSeconds) * time.Second
		return o.show(c, c.Name, sentence(fmt.Sprintf("%s  device %s, holds changes for %v more, committed", c.State, cellText(c.Device), held)), c.Committed)
	}
	set := o.command("set NAME", "Add a consumer, or change one", cobra.ExactArgs(1), func(args []string) error {
		if o.cmd.Flags().Changed("hold") {
			setup.HoldSeconds = new(int64(hold.Seconds()))
		}
		var c office.Consumer
		if err := o.do(office.Call{Method: http.MethodPut, Path: []string{"consumers", args[0]}, Body: setup}, &c); err != nil {
			return err
		}
		return show(c)
	})
	filterFlags(set, &setup.Filter)
	set.Flags().StringVar(&setup.Device, "device", "", "the `device` whose tokens may use it (default: this token's)")
	set.Flags().StringVar(&setup.Cursor, "cursor", "", "move it to this `cursor`, or to now or oldest (a new one's default: now)")
	set.Flags().DurationVar(&hold, "hold", 0, "how much longer than usual to keep changes for it (a new one's default: 168h)")

	list := o.command("list", "List consumers, and whether each is current, behind or expired", cobra.NoArgs, func([]string) error {
		var reply office.Consumers
		err := o.do(office.Call{Path: []string{"consumers"}}, &reply)
		for i := 0; i < len(reply.Consumers) && err == nil; i++ {
			err = show(reply.Consumers[i])
		}
		return err
	})
	remove := o.command("remove NAME", "Remove a consumer", cobra.ExactArgs(1), func(args []string) error {
		return o.do(office.Call{Method: http.MethodDelete, Path: []string{"consumers", args[0]}}, new(struct{}))
	})
	cmd := &cobra.Command{Use: "consumer", Short: "Manage the named readers of the feed, for which trimming waits"}
	cmd.AddCommand(set, list, remove)
	return cmd
}
