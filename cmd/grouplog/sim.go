package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/lab/sim"
	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/scenario"
	"github.com/grouplog/grouplog/internal/lab/sim/tablet"
)

// gcPercent trades memory for fewer collections in the processes that play links, which a collection makes late.
const gcPercent = 300

func simCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sim", Short: "Play simulated fleets against real servers"}
	cmd.AddCommand(
		simRunCommand(),
		simAgeCommand(),
		simLeadCommand(),
		simPartCommand(),
		simServeCommand(),
		simNetworkCommand(),
		simMergeCommand(),
		simCeilingCommand(),
		simChaosCommand(),
		simCheckCommand(),
		simCheckAppCommand(),
		&cobra.Command{
			Use: "tablet", Short: "Play one tablet for the simulator", Hidden: true, Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				return tablet.Serve(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
			},
		},
		&cobra.Command{
			Use: "tablets", Short: "Play many tablets for the simulator", Hidden: true, Args: cobra.NoArgs,
			RunE: func(cmd *cobra.Command, _ []string) error {
				debug.SetGCPercent(gcPercent)
				return tablet.ServeHost(cmd.Context(), cmd.InOrStdin(), os.Stdout)
			},
		},
	)
	return cmd
}

func simRunCommand() *cobra.Command {
	var o sim.LocalOptions
	cmd := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Play a scenario against servers on this machine",
		Long: "Start servers in a temporary folder, prepare the data, play the scenario with its faults, check the promises\n" +
			"and print a report. The exit status is 0 only if no promise broke, no tablet failed and no digest needed repair.",
		Example: "  grouplog sim run scenarios/shift-change.toml --scale 0.01 --report out.json",
		Args:    cobra.ExactArgs(1),
	}
	load, output := scenarioFlags(cmd, &o.Options), reportFlags(cmd)
	tabletFlags(cmd, &o.Options)
	pageCacheFlag(cmd, &o.Options)
	flags := cmd.Flags()
	serverFlags(cmd, &o)
	flags.IntVar(&o.Clients, "clients", 0, "find saturation: keep this many reconnects going, whatever their link-up times")
	flags.StringVar(&o.Prepared, "prepared", "", "start from the preparation in this `folder`; if it is empty, save one there")
	flags.StringVar(&o.Profiles, "cpu-profiles", "", "write CPU profiles of the window to this `folder`")
	rulesPath := flags.String("rules", "", "play the window under the rules in this `file`, as \"rules list --json\" prints them")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *rulesPath != "" {
			o.Rules, err = readRules(*rulesPath)
		}
		if err := errors.Join(err, load(args[0])); err != nil {
			return err
		}
		debug.SetGCPercent(gcPercent)
		return output(sim.Run(cmd.Context(), o))
	}
	return cmd
}

func readRules(path string) (all []rules.Rule, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(bytes.NewReader(text)); lines.More(); {
		var rule rules.Rule
		if err := lines.Decode(&rule); err != nil {
			return nil, fmt.Errorf("rule %d of %s: %w", len(all)+1, path, err)
		}
		all = append(all, rule)
	}
	return all, nil
}

func serverFlags(cmd *cobra.Command, o *sim.LocalOptions) {
	flags := cmd.Flags()
	flags.IntVar(&o.Servers, "servers", 5, "server processes to start")
	flags.StringVar(&o.ServerBinary, "server-binary", "", "run the servers from this grouplog `executable` (default: this one)")
	flags.IntVar(&o.Shards, "shards", 0, "shards of the cluster (default: as for grouplog init)")
	flags.StringVar(&o.Memory, "server-memory", "", "each server's --memory `size`")
	flags.IntSliceVar(&o.ServerCPUs, "server-cpus", nil, "the `cores` that the servers share (default: all)")
	flags.StringVar(&o.Keep, "keep", "", "run in this new `folder`, and leave it with the servers' data and logs, and the records for sim merge")
}

// scenarioFlags adds the flags that change a scenario, and returns the function that loads one into o.
func scenarioFlags(cmd *cobra.Command, o *sim.Options) (load func(path string) error) {
	var choices scenario.Options
	flags := cmd.Flags()
	flags.Float64Var(&choices.Scale, "scale", 1, "multiply the regions, records and tablets by this `factor`")
	flags.Int64Var(&choices.Seed, "seed", 0, "draw with this `number` in place of the scenario's seed")
	flags.DurationVar(&choices.Window, "window", 0, "play the window in this time, with the same arrivals and writes")
	flags.IntVar(&choices.Readers, "readers", 1, "this many `times` the reconnects; the added tablets have no edits")
	flags.BoolVar(&choices.NoFaults, "no-faults", false, "leave out the scenario's faults")
	flags.StringVar((*string)(&choices.PeakFault), "peak-fault", "", fmt.Sprintf("in place of those, play one `fault` at the peak: %v", scenario.Faults))
	flags.DurationVar(&choices.PeakFaultLasts, "peak-fault-for", 30*time.Second, "how long that fault lasts")
	flags.BoolVar(&choices.HarshLinks, "harsh-links", false, "give every link slow start, and make every drop silent")
	var values scenario.Values
	values.AddFlags(flags)
	return func(path string) (err error) {
		if choices.Scale <= 0 || choices.Readers <= 0 {
			return errors.New("--scale and --readers must be above 0")
		}
		choices.Samples, err = values.Samples()
		if err != nil {
			return err
		}
		o.Log = cmd.ErrOrStderr()
		o.Scenario, err = scenario.Load(path, choices)
		return err
	}
}

func tabletFlags(cmd *cobra.Command, o *sim.Options) {
	cmd.Flags().Float64Var(&o.FullCopies, "full-copies", sim.DefaultFullCopies, "`share` of the tablets that are processes with a full SQLite copy")
	cmd.Flags().StringVar(&o.Codec, "codec", "model", "what the tablets ask for: `model` or zstd")
	cmd.Flags().Float64Var(&o.Processes, "processes", 0, "`share` of the tablets that are processes, if more than the full copies")
}

func pageCacheFlag(cmd *cobra.Command, o *sim.Options) {
	cmd.Flags().DurationVar(&o.DropPageCache, "drop-page-cache", 0, "put the servers' files out of memory this often in the window, such as every 1s")
}

// reportFlags adds --report, --plot and --tablets, and returns the function that ends a command with a run's result.
func reportFlags(cmd *cobra.Command) (output func(*report.Report, error) error) {
	path := cmd.Flags().String("report", "", "write the report to this JSON `file`")
	plot := cmd.Flags().String("plot", "", "draw the waits over time in this SVG `file`")
	tablets := cmd.Flags().String("tablets", "", "write what was measured of each tablet to this CSV `file`")
	return func(r *report.Report, err error) error {
		if r == nil {
			return err
		}
		err = errors.Join(err, r.Print(cmd.OutOrStdout()))
		if *path != "" {
			err = errors.Join(err, r.Save(*path))
		}
		if *plot != "" {
			err = errors.Join(err, r.Plot(*plot))
		}
		if *tablets != "" {
			err = errors.Join(err, r.SaveTablets(*tablets))
		}
		return errors.Join(err, r.Err())
	}
}
