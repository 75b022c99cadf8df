package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/backup/shipper"
	"github.com/grouplog/grouplog/internal/server/files"
)

// placeFlags complete an argument that names a folder or a bucket.
type placeFlags struct{ via files.Bucket }

func (p *placeFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.via.Endpoint, "endpoint", "", "for s3://, the bucket's server as a `URL`; its keys are read from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	cmd.Flags().StringVar(&p.via.Region, "region", "", "for s3://, the bucket's region (default us-east-1)")
}

func (p *placeFlags) parse(text string) (chain.Target, error) {
	return chain.ParseTarget(text, withKeys(p.via))
}

func (p *placeFlags) open(cmd *cobra.Command, text string) (*backup.Backup, *backup.Continuous, error) {
	target, err := p.parse(text)
	if err != nil {
		return nil, nil, err
	}
	return backup.OpenAny(cmd.Context(), target)
}

func backupKeyFlag(cmd *cobra.Command, keys *[]string) {
	cmd.Flags().StringArrayVar(keys, "key", nil, "a continuous backup's "+chain.KeyFile+" `file`; may be repeated (default: the one in the old cluster's folder)")
}

func pointFlags(cmd *cobra.Command, at *time.Time, epoch *uint64, keys *[]string) {
	cmd.Flags().Uint64Var(epoch, "from-epoch", 0, "the `epoch` that is meant, if two clusters have written to a continuous backup side by side")
	backupKeyFlag(cmd, keys)
	cmd.Flags().Var((*moment)(at), "at", "take a continuous backup's last point before this time, such as "+exampleMoment+" (default: its latest)")
}

// moment is a flag's time. It must name its zone, since a restore to the wrong hour would look right.
type moment time.Time

const exampleMoment = "2027-03-01T14:05:00+01:00"

func (m *moment) Set(text string) error {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil || at.IsZero() {
		return errors.New("write it with seconds and a zone, as in " + exampleMoment + " or 2027-03-01T13:05:00Z")
	}
	*m = moment(at)
	return nil
}

func (m *moment) String() string {
	if time.Time(*m).IsZero() {
		return ""
	}
	return time.Time(*m).Format(time.RFC3339Nano)
}

func (*moment) Type() string { return "time" }

func startBackupsCommand(conn *connection) *cobra.Command {
	var options shipper.Options
	var place placeFlags
	var dir string
	cmd := &cobra.Command{
		Use:   "start [FOLDER | s3://BUCKET/PREFIX]",
		Short: "Have the cluster back itself up every minute, or change how it does",
		Long: `Have the cluster back itself up every minute, or change how it does. What is not named stays as it is.

A FOLDER must be on a file system that all storage nodes share. The command waits for the first point, but the cluster goes on without it.`,
		Example: "  grouplog backup start /mnt/backups --keep 336h\n  grouplog backup start s3://tern-backups/sync --endpoint https://s3.example.com",
		Args:    cobra.MaximumNArgs(1),
	}
	cmd.RunE = conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		if changed := cmd.Flags().Changed; changed("every") && options.Every == 0 || changed("keep") && options.Keep == 0 {
			return errors.New("--every and --keep cannot be 0")
		}
		if len(args) > 0 || place.via != (files.Bucket{}) {
			target, err := place.parse(cmp.Or(args...))
			if err != nil {
				return err
			}
			options.Target = &target
		}
		authority, err := pki.LoadAuthority(cmp.Or(dir, filepath.Dir(conn.profilePath())))
		if err != nil {
			return fmt.Errorf("%w; name it with --dir", err)
		}
		done, err := shipper.Start(cmd.Context(), client, authority, options)
		if done.MadeKey {
			say(cmd, "A restore needs %s, which is new. Keep a copy away from this machine and from the backup.", filepath.Join(authority.Dir(), chain.KeyFile))
		}
		if err != nil {
			return err
		}
		warnUnmarked(cmd, done)
		// Like a rotation, this must be known to a restore of any earlier backup, which is so made to ask for this folder.
		warnUnlogged(cmd, conn.accessLog().NotePlace(done.Setting))
		if err := conn.changeAccess(cmd, client, "backup/folders/rotation", struct{}{}); err != nil {
			return err
		}
		return awaitFirstPoint(cmd, client)
	})
	place.add(cmd)
	flags := cmd.Flags()
	flags.DurationVar(&options.Every, "every", 0, "time between points, from 1s to 10m (default 1m)")
	flags.DurationVar(&options.Keep, "keep", 0, "how far back a restore can go (default 168h)")
	flags.BoolVar(&options.Afresh, "afresh", false, "copy all records again, as is due if verify finds damage")
	flags.BoolVar(&options.NewKey, "new-key", false, "seal with another key from now on: the one in the cluster's folder, or a new one if there is none")
	flags.Uint64Var(&options.DropEpoch, "drop-epoch", 0, "delete the points of this later `epoch`, such as a rehearsal has left")
	abandonFlag(cmd, &options.Leaving)
	flags.StringVar(&dir, "dir", "", "the cluster's `folder`, for the CA's key and the backup's (default: the profile's)")
	return cmd
}

func awaitFirstPoint(cmd *cobra.Command, client *admin.Client) error {
	var backups *cluster.BackupStatus
	err := awaitWithProgress(cmd, client, func(status *cluster.Status) string {
		backups = status.Backups
		if backups != nil && backups.Newest.IsZero() {
			return strings.ReplaceAll(describe(backups.Findings()), "\n", " ")
		}
		return ""
	})
	if err != nil || backups == nil {
		return cmp.Or(err, errors.New("another command has stopped the backups"))
	}
	say(cmd, "%s", describe(backups.Findings()))
	return nil
}

func abandonFlag(cmd *cobra.Command, how *shipper.Leaving) {
	cmd.Flags().BoolVar(&how.Abandon, "abandon", false, "leave the place in use though it is out of reach; never restore from it afterwards")
}

func stopBackupsCommand(conn *connection) *cobra.Command {
	var how shipper.Leaving
	cmd := &cobra.Command{
		Use:   "stop",
		Short: "End continuous backups; what they have written stays, until you delete it",
		Args:  cobra.NoArgs,
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			done, err := shipper.Stop(cmd.Context(), client, how)
			if err == nil {
				warnUnmarked(cmd, done)
				warnUnlogged(cmd, conn.accessLog().NotePlace(nil))
			}
			return err
		}),
	}
	abandonFlag(cmd, &how)
	return cmd
}

func warnUnmarked(cmd *cobra.Command, done shipper.Outcome) {
	if done.Unmarked != "" {
		cmd.PrintErrf("The backup in %s could not be marked as ended. A restore from it would not know that it lacks this cluster's later revocations.\n", done.Unmarked)
	}
}
