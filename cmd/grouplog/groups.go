package main

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/server/regroup"
)

// groupsFlags holds what all of the groups commands share.
type groupsFlags struct {
	conn   *connection
	asJSON bool
}

// groupsAction makes a command of a call, and of the way to tell a person its answer.
func groupsAction[Out any](f *groupsFlags, call func(*cobra.Command, regroup.Client, []string) (Out, error), tell func(*cobra.Command, Out)) func(*cobra.Command, []string) error {
	return f.conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		out, err := call(cmd, regroup.Client{Admin: client}, args)
		if err != nil {
			return err
		}
		if f.asJSON {
			return writeJSON(cmd.OutOrStdout(), out)
		}
		tell(cmd, out)
		return nil
	})
}

func groupsCommand() *cobra.Command {
	var request regroup.ListRequest
	cmd := &cobra.Command{
		Use:   "groups",
		Short: "List groups, and split, merge, pin or get advice on them",
		Long: "Lists groups. WRITES covers about ten seconds. SUBSCRIBERS counts the sampled syncs that asked for the group,\n" +
			"and WASTED the bytes that they did not need, over about the last ten days. See docs/grouping.md.",
		Example: "  grouplog groups --sort waste\n  grouplog groups --region north --type work_order --sort key",
		Args:    cobra.NoArgs,
	}
	f := &groupsFlags{conn: connectionFlags(cmd)}
	cmd.PersistentFlags().BoolVar(&f.asJSON, "json", false, "print the answer as JSON")
	scopeFlags(cmd, &request.Scope)
	cmd.Flags().StringVar(&request.Sort, "sort", regroup.SortSize, "`order`: size, writes, subscribers, waste or key")
	cmd.Flags().IntVar(&request.Limit, "limit", 50, "how many groups to list")
	cmd.RunE = groupsAction(f, func(cmd *cobra.Command, client regroup.Client, _ []string) (regroup.Listing, error) {
		return client.List(cmd.Context(), request)
	}, sayListing)
	cmd.AddCommand(f.orderCommands()...)
	cmd.AddCommand(f.pinCommands()...)
	cmd.AddCommand(f.policyCommands()...)
	cmd.AddCommand(f.adviseCommand())
	return cmd
}

func scopeFlags(cmd *cobra.Command, scope *regroup.Scope) {
	cmd.Flags().StringVar(&scope.Region, "region", "", "only this region")
	cmd.Flags().StringVar(&scope.Type, "type", "", "only this record type")
}

// targetCommand makes a command that names a group by something that it holds.
func targetCommand[Out any](f *groupsFlags, verb, short string, call func(*cobra.Command, regroup.Client, regroup.Target) (Out, error), tell func(*cobra.Command, Out)) *cobra.Command {
	cmd := &cobra.Command{
		Use:     verb + " REGION TYPE [PLACE [ID]]",
		Short:   short,
		Long:    short + ".\nThe group is the one that holds the start of PLACE, or the record ID in it. Without a place it is the first.",
		Example: "  grouplog groups " + verb + " north work_order feeder-12",
		Args:    cobra.RangeArgs(2, 4),
	}
	cmd.RunE = groupsAction(f, func(cmd *cobra.Command, client regroup.Client, args []string) (Out, error) {
		args = append(args, "", "")
		return call(cmd, client, regroup.Target{Region: args[0], Type: args[1], Place: args[2], ID: args[3]})
	}, tell)
	return cmd
}

func (f *groupsFlags) orderCommands() (commands []*cobra.Command) {
	for verb, does := range map[string]struct{ short, done string }{
		"split": {"Split a group in two, at the boundary that the model likes best", "Split at"},
		"merge": {"Merge a group with the neighbour that the model likes best", "Merged across"},
	} {
		var request string
		cmd := targetCommand(f, verb, does.short, func(cmd *cobra.Command, client regroup.Client, target regroup.Target) (regroup.Outcome, error) {
			order, send := regroup.Order{Target: target, Request: cmp.Or(request, rand.Text())}, client.Split
			if verb == "merge" {
				send = client.Merge
			}
			outcome, err := send(cmd.Context(), order)
			if err != nil && !admin.Refused(err) {
				err = fmt.Errorf("%w\nIt may have happened. To try again without doing it twice, add --request %s", err, order.Request)
			}
			return outcome, err
		}, func(cmd *cobra.Command, outcome regroup.Outcome) {
			say(cmd, "%s place %v.", does.done, outcome.Boundary)
			if outcome.Repeated {
				say(cmd, "An earlier try of this request had done it.")
			}
		})
		cmd.Flags().StringVar(&request, "request", "", "a `name` for this request, so that repeating the command acts once (default: a new one)")
		commands = append(commands, cmd)
	}
	return commands
}

func (f *groupsFlags) pinCommands() []*cobra.Command {
	tell := func(cmd *cobra.Command, g regroup.GroupInfo) {
		state := "not pinned"
		if g.Pinned {
			state = "pinned"
		}
		say(cmd, "Group %d of %s/%s, from %s up to %s, is %s.", g.Group, g.Region, g.Type, boundText(g.Low, "the start"), boundText(g.High, "the end"), state)
	}
	return []*cobra.Command{
		targetCommand(f, "pin", "Keep a group as it is, however large or hot it gets", func(cmd *cobra.Command, client regroup.Client, target regroup.Target) (regroup.GroupInfo, error) {
			return client.Pin(cmd.Context(), target)
		}, tell),
		targetCommand(f, "unpin", "Let a pinned group be split and merged again", func(cmd *cobra.Command, client regroup.Client, target regroup.Target) (regroup.GroupInfo, error) {
			return client.Unpin(cmd.Context(), target)
		}, tell),
	}
}

func (f *groupsFlags) policyCommands() []*cobra.Command {
	command := func(use, short string, change func(*cobra.Command) regroup.PolicyChange) *cobra.Command {
		return &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs,
			RunE: groupsAction(f, func(cmd *cobra.Command, client regroup.Client, _ []string) (regroup.Policy, error) {
				return client.SetPolicy(cmd.Context(), change(cmd))
			}, func(cmd *cobra.Command, p regroup.Policy) {
				state := "on"
				if p.Frozen {
					state = "frozen"
				}
				say(cmd, "Automatic regrouping is %s. New groups settle for %v; needs are watched for %v before places merge.", state, p.Settle, p.Watch)
			})}
	}
	freeze := func(frozen bool) func(*cobra.Command) regroup.PolicyChange {
		return func(*cobra.Command) regroup.PolicyChange { return regroup.PolicyChange{Frozen: &frozen} }
	}
	var periods regroup.Policy
	policy := command("policy", "Show or set the periods of automatic regrouping", func(cmd *cobra.Command) (change regroup.PolicyChange) {
		if cmd.Flags().Changed("settle") {
			change.Settle = &periods.Settle
		}
		if cmd.Flags().Changed("watch") {
			change.Watch = &periods.Watch
		}
		return change
	})
	policy.Flags().DurationVar(&periods.Settle, "settle", 0, "how long a new group is left unmerged, and a merged one unsplit (at first 10m)")
	policy.Flags().DurationVar(&periods.Watch, "watch", 0, "how long a table's syncs are sampled before a boundary between places may go (at first 168h)")
	return []*cobra.Command{
		command("freeze", "Stop the server from splitting and merging by itself", freeze(true)),
		command("unfreeze", "Let the server split and merge by itself again", freeze(false)),
		policy,
	}
}

func (f *groupsFlags) adviseCommand() *cobra.Command {
	var request regroup.AdviceRequest
	cmd := &cobra.Command{
		Use:     "advise",
		Short:   "Show the layout that the cost model would choose and its saving, and perhaps apply it",
		Example: "  grouplog groups advise\n  grouplog groups advise --region north --apply",
		Args:    cobra.NoArgs,
		RunE: groupsAction(f, func(cmd *cobra.Command, client regroup.Client, _ []string) (regroup.Advice, error) {
			return client.Advise(cmd.Context(), request)
		}, sayAdvice),
	}
	scopeFlags(cmd, &request.Scope)
	cmd.Flags().BoolVar(&request.Apply, "apply", false, "make the changes")
	cmd.Flags().BoolVar(&request.TrustSample, "trust-sample", false, "take the syncs seen so far for the whole fleet, and merge whatever they do not tell apart")
	cmd.Flags().IntVar(&request.Limit, "limit", 20, "how many tables to describe")
	return cmd
}

func sayListing(cmd *cobra.Command, listing regroup.Listing) {
	sayTable(cmd, "REGION\tTYPE\tGROUP\tFROM\tUP TO\tRECORDS\tSIZE\tWRITES\tSUBSCRIBERS\tWASTED", listing.Groups, func(g regroup.GroupInfo) []any {
		name := strconv.FormatUint(uint64(g.Group), 10)
		if g.Pinned {
			name += " (pinned)"
		}
		return []any{cellText(g.Region), cellText(g.Type), name, boundText(g.Low, "-"), boundText(g.High, "-"), g.Records,
			sizeText(float64(g.Bytes)), sizeText(g.WriteRate) + "/s", fmt.Sprintf("%.0f", g.Subscribers), sizeText(g.Wasted)}
	})
	say(cmd, "%d of %d groups.", len(listing.Groups), listing.Total)
	if listing.Frozen {
		say(cmd, "Automatic regrouping is frozen.")
	}
}

func sayAdvice(cmd *cobra.Command, a regroup.Advice) {
	if a.Changed == 0 {
		say(cmd, "No change is worth making to %d tables in %d groups, going by %.0f sampled requests.", a.Examined, a.Present.Groups, a.Syncs)
		return
	}
	sayTable(cmd, "REGION\tTYPE\tREQUESTS\tGROUPS\tBYTES SENT\tCUT AT\tJOIN AT", a.Tables, func(t regroup.TableAdvice) []any {
		return []any{cellText(t.Region), cellText(t.Type), fmt.Sprintf("%.0f", t.Syncs), fmt.Sprintf("%d -> %d", t.Present.Groups, t.Advised.Groups),
			sizeText(t.Present.Bytes) + " -> " + sizeText(t.Advised.Bytes), boundsText(t.Cuts), boundsText(t.Joins)}
	})
	say(cmd, "%d of %d tables change, from %d groups in all to %d.", a.Changed, a.Examined, a.Present.Groups, a.Advised.Groups)
	if a.Present.Bytes > 0 {
		say(cmd, "The %.0f sampled requests would be sent %s, not %s (%+.0f%%). The modelled cost changes by %+.0f%%.", a.Syncs,
			sizeText(a.Advised.Bytes), sizeText(a.Present.Bytes), 100*(a.Advised.Bytes/a.Present.Bytes-1), 100*(a.Advised.Cost/a.Present.Cost-1))
	}
	if a.Applied {
		say(cmd, "Applied.")
	} else {
		say(cmd, "Add --apply to make these changes, or --json to see every boundary.")
	}
}

func sizeText(bytes float64) string { return humanize.Bytes(uint64(bytes)) }

// cellText quotes a name if it holds a character that would upset a table or a terminal.
func cellText(name string) string {
	if quoted := strconv.Quote(name); quoted[1:len(quoted)-1] != name || strings.TrimSpace(name) != name || strings.Contains(name, "  ") {
		return quoted
	}
	return name
}

func boundText(b *regroup.Bound, open string) string {
	if b == nil {
		return open
	}
	return b.String()
}

func boundsText(bounds []regroup.Bound) string {
	switch len(bounds) {
	case 0:
		return "-"
	case 1, 2, 3:
		text := fmt.Sprint(bounds)
		return text[1 : len(text)-1]
	}
	return fmt.Sprintf("%v %v ... %v", bounds[0], bounds[1], bounds[len(bounds)-1])
}
