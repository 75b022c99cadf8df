package main

import (
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/cluster"
)

// revocationCommands are the operator's subcommands of `grouplog device`.
func revocationCommands(conn *connection) []*cobra.Command {
	mark := func(verb, short string) *cobra.Command {
		return &cobra.Command{
			Use:   verb + " NAME...",
			Short: short,
			Args:  cobra.MinimumNArgs(1),
			RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, devices []string) error {
				return conn.changeAccess(cmd, client, "devices/"+verb, devices)
			}),
		}
	}
	list := func(adjective, short string) *cobra.Command {
		return &cobra.Command{
			Use:   adjective,
			Short: short,
			Args:  cobra.NoArgs,
			RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
				var marked []cluster.Revocation
				err := client.Call(cmd.Context(), http.MethodGet, "/admin/v1/devices/"+adjective, nil, &marked)
				for _, r := range marked {
					say(cmd, "%s", r.Device)
				}
				return err
			}),
		}
	}
	return []*cobra.Command{
		withCutoff(mark("revoke", "Refuse all tokens that name a device or user, on every node within five seconds (operator)")),
		mark("erase", "Order a device to hand in its unsent work for review, and then erase its copy (operator)"),
		mark("reinstate", "Accept a device's or user's tokens again, and withdraw an order to erase (operator)"),
		list("revoked", "List the revoked devices and users, one on each line (operator)"),
		list("erased", "List the devices that are ordered to erase their copies, one on each line (operator)"),
	}
}

// withCutoff gives the command that revokes its flag --before.
func withCutoff(cmd *cobra.Command) *cobra.Command {
	before, revoke := cmd.Flags().String("before", "", "refuse only the tokens issued before this `time`: now, or as 2026-01-02T15:04:05Z"), cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if !cmd.Flags().Changed("before") {
			return revoke(cmd, names)
		}
		moment, err := time.Parse(time.RFC3339, *before)
		if *before == "now" { // tokens are dated in whole seconds
			moment = time.Now().Truncate(time.Second).Add(time.Second)
			time.Sleep(time.Until(moment))
		} else if err != nil {
			return fmt.Errorf("--before %q is neither now nor a time such as 2026-01-02T15:04:05Z", *before)
		}
		for i, name := range names {
			names[i] = auth.CutoffName(name, moment)
		}
		return revoke(cmd, names)
	}
	return cmd
}
