package exporter

import (
	"context"

	"github.com/grouplog/grouplog/internal/format/record"
)

// name is an id in a table. While a record lives, no other can have a name that it has had.
type name struct {
	record.Table
	id string
}

// trails joins the names that moves have led between, as a union-find forest.
type trails map[name]name

func (t trails) root(n name) name {
	if _, known := t[n]; !known {
		t[n] = n
	}
	for t[n] != n {
		t[n], n = t[t[n]], t[n]
	}
	return n
}

// joinUnseen allows for the moves among regions that may not be read. A record that comes from there may be any that has moved with its id.
func (t trails) joinUnseen() {
	for n := range t {
		unseen := name{record.Table{Type: n.Type}, n.id}
		if _, arrived := t[unseen]; arrived {
			t[t.root(n)] = t.root(unseen)
		}
	}
}

// start is where an export begins in the feed. A cursor has each shard at its own moment, so a reading from one, or up to one, can lack
// the middle of a record's trail. But whatever ends after cursor has begun after wholeFrom.
type start struct{ wholeFrom, cursor string }

func startNow(ctx context.Context, cluster Cluster) (s start, err error) {
	ignore := func(record.Table, string, string) {}
	s.wholeFrom, err = cluster.Departures(ctx, "", ignore)
	if err == nil {
		s.cursor, err = cluster.Departures(ctx, s.wholeFrom, ignore)
	}
	return s, err
}

// trails returns the names of each record that has been moving since the start.
func (s start) trails(ctx context.Context, cluster Cluster) (map[name][]name, error) {
	var moved []name
	_, err := cluster.Departures(ctx, s.cursor, func(from record.Table, id, _ string) { moved = append(moved, name{from, id}) })
	if err != nil || len(moved) == 0 {
		return nil, err
	}
	// This reading has every move between two of the first.
	joined := trails{}
	_, err = cluster.Departures(ctx, s.wholeFrom, func(from record.Table, id, to string) {
		a, b := joined.root(name{from, id}), joined.root(name{record.Table{Region: to, Type: from.Type}, id})
		joined[a] = b
	})
	if err != nil {
		return nil, err
	}
	joined.joinUnseen()
	byRoot := map[name][]name{}
	for _, n := range moved {
		byRoot[joined.root(n)] = nil
	}
	for n := range joined {
		if names, wanted := byRoot[joined.root(n)]; wanted && n.Region != "" {
			byRoot[joined.root(n)] = append(names, n)
		}
	}
	return byRoot, nil
}
