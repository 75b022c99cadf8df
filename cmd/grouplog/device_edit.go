package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/erasure"
	"github.com/grouplog/grouplog/internal/format/record"
)

const fieldSyntax = `A FIELD is NAME=VALUE, or a JSON object of several. A VALUE that is valid JSON is stored as it is written, and any other as text:
n=5 is a number, and code=007 and 'n="5"' are text. The edit waits in the store until the next sync.`

func (t *commandTablet) editCommands() []*cobra.Command {
	return []*cobra.Command{
		t.editCommand(client.OpPut, "Create a record, or give it exactly these fields"),
		t.editCommand(client.OpPatch, "Set or remove some of a record's fields, or change its place"),
		t.editCommand(client.OpAdd, "Add numbers to a record's fields"),
		t.editCommand(client.OpAppend, "Append values to the lists in a record's fields"),
		t.editCommand(client.OpDelete, "Delete a record"),
		t.moveCommand(),
		t.resolveCommand(),
		{
			Use: "withdraw CALL", Short: "Take back edits that have not been sent, by the id that `unsaved` prints", Args: cobra.ExactArgs(1),
			RunE: t.existing(func(_ *cobra.Command, c *client.Client, args []string) error {
				call, err := strconv.ParseInt(args[0], 10, 64)
				if err != nil {
					return fmt.Errorf("there is no call %q", args[0])
				}
				return c.Withdraw(call)
			}),
		},
	}
}

func (t *commandTablet) moveCommand() *cobra.Command {
	return &cobra.Command{
		Use: "move REGION TYPE ID NEW-REGION [PLACE]", Short: "Move a record to another region", Args: cobra.RangeArgs(4, 5),
		RunE: t.existing(t.editing(func(_ *cobra.Command, c *client.Client, args []string) error {
			move := client.Move(refOf(args), args[3])
			if len(args) == 5 {
				move = move.At(args[4])
			}
			return c.Apply(move)
		})),
	}
}

// editFlags are the flags of a command that queues one edit.
type editFlags struct {
	client.Edit
	place                  string
	require, files, remove []string
}

func (t *commandTablet) editCommand(op client.Op, short string) *cobra.Command {
	f := &editFlags{Edit: client.Edit{Op: op}}
	cmd := &cobra.Command{Use: string(op) + " REGION TYPE ID FIELD...", Short: short, Long: short + ".\n\n" + fieldSyntax, Args: cobra.MinimumNArgs(3)}
	run := t.editing(func(cmd *cobra.Command, c *client.Client, args []string) error {
		edit, err := f.edit(cmd, args)
		if err != nil {
			return err
		}
		return c.Apply(edit)
	})
	cmd.RunE = t.existing(run)
	flags := cmd.Flags()
	flags.StringArrayVar(&f.require, "if", nil, "apply only while the record holds this `NAME=VALUE`")
	if op != client.OpAdd && op != client.OpAppend {
		flags.StringVar((*string)(&f.Version), "from", "", "the `version` that the edit was made from, as get --with-version printed it, or none")
	}
	if op == client.OpPut || op == client.OpPatch {
		flags.StringVar(&f.place, "place", "", "the record's new place")
		flags.StringArrayVar(&f.files, "file", nil, "store a file's raw bytes as a field: `NAME=PATH`")
	}
	if op == client.OpPut || op == client.OpDelete {
		flags.BoolVar(&f.Overwrite, "overwrite", false, "apply whatever others have done to the record, and lose their changes")
	}
	switch op {
	case client.OpPut:
		cmd.RunE = t.creating(run)
		flags.BoolVar(&f.MustBeNew, "if-new", false, "apply only if there is no such record")
	case client.OpPatch:
		flags.StringArrayVar(&f.remove, "remove", nil, "remove the field with this `name`")
	case client.OpDelete:
		cmd.Use, cmd.Long, cmd.Args = "delete REGION TYPE ID", "", cobra.ExactArgs(3)
	}
	return cmd
}

func (f *editFlags) edit(cmd *cobra.Command, args []string) (edit client.Edit, err error) {
	edit = f.Edit
	edit.Ref = refOf(args)
	if cmd.Flags().Changed("place") {
		edit.Place = &f.place
	}
	if len(args) == 3 && len(f.files)+len(f.remove) == 0 && edit.Op != client.OpDelete && (edit.Op != client.OpPatch || edit.Place == nil) {
		return edit, errors.New("no field is given; for a record without any, write {}")
	}
	if len(f.require) > 0 {
		edit.Require, err = parseFields(f.require)
		if err != nil {
			return edit, err
		}
	}
	edit.Fields, err = parseFields(args[3:])
	if err != nil {
		return edit, err
	}
	for _, name := range f.remove {
		err = errors.Join(err, setOnce(edit.Fields, name, client.Absent))
	}
	for _, text := range f.files {
		name, path, paired := strings.Cut(text, "=")
		if !paired {
			return edit, fmt.Errorf("--file %s: write NAME=PATH", text)
		}
		content, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, setOnce(edit.Fields, name, content))
	}
	return edit, err
}

func setOnce(fields client.Fields, name string, value any) error {
	if _, given := fields[name]; given {
		return fmt.Errorf("field %q is given twice", name)
	}
	fields[name] = value
	return nil
}

func parseFields(texts []string) (client.Fields, error) {
	fields := client.Fields{}
	for _, text := range texts {
		var err error
		switch name, value, paired := strings.Cut(text, "="); {
		case strings.HasPrefix(text, "{"):
			var object map[string]jsontext.Value
			if err := strictjson.Unmarshal([]byte(text), &object); err != nil {
				return nil, fmt.Errorf("%.60q is not a JSON object: %w", text, err)
			}
			for name, value := range object {
				err = errors.Join(err, setOnce(fields, name, json.RawMessage(value)))
			}
		case !paired || name == "":
			err = fmt.Errorf("%.60q is neither NAME=VALUE nor a JSON object", text)
		case json.Valid([]byte(value)):
			err = setOnce(fields, name, json.RawMessage(value))
		default:
			err = setOnce(fields, name, value)
		}
		if err != nil {
			return nil, err
		}
	}
	return fields, nil
}

func (t *commandTablet) resolveCommand() *cobra.Command {
	var retry, restore bool
	cmd := &cobra.Command{
		Use: "resolve PROBLEM", Short: "Dismiss a problem, by the id that `problems` prints", Args: cobra.ExactArgs(1),
		RunE: t.existing(t.editing(func(_ *cobra.Command, c *client.Client, args []string) error {
			problems, err := c.Problems()
			if err != nil {
				return err
			}
			i := slices.IndexFunc(problems, func(p client.Problem) bool { return strconv.FormatInt(p.ID, 10) == args[0] })
			if i < 0 {
				return fmt.Errorf("there is no problem %s", args[0])
			}
			switch p := problems[i]; {
			case (retry || restore) && p.Kind == client.Conflict && !record.Aborts(p.Code) && len(p.Lost) == 0 && p.LostPlace == nil && p.Edit.Op != client.OpDelete:
				return errors.New("this device was not told which values lost: the office has them, or has resolved the conflict")
			case retry:
				ids, edits, err := retryOf(p, problems)
				if err != nil {
					return err
				}
				return explainMissing(c.ResolveAll(ids, edits...))
			case restore && p.Code != record.ConflictOverwrote && p.Code != record.ConflictKeptServer:
				return errors.New("--restore is for conflicts over a field's value or a place")
			case restore:
				return explainMissing(c.Resolve(p.ID, lostEdit(p)))
			default:
				return c.Resolve(p.ID)
			}
		})),
	}
	cmd.Flags().BoolVar(&retry, "retry", false, "queue what did not apply again, with the rest of its call")
	cmd.Flags().BoolVar(&restore, "restore", false, "queue a patch that puts back the values that lost")
	cmd.MarkFlagsMutuallyExclusive("retry", "restore")
	return cmd
}

// explainMissing adds the likely cause. A problem outlasts the needs, but an edit must say what it has seen of its record.
func explainMissing(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("%w on this tablet: unless it has been deleted or moved, add its place to the needs, sync, and try again", err)
	}
	return err
}

// lostEdit returns the edit that gives a record the values which lost in a conflict.
func lostEdit(p client.Problem) client.Edit {
	if accumulates := p.Edit.Op == client.OpAdd || p.Edit.Op == client.OpAppend; accumulates && len(p.Lost) > 0 { // what lost is an amount or an item
		p.Edit.Fields, p.Edit.Place = p.Lost, p.LostPlace
		return p.Edit
	}
	patch := client.Patch(p.Edit.Ref, p.Lost)
	if p.Edit.Op == client.OpDelete { // what lost is the whole record
		patch = client.Put(p.Edit.Ref, p.Lost)
	}
	patch.Region, patch.Place = cmp.Or(p.Edit.To, p.Edit.Region), p.LostPlace // a move has applied
	return patch
}

// retryOf returns what did not apply of a problem's call, and the problems that queueing it ends.
func retryOf(p client.Problem, all []client.Problem) (ids []int64, edits []client.Edit, _ error) {
	switch {
	case p.Edit.Op == client.OpDelete && p.MovedTo != "" && p.Kind != client.Conflict:
		return nil, nil, errors.New("this delete ends a move, and repeating it could lose a late edit: compare the two records, then delete the old one")
	case p.Code == record.ConflictOverwrote:
		return nil, nil, errors.New("all of this edit has applied: dismiss the problem, or put back the other writer's values with --restore")
	case p.Code == erasure.Code && p.Kind == client.Conflict:
		return nil, nil, errors.New("the rest of this edit has applied, and what has been erased is gone: dismiss the problem")
	case p.Code == record.ConflictKeptServer:
		return []int64{p.ID}, []client.Edit{lostEdit(p)}, nil
	case p.Code == record.ConflictRemoved: // its place and its other fields have been decided
		p.Edit.Fields, p.Edit.Place = p.Lost, nil
		return []int64{p.ID}, []client.Edit{p.Edit}, nil
	}
	for _, other := range all {
		if other.Call == p.Call && (other.Kind != client.Conflict || record.Aborts(other.Code)) {
			ids, edits = append(ids, other.ID), append(edits, other.Edit)
		}
	}
	return ids, edits, nil
}
