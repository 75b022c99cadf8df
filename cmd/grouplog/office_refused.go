package main

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/server/office"
)

func (o *officeTool) refusedCommand() *cobra.Command {
	var filter office.Filter
	cmd := o.command("refused", "List the edits that were refused or handed in, and await review", cobra.NoArgs, func([]string) error {
		for query := filter.Query(); ; {
			var page office.RefusedList
			if err := o.do(office.Call{Path: []string{"refused"}, Query: query}, &page); err != nil {
				return err
			}
			for _, r := range page.Refused {
				why := cellText(r.Reason.Message)
				if r.Sender != "" {
					why += " (sent by " + cellText(r.Sender) + ", so the author is not verified)"
				}
				if r.MayHaveApplied {
					why += " (it may have applied already)"
				}
				if err := o.show(r, r.Region, r.ID, r.Author, r.Time, r.Reason.Code, sentence(why)+describeEdits(r.Edits)); err != nil {
					return err
				}
			}
			if page.Next == "" {
				return nil
			}
			query["after"] = page.Next
		}
	})
	filterFlags(cmd, &filter)
	cmd.AddCommand(
		o.applyRefusedCommand(),
		o.command("dismiss REGION ID", "Take a refused call off the list", cobra.ExactArgs(2), func(args []string) error {
			return o.write(office.Call{Method: http.MethodDelete, Path: []string{"refused", args[0], args[1]}})
		}),
	)
	return cmd
}

func (o *officeTool) applyRefusedCommand() *cobra.Command {
	var force bool
	cmd := o.command("apply REGION ID", "Make a refused call again, under this token", cobra.ExactArgs(2), func(args []string) error {
		call := office.Call{Method: http.MethodPost, Path: []string{"refused", args[0], args[1], "apply"}}
		if force {
			call.Query = map[string]string{"force": "1"}
		}
		return o.write(call)
	})
	cmd.Flags().BoolVar(&force, "force", false, "even if it may have applied already, or follows a call that has yet to be listed")
	return cmd
}

func describeEdits(edits []office.Edit) sentence {
	var text strings.Builder
	for _, e := range edits {
		fmt.Fprintf(&text, "\n  %s %s %s", e.Op, cellText(e.Type), cellText(e.ID))
		if values := e.Summary(); values != "{}" {
			text.WriteString(" " + values)
		}
		if e.MovedTo != "" {
			text.WriteString(" to " + cellText(e.MovedTo))
		}
		if e.Place != nil && *e.Place != "" {
			text.WriteString(" at " + cellText(*e.Place))
		}
		if e.Require != nil {
			text.WriteString(" if " + e.Require.Summary())
		}
		if e.RequireHash != nil {
			text.WriteString(" if its hash is " + e.RequireHash.String())
		}
	}
	return sentence(text.String())
}
