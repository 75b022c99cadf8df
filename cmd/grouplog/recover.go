package main

import (
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/restore"
)

func recoverCommand() *cobra.Command {
	job := restore.Job{UsualDir: defaultDir, Office: officeDevice}
	cmd := &cobra.Command{
		Use:   "recover NAME...",
		Short: "Form a new cluster of the nodes that are left, when they have no quorum",
		Long: `Form a new cluster of the nodes that are left, when they have no quorum. Stop the others for good first.

Each NAME is a running node, as status shows it. It is a restore from their disks, under a new epoch: what only the lost
nodes had is gone, and tablets offer their edits again. If recover is interrupted, run the same command again.`,
		Example: "  grouplog recover n4 n5 n6 --dir recovered --hold-tablets",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, names []string) error {
			former, err := pki.LoadAuthority(job.OldFolders[0])
			if err != nil {
				return err
			}
			job.Survivors, err = backup.NewSurvivors(former, names)
			if err != nil {
				return err
			}
			job.Console, job.Founder = console{cmd}, founder{cmd: cmd, waiting: sayWaiting(cmd)}
			return job.Run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&job.Dir, "dir", "recovered", "new `folder` for the cluster's keys")
	cmd.Flags().StringArrayVar(&job.OldFolders, "old-dir", []string{defaultDir}, "the cluster's `folder`; repeat it for other operators', whose access logs are needed too")
	firstStateFlags(cmd, &job)
	return cmd
}
