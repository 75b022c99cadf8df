package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
)

func backupCommand() *cobra.Command {
	var dir, since string
	var withoutCA bool
	var mebibytes int
	cmd := &cobra.Command{
		Use:   "backup FOLDER",
		Short: "Copy a running cluster's records, attachments, settings and keys into a new folder; or start continuous backups",
		Args:  cobra.ExactArgs(1),
	}
	conn := connectionFlags(cmd)
	cmd.RunE = conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) (err error) {
		if mebibytes < 1 || mebibytes > 1<<20 {
			return errors.New("--rate must be from 1 to 1048576")
		}
		options := backup.Options{Since: since, Rate: mebibytes << 20, Retrying: func(err error) { say(cmd, "Starting again: %v", err) }}
		options.Folder, err = filepath.Abs(filepath.Dir(conn.profilePath()))
		if err != nil {
			return err
		}
		if dir != "" {
			options.KeysFolder, err = filepath.Abs(dir)
			if err != nil {
				return err
			}
		}
		log := backup.AccessLogIn(options.Folder)
		options.Beginning = func(id string) { _ = log.NoteBeginning(id) } // without it, a restore replays more of the log
		if !withoutCA {
			options.Authority, err = pki.LoadAuthority(cmp.Or(dir, filepath.Dir(conn.profilePath())))
			if err != nil {
				return fmt.Errorf("%w; name it with --dir, or keep it safe yourself and pass --without-ca", err)
			}
		}
		// A restore refuses a backup whose folder has no log, so that needs no more than the warning below.
		if err := log.ListOthers(cmd.Context(), client); err != nil && !errors.Is(err, backup.ErrLogUnwritten) {
			return err
		}
		began := time.Now()
		b, err := backup.Take(cmd.Context(), client, args[0], options)
		if err == nil {
			warnUnlogged(cmd, log.NoteBackup(b))
			say(cmd, "Wrote %s in %.1f s. It holds the cluster's secrets.", b, time.Since(began).Seconds())
			err = reportFiles(cmd, b)
		}
		return err
	})
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the cluster's `folder`, for the CA's key (default: the profile's)")
	flags.BoolVar(&withoutCA, "without-ca", false, "leave out the CA's key and the operator credential; a restore then needs the cluster's folder")
	flags.StringVar(&since, "since", "", "an earlier `backup` whose attachments need not be copied again (default: any beside FOLDER)")
	flags.IntVar(&mebibytes, "rate", backup.DefaultRate>>20, "most `MiB` a second to read from each node")
	cmd.AddCommand(startBackupsCommand(conn), stopBackupsCommand(conn), verifyBackupCommand(), backupFoldersCommand(conn))
	return cmd
}
