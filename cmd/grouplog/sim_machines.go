package main

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/lab/sim"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

func simPartCommand() *cobra.Command {
	var o sim.MachineOptions
	cmd := &cobra.Command{
		Use:   "part SCENARIO.toml --part I/N --servers M",
		Short: "Prepare and play one machine's part of a scenario",
		Long: "Prepare and play part I of N of a scenario against a new cluster whose M servers each run under `grouplog sim serve`,\n" +
			"and write this part's record for `grouplog sim merge`.",
		Args: cobra.ExactArgs(1),
	}
	load := machineFlags(cmd, &o, "part", &o.Parts, "servers", &o.Servers)
	tabletFlags(cmd, &o.Options)
	cmd.Flags().StringSliceVar(&o.Through, "through", nil, "the only `addresses` that tablets reach in the window, such as the relays'")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := load(args[0]); err != nil {
			return err
		}
		return sim.RunPart(cmd.Context(), o)
	}
	return cmd
}

func simServeCommand() *cobra.Command {
	var o sim.ServerOptions
	cmd := &cobra.Command{
		Use:   "serve SCENARIO.toml --node I/M --parts N --data FOLDER -- FLAGS",
		Short: "Run one server of a scenario on many machines",
		Long: "Run `grouplog serve --data FOLDER FLAGS` as server I of M, play its kills, wipes and pauses on schedule,\n" +
			"and write its record for `grouplog sim merge`. Server I is the I-th address of the profile, from 0.\n" +
			"The server then runs on until this command is interrupted.\n" +
			"If the machine loses power in the window, run the same command again.",
		Args: cobra.MinimumNArgs(1),
	}
	load := machineFlags(cmd, &o.MachineOptions, "node", &o.Servers, "parts", &o.Parts)
	pageCacheFlag(cmd, &o.Options)
	cmd.Flags().StringVar(&o.Data, "data", "", "the server's data `folder`; a wipe event empties it, and a saved preparation replaces it")
	cmd.Flags().StringVar(&o.Profiles, "cpu-profiles", "", "write the server's CPU profiles of the window to this `folder`")
	cmd.Flags().StringVar(&o.Device, "network-device", "", "without --networks: play partitions, cuts and slow links with tc on this `device`, which leads to the other servers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if o.Data == "" {
			return errors.New("--data is required")
		}
		if err := load(args[0]); err != nil {
			return err
		}
		o.Args = args[1:]
		return sim.RunServer(cmd.Context(), o)
	}
	return cmd
}

func simNetworkCommand() *cobra.Command {
	var o sim.MachineOptions
	cmd := &cobra.Command{
		Use:   "network SCENARIO.toml --machine I/K --parts N --networks ADDRESSES",
		Short: "Carry the links between the servers of a scenario on many machines",
		Long: "Be the I-th of the K machines of --networks. From the restart before time 0, the servers' connections pass through those,\n" +
			"which play the distances between sites and the network's faults. It writes its record for `grouplog sim merge`,\n" +
			"and then carries on until it is interrupted.",
		Args: cobra.ExactArgs(1),
	}
	var machines int
	load := machineFlags(cmd, &o, "machine", &machines, "parts", &o.Parts)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := load(args[0]); err != nil {
			return err
		}
		if machines != len(o.Networks) {
			return fmt.Errorf("--networks lists %d machines, not %d", len(o.Networks), machines)
		}
		o.Servers = len(o.Profile.Addresses)
		return sim.RunNetwork(cmd.Context(), o)
	}
	return cmd
}

// machineFlags adds the flags of a machine that is one of its kind, among so many others of the other kind.
func machineFlags(cmd *cobra.Command, o *sim.MachineOptions, kind string, ofKind *int, others string, ofOthers *int) (load func(path string) error) {
	loadScenario, conn := scenarioFlags(cmd, &o.Options), connectionFlags(cmd)
	place := cmd.Flags().String(kind, "", "this machine's number, from 0, and how many there are of its kind, as `I/N`")
	cmd.Flags().IntVar(ofOthers, others, 0, "how many "+others+" the run has")
	cmd.Flags().IntVar(&o.Loaders, "loaders", 0, "how many of the parts load the starting records; the others may start later (default: all)")
	cmd.Flags().StringSliceVar(&o.Networks, "networks", nil, "the `addresses` of the machines that run \"sim network\", as host:first-port")
	cmd.Flags().StringVar(&o.Prepared, "prepared", "", "start from this machine's preparation in this `folder`; if it is empty, only save one there")
	cmd.Flags().StringVar(&o.Out, "out", ".", "write this machine's record in this `folder`")
	return func(path string) (err error) {
		share, err := parseShare(kind, *place)
		if err != nil {
			return err
		}
		o.Number, *ofKind = share.Index, share.Count
		o.Profile, err = conn.load()
		if err != nil {
			return err
		}
		return loadScenario(path)
	}
}

func simMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge FOLDER...",
		Short: "Check and report a run on many machines, from their records",
		Args:  cobra.MinimumNArgs(1),
	}
	output := reportFlags(cmd)
	share := cmd.Flags().String("check", "0/1", "check only share I of N of the regions and tablets, as `I/N`; the run has passed if all N do")
	cmd.RunE = func(_ *cobra.Command, dirs []string) error {
		checked, err := parseShare("check", *share)
		if err != nil {
			return err
		}
		debug.SetGCPercent(gcPercent)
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
