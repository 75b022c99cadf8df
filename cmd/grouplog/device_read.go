package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/client"
)

func (t *commandTablet) readCommands() []*cobra.Command {
	var versions bool
	printRecord := func(w io.Writer, r client.Record) error {
		if !versions {
			r.Version = ""
		}
		return writeLocal(w, r)
	}
	commands := []*cobra.Command{{
		Use: "get REGION TYPE ID", Short: "Print a local record as JSON, with pending edits applied", Args: cobra.ExactArgs(3),
		RunE: t.existing(func(cmd *cobra.Command, c *client.Client, args []string) error {
			r, err := c.Get(cmd.Context(), refOf(args))
			if err != nil {
				return err
			}
			return printRecord(cmd.OutOrStdout(), r)
		}),
	}, {
		Use: "list [REGION [TYPE]]", Short: "Print local records as JSON Lines", Args: cobra.MaximumNArgs(2),
		RunE: t.existing(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return listRecords(cmd, c, args, printRecord)
		}),
	}, {
		Use: "query SQL [PARAMETER...]", Short: "Run read-only SQL over the local records, and print JSON Lines", Args: cobra.MinimumNArgs(1),
		Long:    "Run read-only SQL over the local records, and print JSON Lines.\n\nA PARAMETER that is a JSON number, string, true or false is that, and any other is text.",
		Example: `  grouplog device query "SELECT id, place FROM records WHERE field(fields, 'status') = ?" open`,
		RunE:    t.existing(queryRecords),
	}, {
		Use: "problems", Short: "Print conflicts, rejected edits and parked edits as JSON Lines", Args: cobra.NoArgs,
		RunE: t.existing(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			return writeEach(cmd.OutOrStdout(), c.Problems)
		}),
	}, {
		Use: "unsaved", Short: "Print the edits that are not saved yet, a call to a line, as JSON Lines", Args: cobra.NoArgs,
		RunE: t.existing(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			return writeEach(cmd.OutOrStdout(), c.Unsaved)
		}),
	}}
	for _, cmd := range commands[:2] {
		cmd.Flags().BoolVar(&versions, "with-version", false, "also print each record's version, for an edit's --from")
	}
	return commands
}

func writeEach[T any](w io.Writer, list func() ([]T, error)) error {
	items, err := list()
	for i := 0; i < len(items) && err == nil; i++ {
		err = writeLocal(w, items[i])
	}
	return err
}

// writeLocal prints the library's types as an app would see them through encoding/json.
func writeLocal(w io.Writer, v any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

func parameters(args []string, parse func(string) any) (values []any) {
	for _, arg := range args {
		values = append(values, parse(arg))
	}
	return values
}

// sqlValue reads a parameter as a field's value is read, so that 5 finds what n=5 stored.
func sqlValue(arg string) any {
	var value any
	if json.Unmarshal([]byte(arg), &value) != nil {
		return arg
	}
	switch value.(type) {
	case float64:
		if n, err := strconv.ParseInt(arg, 10, 64); err == nil {
			return n
		}
		return value
	case string, bool:
		return value
	}
	return arg
}

func listRecords(cmd *cobra.Command, c *client.Client, args []string, printRecord func(io.Writer, client.Record) error) error {
	out := bufio.NewWriter(cmd.OutOrStdout())
	where := []string{"true", "region = ?", "region = ? AND type = ?"}[len(args)]
	for r, err := range c.Select(cmd.Context(), where+" ORDER BY region, type, key", parameters(args, func(name string) any { return name })...) {
		if err == nil {
			err = printRecord(out, r)
		}
		if err != nil {
			return err
		}
	}
	return out.Flush()
}

func queryRecords(cmd *cobra.Command, c *client.Client, args []string) error {
	rows, err := c.Query(cmd.Context(), args[0], parameters(args[1:], sqlValue)...)
	if err != nil {
		return err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	for i, name := range columns {
		if slices.Contains(columns[:i], name) {
			return fmt.Errorf("two columns are named %q: rename one with AS", name)
		}
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	cells, targets := make([]any, len(columns)), make([]any, len(columns))
	for i := range cells {
		targets[i] = &cells[i]
	}
	for err == nil && rows.Next() {
		row := make(map[string]any, len(columns))
		err = rows.Scan(targets...)
		for i := 0; i < len(columns) && err == nil; i++ {
			row[columns[i]], err = printable(columns[i], cells[i])
		}
		if err == nil {
			err = writeLocal(out, row)
		}
	}
	return cmp.Or(err, rows.Err(), out.Flush())
}

// printable returns a cell as it is to be printed, or says why JSON cannot hold it exactly.
func printable(column string, cell any) (any, error) {
	switch v := cell.(type) {
	case []byte:
		if column == "fields" {
			var fields client.Fields
			err := fields.Scan(v)
			return fields, err
		}
	case string:
		if !utf8.ValidString(v) {
			return nil, fmt.Errorf("column %q is not UTF-8 text: CAST it AS BLOB", column)
		}
	case float64:
		if math.IsInf(v, 0) {
			return nil, fmt.Errorf("column %q is beyond SQL's numbers: field_json gives a field exactly", column)
		}
	}
	return cell, nil
}
