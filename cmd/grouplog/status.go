package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/server/node"
)

func statusCommand() *cobra.Command {
	var asJSON, shards, wait bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, their leaders and lag, and how many more failures the cluster can take",
		Args:  cobra.NoArgs,
	}
	cmd.RunE = connectionFlags(cmd).asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if wait {
			if err := awaitWithProgress(cmd, client, cluster.AfterScrub(cmd.Context(), client, unsettled)); err != nil {
				return err
			}
		}
		status, err := cluster.ReadStatus(cmd.Context(), client)
		if err != nil {
			return err
		}
		noteEarlierReleases(status, node.Version())
		if asJSON {
			return writeJSON(cmd.OutOrStdout(), status)
		}
		say(cmd, "Cluster %s, epoch %d: %d shards, %d copies of each. Seen from %s.\n", status.Cluster.ID, status.Cluster.Epoch, len(status.Shards), status.Copies, status.SeenFrom)
		sayTable(cmd, "NODE\tADDRESS\tZONE\tROLE\tSTATE\tREPLICAS\tLEADERS\tLAG\tVERSION\tNOTES", status.Nodes, nodeRow)
		if shards {
			say(cmd, "")
			sayTable(cmd, "SHARD\tLEADER\tTERM\tCOMMIT\tLAG\tSPARE\tHOLDERS\tMOVING TO", status.Shards, func(s cluster.ShardStatus) []any {
				return []any{s.Shard, cmp.Or(s.Leader, "-"), s.Term, s.Commit, s.Lag, s.SpareFailures, strings.Join(s.Holders, " "), strings.Join(s.MovingTo, " ")}
			})
		}
		say(cmd, "\n%s", describe(status.Findings)+tooOld(status))
		return nil
	})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&shards, "shards", false, "list every shard too")
	cmd.Flags().BoolVar(&wait, "wait", false, "first wait until every shard has a leader and all its copies, and those have been read through for damage")
	return cmd
}

// noteEarlierReleases is for a status from a node of an earlier release, which cannot know that an upgrade to this one has begun.
func noteEarlierReleases(status *cluster.Status, own string) {
	earlier := func(n cluster.NodeStatus) bool {
		return slices.Compare(releaseNumber(n.Version), releaseNumber(own)) < 0
	}
	from, _ := status.Node(status.SeenFrom)
	if !earlier(from) {
		return
	}
	defer status.Assess()
	if !slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return !earlier(n) }) {
		return
	}
	status.Upgraded, status.NotUpgraded = false, nil
	for _, n := range status.Nodes {
		if earlier(n) { // also one that is down, and so has no version
			status.NotUpgraded = append(status.NotUpgraded, n.Name)
		}
	}
}

func unsettled(status *cluster.Status) string {
	if status.Settled {
		return ""
	}
	return cluster.Unsettled(status) + tooOld(status)
}

// tooOld explains why a node that has just been upgraded may seem down to one that it refuses.
func tooOld(status *cluster.Status) string {
	from, _ := status.Node(status.SeenFrom)
	down := slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return !n.Up })
	if !down || slices.Compare(releaseNumber(from.Version), []int{0, 6, 0}) >= 0 {
		return ""
	}
	return fmt.Sprintf("\n%s runs a release before 0.6.0, which cannot work beside this one. If you have upgraded a node, stop the others and start them on this release too.", from.Name)
}

func releaseNumber(version string) []int {
	n := make([]int, 3)
	_, _ = fmt.Sscanf(version, "%d.%d.%d", &n[0], &n[1], &n[2]) // what is missing counts as 0
	return n
}

// sayTable prints aligned columns under a tab-separated heading.
func sayTable[T any](cmd *cobra.Command, heading string, items []T, row func(T) []any) {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, heading) // a strings.Builder cannot fail
	for _, item := range items {
		cells := row(item)
		_, _ = fmt.Fprintf(table, strings.Repeat("%v\t", len(cells)-1)+"%v\n", cells...)
	}
	_ = table.Flush()
	for line := range strings.Lines(text.String()) {
		say(cmd, "%s", strings.TrimRight(line, " \n"))
	}
}

func nodeRow(n cluster.NodeStatus) []any {
	role, state := "storage", "up"
	if n.Relay {
		role = "relay"
	} else if n.TieBreaker {
		role = "tie-breaker"
	}
	if !n.Up {
		state = "DOWN"
	}
	if n.State != placement.Active {
		state += ", " + string(n.State)
	}
	notes := slices.Concat(n.Faults, n.Warnings, n.Notices)
	return []any{n.Name, n.Address, cmp.Or(n.Zone, "-"), role, state, n.Replicas, n.Leaders, n.Lag, cmp.Or(n.Version, "-"), strings.Join(notes, "; ")}
}

// describe gives each finding a line.
func describe(findings []cluster.Finding) string {
	var lines []string
	for _, f := range findings {
		if f.Kind != cluster.NodeNotes { // the table has them, and scripts count them there
			lines = append(lines, oneLine(f.Text))
		}
	}
	return strings.Join(lines, "\n")
}
