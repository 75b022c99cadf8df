package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/client"
)

// commandTablet holds the flags that the subcommands of `grouplog device` share.
type commandTablet struct {
	conn       *connection
	store      string
	keyFile    string
	appVersion string
	patience   time.Duration
}

func deviceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "device",
		Short: "Be a tablet on the command line, or look after devices as the operator",
		Example: `  grouplog device --profile ana.json sync north/orders
  grouplog device patch north orders 17 status=done
  grouplog device list north orders`,
	}
	t := &commandTablet{conn: connectionFlags(cmd)}
	cmd.PersistentFlags().StringVar(&t.store, "store", "tablet.db", "the tablet's SQLite `file`")
	cmd.PersistentFlags().StringVar(&t.keyFile, "key-file", "", "encrypt the store with the 32 bytes in this `file`")
	cmd.PersistentFlags().StringVar(&t.appVersion, "app-version", "", "the app's `version`, for PostgreSQL's function and for \"tablets min-version\"")
	cmd.AddCommand(t.syncCommand(), t.needCommand(), t.statusCommand())
	cmd.AddCommand(t.readCommands()...)
	cmd.AddCommand(t.editCommands()...)
	cmd.AddCommand(t.fileCommands()...)
	cmd.AddCommand(deviceShowCommand(t.conn))
	cmd.AddCommand(revocationCommands(t.conn)...)
	return cmd
}

type tabletAction func(cmd *cobra.Command, c *client.Client, args []string) error

// creating adapts a function that works offline on the store to a command's RunE.
func (t *commandTablet) creating(run tabletAction) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		var config client.Config
		if token, _ := t.namedToken(); token != "" { // only an edit needs one
			config.User, config.Token = client.UserOf(token), client.FixedToken(token)
		}
		return t.open(config, cmd, args, run)
	}
}

// namedToken returns the token of the user whom the command line names. Without one, the user is whoever used the store last:
// the default profile is the operator's.
func (t *commandTablet) namedToken() (string, error) {
	if token := cmp.Or(t.conn.token, os.Getenv("GROUPLOG_TOKEN")); token != "" || cmp.Or(t.conn.path, os.Getenv("GROUPLOG_PROFILE")) == "" {
		return token, nil
	}
	p, err := t.conn.load()
	if err != nil {
		return "", err
	}
	return p.Token, nil
}

// editing adapts a function that makes edits, which a profile that cannot be read must not give to the last user.
func (t *commandTablet) editing(run tabletAction) tabletAction {
	return func(cmd *cobra.Command, c *client.Client, args []string) error {
		if _, err := t.namedToken(); err != nil {
			return err
		}
		return run(cmd, c, args)
	}
}

// existing is creating for a command that makes no sense on an empty store, so that a mistyped path is noticed.
func (t *commandTablet) existing(run tabletAction) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if err := t.mustExist(); err != nil {
			return err
		}
		return t.creating(run)(cmd, args)
	}
}

func (t *commandTablet) mustExist() error {
	if _, err := os.Stat(t.store); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("no tablet at %s: name one with --store, or make it with `grouplog device sync REGION/TYPE`", t.store)
	}
	return nil
}

func (t *commandTablet) open(config client.Config, cmd *cobra.Command, args []string, run tabletAction) error {
	if t.keyFile != "" {
		var err error
		config.Key, err = os.ReadFile(t.keyFile)
		if err != nil {
			return err
		}
	}
	config.AppVersion = t.appVersion
	c, err := client.Open(t.store, config)
	if err != nil {
		return err
	}
	return errors.Join(run(cmd, c, args), c.Close())
}

func refOf(args []string) client.Ref { return client.Ref{Region: args[0], Type: args[1], ID: args[2]} }
