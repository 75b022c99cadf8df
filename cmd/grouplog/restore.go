package main

import (
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup/restore"
)

func restoreCommand() *cobra.Command {
	job := restore.Job{UsualDir: defaultDir, Office: officeDevice}
	var place placeFlags
	cmd := &cobra.Command{
		Use:   "restore BACKUP NODE...",
		Short: "Form a new cluster from a backup, under a new epoch",
		Long: `Form a new cluster from a backup, under a new epoch. Stop the old cluster first.

BACKUP is the folder or s3://BUCKET/PREFIX of a continuous backup, or the folder of one that was taken by hand.
It works like init: each NODE is ` + pki.MemberSyntax + `, and starts with an
empty data folder. If restore is interrupted, run the same command again: it keeps the keys and the shards already sent.
Tablets are held off until the office has sent its writes again, and you run "grouplog tablets release"
with --replace or --rehearsal.`,
		Example: "  grouplog restore /mnt/backups sync1.example.com sync2.example.com sync3.example.com --dir restored",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			job.From, err = place.parse(args[0])
			if err != nil {
				return err
			}
			job.Console, job.Nodes.Storage = console{cmd}, args[1:]
			return job.Run(cmd.Context())
		},
	}
	place.add(cmd)
	tieBreakerFlag(cmd, &job.Nodes)
	firstStateFlags(cmd, &job)
	pointFlags(cmd, &job.At, &job.FromEpoch, &job.Keys)
	flags := cmd.Flags()
	flags.StringVar(&job.Dir, "dir", defaultDir, "new `folder` for the cluster's keys")
	flags.StringArrayVar(&job.OldFolders, "old-dir", nil, "an operator's `folder` of the old cluster, for its access log and any later CA and operator credential; may be repeated, and adds to "+defaultDir+" and the folder that the backup was taken from")
	flags.StringVar(&job.KeysFrom, "keys-from", "", "like --old-dir, for the `folder` whose CA and operator credential count if an earlier restore's have diverged from the others")
	flags.BoolVar(&job.AcceptCopies, "accept-copies", false, "trust operators' folders that may be copies or snapshots, since none lacks a later use")
	flags.BoolVar(&job.AcceptOld, "accept-old-backup", false, "go on although the backup is older than tablets keep their saved edits")
	flags.IntVar(&job.Copies, "copies", 0, "most copies of each shard (default: the backup's, or as many as the nodes allow)")
	flags.Uint64Var(&job.Epoch, "epoch", 0, "the new epoch, if an earlier restore had a clock that ran ahead (default: the time in milliseconds)")
	flags.BoolVar(&job.Rehearsal, "rehearsal", false, "never stop the real cluster, or add to its backup")
	flags.BoolVar(&job.AsNew, "as-new-cluster", false, "make an unrelated cluster with the same records, for practice: no tablet, token or key of the old one works on it")
	cmd.MarkFlagsMutuallyExclusive("as-new-cluster", "audit")
	cmd.MarkFlagsMutuallyExclusive("as-new-cluster", "keys-from")
	cmd.MarkFlagsMutuallyExclusive("as-new-cluster", "revoked")
	flags.BoolVar(&job.KeysOnly, "keys-only", false, "make the keys and stop; run restore again to form the cluster")
	return cmd
}

// firstStateFlags adds those that restore and recover share.
func firstStateFlags(cmd *cobra.Command, job *restore.Job) {
	flags := cmd.Flags()
	flags.StringArrayVar(&job.Audits, "audit", nil, "an old node's data `folder` or audit.log, for the keys and revocations since the backup; may be repeated")
	flags.BoolVar(&job.AcceptDoubt, "accept-outdated-access", false, "go on although revocations may be missing, or keys may have been rotated since")
	flags.BoolVar(&job.AcceptLost, "accept-lost-records", false, "go on although records are damaged, or have moved and are in no region or in two")
	hold := flags.Bool("hold-tablets", true, "refuse tablets' syncs until \"grouplog tablets release\"; --hold-tablets=false releases them at once, as with --replace unless --rehearsal is given, and a write that the office sends again can replace a tablet's later edit")
	cmd.PreRun = func(*cobra.Command, []string) {
		job.HoldTablets, job.AdmitTablets = *hold && flags.Changed("hold-tablets"), !*hold
	}
	flags.StringVar(&job.Revoked, "revoked", "", "`file` of further devices to revoke, one on each line")
}

// console is a command's output.
type console struct{ cmd *cobra.Command }

func (c console) Say(format string, args ...any)  { say(c.cmd, format, args...) }
func (c console) Warn(format string, args ...any) { c.cmd.PrintErrf(format+"\n", args...) }
func (c console) Quote(text string) string        { return oneLine(text) }
func (c console) Progress() func(reason string)   { return tellProgress(c.cmd) }
