package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/server/erasures"
)

// asOperator is command for a subcommand that takes the operator's credential.
func (o *officeTool) asOperator(use, short string, args cobra.PositionalArgs, run func(client *admin.Client, args []string) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: args, RunE: o.conn.asOperator(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		o.cmd = cmd
		return run(client, args)
	})}
}

func (o *officeTool) eraseCommand() *cobra.Command {
	var fields []string
	var dryRun, unseen bool
	cmd := o.asOperator("erase REGION TYPE ID...", "Erase records or some of their fields for good, from the history and the tablets too", cobra.MinimumNArgs(3),
		func(client *admin.Client, args []string) error {
			var orders []cluster.ErasureOrder
			for _, id := range slices.Compact(slices.Sorted(slices.Values(args[2:]))) {
				orders = append(orders, cluster.ErasureOrder{Name: rand.Text()[:16], Region: args[0], Type: args[1], ID: id, Fields: fields})
			}
			plans, err := o.planErasures(client, orders, unseen)
			if err == nil && !dryRun {
				err = o.erase(client, orders)
			}
			for i := 0; i < len(plans) && err == nil; i++ {
				err = o.showErasure(orders[i], plans[i], dryRun)
			}
			return err
		})
	cmd.Example = "  grouplog office erase north customer 17 --dry-run\n  grouplog office erase north order 4 5 --field phone --field contact"
	cmd.Flags().StringArrayVar(&fields, "field", nil, "erase only the field with this `name`; may be repeated")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say what would be erased")
	cmd.Flags().BoolVar(&unseen, acceptUnseen, false, "erase an id of which the cluster has no trace, such as one that a tablet has yet to send")
	return cmd
}

// planErasures fails if any of the orders is in doubt, and otherwise completes them.
func (o *officeTool) planErasures(client *admin.Client, orders []cluster.ErasureOrder, unseen bool) (plans []erasures.Plan, doubts error) {
	if err := client.Call(o.cmd.Context(), http.MethodGet, erasures.PlanPath, orders, &plans); err != nil {
		return nil, err
	}
	for i, plan := range plans {
		orders[i].Regions, orders[i].Published = plan.Regions, plan.Published
		doubts = errors.Join(doubts, plan.Obstacle(orders[i]))
		if !plan.Known && plan.Requests == 0 && !unseen {
			doubts = errors.Join(doubts, fmt.Errorf("the cluster has no trace of %s: check the names, or give --%s", erasureName(orders[i]), acceptUnseen))
		}
	}
	if doubts != nil {
		return nil, errors.Join(doubts, errors.New("nothing was erased"))
	}
	return plans, nil
}

// erase returns once no token can read the values.
func (o *officeTool) erase(client *admin.Client, orders []cluster.ErasureOrder) error {
	var names []string
	for len(orders) > 0 {
		// A restore may have only a node's audit log to go by, which keeps the start of a request.
		count, size := 0, len("[]")
		for ; count < len(orders); count++ {
			text, _ := json.Marshal(orders[count]) // strings always encode
			size += len(text) + 1
			if count > 0 && size > admin.AuditedRequestBytes {
				break
			}
			names = append(names, orders[count].Name)
		}
		if err := o.conn.changeAccess(o.cmd, client, "erasures", orders[:count]); err != nil {
			return err
		}
		orders = orders[count:]
	}
	return o.until(func(ctx context.Context) (string, error) {
		var left []string
		if err := client.Call(ctx, http.MethodGet, erasures.AwaitPath, names, &left); err != nil || len(left) == 0 {
			return "", err
		}
		return "the erasure is ordered, and goes on without this command. It needs a majority of its shards' nodes: see `grouplog status`", nil
	})
}

// until asks again until nothing is pending, through faults that may pass. It tells of a wait that is long.
func (o *officeTool) until(pending func(context.Context) (string, error)) error {
	const patience = 10 * time.Second
	for told, began := "", time.Now(); ; {
		reason, err := pending(o.cmd.Context())
		if err != nil {
			reason = err.Error()
		}
		if reason == "" || admin.Refused(err) {
			return err
		}
		if reason != told && time.Since(began) > patience {
			told = reason
			console{o.cmd}.Warn("Waiting: %s.", reason)
		}
		if !loops.Sleep(o.cmd.Context(), time.Second) {
			return fmt.Errorf("%w while waiting: %s", o.cmd.Context().Err(), reason)
		}
	}
}

func erasureName(order cluster.ErasureOrder) string {
	return cellText(order.Region + "/" + order.Type + "/" + order.ID)
}

func (o *officeTool) showErasure(order cluster.ErasureOrder, plan erasures.Plan, dryRun bool) error {
	what := erasureName(order)
	if len(order.Fields) > 0 {
		what = cellText(strings.Join(order.Fields, ",")) + " of " + what
	}
	present := "no present value"
	if len(plan.Fields) > 0 {
		present = fmt.Sprintf("its values in %s (%s)", cellText(plan.In), cellText(strings.Join(plan.Fields, ",")))
	}
	verb := "Erased"
	if dryRun {
		verb = "Would erase"
	}
	for _, region := range plan.Taken {
		console{o.cmd}.Warn("%s was once in %s, where another record has its id now. That region is left as it is.", erasureName(order), cellText(region))
	}
	report := struct {
		Type string `json:"type"`
		ID   string `json:"id"`
		erasures.Plan
	}{order.Type, order.ID, plan}
	return o.show(report, sentence(fmt.Sprintf("%s %s: %s, and its history in %s. Conflicts: %d. Listed calls: %d. Requests: %d.",
		verb, what, present, cellText(strings.Join(plan.Regions, ",")), plan.Conflicts, plan.Calls, plan.Requests)))
}

func (o *officeTool) erasuresCommand() *cobra.Command {
	var wait bool
	cmd := o.asOperator("erasures", "List the erasures, and how far each has got", cobra.NoArgs, func(client *admin.Client, _ []string) error {
		var all []erasures.Status
		list := func(ctx context.Context) (pending string, err error) {
			all = nil
			err = client.Call(ctx, http.MethodGet, cluster.ErasuresPath, nil, &all)
			if at := slices.IndexFunc(all, func(s erasures.Status) bool { return s.State != erasures.Finished }); at >= 0 {
				pending = erasureName(all[at].ErasureOrder) + " is " + stateText(all[at])
			}
			return pending, err
		}
		var err error
		if wait {
			err = o.until(list)
		} else {
			_, err = list(o.cmd.Context())
		}
		for i := 0; i < len(all) && err == nil; i++ {
			s, fields := all[i], sentence("whole")
			if len(s.Fields) > 0 {
				fields = sentence("fields " + cellText(strings.Join(s.Fields, ",")))
			}
			err = o.show(s, s.Ordered, s.Region, s.Type, s.ID, fields, sentence(stateText(s)))
		}
		return err
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until all have left every node's disk and every connector's tables")
	return cmd
}

func stateText(s erasures.Status) string {
	if len(s.Left) == 0 {
		return s.State
	}
	return s.State + ", and still on " + strings.Join(s.Left, ", ")
}
