package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// changeAccess makes a call that a restore must not undo, and logs it beside the profile.
// The change is in force at once, but the command succeeds only if no restore could miss it in silence.
func (c *connection) changeAccess(cmd *cobra.Command, client *admin.Client, route string, in any) error {
	path := "/admin/v1/" + route
	name, unnamed := c.accessLog().NoteFolder()
	client.Folder = name
	var done cluster.AccessChange
	err, unlogged := c.accessLog().Call(path, in, func() (cluster.AccessChange, error) {
		err := client.Call(cmd.Context(), http.MethodPost, path, in, &done)
		return done, err
	})
	if err != nil {
		return err
	}
	sayOfNames(cmd, done)
	if accepted, _ := cmd.Flags().GetBool(acceptUnseen); len(done.Unseen) > 0 && !accepted { // only commands with that flag get such names
		done.Unmet = append(done.Unmet, "this is in force, but a rename would escape it: name the user's id too, with --"+acceptUnseen)
	}
	var risks []string
	if unlogged != nil && unnamed == nil {
		risks = append(risks, fmt.Sprintf("it is not in the access log: %v. Mend that, and run this command again.", unlogged))
	} else {
		warnUnlogged(cmd, unlogged) // a restore refuses a log that lacks the folder's name
	}
	risks = append(risks, closeGaps(cmd.Context(), client, done.Gaps)...)
	if len(risks) > 0 {
		done.Unmet = append(done.Unmet, "this is in force, but a restore could undo it:\n  "+strings.Join(risks, "\n  "))
	}
	if len(done.Unmet) > 0 {
		return errors.New(strings.Join(done.Unmet, "\n"))
	}
	return nil
}

// announceRotation has every restore ask for the folder in which keys are about to be rotated, and fails if some would not.
// Unlike a revocation, the step is then not taken, since running the command again would take the next one.
func announceRotation(ctx context.Context, client *admin.Client, log backup.AccessLog) error {
	client.Folder, _ = log.NoteFolder() // a restore refuses a log that lacks the name
	var done cluster.AccessChange
	err := client.Call(ctx, http.MethodPost, cluster.RotationPath, struct{}{}, &done)
	if err != nil {
		return fmt.Errorf("no step was taken: %w", err)
	}
	if risks := closeGaps(ctx, client, done.Gaps); len(risks) > 0 {
		return errors.New("no step was taken, since a restore could undo it:\n  " + strings.Join(risks, "\n  "))
	}
	return nil
}

// closeGaps updates the logs that are on this machine, and describes the other gaps.
func closeGaps(ctx context.Context, client *admin.Client, gaps []cluster.FolderGap) (left []string) {
	for _, gap := range gaps {
		if log, found := backup.LogOfBackups(gap.Folder); !found || log.ListOthers(ctx, client) != nil {
			left = append(left, gap.String())
		}
	}
	return left
}

func sayOfNames(cmd *cobra.Command, done cluster.AccessChange) {
	for _, name := range slices.Sorted(maps.Keys(done.Holders)) {
		var ids []string
		for _, id := range done.Holders[name] {
			ids = append(ids, cluster.UserIn(id))
		}
		say(cmd, "%s has the id %s, which this covers under any name.", cluster.UserIn(name), strings.Join(ids, " and the id "))
	}
	for _, name := range done.Unseen {
		cmd.PrintErrf("No node has seen a token for %s. This covers the first user to come with that name. Check its spelling, and add the user's id in case of a rename before then.\n", name)
	}
	if len(done.Silent) > 0 {
		cmd.PrintErrf("No answer from %s about who has had these names.\n", strings.Join(done.Silent, ", "))
	}
	for _, name := range slices.Sorted(maps.Keys(done.StillBarred)) {
		cmd.PrintErrf("%s is still refused, as %s: reinstate that too.\n", name, strings.Join(done.StillBarred[name], " and as "))
	}
}

func backupFoldersCommand(conn *connection) *cobra.Command {
	var update bool
	var forget []string
	cmd := &cobra.Command{
		Use:   "folders",
		Short: "List the operators' folders whose access logs a restore will ask for",
		Args:  cobra.NoArgs,
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			for _, name := range forget {
				if err := client.Call(cmd.Context(), http.MethodPost, cluster.FoldersPath+"/forget", name, nil); err != nil {
					return err
				}
			}
			if update {
				if err := conn.accessLog().ListOthers(cmd.Context(), client); err != nil {
					return err
				}
			}
			var folders cluster.Folders
			err := client.Call(cmd.Context(), http.MethodGet, cluster.FoldersPath, nil, &folders)
			for _, folder := range folders.Backups {
				say(cmd, "backups are taken from %s", folder.Name)
			}
			for _, name := range folders.Operators {
				say(cmd, "access is managed from %s", name)
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&update, "update", false, "list them in the profile's access log, as each backup does")
	cmd.Flags().StringArrayVar(&forget, "forget", nil, "a `folder`, as it is listed, whose backups will never be restored with it; may be repeated")
	return cmd
}
