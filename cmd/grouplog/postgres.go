package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/postgres/connector"
	"github.com/grouplog/grouplog/internal/postgres/mapping"
)

type postgresTool struct {
	conn           *connection
	oldRequests    connector.OldRequests
	acceptRefusals bool
	acceptLost     bool
}

func postgresCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "postgres", Short: "Publish rows of a PostgreSQL database, which stays in charge of them"}
	p := &postgresTool{conn: connectionFlags(cmd)}
	cmd.AddCommand(
		p.copyCommand("init", "Apply a new or changed configuration, and copy the rows", (*connector.Connector).Init),
		p.runCommand(),
		p.checkCommand(),
		p.resyncCommand(),
		p.removeCommand(),
	)
	return cmd
}

func (p *postgresTool) open(cmd *cobra.Command, path string) (*connector.Connector, error) {
	config, err := mapping.Load(path)
	if err != nil {
		return nil, err
	}
	access, err := credentialsOf(p.conn, connector.Name)
	if err != nil {
		return nil, err
	}
	c := connector.New(config, access.options(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	c.LearnAuthorities = access.learn
	return c, nil
}

func (p *postgresTool) copyCommand(name, short string, run func(*connector.Connector, context.Context, *admin.Client) (connector.Copied, error)) *cobra.Command {
	return &cobra.Command{
		Use:   name + " CONFIG",
		Short: short,
		Long:  short + ".\nIt needs the operator's profile. A connector that is running stands by meanwhile.",
		Args:  cobra.ExactArgs(1),
		RunE: p.conn.asOperator(func(cmd *cobra.Command, operator *admin.Client, args []string) error {
			c, err := p.open(cmd, args[0])
			if err != nil {
				return err
			}
			c.OldRequests, c.AcceptRefusals, c.AcceptLostRequests = p.oldRequests, p.acceptRefusals, p.acceptLost
			if a := c.OldRequests; a != "" && a != connector.KeepOldRequests && a != connector.ApplyOldRequests {
				return errors.New("--old-requests must be keep or apply")
			}
			copied, err := run(c, cmd.Context(), operator)
			if err != nil {
				return err
			}
			say(cmd, "Records published: %d.", copied.Records)
			if copied.BadRows > 0 {
				say(cmd, "Rows that cannot be published: %d. The table grouplog.bad_row lists them.", copied.BadRows)
			}
			return nil
		}),
	}
}

func (p *postgresTool) resyncCommand() *cobra.Command {
	cmd := p.copyCommand("resync", "Make the records equal to the rows again, after a restore, a lost slot or drift", (*connector.Connector).Resync)
	const usage = "the `answer` if it asks about requests that the database has no record of: keep if the rows include them, apply if not"
	cmd.Flags().StringVar((*string)(&p.oldRequests), "old-requests", "", usage)
	cmd.Flags().BoolVar(&p.acceptRefusals, "accept-refusals", false, "let a restored database refuse requests that had applied")
	cmd.Flags().BoolVar(&p.acceptLost, "accept-lost-requests", false, "go on with a restored database that lacks requests older than keep_days")
	return cmd
}

func (p *postgresTool) removeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove CONFIG",
		Short: "Answer the last requests, drop the replication slot, and make the published types writable",
		Args:  cobra.ExactArgs(1),
		RunE: p.conn.asOperator(func(cmd *cobra.Command, operator *admin.Client, args []string) error {
			c, err := p.open(cmd, args[0])
			if err != nil {
				return err
			}
			if err := c.Remove(cmd.Context(), operator); err != nil {
				return err
			}
			say(cmd, "The connector is removed. The schema grouplog stays, with its record of requests: drop it if you will not publish this database again.")
			return nil
		}),
	}
}

func (p *postgresTool) runCommand() *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use:   "run CONFIG",
		Short: "Publish changes as they commit, or stand by while another connector does",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := p.open(cmd, args[0])
			if err != nil {
				return err
			}
			if address != "" {
				listener, err := net.Listen("tcp", address)
				if err != nil {
					return err
				}
				mux := http.NewServeMux()
				mux.Handle("GET /metrics", c.Metrics())
				server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
				defer server.Close()
				go func() { _ = server.Serve(listener) }() // it ends with Close
			}
			return c.Run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&address, "metrics", "", "`host:port` on which to serve /metrics, over HTTP and to anyone")
	return cmd
}

func (p *postgresTool) checkCommand() *cobra.Command {
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "check CONFIG",
		Short: "Compare every record with its row, and tell lag from drift",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := p.open(cmd, args[0])
			if err != nil {
				return err
			}
			report, err := c.Check(cmd.Context(), wait)
			if err != nil {
				return err
			}
			return showReport(cmd, report)
		},
	}
	cmd.Flags().DurationVar(&wait, "wait", 30*time.Second, "how long to wait for the connector to catch up")
	return cmd
}

func showReport(cmd *cobra.Command, r *connector.Report) error {
	for _, note := range r.Notes {
		say(cmd, "note  %s", note)
	}
	for _, wait := range r.Waiting {
		say(cmd, "waiting  %s  %s", cellText(wait.Type), oneLine(wait.Cause))
	}
	for _, row := range r.FirstBadRows {
		say(cmd, "bad row  %s  %s  %s", cellText(row.Type), cellText(row.ID), cellText(row.Message))
	}
	for _, d := range r.Drift {
		say(cmd, "%s  %s  %s  %s", d.Kind, cellText(d.Region), cellText(d.Type), cellText(d.ID))
	}
	drifted := fmt.Sprint(len(r.Drift))
	if len(r.Drift) == connector.MaxListed {
		drifted += " or more"
	}
	say(cmd, "Records: %d. Lagging: %d. Drifted: %s. Bad rows: %d.", r.Records, r.Lagging, drifted, r.BadRows)
	switch pending := humanize.IBytes(uint64(max(r.PendingBytes, 0))); {
	case len(r.Drift) > 0:
		return errors.New("records have drifted from their rows: run `grouplog postgres resync`")
	case r.Behind && r.Running:
		return fmt.Errorf("the connector is behind by %s of WAL, so drift cannot be told from lag yet", pending)
	case r.Behind:
		return fmt.Errorf("no connector is streaming, and %s of WAL wait for one: start `grouplog postgres run`, or see its log", pending)
	case len(r.Waiting) > 0:
		return errors.New("some types wait, so their records may be out of date. They go on once the cause above has ended")
	case r.Undecided > 0:
		return fmt.Errorf("%d requests have no verdict yet: `grouplog status` and the table grouplog.waiting say why", r.Undecided)
	case r.BadRows > 0:
		return errors.New("some rows cannot be published: the table grouplog.bad_row lists them")
	}
	return nil
}
