package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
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
		mark("revoke", "Refuse all tokens that name a device or user, on every node within five seconds (operator)"),
		mark("erase", "Order a device to hand in its unsent work for review, and then erase its copy (operator)"),
		mark("reinstate", "Accept a device's or user's tokens again, and withdraw an order to erase (operator)"),
		list("revoked", "List the revoked devices and users, one on each line (operator)"),
		list("erased", "List the devices that are ordered to erase their copies, one on each line (operator)"),
	}
}
