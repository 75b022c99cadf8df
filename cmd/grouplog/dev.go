package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/server/backup"
	"github.com/grouplog/grouplog/internal/server/backup/chain"
	"github.com/grouplog/grouplog/internal/server/backup/restore"
)

func devCommand() *cobra.Command {
	var options localcluster.Options
	var from string
	var keys []string
	var webPort int
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine, with its own keys",
		Long: `Run a cluster on this machine, with its own keys.

Each node is a process of its own. One that you kill is started again after ten seconds.
Ctrl-C stops them all, and the next run carries on with the same nodes and data.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.Nodes < 1 {
				return errors.New("--nodes must be at least 1")
			}
			_, err = pki.LoadAuthority(options.Dir)
			isNew := errors.Is(err, pki.ErrNoAuthority)
			if from != "" {
				if !isNew {
					return errors.New("--restore needs a new --dir")
				}
				options.Rehearsal = true
				options.Backup, err = openForRehearsal(cmd, from, options.Dir, keys)
				if err != nil {
					return err
				}
			}
			c, err := localcluster.Start(cmd.Context(), options)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, c.Close()) }()
			if err := restore.Tidy(options.Dir); err != nil {
				return err
			}
			if cmd.Flags().Changed("nodes") && c.Size() != options.Nodes+options.Relays {
				say(cmd, "%s already holds a cluster of %d nodes. For another size, delete it or name another --dir.\n", options.Dir, c.Size())
			}
			if isNew && from == "" {
				if err := allowVite(cmd.Context(), c); err != nil {
					return err
				}
			}
			if !strings.HasSuffix(c.Addrs()[0], fmt.Sprint(":", pki.DefaultPort)) && !cmd.Flags().Changed("web-port") {
				webPort = 0
			}
			web, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", webPort))
			if err != nil {
				return fmt.Errorf("%w; name another --web-port", err)
			}
			defer web.Close()
			if err := sayWhatNext(cmd, c, serveBrowsers(cmd.Context(), c, web)); err != nil {
				return err
			}
			c.Supervise(cmd.Context(), 10*time.Second, func(format string, args ...any) { say(cmd, format, args...) })
			return nil
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.Nodes, "nodes", 3, "storage nodes")
	flags.IntVar(&options.Relays, "relays", 0, "further nodes that hold no replicas")
	flags.IntVar(&options.Shards, "shards", placement.DefaultShards, "shards that hold regions")
	flags.IntVar(&options.Copies, "copies", 0, "most copies of each shard (default: 5, or as many as the nodes allow)")
	flags.StringVar(&options.Dir, "dir", defaultDir, "`folder` for keys, data and logs")
	flags.IntVar(&options.BasePort, "port", pki.DefaultPort, "first port, of two for each node; 0 picks free ones")
	flags.IntVar(&webPort, "web-port", pki.DefaultPort-1, "port without TLS for web apps on this machine; a free one if the nodes are not on their usual ports")
	flags.StringVar(&from, "restore", "", "backup `folder` to form the cluster from")
	backupKeyFlag(cmd, &keys)
	flags.StringVar(&options.Memory, "memory", "512MiB", "each node's memory budget")
	return cmd
}

func openForRehearsal(cmd *cobra.Command, from, dir string, keys []string) (*backup.Backup, error) {
	job := restore.Job{Options: restore.Options{Keys: keys}, From: chain.Target{Path: from}, Dir: dir, UsualDir: defaultDir, Console: console{cmd}}
	return job.Open(cmd.Context())
}

func sayWhatNext(cmd *cobra.Command, c *localcluster.Cluster, forBrowsers string) error {
	all := []string{auth.Everything}
	token, err := c.IssueToken(auth.Claims{Device: "dev", Read: all, Write: all})
	if err != nil {
		return err
	}
	tokenPath := filepath.Join(c.Dir(), "token")
	if err := os.WriteFile(tokenPath, []byte(token), 0o600); err != nil {
		return err
	}
	for i, address := range c.Addrs() {
		say(cmd, "%-4s https://%s  pid %-7d log %s", c.Name(i), address, c.PID(i), c.LogPath(i))
	}
	say(cmd, "\nThe cluster is ready. In another terminal, in this folder:\n")
	if c.Dir() != defaultDir {
		say(cmd, "  export GROUPLOG_PROFILE=%s", c.ProfilePath())
	}
	say(cmd, "  grouplog status")
	say(cmd, "  grouplog token issue tablet-1 --read '*/*' --write '*/*' --out tablet-1.json")
	say(cmd, "  grouplog device --profile tablet-1.json put north order 17 status=open")
	say(cmd, "  grouplog device --profile tablet-1.json sync north/order")
	say(cmd, "  curl --cacert %s https://%s/readyz", c.CAPath(), c.Addrs()[0])
	say(cmd, "\nThe console is at https://%s/console/. For its password, run: jq -r .operator %s", c.Addrs()[0], c.ProfilePath())
	say(cmd, "For the example web app, run examples/webapp/run in the clone, and open:\n\n  %s/#servers=%s&token=%s\n", builtApp, forBrowsers, token)
	say(cmd, "%s holds a token that may read and write everything. Ctrl-C stops the cluster.", tokenPath)
	return nil
}
