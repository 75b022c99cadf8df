package main

import (
	"context"
	"fmt"
	"runtime/debug"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/lab/sim"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

func simLeadCommand() *cobra.Command {
	var o sim.LeadOptions
	cmd := &cobra.Command{
		Use:   "lead SCENARIO.toml --keys FOLDER --listen ADDRESS --parts N",
		Short: "Play a scenario on many machines",
		Long: "Tell the machines that run `sim serve`, `sim network` and `sim part` what to play, form their cluster and keep them in step.\n" +
			"Then check the promises and print a report, as `sim run` does. If any machine fails, all end with its error.\n" +
			"The machines save their preparation, and the next run starts from it.",
		Example: "  grouplog sim lead scenarios/storm-day.toml --keys keys --listen :9500 --parts 20 --networks w0:9000 --report out.json",
		Args:    cobra.ExactArgs(1),
	}
	load, output := scenarioFlags(cmd, &o.Options), reportFlags(cmd)
	tabletFlags(cmd, &o.Options)
	pageCacheFlag(cmd, &o.Options)
	keysFlag(cmd, &o.Keys)
	flags := cmd.Flags()
	flags.StringVar(&o.Listen, "listen", "", "the `address` at which the other machines reach this one")
	flags.IntVar(&o.Parts, "parts", 0, "how many machines run \"sim part\"")
	flags.IntVar(&o.Loaders, "loaders", 0, "how many of the parts load the starting records; the others may start later (default: all)")
	flags.StringSliceVar(&o.Networks, "networks", nil, "the `addresses` of the machines that run \"sim network\", as host:first-port")
	flags.StringSliceVar(&o.Through, "through", nil, "the only `addresses` that tablets reach in the window, such as the relays'")
	flags.BoolVar(&o.PrepareAnew, "prepare-anew", false, "discard the preparation that the machines have saved")
	flags.StringVar(&o.Keep, "keep", "", "gather the machines' records in this new `folder`, and leave them for sim merge")
	cmd.MarkFlagsOneRequired("listen")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := load(args[0]); err != nil {
			return err
		}
		return output(sim.Lead(cmd.Context(), o))
	}
	return cmd
}

func keysFlag(cmd *cobra.Command, keys *string) {
	cmd.Flags().StringVar(keys, "keys", "", "the `folder` that \"init --keys-only\" has made for the servers")
	cmd.MarkFlagsOneRequired("keys")
}

func simPartCommand() *cobra.Command {
	return machineCommand(&cobra.Command{
		Use:   "part NUMBER --lead ADDRESS --keys FOLDER",
		Short: "Play a share of the regions and tablets for sim lead",
		Args:  cobra.ExactArgs(1),
	}, sim.RunPart)
}

func simServeCommand() *cobra.Command {
	var o sim.ServerOptions
	cmd := &cobra.Command{
		Use:   "serve NUMBER --lead ADDRESS --keys FOLDER [-- FLAGS]",
		Short: "Run one server for sim lead",
		Long: "Run `grouplog serve FLAGS` as this node of the keys, counted from 0. Play its kills, wipes and pauses, and measure it.\n" +
			"If the machine loses power in the window, run the same command again.",
		Args: cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringVar(&o.Profiles, "cpu-profiles", "", "write the server's CPU profiles of the window to this `folder`")
	cmd.Flags().StringVar(&o.Device, "network-device", "", "in a run without network machines: play partitions, cuts and slow links with tc on this `device`, which leads to the other servers")
	return machineCommand(cmd, func(ctx context.Context, machine sim.MachineOptions) error {
		o.MachineOptions, o.Args = machine, cmd.Flags().Args()[1:]
		return sim.RunServer(ctx, o)
	})
}

func simNetworkCommand() *cobra.Command {
	return machineCommand(&cobra.Command{
		Use:   "network NUMBER --lead ADDRESS --keys FOLDER",
		Short: "Carry links between the servers for sim lead",
		Long: "Be this machine of the lead's --networks, counted from 0. From the restart before time 0, the servers' connections pass through those,\n" +
			"which play the distances between sites and the network's faults.",
		Args:   cobra.ExactArgs(1),
		PreRun: func(*cobra.Command, []string) { debug.SetGCPercent(gcPercent) },
	}, sim.RunNetwork)
}

// machineCommand completes the command of a role whose first argument is the machine's number.
func machineCommand(cmd *cobra.Command, run func(context.Context, sim.MachineOptions) error) *cobra.Command {
	var o sim.MachineOptions
	keysFlag(cmd, &o.Keys)
	cmd.Flags().StringVar(&o.Lead, "lead", "", "the `address` of the machine that runs \"sim lead\"")
	cmd.Flags().StringVar(&o.Dir, "dir", "grouplog-sim", "keep this machine's data and saved preparation under this `folder`")
	cmd.MarkFlagsOneRequired("lead")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		o.Number, err = strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("the machine's number, from 0, must come first, not %q", args[0])
		}
		o.Log = cmd.ErrOrStderr()
		return run(cmd.Context(), o)
	}
	return cmd
}

func simMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge FOLDER...",
		Short: "Check and report a run again, from the records that --keep has left",
		Args:  cobra.MinimumNArgs(1),
	}
	output := reportFlags(cmd)
	share := cmd.Flags().String("check", "0/1", "check only share I of N of the regions and tablets, as `I/N`; the run has passed if all N do")
	cmd.RunE = func(_ *cobra.Command, dirs []string) error {
		checked, err := parseShare("check", *share)
		if err != nil {
			return err
		}
		return output(sim.Merge(checked, dirs...))
	}
	return cmd
}

func parseShare(flag, text string) (share workload.Part, err error) {
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &share.Index, &share.Count); err != nil || share.Index < 0 || share.Index >= share.Count {
		return share, fmt.Errorf("--%s must be from 0/5 to 4/5, or the like, not %q", flag, text)
	}
	return share, nil
}
