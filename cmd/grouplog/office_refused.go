package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/server/office"
)

func (o *officeTool) refusedCommand() *cobra.Command {
	var filter office.Filter
	cmd := o.command("refused", "List the edits that were refused or handed in, and await review", cobra.NoArgs, func([]string) error {
		calls, err := o.refusedCalls(filter)
		if err != nil {
			return err
		}
		for _, r := range calls {
			why := cellText(r.Reason.Message)
			if r.Sender != "" {
				why += " (sent by " + cellText(r.Sender) + ", so the author is not verified)"
			}
			if r.MayHaveApplied {
				why += " (it may have applied already)"
			}
			if err := o.show(r, r.Region, r.ID, r.Author, whenMade(r), r.Reason.Code, sentence(why)+describeEdits(r.Edits)); err != nil {
				return err
			}
		}
		return nil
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

// refusedCalls returns the list in the order in which its calls were made. The servers give it shard by shard,
// and whoever applied it in that order could reverse a user's edits of a record that has moved.
func (o *officeTool) refusedCalls(filter office.Filter) (calls []office.Refused, err error) {
	for query := filter.Query(); ; {
		var page office.RefusedList
		if err := o.do(office.Call{Path: []string{"refused"}, Query: query}, &page); err != nil {
			return nil, err
		}
		calls = append(calls, page.Refused...)
		if page.Next == "" {
			slices.SortStableFunc(calls, func(a, b office.Refused) int { return whenMade(a).Compare(whenMade(b)) })
			return calls, nil
		}
		query["after"] = page.Next
	}
}

// whenMade is the time at which a call was listed, if its writer did not say when it made it.
func whenMade(r office.Refused) time.Time {
	if r.Made.IsZero() {
		return r.Time
	}
	return r.Made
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
