package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/server/office"
)

func (o *officeTool) tablesCommand() *cobra.Command {
	var filter office.Filter
	cmd := o.command("tables", "List regions and types", cobra.NoArgs, func([]string) error {
		tables, err := o.client.Tables(o.cmd.Context(), filter)
		for i := 0; i < len(tables) && err == nil; i++ {
			err = o.show(office.Table(tables[i]), tables[i].Region, tables[i].Type)
		}
		return err
	})
	filterFlags(cmd, &filter)
	return cmd
}

func recordPath(args []string) []string {
	return append([]string{"tables", args[0], args[1], "records"}, args[2:min(len(args), 3)]...)
}

func (o *officeTool) getCommand() *cobra.Command {
	return o.command("get REGION TYPE ID", "Show a record", cobra.ExactArgs(3), func(args []string) error {
		var r office.Record
		if err := o.do(office.Call{Path: recordPath(args)}, &r); err != nil {
			return err
		}
		return o.show(r, r.ID, r.Place, sentence(r.Summary()))
	})
}

func (o *officeTool) editCommand(op, short string) *cobra.Command {
	var (
		change     office.Change
		place, key string
	)
	use, args := op+" REGION TYPE ID FIELDS", cobra.ExactArgs(4)
	switch op {
	case "patch":
		use, args = op+" REGION TYPE ID [FIELDS]", cobra.RangeArgs(3, 4)
	case "delete":
		use, args = op+" REGION TYPE ID", cobra.ExactArgs(3)
	}
	cmd := o.command(use, short, args, func(args []string) (err error) {
		if len(args) > 3 {
			change.Fields, err = o.fieldsArgument(args[3])
			if err != nil {
				return err
			}
		}
		if o.cmd.Flags().Changed("place") {
			change.Place = &place
		}
		return o.write(office.Call{Method: strings.ToUpper(op), Path: recordPath(args), Key: key, Body: change})
	})
	flags := cmd.Flags()
	ifHashFlag(cmd, &change.RequireHash)
	keyFlag(cmd, &key)
	if op == "delete" {
		return cmd
	}
	cmd.Long = short + `. FIELDS is a JSON object such as '{"status":"open"}', or - to read one from standard input.`
	flags.StringVar(&place, "place", "", "the record's new `place`")
	if op == "patch" {
		flags.StringArrayVar(&change.Absent, "remove", nil, "a `field` to remove")
	}
	return cmd
}

func (o *officeTool) moveCommand() *cobra.Command {
	var (
		move       office.Move
		place, key string
	)
	cmd := o.command("move REGION TYPE ID TARGET", "Move a record to the region TARGET", cobra.ExactArgs(4), func(args []string) error {
		move.To = args[3]
		if o.cmd.Flags().Changed("place") {
			move.Place = &place
		}
		return o.write(office.Call{Method: http.MethodPost, Path: append(recordPath(args), "move"), Key: key, Body: move})
	})
	cmd.Flags().StringVar(&place, "place", "", "its `place` there (default: the one that it has)")
	ifHashFlag(cmd, &move.RequireHash)
	keyFlag(cmd, &key)
	return cmd
}

func keyFlag(cmd *cobra.Command, key *string) {
	cmd.Flags().StringVar(key, "key", "", "idempotency `key`: running the command again with it changes nothing")
}

func ifHashFlag(cmd *cobra.Command, hash **office.Hash) {
	cmd.Flags().Var(hashValue{hash}, "if-hash", "only if the record has this `hash`, as get --json shows it; 0: only if there is no record")
}

// hashValue is a flag whose hash is nil unless it is given.
type hashValue struct{ hash **office.Hash }

func (v hashValue) Type() string { return "hash" }

func (v hashValue) String() string {
	if *v.hash == nil {
		return ""
	}
	return (*v.hash).String()
}

func (v hashValue) Set(text string) error {
	*v.hash = new(office.Hash)
	return (*v.hash).UnmarshalText([]byte(text))
}

func (o *officeTool) fieldsArgument(text string) (fields []byte, err error) {
	fields = []byte(text)
	if text == "-" {
		fields, err = io.ReadAll(o.cmd.InOrStdin())
	}
	fields = bytes.TrimSpace(fields)
	if err == nil && !bytes.HasPrefix(fields, []byte("{")) {
		err = fmt.Errorf(`FIELDS must be a JSON object such as {"status":"open"}, and is %.40q`, fields)
	}
	return fields, err
}

func (o *officeTool) write(call office.Call) error {
	var receipt office.Receipt
	call.Key = cmp.Or(call.Key, rand.Text()) // it is sent again if its reply is lost
	if err := o.do(call, &receipt); err != nil {
		return err
	}
	where := ""
	if receipt.Region != "" {
		where = " of region " + cellText(receipt.Region)
	}
	return o.show(receipt, sentence(fmt.Sprintf("saved at position %d%s; records changed: %d", receipt.Position, where, receipt.Changed)))
}
