package mend

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
)

// findLost goes by the redirects, which outlast the history.
func (m *mender) findLost(context.Context) error {
	for _, s := range m.shards {
		tables, err := s.Tables()
		for _, table := range tables {
			err = cmp.Or(err, s.eachRedirect(table, func(id string) error { return m.checkRedirect(slot{table, id}) }))
		}
		if err != nil {
			return err
		}
	}
	slices.Sort(m.Lost)
	m.Lost = slices.Compact(m.Lost)
	return nil
}

func (s *shard) eachRedirect(table record.Table, visit func(id string) error) error {
	const page = 1000
	for after := ""; ; {
		movedTo, last, err := s.Redirects(table, after, page)
		for id := range movedTo {
			err = cmp.Or(err, visit(id))
		}
		if err != nil || len(movedTo) < page {
			return err
		}
		after = last
	}
}

// checkRedirect finds a record whose redirects lead neither to it nor to its delete.
func (m *mender) checkRedirect(start slot) error {
	end, err := m.follow(start)
	if err == nil && !end.exists && !end.deleted {
		m.Lost = append(m.Lost, fmt.Sprintf("The record %q of type %q has left %q for %q, and is in neither.", start.id, start.table.Type, end.from.Region, end.table.Region))
	}
	return err
}

// trailEnd is where an id's redirects lead.
type trailEnd struct {
	from, table     record.Table
	exists, deleted bool
}

func (m *mender) follow(start slot) (end trailEnd, _ error) {
	end.table = start.table
	for passed := map[record.Table]bool{}; !passed[end.table]; {
		where, err := m.shardOf(end.table.Region).Locate(end.table, start.id)
		end.exists = where.Exists
		if err != nil || where.MovedTo == "" {
			return end, err
		}
		passed[end.table], end.from = true, end.table
		end.table.Region = where.MovedTo
		end.deleted, err = m.deletedAfterMove(end.from, end.table, start.id)
		if err != nil || end.deleted {
			return end, err
		}
	}
	return end, nil
}

// deletedAfterMove does not count the delete of an earlier record with the id, whether that had come the same way or not.
func (m *mender) deletedAfterMove(from, to record.Table, id string) (bool, error) {
	target := m.shardOf(to.Region)
	if deleted, err := target.EndedSinceArrival(to, id, from.Region); err != nil || !deleted {
		return false, err
	}
	departure, _, err := target.LastMove(to, id, from.Region)
	if err != nil {
		return false, err
	}
	freed, err := m.shardOf(from.Region).End(from, id)
	return departure > freed, err
}
