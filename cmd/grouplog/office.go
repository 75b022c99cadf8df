package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/grouplog/grouplog/internal/server/office"

	"github.com/spf13/cobra"
)

func writeJSON(w io.Writer, v any) error {
	line, err := office.Marshal(v)
	if err == nil {
		_, err = w.Write(line)
	}
	return err
}

// officeTool is what the office's subcommands share.
type officeTool struct {
	conn *connection
	json bool

	// Set while a subcommand runs.
	cmd    *cobra.Command
	client *office.Client
}

func officeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "office",
		Short: "Read and edit records, follow changes and resolve conflicts",
		Long:  "Each subcommand is a call of the JSON interface. With the operator's profile and no --token it may read and write everything.",
	}
	o := &officeTool{conn: connectionFlags(cmd)}
	cmd.PersistentFlags().BoolVar(&o.json, "json", false, "print JSON, one object a line")
	cmd.AddCommand(
		o.tablesCommand(), o.getCommand(), o.listCommand(),
		o.editCommand("put", "Create or replace a record"), o.editCommand("patch", "Set or remove some of a record's fields"), o.editCommand("delete", "Delete a record"),
		o.attachCommand(), o.fetchCommand(),
		o.moveCommand(), o.feedCommand(), o.consumerCommand(), o.previousCommand(), o.conflictsCommand(), o.conflictCommand(), o.resolveCommand(), o.policyCommand(),
		o.refusedCommand(), o.retryRequestCommand(), o.eraseCommand(), o.erasuresCommand(),
	)
	return cmd
}

func (o *officeTool) command(use, short string, args cobra.PositionalArgs, run func(args []string) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, args []string) error {
		// An empty name would drop out of the path, and so ask for something else.
		if slices.Contains(args, "") {
			return errors.New("an argument is empty")
		}
		access, err := officeAccess(o.conn)
		if err != nil {
			return err
		}
		o.cmd, o.client = cmd, office.NewClient(access)
		defer o.client.Close()
		return run(args)
	}}
}

func (o *officeTool) do(call office.Call, reply any) error {
	return o.client.Do(o.cmd.Context(), call, reply)
}

// show prints one line: v as JSON, or the cells for a person.
func (o *officeTool) show(v any, cells ...any) error { return o.showTo(o.cmd.OutOrStdout(), v, cells) }

func (o *officeTool) showTo(w io.Writer, v any, cells []any) error {
	if o.json {
		return writeJSON(w, v)
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		switch cell := cell.(type) {
		case string:
			texts[i] = cellText(cell)
		case time.Time:
			texts[i] = cell.Format(time.RFC3339)
		default:
			texts[i] = fmt.Sprint(cell)
		}
	}
	_, err := fmt.Fprintln(w, strings.TrimSpace(strings.Join(texts, "  ")))
	return err
}

// sentence is a cell that is printed as it is.
type sentence string

func filterFlags(cmd *cobra.Command, f *office.Filter) {
	cmd.Flags().StringVar(&f.Region, "region", "", "only this `region`")
	cmd.Flags().StringVar(&f.Type, "type", "", "only this `type`")
}
