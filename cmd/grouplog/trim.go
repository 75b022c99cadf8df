package main

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/server/retention"
)

func trimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "trim MOMENT",
		Short:   "Drop the log up to a moment, so that tablets which last synced before it take snapshots",
		Example: "  grouplog trim 48h\n  grouplog trim 2027-01-05T06:00:00Z\n  grouplog trim 0s    # all of it, as after an import",
		Args:    cobra.ExactArgs(1),
	}
	cmd.RunE = connectionFlags(cmd).asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		query := url.Values{retention.PurgeParameter: {"true"}}
		before, err := time.Parse(time.RFC3339, args[0])
		if age, notAge := time.ParseDuration(args[0]); notAge == nil && age >= 0 {
			before = time.Now().Add(-age)
			query.Set(retention.AgeParameter, age.String())
		} else if err != nil {
			return fmt.Errorf("%q is neither an age, such as 48h, nor a time, such as 2027-01-05T06:00:00Z", args[0])
		}
		if err := client.Call(cmd.Context(), http.MethodPost, retention.TrimPath+"?"+query.Encode(), retention.TrimRequest{Before: before}, nil); err != nil {
			return err
		}
		say(cmd, "Trimmed the log up to %s, except what feed consumers hold back.", before.Format(time.RFC3339))
		return nil
	})
	return cmd
}

func retentionCommand() *cobra.Command {
	var age, eraseWithin time.Duration
	var size string
	cmd := &cobra.Command{Use: "retention", Short: "Show or set how much log is kept", Args: cobra.NoArgs}
	cmd.RunE = connectionFlags(cmd).asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		var policy retention.Policy
		err := client.Call(cmd.Context(), http.MethodGet, retention.PolicyPath, nil, &policy)
		old := policy
		if cmd.Flags().Changed("age") {
			policy.MaxAge = age
		}
		if cmd.Flags().Changed("erase-within") {
			policy.EraseWithin = eraseWithin
		}
		if err == nil && size != "" {
			policy.ShardBytes, err = humanize.ParseBytes(size)
		}
		if err == nil && policy != old {
			err = client.Call(cmd.Context(), http.MethodPut, retention.PolicyPath, policy, nil)
		}
		if err == nil {
			say(cmd, "The log is kept for %s, up to %s in each shard. What is trimmed leaves the disks within %s.",
				policy.MaxAge, humanize.IBytes(policy.ShardBytes), policy.EraseWithin)
		}
		return err
	})
	cmd.Flags().DurationVar(&age, "age", 0, "keep the log this long, such as 168h")
	cmd.Flags().DurationVar(&eraseWithin, "erase-within", 0, "rewrite the nodes' files without trimmed and deleted data this soon, such as 24h")
	cmd.Flags().StringVar(&size, "shard-size", "", "keep at most this much log in each shard, such as 2GiB")
	return cmd
}
