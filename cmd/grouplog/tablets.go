package main

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/server/backup/restore"
	"github.com/grouplog/grouplog/internal/server/origins"
)

func tabletsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tablets", Short: "Say where tablets connect and from which apps, and let them in after a restore"}
	conn := connectionFlags(cmd)
	var none bool
	publish := &cobra.Command{
		Use:   "publish HOST[:PORT]...",
		Short: "Tell tablets to use only these addresses, such as a load balancer's, and not the nodes' own",
		Args:  cobra.ArbitraryArgs,
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, addresses []string) error {
			if none != (len(addresses) == 0) {
				return errors.New("give either addresses or --none")
			}
			return client.Call(cmd.Context(), http.MethodPost, "/admin/v1/tablets/publish", addresses, nil)
		}),
	}
	publish.Flags().BoolVar(&none, "none", false, "tell tablets the nodes' own addresses again")
	cmd.AddCommand(publish, originsCommand(conn), minVersionCommand(conn), reviewTabletsCommand(conn), &cobra.Command{
		Use:   "admit DEVICE...",
		Short: "Let an office program that syncs with its own token through the hold of a restore",
		Args:  cobra.MinimumNArgs(1),
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, devices []string) error {
			return client.Call(cmd.Context(), http.MethodPost, "/admin/v1/tablets/admit", devices, nil)
		}),
	}, releaseTabletsCommand(conn))
	return cmd
}

func releaseTabletsCommand(conn *connection) *cobra.Command {
	var rehearsal, replace, acceptDoubt bool
	cmd := &cobra.Command{
		Use:   "release --replace|--rehearsal",
		Short: "End the hold of a restore, once the office has sent its writes again and the old nodes are stopped",
		Args:  cobra.NoArgs,
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			var intent cluster.Intent
			if rehearsal {
				intent = cluster.Rehearse
			} else if replace {
				intent = cluster.Replace
			}
			if acceptDoubt {
				return cluster.ReleaseTablets(cmd.Context(), client, intent, nil)
			}
			return cluster.ReleaseTablets(cmd.Context(), client, intent, func(epoch uint64) error {
				return restore.CheckNoLaterWithdrawal(cmd.Context(), filepath.Dir(conn.profilePath()), epoch)
			})
		}),
	}
	cmd.Flags().BoolVar(&rehearsal, "rehearsal", false, "the restore is a rehearsal, and must never stop the real cluster")
	cmd.Flags().BoolVar(&replace, "replace", false, "the restore is real, and old nodes stop when they hear of it; first repeat any revocation that they have taken since")
	cmd.Flags().BoolVar(&acceptDoubt, "accept-outdated-access", false, "go on although the old cluster has, or may have, withdrawn access since the restore; first repeat that here")
	cmd.MarkFlagsMutuallyExclusive("rehearsal", "replace")
	return cmd
}

func reviewTabletsCommand(conn *connection) *cobra.Command {
	var none bool
	cmd := &cobra.Command{
		Use:   "review DEVICE...",
		Short: "Send these devices' or users' edits from before the restore to the list of refused edits, so that a mistake stays undone",
		Args:  cobra.ArbitraryArgs,
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, names []string) error {
			if none != (len(names) == 0) {
				return errors.New("give either devices or --none")
			}
			return client.Call(cmd.Context(), http.MethodPost, "/admin/v1/tablets/review", names, nil)
		}),
	}
	cmd.Flags().BoolVar(&none, "none", false, "let the edits that are still to come apply")
	return cmd
}

func originsCommand(conn *connection) *cobra.Command {
	var none bool
	cmd := &cobra.Command{
		Use:     "origins [ORIGIN]...",
		Short:   "Show or replace the origins of the web apps that may sync from a browser",
		Example: "  grouplog tablets origins https://field.example.com https://dispatch.example.com",
		Args:    cobra.ArbitraryArgs,
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, list []string) error {
			if none && len(list) > 0 {
				return errors.New("give either origins or --none")
			} else if none || len(list) > 0 {
				return client.Call(cmd.Context(), http.MethodPut, origins.Path, list, nil)
			}
			err := client.Call(cmd.Context(), http.MethodGet, origins.Path, nil, &list)
			for _, origin := range list {
				say(cmd, "%s", origin)
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&none, "none", false, "allow no web app")
	return cmd
}

func minVersionCommand(conn *connection) *cobra.Command {
	var none bool
	cmd := &cobra.Command{
		Use:     "min-version [VERSION]",
		Short:   "Show or set the least version of the app. An older one still hands in its work, and is then told to upgrade",
		Example: "  grouplog tablets min-version 2.10",
		Args:    cobra.MaximumNArgs(1),
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, given []string) error {
			version := strings.Join(given, "")
			if none && len(given) > 0 {
				return errors.New("give either a version or --none")
			} else if none || version != "" {
				return client.Call(cmd.Context(), http.MethodPut, cluster.MinVersionPath, version, nil)
			}
			err := client.Call(cmd.Context(), http.MethodGet, cluster.MinVersionPath, nil, &version)
			if version != "" {
				say(cmd, "%s", version)
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&none, "none", false, "accept any version again")
	return cmd
}
