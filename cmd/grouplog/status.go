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
		say(cmd, "\n%s", verdict(status)+tooOld(status))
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
	if !earlier(from) || !slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return !earlier(n) }) {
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

func verdict(status *cluster.Status) string {
	var lost, leaderless, moving int
	for _, shard := range status.Shards {
		switch {
		case shard.SpareFailures < 0:
			lost++
		case shard.Leader == "":
			leaderless++
		case shard.MovingTo != nil:
			moving++
		}
	}
	but := ""
	if len(status.CannotLose) > 0 {
		but = ", but NOT THE LOSS of " + strings.Join(status.CannotLose, " or ")
	}
	text := fmt.Sprintf("The cluster can take %d more failures%s.", status.SpareFailures, but)
	switch {
	case lost > 0:
		text = fmt.Sprintf("NO QUORUM on %d shards: they refuse reads and writes until more of their nodes return, or what the notes say is mended.", lost)
	case status.SpareFailures == 0:
		text = "The cluster can take no more failures."
	case status.SpareFailures == 1:
		text = "The cluster can take 1 more failure" + but + "."
	}
	if len(status.MayLose) > 0 && status.SpareFailures > 0 {
		text += " It survives the loss of " + strings.Join(status.MayLose, " or ") + "."
	}
	if leaderless > 0 {
		text += fmt.Sprintf(" %d shards are electing a leader.", leaderless)
	}
	if moving > 0 {
		text += fmt.Sprintf(" %d replicas are moving.", moving)
	}
	if status.Restoration.Intent == cluster.Rehearse {
		text += "\nTHIS IS A REHEARSAL. Keep real tablets away."
	}
	if status.TabletsHeld {
		text += "\nTABLETS ARE HELD OFF until `grouplog tablets release`."
	}
	if status.Backups != nil {
		text += "\n" + describeBackups(status.Backups)
	}
	for _, c := range status.Connectors {
		text += "\n" + describeConnector(c)
	}
	for _, gap := range status.FolderGaps {
		text += "\nA RESTORE COULD BRING BACK WITHDRAWN ACCESS: " + describeGap(gap)
	}
	if len(status.Published) > 0 {
		text += "\nTablets are told to use " + strings.Join(status.Published, ", ") + "."
	}
	if len(status.NotUpgraded) > 0 {
		text += fmt.Sprintf("\nUPGRADE NOT COMPLETE: waiting for %s to run this release. Until then, only the earlier release's features and tablets work.", strings.Join(status.NotUpgraded, ", "))
	}
	return text
}
