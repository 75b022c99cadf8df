package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/bench/internal/peer"
	"github.com/grouplog/grouplog/bench/internal/process"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const (
	grouplog = "grouplog"
	// cheaperPostgres is PostgreSQL with --compress values, which takes less CPU on records and sends more bytes.
	cheaperPostgres = "postgres_values"
)

var allSystems = []string{grouplog, peer.Postgres, cheaperPostgres, peer.NATS, peer.PerDevice}

// comparison is the flags of one compare command.
type comparison struct {
	variant
	peer.Options
	scaling                scenario.Options
	values                 scenario.Values
	compress               string
	systems                []string
	cores                  int
	binary, reportPath     string
	prepared, serverBinary string
}

func compareCommand() *cobra.Command {
	c := comparison{scaling: scenario.Options{NoFaults: true}}
	cmd := &cobra.Command{
		Use: "compare", Short: "Play shift-change without faults against each system in turn", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return c.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	flags.Float64Var(&c.scaling.Scale, "scale", 0.1, "the scenario's scale")
	flags.StringVar(&c.reportPath, "report", "", "write each system's report to this JSON file")
	flags.StringSliceVar(&c.systems, "systems", allSystems, "the systems to run")
	flags.BoolVar(&c.readOnly, "read-only", false, "give the tablets nothing to upload")
	flags.IntVar(&c.scaling.Readers, "readers", 1, "this many times the reconnects, on the same data and writes")
	flags.DurationVar(&c.scaling.Window, "window", 0, "play the window in this time (default: by the scale)")
	flags.BoolVar(&c.saturate, "saturate", false, "reconnect as fast as the servers can, over unlimited links")
	flags.IntVar(&c.Clients, "clients", 512, "reconnects in flight with --saturate")
	flags.IntVar(&c.cores, "cores", 0, "cores that all servers share (default: 8, or 4 with --saturate, and at most half)")
	flags.IntVar(&c.Copies, "servers", 5, "servers, each with a copy of everything")
	flags.IntVar(&c.CellsPerGroup, "cells-per-group", 1, "the peers' grouping")
	flags.StringVar(&c.compress, "compress", "", "the peers compress `replies`, or values once (default: replies for records, values for bytes)")
	flags.DurationVar(&c.CommitDelay, "commit-delay", 20*time.Millisecond, "PostgreSQL's commit_delay")
	c.values.AddFlags(flags)
	flags.IntVar(&c.Streams, "streams", 0, "NATS streams (default: one for each region, up to 1,000)")
	flags.IntVar(&c.Connections, "connections", 64, "the handler's connections to PostgreSQL")
	flags.StringVar(&c.PostgresBin, "postgres-bin", "", "the folder of PostgreSQL's programs")
	flags.StringVar(&c.prepared, "prepared", "", "save grouplog's preparation in this folder, or start from the one saved")
	flags.StringVar(&c.binary, "grouplog", "grouplog", "the grouplog executable")
	flags.StringVar(&c.serverBinary, "server-binary", "", "run grouplog's servers from this executable, under the simulator of --grouplog")
	return cmd
}

func (c *comparison) run(ctx context.Context) (err error) {
	if err := c.resolve(); err != nil {
		return err
	}
	text, err := c.text()
	if err != nil {
		return err
	}
	s, err := scenario.Parse(text, c.scaling)
	if err != nil {
		return err
	}
	c.Streams = cmp.Or(c.Streams, min(s.Data.Regions, 1000))
	reports := map[string]*report.Report{}
	for _, system := range c.systems {
		fmt.Printf("\n== %s\n", system)
		var r *report.Report
		if system == grouplog {
			r, err = c.runGrouplog(ctx, text)
		} else {
			r, err = c.runPeer(ctx, system, workload.New(s))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", system, err)
		}
		reports[system] = r
		if err := c.save(reports); err != nil {
			return err
		}
	}
	return c.summarize(reports)
}

// resolve checks the flags and fills in those that depend on others.
func (c *comparison) resolve() (err error) {
	for _, system := range c.systems {
		if !slices.Contains(allSystems, system) {
			return fmt.Errorf("--systems: %q is not one of %s", system, strings.Join(allSystems, ", "))
		}
	}
	if min(c.Clients, c.CellsPerGroup, c.Connections) < 1 || c.Streams < 0 || c.Copies != 3 && c.Copies != 5 || c.cores < 0 || c.cores > runtime.NumCPU() {
		return fmt.Errorf("--clients, --cells-per-group, --connections and --streams must be positive, --servers 3 or 5, and --cores at most %d", runtime.NumCPU())
	}
	c.scaling.Samples, err = c.values.Samples()
	if err != nil {
		return err
	}
	if !slices.Contains([]string{"", "replies", "values"}, c.compress) {
		return fmt.Errorf("--compress must be replies or values, not %q", c.compress)
	}
	c.CompressReplies = c.compress == "replies" || c.compress == "" && c.scaling.Samples != nil
	if !c.saturate {
		c.Clients = 0
	}
	if c.cores == 0 {
		c.cores = min((runtime.NumCPU()+1)/2, 8)
		if c.saturate {
			c.cores = min(c.cores, 4)
		}
	}
	c.Cores, err = process.ShareCores(c.cores)
	return err
}

func (c *comparison) runPeer(ctx context.Context, system string, w *workload.Workload) (*report.Report, error) {
	o := c.Options
	o.System = system
	if system == cheaperPostgres {
		o.System, o.CompressReplies = peer.Postgres, false
	}
	r, err := peer.Run(ctx, w, o)
	if err != nil {
		return nil, err
	}
	return r, r.Print(os.Stdout)
}

// runGrouplog runs the product's own simulator, which prints its table and makes its own checks.
func (c *comparison) runGrouplog(ctx context.Context, text []byte) (_ *report.Report, err error) {
	dir, err := os.MkdirTemp("", "grouplog-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	path, reportPath := filepath.Join(dir, scenarioFile), filepath.Join(dir, "report.json")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return nil, err
	}
	sim := exec.CommandContext(ctx, "taskset", "--cpu-list", c.Cores.Tablets, c.binary, "sim", "run", path, "--no-faults", "--report", reportPath,
		fmt.Sprint("--scale=", c.scaling.Scale), fmt.Sprint("--readers=", c.scaling.Readers), fmt.Sprint("--window=", c.scaling.Window),
		fmt.Sprint("--servers=", c.Copies), fmt.Sprint("--clients=", c.Clients), "--server-cpus="+c.Cores.Servers, "--values="+c.values.Kind)
	for flag, value := range map[string]string{"--prepared": c.prepared, "--records": c.values.Folder, "--server-binary": c.serverBinary} {
		if value != "" {
			sim.Args = append(sim.Args, flag, value)
		}
	}
	sim.Stdout, sim.Stderr = os.Stdout, os.Stderr
	sim.Cancel = func() error { return sim.Process.Signal(os.Interrupt) } // so that it cleans up
	failure := sim.Run()
	saved, err := os.ReadFile(reportPath)
	if err != nil {
		return nil, errors.Join(failure, err)
	}
	r := new(report.Report)
	if err := json.Unmarshal(saved, r); err != nil || r.Passed() && failure != nil {
		return nil, errors.Join(failure, err)
	}
	return r, nil
}

func (c *comparison) save(reports map[string]*report.Report) error {
	if c.reportPath == "" {
		return nil
	}
	text, err := json.MarshalIndent(reports, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(c.reportPath, append(text, '\n'), 0o644)
}

func (c *comparison) summarize(reports map[string]*report.Report) (err error) {
	fmt.Printf("\n%-20s %12s %14s %13s %13s %14s %10s %12s %13s %8s %11s %15s\n", fmt.Sprint("on ", c.cores, " cores"),
		"CPU-ms each", "a day's write", "over the day", "reconnects/s", "slowest p99 s", "over link", "server wait", "receipt wait", "kB down", "cores busy", "tablets' cores")
	for _, system := range c.systems {
		r := reports[system]
		rate, write, day := float64(r.Reconnects)/r.LastFinishS, math.NaN(), math.NaN()
		if s := r.Servers; s.DayCPUMsPerWrite != nil {
			write, day = *s.DayCPUMsPerWrite, *s.DayCPUMsPerReconnect
		}
		fmt.Printf("%-20s %12.2f %14.2f %13.2f %13.0f %14.2f %10.2f %12.2f %13.2f %8.0f %11.2f %15.1f\n", system, r.Servers.CPUMsPerReconnect, write, day, rate,
			r.SlowestCohortP99S, r.WorstOverLinkP99S, r.All.ServerWaitP99S, r.All.ReceiptWaitP99S,
			float64(r.Servers.ServedBytes)/1000/float64(r.Reconnects), rate*r.Servers.CPUMsPerReconnect/1000, r.Simulator.CPUS/r.LastFinishS)
		if !r.Passed() {
			err = errors.Join(err, fmt.Errorf("%s: %w", system, r.Err()))
		}
	}
	return err
}
