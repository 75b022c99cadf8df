package main

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/client"
)

const needSyntax = `A NEED is REGION/TYPE for a whole table, or REGION/TYPE/PLACE, REGION/TYPE/FIRST..LAST or REGION/TYPE/PREFIX* for some places.
Name the most wanted first. Inside a name, write % / * and .. as %25 %2F %2A and %2E%2E.`

func (t *commandTablet) syncCommand() *cobra.Command {
	var live bool
	cmd := &cobra.Command{
		Use:   "sync [NEED...]",
		Short: "Upload the queued edits and download what has changed",
		Long:  "Upload the queued edits and download what has changed. Needs, if given, replace the stored ones.\n\n" + needSyntax,
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := t.online(cmd)
			if err != nil {
				return err
			}
			if live && !cmd.Flags().Changed("patience") {
				config.Patience = 0
			}
			return t.open(config, cmd, args, func(cmd *cobra.Command, c *client.Client, args []string) error {
				if err := setNeeds(c, args); err != nil {
					return err
				}
				if live {
					return followLive(cmd, c)
				}
				return syncOnce(cmd, c)
			})
		},
	}
	cmd.Flags().BoolVar(&live, "live", false, "stay connected, and name each table as it changes")
	cmd.Flags().DurationVar(&t.patience, "patience", 30*time.Second, "give up after this long without progress; 0 never does")
	return cmd
}

// online returns the configuration of a command that uses the network.
func (t *commandTablet) online(cmd *cobra.Command) (client.Config, error) {
	p, err := t.conn.load()
	if err != nil {
		return client.Config{}, err
	}
	if p.Token == "" {
		return client.Config{}, errors.New("a tablet needs a device token: give --token, or a --profile from `grouplog token issue DEVICE --out FILE`")
	}
	return client.Config{
		Servers: p.Addresses, PreferServers: len(t.conn.addresses) > 0, TLS: p.TLS(), Token: client.FixedToken(p.Token), Patience: t.patience,
		Progress: reportWaits(cmd), Files: client.FileConfig{Progress: reportTransfers(cmd)},
	}, nil
}

// reportWaits says why a sync is held up, at most every few seconds. The time that the store takes to open is no such wait.
func reportWaits(cmd *cobra.Command) func(client.Progress) {
	var last time.Time
	return func(p client.Progress) {
		if p.Activity == client.Idle || p.Activity == client.UpToDate {
			return
		}
		if last.IsZero() {
			last = time.Now()
		}
		if time.Since(last) < 2*time.Second {
			return
		}
		last = time.Now()
		if p.Err == nil || p.Activity == client.Uploading || p.Activity == client.Downloading {
			cmd.PrintErrf("%s: sent %s of %s, received %s of about %s\n", p.Activity,
				sizeText(float64(p.Uploaded)), sizeText(float64(p.UploadTotal)), sizeText(float64(p.Downloaded)), sizeText(float64(p.DownloadTotal)))
		} else {
			cmd.PrintErrf("%s: %v\n", p.Activity, p.Err)
		}
	}
}

func syncOnce(cmd *cobra.Command, c *client.Client) error {
	began := time.Now()
	if err := c.Sync(cmd.Context()); err != nil {
		return err
	}
	s, err := c.Status()
	if err != nil {
		return err
	}
	say(cmd, "Synced in %v: sent %s, received %s.", time.Since(began).Round(time.Millisecond), sizeText(float64(s.Uploaded)), sizeText(float64(s.Downloaded)))
	if len(s.Needs) == 0 {
		say(cmd, "This tablet needs nothing yet. Name what it needs: grouplog device sync REGION/TYPE")
	}
	if s.Repairs > 0 {
		say(cmd, "Groups that failed their digest and were fetched again: %d.", s.Repairs)
	}
	for _, user := range slices.Sorted(maps.Keys(s.Waiting)) {
		say(cmd, "Edits that wait for a sync by %s: %d.", oneLine(user), s.Waiting[user])
	}
	if s.UnsentFiles > 0 {
		say(cmd, "Files that wait for a sync by another user: %d.", s.UnsentFiles)
	}
	if s.Problems > 0 {
		say(cmd, "Edits that need attention: %d. See `grouplog device problems`.", s.Problems)
	}
	return nil
}

func followLive(cmd *cobra.Command, c *client.Client) error {
	changes, ended := c.Watch(cmd.Context()), make(chan error, 1)
	go func() { ended <- c.Live(cmd.Context()) }()
	for {
		select {
		case tables, open := <-changes:
			if !open {
				changes = nil
			}
			for _, table := range tables {
				say(cmd, "%s changed", needText(client.Need{Region: table.Region, Type: table.Type}))
			}
		case err := <-ended:
			if cmd.Context().Err() != nil {
				return nil
			}
			return err
		}
	}
}

func (t *commandTablet) needCommand() *cobra.Command {
	var none bool
	cmd := &cobra.Command{
		Use:   "need [NEED...]",
		Short: "Show or replace what the tablet needs",
		Long:  "Show or replace what the tablet needs. The next sync purges the rest.\n\n" + needSyntax,
		RunE: t.creating(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if none && len(args) > 0 {
				return errors.New("give needs or --none, not both")
			}
			if none {
				return c.SetNeeds()
			}
			err := setNeeds(c, args)
			for _, need := range c.Needs() {
				say(cmd, "%s", needText(need))
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&none, "none", false, "need nothing")
	return cmd
}

func setNeeds(c *client.Client, texts []string) error {
	if len(texts) == 0 {
		return nil
	}
	needs, err := parseNeeds(texts)
	if err != nil {
		return err
	}
	return c.SetNeeds(needs...)
}

func parseNeeds(texts []string) ([]client.Need, error) {
	needs := make([]client.Need, len(texts))
	for i, text := range texts {
		n := &needs[i]
		var places string
		n.Region, n.Type, _ = strings.Cut(text, "/")
		n.Type, places, _ = strings.Cut(n.Type, "/")
		if n.Region == "" || n.Type == "" || strings.Contains(n.Region+n.Type, "*") {
			return nil, fmt.Errorf("need %q does not start with one REGION/TYPE", text)
		}
		if prefix, under := strings.CutSuffix(places, "*"); under {
			n.Under = prefix
		} else if first, last, span := strings.Cut(places, ".."); span {
			n.From, n.To = first, last
		} else {
			n.From, n.To = places, places
		}
		for _, name := range []*string{&n.Region, &n.Type, &n.Under, &n.From, &n.To} {
			var err error
			*name, err = url.PathUnescape(*name)
			if err != nil {
				return nil, fmt.Errorf("need %q: write a %% inside a name as %%25", text)
			}
		}
	}
	return needs, nil
}

func needText(n client.Need) string {
	escape := strings.NewReplacer("%", "%25", "/", "%2F", "*", "%2A", "..", "%2E%2E").Replace
	table := escape(n.Region) + "/" + escape(n.Type)
	switch {
	case n.Under != "":
		return table + "/" + escape(n.Under) + "*"
	case n.From != n.To:
		return table + "/" + escape(n.From) + ".." + escape(n.To)
	case n.From != "":
		return table + "/" + escape(n.From)
	}
	return table
}

func (t *commandTablet) statusCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use: "status", Short: "Show what the tablet holds and what it has yet to save", Args: cobra.NoArgs,
		RunE: t.existing(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			s, err := c.Status()
			if err != nil {
				return err
			}
			if asJSON {
				return writeLocal(cmd.OutOrStdout(), s)
			}
			synced := "never"
			if !s.LastSync.IsZero() {
				synced = s.LastSync.Format(time.RFC3339)
			}
			say(cmd, "Last sync:     %s\nUnsaved edits: %d\nProblems:      %d", synced, s.Unsaved, s.Problems)
			if s.UnsentFiles > 0 {
				say(cmd, "Unsent files:  %d", s.UnsentFiles)
			}
			for _, user := range slices.Sorted(maps.Keys(s.Waiting)) {
				say(cmd, "Waiting:       %d for a sync by %s", s.Waiting[user], oneLine(user))
			}
			for _, need := range s.Needs {
				say(cmd, "%-14s %s", map[bool]string{true: "Ready:", false: "Incomplete:"}[need.Ready], needText(need.Need))
			}
			return nil
		}),
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
