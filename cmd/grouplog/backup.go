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
		Short: "Copy a running cluster's records, attachments, settings and keys into a new folder",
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
			say(cmd, "Wrote %s in %.1f s. It holds the cluster's secrets.", describeBackup(b), time.Since(began).Seconds())
			err = reportFiles(cmd, b)
		}
		return err
	})
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the cluster's `folder`, for the CA's key (default: the profile's)")
	flags.BoolVar(&withoutCA, "without-ca", false, "leave out the CA's key and the operator credential; a restore then needs the cluster's folder")
	flags.StringVar(&since, "since", "", "an earlier `backup` whose attachments need not be copied again (default: any beside FOLDER)")
	flags.IntVar(&mebibytes, "rate", backup.DefaultRate>>20, "most `MiB` a second to read from each node")
	cmd.AddCommand(verifyBackupCommand(), backupFoldersCommand(conn))
	return cmd
}

func verifyBackupCommand() *cobra.Command {
	var quick bool
	cmd := &cobra.Command{
		Use:   "verify FOLDER",
		Short: "Check a backup's checksums, every group's records against its digest, and that it has their attachments; needs no cluster",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := backup.Open(args[0])
			if err != nil {
				return err
			}
			if quick {
				err = b.Check(cmd.Context())
				if err == nil {
					say(cmd, "Every checksum matches in %s.", describeBackup(b))
				}
				return err
			}
			found, err := b.Verify(cmd.Context())
			if err == nil {
				say(cmd, "Verified %s: %d records in %d groups of %d tables.", describeBackup(b), found.Records, found.Groups, found.Tables)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&quick, "quick", false, "check only the checksums")
	return cmd
}

func describeBackup(b *backup.Backup) string {
	return fmt.Sprintf("backup %s of cluster %s, epoch %d, as of %s (%.1f MB)", b.ID, b.Cluster.ID, b.Cluster.Epoch, b.Time.Format(time.RFC3339), float64(b.Size())/1e6)
}
