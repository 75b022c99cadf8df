package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/restore"
	"github.com/grouplog/grouplog/internal/server/files"
)

func filesCommand() *cobra.Command {
	var change files.Settings
	var bucket files.Bucket
	cmd := &cobra.Command{
		Use:   "files",
		Short: "Show or set where attachments are kept, and for how long after their last reference",
		Long: `Show or set where attachments are kept, and for how long after their last reference.

A bucket's keys are read from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Files that are on the nodes then move to it.`,
		Example: "  grouplog files --grace 1440h\n  grouplog files --bucket tern-photos --endpoint https://s3.example.com",
		Args:    cobra.NoArgs,
	}
	conn := connectionFlags(cmd)
	cmd.RunE = conn.asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if cmd.Flags().Changed("grace") && change.Grace < time.Second {
			return errors.New("--grace must be at least a second")
		}
		if bucket != (files.Bucket{}) {
			change.Bucket = new(withKeys(bucket))
		}
		if change != (files.Settings{}) {
			if err := client.Call(cmd.Context(), http.MethodPut, files.SettingsPath, change, nil); err != nil {
				return err
			}
		}
		var now files.Settings
		if err := client.Call(cmd.Context(), http.MethodGet, files.SettingsPath, nil, &now); err != nil {
			return err
		}
		place := "on the nodes' disks"
		if now.Bucket != nil {
			place = fmt.Sprintf("in the bucket %s at %s", now.Bucket.Name, now.Bucket.Endpoint)
		}
		say(cmd, "Attachments are kept %s, for %s after their last reference.", place, now.Grace)
		return nil
	})
	flags := cmd.Flags()
	flags.DurationVar(&change.Grace, "grace", 0, "keep a file this long after its last reference has gone")
	flags.StringVar(&bucket.Name, "bucket", "", "keep files in the S3 bucket of this `name`")
	flags.StringVar(&bucket.Endpoint, "endpoint", "", "the bucket's server, as a `URL`")
	flags.StringVar(&bucket.Region, "region", "", "the bucket's region (default us-east-1)")
	flags.StringVar(&change.Abandon, "abandon-bucket", "", "give up a former bucket, named as `ENDPOINT/NAME`, and the files that only it has")
	cmd.MarkFlagsRequiredTogether("bucket", "endpoint")
	cmd.AddCommand(restoreFilesCommand(conn))
	return cmd
}

// withKeys gives a bucket the keys in the environment.
func withKeys(bucket files.Bucket) files.Bucket {
	bucket.AccessKey, bucket.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	return bucket
}

func restoreFilesCommand(conn *connection) *cobra.Command {
	var place placeFlags
	cmd := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Send a running cluster the attachments that it lacks, from a backup",
		Args:  cobra.ExactArgs(1),
		RunE: conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			b, continuous, err := place.open(cmd, args[0])
			if err != nil {
				return err
			}
			if continuous != nil {
				b = continuous.Attachments()
			}
			return restore.Files(cmd.Context(), console{cmd}, b, client, 0)
		}),
	}
	place.add(cmd)
	return cmd
}

// reportFiles says what a new backup holds of attachments, and fails if it lacks any.
func reportFiles(cmd *cobra.Command, b *backup.Backup) error {
	f := b.Files
	if f == nil {
		return nil
	}
	say(cmd, "Attachments: %d (%s), of which new: %d.", f.Count, sizeText(float64(f.Bytes)), f.Copied)
	if f.Missing > 0 {
		return fmt.Errorf("the backup can be restored, but lacks %d attachments of which no copy could be reached", f.Missing)
	}
	return nil
}
