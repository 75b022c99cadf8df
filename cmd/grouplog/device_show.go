package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/server/synclog"
)

func deviceShowCommand(conn *connection) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "show DEVICE",
		Short: "Show a device's recent syncs and why any were refused, gathered from every node (operator)",
		Args:  cobra.ExactArgs(1),
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			history, err := synclog.Read(cmd.Context(), client, args[0])
			if err != nil {
				return err
			}
			if asJSON {
				return writeJSON(cmd.OutOrStdout(), history)
			}
			sayHistory(cmd, history)
			return nil
		}),
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func sayHistory(cmd *cobra.Command, h synclog.History) {
	if h.Revoked {
		say(cmd, "%q is revoked. `grouplog device reinstate` undoes that.", h.Device)
	}
	if !h.Revoked && len(h.Attempts) > 0 && h.Attempts[0].UserRevoked {
		say(cmd, "The user of its last attempt is revoked.")
	}
	if h.EraseOrdered {
		say(cmd, "%q is ordered to erase its copy. `grouplog device reinstate` undoes that.", h.Device)
	}
	if len(h.Attempts) == 0 {
		say(cmd, "No node remembers an attempt by %q. It may be offline, have wrong addresses or an old ca.pem, send no token, or have a revoked user.", h.Device)
	} else {
		sayTable(cmd, "TIME\tNODE\tFROM\tTOOK\tWAITED\tIN\tOUT\tUPLOADS\tTABLES\tENDED\tREFUSALS", h.Attempts, attemptRow)
	}
	say(cmd, "\nNodes forget when they restart; the last to do so started at %s.", h.Since.UTC().Format(time.RFC3339))
	if len(h.Silent) > 0 {
		say(cmd, "No answer from %s, so attempts there are missing.", strings.Join(h.Silent, ", "))
	}
}

func attemptRow(a synclog.Attempt) []any {
	ended := a.Result
	if a.Unverified {
		ended += " (unverified)"
	}
	var refusals []string
	for _, r := range a.Refusals {
		refusals = append(refusals, fmt.Sprintf("%s: %s: %s", r.Of, r.Code, r.Message))
	}
	if more := a.Refused - len(a.Refusals); more > 0 {
		refusals = append(refusals, fmt.Sprintf("and %d more", more))
	}
	return []any{
		a.Time.UTC().Format(time.RFC3339), a.Node, a.From, a.Took.Round(time.Millisecond), a.Waited.Round(time.Millisecond),
		humanize.Bytes(uint64(a.BytesIn)), humanize.Bytes(uint64(a.BytesOut)), a.Uploads, a.Tables, ended, oneLine(strings.Join(refusals, "; ")),
	}
}

// oneLine quotes text that would break a table's line, or drive the terminal.
func oneLine(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}
