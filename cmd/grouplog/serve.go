package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/replication/peer"
	"github.com/grouplog/grouplog/internal/replication/replica"
	"github.com/grouplog/grouplog/internal/server/node"
	"github.com/grouplog/grouplog/internal/server/sockets"
)

func serveCommand() *cobra.Command {
	config := node.Config{OwnsProcess: true, WorkerArgs: []string{socketWorker}}
	var memory, logFormat, logLevel string
	var via map[string]string
	var exitWithStdin bool
	cmd := &cobra.Command{
		Use:   "serve --identity FILE --data DIR",
		Short: "Run one node",
		Long: `Run one node.

With an empty data folder the node waits for "grouplog init", or rejoins its cluster by itself.
It never forms a cluster. SIGTERM makes it hand over leadership and stop.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			signal.Ignore(syscall.SIGPIPE) // or the runtime would end the node with the reader of its log
			err = setLogger(logFormat, logLevel)
			if err != nil {
				return err
			}
			config.Memory, err = setMemory(memory)
			if err != nil {
				return err
			}
			config.VMClockRequired = cmd.Flags().Changed("vmclock")
			config.Via, err = parseVia(via)
			if err != nil {
				return err
			}
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			if exitWithStdin {
				go func() { // a read of stdin cannot be interrupted, so this ends with the process
					_, _ = io.Copy(io.Discard, os.Stdin)
					stop()
				}()
			}
			config.Stuck = func(after time.Duration) {
				slog.Error("exiting without a clean stop", "waited", after)
				os.Exit(1)
			}
			if err := installTestHooks(ctx, &config); err != nil {
				return err
			}
			return node.Run(ctx, config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Identity, "identity", "", "this node's `file` from init or node add; keep it outside the data folder")
	flags.StringVar(&config.Dir, "data", "", "data `folder`")
	flags.StringVar(&memory, "memory", os.Getenv("GROUPLOG_MEMORY"), "memory `budget`, from which the caches are sized (default: $GROUPLOG_MEMORY, or 3.5GiB as far as the container or machine allows)")
	flags.BoolVar(&config.Relay, "relay", false, "hold no replicas")
	flags.StringVar(&config.Listen, "listen", "", "`address` for tablets and operators (default: the identity's port)")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "`address` for other nodes (default: the identity's peer port)")
	flags.StringVar(&config.OperatorListen, "operator-listen", "", "`address` for operators, if they have their own (default: the identity's operator port)")
	flags.StringVar(&config.TLSCert, "tls-cert", "", "PEM `file` of a certificate chain from a public CA, shown under its names and reloaded when it changes")
	flags.StringVar(&config.TLSKey, "tls-key", "", "PEM `file` of that certificate's key")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	flags.StringVar(&config.MarkDir, "mark-dir", os.Getenv("GROUPLOG_MARK_DIR"), "`folder` that outlives the process, and is never restored with the data (default: $GROUPLOG_MARK_DIR, or under /dev/shm)")
	flags.StringVar(&config.VMClock, "vmclock", node.DefaultVMClock, "VMClock `device` by which the node notices that its machine was restored with its memory; the default is used if it counts restores")
	flags.DurationVar(&config.RaftEntryLifetime, "raft-entry-lifetime", replica.DefaultEntryLifetime, "how long an applied write may stay in the Raft log's files")
	flags.Uint64Var(&config.IgnoredEpoch, "ignore-epoch", 0, "go on although a restore with this `epoch` or an earlier one seems to have taken over, since it was a rehearsal")
	flags.StringToStringVar(&via, "via", nil, "dial these peers elsewhere, as `id=host:port`")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.BoolVar(&exitWithStdin, "exit-with-stdin", false, "stop when standard input closes")
	cmd.MarkFlagsOneRequired("identity")
	cmd.MarkFlagsRequiredTogether("identity", "data")
	return cmd
}

const socketWorker = "socket-worker"

func socketWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: socketWorker, Short: "Hold connections for the node that has started this process", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return sockets.Serve() },
	}
}

func setLogger(format, level string) error {
	var lowest slog.Level
	if err := lowest.UnmarshalText([]byte(level)); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	options := &slog.HandlerOptions{Level: lowest}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("--log-format must be text or json, not %q", format)
	}
	return nil
}

// setMemory reads the budget, and prepares a heap of that size.
func setMemory(budget string) (int64, error) {
	asked, err := humanize.ParseBytes(cmp.Or(budget, "0"))
	if budget != "" && (err != nil || asked < node.MinMemory || asked > 1<<50) {
		return 0, fmt.Errorf("--memory must be a size of at least 64MiB, such as 2GiB, not %q", budget)
	}
	size, err := node.FitMemory(int64(asked))
	if err != nil {
		return 0, err
	}
	if size >= 512<<20 { // a huge page is resident whole, however little of it is used, and a small node has no room for that
		node.PreferHugePages(min(size, 4<<30))
	}
	return size, nil
}

func parseVia(via map[string]string) (map[peer.NodeID]string, error) {
	parsed := map[peer.NodeID]string{}
	for text, address := range via {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("--via takes a node's number, not %q", text)
		}
		parsed[peer.NodeID(id)] = address
	}
	return parsed, nil
}
