package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/server/office"
)

func (o *officeTool) conflictsCommand() *cobra.Command {
	var filter office.Filter
	cmd := o.command("conflicts", "List unresolved conflicts, with the values that lost", cobra.NoArgs, func([]string) error {
		for query := filter.Query(); ; {
			var page office.Conflicts
			err := o.do(office.Call{Path: []string{"conflicts"}, Query: query}, &page)
			for i := 0; i < len(page.Conflicts) && err == nil; i++ {
				c := page.Conflicts[i]
				err = o.show(c, c.Region, c.ID, c.Type, c.Record, c.Code, sentence("met by "+writerText(c.Writer, c.Author)), c.Time, sentence("lost "+lostText(c)))
			}
			query["after"] = page.Next
			if err != nil || page.Next == "" {
				return err
			}
		}
	})
	filterFlags(cmd, &filter)
	return cmd
}

func lostText(c office.Conflict) string {
	text := office.Update{Place: c.LostPlace, Content: c.Lost}.Summary()
	if c.Op == "delete" && c.Code != record.ConflictOverwrote || c.Op == "add" || c.Op == "append" || c.Op == "move" {
		text = c.Op + " " + text
	}
	return text
}

// writerText names a device, and its user if that is somebody else.
func writerText(device, author string) string {
	if author == "" || author == device {
		return cellText(device)
	}
	return cellText(author) + " on " + cellText(device)
}

func (o *officeTool) conflictCommand() *cobra.Command {
	return o.command("conflict REGION CONFLICT", "Show a conflict's lost values and the record as it is now, each with its writers", cobra.ExactArgs(2), func(args []string) error {
		var s office.Sides
		if err := o.do(office.Call{Path: []string{"conflicts", args[0], args[1]}}, &s); err != nil {
			return err
		}
		current, hash := "no record", office.Hash(0)
		if s.Current != nil {
			current, hash = office.Update{Place: &s.Current.Place, Content: s.Current.Content}.Summary(), s.Current.Hash
		}
		current += "  by " + writersText(s.CurrentWriters)
		if moved := "moved to " + cellText(s.CurrentRegion); s.CurrentRegion != "" && s.Current == nil {
			current = moved
		} else if s.CurrentRegion != "" {
			current += "  " + moved
		}
		return o.show(s, sentence(fmt.Sprintf("lost     %s  by %s\ncurrent  %s\nhash     %s", lostText(s.Conflict), writersText(s.LostWriters), current, hash)))
	})
}

func writersText(writers map[string]office.Writer) string {
	var names []string
	for _, w := range writers {
		names = append(names, writerText(w.Device, w.Author))
	}
	slices.Sort(names)
	return cmp.Or(strings.Join(slices.Compact(names), ", "), "a writer that the log no longer names")
}

func (o *officeTool) resolveCommand() *cobra.Command {
	var resolution office.Resolution
	cmd := o.command("resolve REGION CONFLICT [FIELDS]", "End a conflict, keeping one side or setting FIELDS, a JSON object", cobra.RangeArgs(2, 3), func(args []string) (err error) {
		if len(args) > 2 {
			resolution.Fields, err = o.fieldsArgument(args[2])
			if err != nil {
				return err
			}
		}
		return o.write(office.Call{Method: http.MethodPost, Path: []string{"conflicts", args[0], args[1], "resolve"}, Body: resolution})
	})
	cmd.Flags().StringVar(&resolution.Keep, "keep", "", "current: leave the record as it is; lost: apply the values that lost")
	ifHashFlag(cmd, &resolution.RequireHash)
	return cmd
}

func (o *officeTool) policyCommand() *cobra.Command {
	var rule office.Rule
	cmd := &cobra.Command{
		Use:   "policy [TYPE [FIELD] --winner WINNER]",
		Short: "Show or set who wins when two writers change the same field",
		Args:  cobra.MaximumNArgs(2),
		RunE: o.conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) (err error) {
			var rules []office.Rule
			o.cmd = cmd
			if (len(args) == 0) != (rule.Winner == "") {
				return errors.New("to set a rule, give a type and --winner")
			} else if len(args) == 0 {
				err = client.Call(cmd.Context(), http.MethodGet, office.PolicyPath, nil, &rules)
			} else {
				rule.Type, rule.Field = args[0], append(args, "")[1]
				err = client.Call(cmd.Context(), http.MethodPost, office.PolicyPath, rule, &rules)
			}
			for i := 0; i < len(rules) && err == nil; i++ {
				var field any = sentence("(any field)")
				if rules[i].Field != "" {
					field = rules[i].Field
				}
				err = o.show(rules[i], rules[i].Type, field, rules[i].Winner)
			}
			return err
		}),
	}
	cmd.Flags().StringVar(&rule.Winner, "winner", "", "latest: the edit that arrives later; server: the value already there; default: remove the rule")
	return cmd
}
