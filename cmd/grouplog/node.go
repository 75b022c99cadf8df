package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/cluster/forming"
	"github.com/grouplog/grouplog/internal/control/pki"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/format/wire"
)

func nodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Add, drain, replace and remove nodes",
		Long: `Add, drain, replace and remove nodes, while the cluster serves.

Each command waits until its work is done. If you interrupt it, the cluster carries on moving
replicas, and the same command picks up from there.`,
	}
	run := withAuthority(cmd)
	var consent cluster.Consent
	var role pki.Member
	var noWait, abandonFiles bool
	add := &cobra.Command{
		Use: "add " + pki.MemberSyntax, Short: "Make a new node's identity file, and give it replicas once it runs", Args: cobra.ExactArgs(1),
		RunE: run(func(m *membership, args []string) error {
			name, err := m.add(args[0], role, "", consent)
			if err != nil || noWait {
				return err
			}
			return m.await(name+" has joined.", cluster.Joined(name), cluster.Balanced)
		}),
	}
	add.Flags().BoolVar(&role.Relay, "relay", false, "the node holds no replicas")
	add.Flags().BoolVar(&role.TieBreaker, "tie-breaker", false, "the node votes, but serves no tablets")
	add.MarkFlagsMutuallyExclusive("relay", "tie-breaker")
	add.Flags().BoolVar(&noWait, "no-wait", false, "return once the identity file is made")
	drain := &cobra.Command{
		Use: "drain NAME", Short: "Move every replica off a node", Args: cobra.ExactArgs(1),
		RunE: run(func(m *membership, args []string) error { return m.drain(args[0], consent, cluster.Drained) }),
	}
	remove := &cobra.Command{
		Use: "remove NAME", Short: "Drain a node, running or dead, and shut it out for good", Args: cobra.ExactArgs(1),
		RunE: run(func(m *membership, args []string) error {
			if abandonFiles {
				return m.remove(args[0], consent, cluster.Abandoned)
			}
			return m.remove(args[0], consent, cluster.Drained)
		}),
	}
	remove.Flags().BoolVar(&abandonFiles, "abandon-files", false, "go ahead even if the node is out of reach with the only copy of attachments, which are then lost")
	undrain := &cobra.Command{
		Use: "undrain NAME", Short: "Let a drained node take replicas again", Args: cobra.ExactArgs(1),
		RunE: run(func(m *membership, args []string) error {
			return m.call("undrain", cluster.NodeRequest{Name: args[0], Consent: consent})
		}),
	}
	replace := &cobra.Command{
		Use: "replace NAME " + pki.MemberSyntax, Short: "Add a node, then remove another", Args: cobra.ExactArgs(2),
		RunE: run(func(m *membership, args []string) error { return m.replace(args[0], args[1], consent) }),
	}
	for _, c := range []*cobra.Command{add, drain, remove, undrain, replace} {
		c.Flags().BoolVar(&consent.FewerCopies, "fewer-copies", false, "go ahead even if that lowers the number of copies")
		dependOnSiteFlag(c, &consent)
	}
	var noDiskRestored bool
	declareAbsent := &cobra.Command{
		Use: "declare-absent NAME...", Short: "Let restarted nodes stop waiting for one that is down; needs no quorum, and can lose data", Args: cobra.MinimumNArgs(1),
		Long: `Let restarted nodes stop waiting for one that is down. This needs no quorum.

After a power cut, nodes cannot prove that their disks are current, and wait until every member has
answered. Starting the missing node is always safe. This command lets the others check each other
instead, which loses acknowledged writes if two or more of them were started on old copies of their
disks. They refuse if they can tell that, but a snapshot of a volume or a machine does not show.
So you must say that no disk was restored. The absent node may come back at any time.`,
		RunE: run(func(m *membership, args []string) error {
			if !noDiskRestored {
				return errors.New("this loses acknowledged writes if two of the other nodes' disks were restored from copies or snapshots, which they cannot always tell; " +
					"start the missing node if you can, or else add --no-disk-was-restored if you know that to be so")
			}
			return m.declareAbsent(args)
		}),
	}
	declareAbsent.Flags().BoolVar(&noDiskRestored, "no-disk-was-restored", false, "state that no node's data came back from a copy, a snapshot or an image")
	cmd.AddCommand(add, drain, remove, declareAbsent, undrain, replace, &cobra.Command{
		Use: "readdress NAME=HOST[:PORT][/PEERHOST[:PORT][/OPERATORHOST[:PORT]]]...", Short: "Give nodes new addresses, keeping their data; needs no running cluster", Args: cobra.MinimumNArgs(1),
		RunE: run((*membership).readdress),
	}, &cobra.Command{
		Use: "trust-disk NAME", Short: "Let a node vote without its peers' word that its disk is current; this can lose data", Args: cobra.ExactArgs(1),
		Long: `Let a node vote without its peers' word that its disk is current.

Use it only when status shows the node waiting for peers that will never return, does not suggest
declare-absent, and you know that its disk is not an older copy. If it is one,
acknowledged uploads can be lost. It is also the last step in repairing a fork.`,
		RunE: run(func(m *membership, args []string) error {
			member, err := m.member(args[0])
			if err != nil {
				return err
			}
			return m.client.At(member.AdminAddress()).Call(m.cmd.Context(), http.MethodPost, "/admin/v1/trust-disk", nil, nil)
		}),
	})
	return cmd
}

func dependOnSiteFlag(cmd *cobra.Command, consent *cluster.Consent) {
	cmd.Flags().BoolVar(&consent.DependOnSite, "depend-on-site", false, "go ahead even if the cluster would no longer survive the loss of some site")
}

func (m *membership) member(name string) (pki.Member, error) {
	at := slices.IndexFunc(m.authority.Members, func(member pki.Member) bool { return member.Name == name })
	if at < 0 {
		return pki.Member{}, fmt.Errorf("the cluster has no node named %q", name)
	}
	return m.authority.Members[at], nil
}

// declareAbsent tells each of the other nodes directly, since they may have no quorum.
func (m *membership) declareAbsent(names []string) error {
	var absent cluster.Absence
	for _, name := range names {
		member, err := m.member(name)
		if err != nil {
			return err
		}
		absent.Nodes = append(absent.Nodes, member.ID)
	}
	ctx, cancel := context.WithTimeout(m.cmd.Context(), 10*time.Second)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(m.authority.Members), func(member pki.Member) bool { return slices.Contains(names, member.Name) })
	if len(others) == 0 {
		return errors.New("that would leave no node")
	}
	errs := make([]error, len(others))
	var calls sync.WaitGroup
	for i, member := range others {
		calls.Go(func() {
			err := m.client.At(member.AdminAddress()).Call(ctx, http.MethodPost, "/admin/v1/declare-absent", absent, nil)
			if admin.Code(err) == wire.CodeImpossible {
				errs[i] = fmt.Errorf("%s refuses: %w", member.Name, err)
			} else if err != nil {
				errs[i] = fmt.Errorf("%s was not told; name it too if it is down: %w", member.Name, err)
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

func (m *membership) readdress(args []string) (err error) {
	moved := make([]pki.Member, len(args))
	for i, text := range args {
		moved[i], err = pki.ParseMember(text)
		if err != nil {
			return err
		}
	}
	return m.changeKeys(func() (string, error) {
		return "Readdressed. Each node that moves needs a restart with its new identity file.", m.authority.Move(moved)
	})
}

func (m *membership) add(text string, like pki.Member, replaces string, consent cluster.Consent) (name string, err error) {
	var member pki.Member
	err = m.update(func() (err error) {
		member, err = forming.Enrol(m.authority, text, like)
		if err != nil {
			return err
		}
		if member.Name == replaces {
			return fmt.Errorf("that is %s itself: to rebuild a node in place, empty its data folder and start it", replaces)
		}
		// The cluster is asked first, so that a refusal leaves the folder as it was.
		return m.call("add", cluster.AddRequest{Node: placement.Node{Member: member, Replaces: replaces}, Consent: consent})
	})
	if err == nil {
		forming.SayHowToStart(console{m.cmd}, m.authority, member)
	}
	return member.Name, err
}

// drainWait is what a drain waits for.
type drainWait func(name string) func(*cluster.Status) string

func (m *membership) drain(name string, consent cluster.Consent, until drainWait) error {
	if err := m.call("drain", cluster.NodeRequest{Name: name, Consent: consent}); err != nil {
		return err
	}
	return m.await(name+" holds no replicas.", until(name))
}

func (m *membership) remove(name string, consent cluster.Consent, until drainWait) error {
	member, err := m.member(name)
	if err != nil {
		return err
	}
	// The node is asked last: once it is shut out, it cannot learn that its removal went through.
	m.askLast = member.AdminAddress()
	if err := m.connect(); err != nil {
		return err
	}
	err = m.drain(name, consent, until)
	if err == nil {
		err = m.call("remove", cluster.NodeRequest{Name: name})
	}
	// "No such node" means that an earlier attempt got through.
	if err != nil && admin.Code(err) != wire.CodeNotFound {
		return err
	}
	if err := m.update(func() error { return m.authority.Forget(name) }); err != nil {
		return err
	}
	say(m.cmd, "%s is removed. Stop its process, and delete its data and its identity file.", name)
	return nil
}

func (m *membership) replace(old, text string, consent cluster.Consent) error {
	member, err := m.member(old)
	if err != nil {
		return err
	}
	name, err := m.add(text, member, old, consent)
	if err != nil {
		return err
	}
	if err := m.await(name+" has joined.", cluster.Joined(name)); err != nil {
		return err
	}
	return m.remove(old, consent, cluster.Drained)
}

func tuneCommand() *cobra.Command {
	var tuning cluster.TuneRequest
	cmd := &cobra.Command{Use: "tune", Short: "Change how many copies the cluster keeps, or when it gives a node up", Args: cobra.NoArgs}
	cmd.RunE = connectionFlags(cmd).asOperator(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if err := client.Call(cmd.Context(), http.MethodPost, "/admin/v1/tune", tuning, nil); err != nil || tuning.MaxCopies == 0 {
			return err
		}
		status, err := cluster.ReadStatus(cmd.Context(), client)
		if err == nil {
			say(cmd, "Copies of each shard: %d. Failures that they survive: %d.", status.Copies, status.Copies/2)
		}
		return err
	})
	cmd.Flags().IntVar(&tuning.MaxCopies, "copies", 0, "most copies of each shard: 1, 3, 5 or 7")
	cmd.Flags().DurationVar(&tuning.DeadAfter, "dead-after", 0, "silence after which a node's replicas move to spare nodes")
	cmd.Flags().BoolVar(&tuning.FewerCopies, "fewer-copies", false, "lower the copies even though storage nodes are down")
	dependOnSiteFlag(cmd, &tuning.Consent)
	cmd.MarkFlagsOneRequired("copies", "dead-after")
	return cmd
}
