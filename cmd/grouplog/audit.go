package main

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

func auditCommand() *cobra.Command {
	var last uint16
	var asJSON bool
	cmd := &cobra.Command{Use: "audit", Short: "Show what operators have changed, gathered from every node", Args: cobra.NoArgs}
	cmd.RunE = connectionFlags(cmd).asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		status, err := cluster.ReadStatus(cmd.Context(), client)
		if err != nil {
			return err
		}
		all := []admin.AuditEntry{}
		for _, n := range status.Nodes {
			var entries []admin.AuditEntry
			if err := client.Reach(cmd.Context(), n.Name, n.AdminAddress()).Call(cmd.Context(), http.MethodGet, fmt.Sprint("/admin/v1/audit?last=", last), nil, &entries); err != nil {
				cmd.PrintErrf("Could not read the entries on %s: %v\n", n.Name, err)
			}
			all = append(all, entries...)
		}
		all = admin.MergeAudits(all)
		all = all[max(0, len(all)-int(last)):]
		if asJSON {
			return writeJSON(cmd.OutOrStdout(), all)
		}
		sayTable(cmd, "TIME\tNODE\tWHO\tFROM\tSTATUS\tACTION\tREQUEST", all, func(e admin.AuditEntry) []any {
			return []any{e.Time.Format(time.RFC3339), e.Node, cmp.Or(oneLine(e.Who), "(shared)"), e.From, e.Status, e.Action, oneLine(e.Request)}
		})
		return nil
	})
	cmd.Flags().Uint16Var(&last, "last", 50, "how many of the newest entries to show")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
