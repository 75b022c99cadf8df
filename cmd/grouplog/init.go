package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/cluster/forming"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
)

func initCommand() *cobra.Command {
	var dir string
	var shards, copies int
	var epoch uint64
	var names []string
	var nodes forming.Nodes
	var deadAfter time.Duration
	var keysOnly bool
	cmd := &cobra.Command{
		Use:   "init NODE...",
		Short: "Make a cluster's keys, and form it once its nodes are running",
		Long: `Make a cluster's keys, and form it once its nodes are running.

Each NODE is ` + pki.MemberSyntax + `. Tablets use PORT (default 7400), and
other nodes the next one. If init is interrupted, run it again: it keeps the keys.`,
		Example: "  grouplog init sync1.example.com@east sync2.example.com@west sync3.example.com@north",
		RunE: func(cmd *cobra.Command, args []string) error {
			nodes.Storage = args
			authority, err := pki.LoadAuthority(dir)
			fresh := errors.Is(err, pki.ErrNoAuthority)
			if fresh {
				if !cmd.Flags().Changed("shards") {
					shards = placement.ShardsFor(len(args))
				}
				authority, err = pki.NewAuthority(dir, epoch, shards, names)
			}
			if err != nil {
				return err
			}
			if authority.Formed {
				return fmt.Errorf("%s: %w", dir, cluster.ErrFormed)
			}
			if err := cluster.ResolveFounding(cmd.Context(), authority, forming.SayWaiting(console{cmd})); err != nil {
				return err
			}
			if changed := cmd.Flags().Changed; changed("shards") && shards != authority.Cluster.Shards ||
				changed("epoch") && epoch != authority.Cluster.Epoch || changed("tls-name") && !slices.Equal(names, authority.Names) {
				return pki.OtherKeys(dir)
			}
			if err := nodes.Enrol(authority); err != nil {
				return err
			}
			copies, deadAfter = cmp.Or(copies, authority.Copies), cmp.Or(deadAfter, authority.DeadAfter)
			if authority.Formed && (copies != authority.Copies || deadAfter != authority.DeadAfter) {
				return pki.OtherKeys(dir)
			}
			authority.Copies, authority.DeadAfter = copies, deadAfter
			genesis, err := cluster.NewGenesis(authority)
			if err != nil {
				return err
			}
			if authority.Formed {
				return forming.Await(cmd.Context(), console{cmd}, authority, genesis)
			}
			if err := authority.Save(); err != nil {
				return err
			}
			if fresh {
				forming.SayHowToStart(console{cmd}, authority, authority.Members...)
			}
			saySites(cmd, &genesis.View)
			if keysOnly {
				say(cmd, "Then form the cluster: grouplog init --dir %s", dir)
				return nil
			}
			return forming.Form(cmd.Context(), console{cmd}, authority, genesis)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", defaultDir, "`folder` for the cluster's keys")
	flags.IntVar(&shards, "shards", 0, "shards that hold regions; fixed for the cluster's life (default: 8 for each node, and at least 64)")
	flags.IntVar(&copies, "copies", 0, "most copies of each shard: 1, 3, 5 or 7 (default: 5, or as many as the nodes allow)")
	flags.DurationVar(&deadAfter, "dead-after", 0, "silence after which a node's replicas move to spare nodes (default 5m)")
	flags.Uint64Var(&epoch, "epoch", 1, "the data's epoch; above every earlier one if tablets have used another cluster")
	flags.StringSliceVar(&names, "tls-name", nil, "further host `name` for every node's certificate, such as a load balancer's")
	flags.StringSliceVar(&nodes.Relays, "relay", nil, "a further `node` that holds no replicas")
	tieBreakerFlag(cmd, &nodes)
	flags.BoolVar(&keysOnly, "keys-only", false, "make the keys and stop; run init again to form the cluster")
	return cmd
}

func saySites(cmd *cobra.Command, view *placement.View) {
	mayLose, cannotLose := view.Sites()
	if len(mayLose) > 0 {
		say(cmd, "With %d copies of each shard, the cluster will survive the loss of site %s.", view.Copies(), strings.Join(mayLose, " or "))
	}
	if len(cannotLose) > 0 {
		say(cmd, "The cluster will NOT SURVIVE THE LOSS of site %s. That takes three copies or more, on three sites, of which one may be only a --tie-breaker.", strings.Join(cannotLose, " or "))
	}
}

func tieBreakerFlag(cmd *cobra.Command, nodes *forming.Nodes) {
	cmd.Flags().StringSliceVar(&nodes.TieBreakers, "tie-breaker", nil, "a further `node`, in a third site, that votes but serves no tablets")
}

// awaitWithProgress is cluster.Await that says every few seconds what is pending.
func awaitWithProgress(cmd *cobra.Command, client *admin.Client, pending func(*cluster.Status) string) error {
	return cluster.Await(cmd.Context(), client, pending, tellProgress(cmd))
}

func tellProgress(cmd *cobra.Command) func(reason string) {
	said := time.Now()
	return func(reason string) {
		if time.Since(said) > 5*time.Second {
			said = time.Now()
			cmd.PrintErrln("Waiting:", reason)
		}
	}
}
