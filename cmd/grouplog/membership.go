package main

import (
	"context"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/control/pki"
)

// membership is one run of a command that changes the cluster's nodes or keys, and its folder with them.
// It may wait for hours while other commands use the folder, so it changes that only in authority.Update.
type membership struct {
	cmd       *cobra.Command
	authority *pki.Authority
	client    *admin.Client
	askLast   string // a node's address, if any
}

// withAuthority adds --dir to a command, and returns an adapter for it and its subcommands' RunE.
func withAuthority(cmd *cobra.Command) func(func(m *membership, args []string) error) func(*cobra.Command, []string) error {
	dir := cmd.PersistentFlags().String("dir", defaultDir, "the `folder` that init made")
	return func(run func(*membership, []string) error) func(*cobra.Command, []string) error {
		return func(cmd *cobra.Command, args []string) error {
			authority, err := pki.LoadAuthority(*dir)
			if err != nil {
				return err
			}
			m := &membership{cmd: cmd, authority: authority}
			if err := m.connect(); err != nil {
				return err
			}
			return run(m, args)
		}
	}
}

// connect makes a client with the authority's present nodes and keys.
func (m *membership) connect() (err error) {
	p := m.authority.Profile()
	if at := slices.Index(p.Addresses, m.askLast); at >= 0 {
		p.Addresses = append(slices.Delete(p.Addresses, at, at+1), m.askLast)
	}
	m.client, err = newOperator(p)
	if err == nil {
		m.client.Cluster = m.authority.Cluster.Name()
	}
	return err
}

// reconnect is connect after reading the folder again.
func (m *membership) reconnect() error {
	if err := m.authority.Reload(); err != nil {
		return err
	}
	return m.connect()
}

// update is authority.Update, with a client that matches the folder during edit.
func (m *membership) update(edit func() error) error {
	return m.authority.Update(func() error {
		if err := m.connect(); err != nil {
			return err
		}
		return edit()
	})
}

func (m *membership) call(action string, request any) error {
	return m.client.Call(m.cmd.Context(), http.MethodPost, "/admin/v1/nodes/"+action, request, nil)
}

// await waits for each condition in turn. It follows the folder, since the keys and addresses that it began with may stop working.
func (m *membership) await(done string, conditions ...func(*cluster.Status) string) error {
	tell := tellProgress(m.cmd)
	for len(conditions) > 0 {
		if err := m.reconnect(); err != nil {
			return err
		}
		ctx, restart := context.WithCancel(m.cmd.Context())
		err := cluster.Await(ctx, m.client, conditions[0], tell, func(string) {
			if m.authority.Superseded() {
				restart()
			}
		})
		restart()
		if err == nil {
			conditions = conditions[1:]
		} else if m.cmd.Context().Err() != nil || admin.OtherCluster(err) {
			return err
		}
	}
	say(m.cmd, "%s", done)
	return m.reconnect()
}
