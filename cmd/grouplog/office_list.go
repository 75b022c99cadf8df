package main

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/office"
)

// listing prints a table's records, each once. Pages go by place, so a record that changes place meanwhile may be on two or on none.
// The feed tells which those can be.
type listing struct {
	*officeTool
	region, typ, place string
	limit              uint
	shown              map[string]bool
}

func (o *officeTool) listCommand() *cobra.Command {
	l := &listing{officeTool: o}
	cmd := o.command("list REGION TYPE", "List records, in order of place and id", cobra.ExactArgs(2), func(args []string) error {
		l.region, l.typ, l.shown = args[0], args[1], map[string]bool{}
		return l.run()
	})
	cmd.Long = cmd.Short + ". One that changes place while a long list is printed may come at the end."
	cmd.Flags().StringVar(&l.place, "place", "", "only places that start with this `text`")
	cmd.Flags().UintVar(&l.limit, "limit", 0, "stop after this many (default: all)")
	return cmd
}

func (l *listing) full() bool { return l.limit > 0 && uint(len(l.shown)) >= l.limit }

func (l *listing) print(records ...office.Record) error {
	for _, r := range records {
		if l.shown[r.ID] || l.full() || !strings.HasPrefix(r.Place, l.place) {
			continue
		}
		l.shown[r.ID] = true
		if err := l.show(r, r.ID, r.Place, sentence(r.Summary())); err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) page(after string) (page office.Records, err error) {
	query := map[string]string{"place": l.place, "after": after}
	if l.limit > 0 {
		query["limit"] = strconv.Itoa(int(min(l.limit-uint(len(l.shown)), 1000)))
	}
	err = l.do(office.Call{Path: recordPath([]string{l.region, l.typ}), Query: query}, &page)
	return page, err
}

func (l *listing) feed(cursor string) (page office.Feed, err error) {
	err = l.do(office.Call{Path: []string{"feed"}, Query: map[string]string{"region": l.region, "type": l.typ, "cursor": cursor}}, &page)
	return page, err
}

func (l *listing) run() error {
	start, err := l.feed(office.FromNow)
	if err != nil {
		return err
	}
	for after := ""; ; {
		page, err := l.page(after)
		if err == nil {
			err = l.print(page.Records...)
		}
		switch {
		case err != nil || l.full() || page.Next == "" && after == "": // one page is as of one moment
			return err
		case page.Next == "":
			return l.printMissed(start.Cursor)
		}
		after = page.Next
	}
}

// printMissed prints the records that have been put since a cursor, as a change of place is, and were on no page.
func (l *listing) printMissed(cursor string) error {
	missed := map[string]bool{}
	for more := true; more; {
		page, err := l.feed(cursor)
		if err != nil {
			return err
		}
		for _, c := range page.Changes {
			if c.Op == "put" && !l.shown[c.ID] {
				missed[c.ID] = true
			}
		}
		cursor, more = page.Cursor, page.More
	}
	for _, id := range slices.Sorted(maps.Keys(missed)) {
		var r office.Record
		err := l.do(office.Call{Path: recordPath([]string{l.region, l.typ, id})}, &r)
		if err == nil {
			err = l.print(r)
		} else if wire.RefusalFor(err).Code == wire.CodeNotFound {
			continue
		}
		if err != nil || l.full() {
			return err
		}
	}
	return nil
}
