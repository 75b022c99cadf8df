package regroup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/replication/replica"
)

const maxRequestName = 128

func (t Target) table() record.Table { return record.Table{Region: t.Region, Type: t.Type} }

func (t Target) key() record.Key { return record.MakeKey(t.Place, t.ID) }

func (t Target) check() error {
	for _, name := range [...]struct {
		what, text string
		optional   bool
	}{{"region", t.Region, false}, {"type", t.Type, false}, {"place", t.Place, true}, {"id", t.ID, true}} {
		if err := record.CheckName(name.what, name.text); err != nil && (name.text != "" || !name.optional) {
			return wire.Refuse(wire.CodeMalformed, "%v", err)
		}
	}
	return nil
}

func boundOf(key record.Key) Bound {
	// The edge of a need is a place with one byte added, which is not text.
	printable := strings.NewReplacer("\x01", "+", "\xff", "*").Replace
	return Bound{printable(key.Place()), key.ID()}
}

func (b Bound) String() string {
	if b.ID != "" {
		return fmt.Sprintf("%q, id %q", b.Place, b.ID)
	}
	return fmt.Sprintf("%q", b.Place)
}

// order checks an order and sends it to the table's leader.
func (s *Service) order(m method[Order, Outcome]) func(context.Context, Order) (Outcome, error) {
	return func(ctx context.Context, o Order) (Outcome, error) {
		if err := o.check(); err != nil {
			return Outcome{}, err
		}
		if o.Request == "" || len(o.Request) > maxRequestName {
			return Outcome{}, wire.Refuse(wire.CodeMalformed, `"request" must be 1 to %d bytes of your choice, the same in each retry`, maxRequestName)
		}
		return m.call(ctx, s.shards.Of(o.Region), o)
	}
}

// find returns the table's view and the index of the target's group.
func (s *Service) find(ctx context.Context, target Target) (*tableView, int, error) {
	if err := s.settings.Refresh(ctx); err != nil {
		return nil, 0, err
	}
	v, err := s.tableView(target.table())
	if err != nil {
		return nil, 0, err
	}
	if len(v.groups) == 1 && v.groups[0].Version == 0 {
		return nil, 0, wire.Refuse(wire.CodeImpossible, "nothing has been written to type %q in region %q", target.Type, target.Region)
	}
	return v, v.table.Holding(target.key()), nil
}

// once carries out an order unless an earlier try did. choose returns its one cut or join.
func (s *Service) once(ctx context.Context, verb string, o Order, choose func(v *tableView, group int) (cuts, joins []record.Key, err error)) (Outcome, error) {
	name, order := o.table(), fmt.Sprintf("%s %q %q", verb, o.key(), o.Request)
	// If something else makes the chosen change first, the order has had no effect, and another is chosen.
	for {
		v, group, err := s.find(ctx, o.Target)
		if err != nil {
			return Outcome{}, err
		}
		// Asked after the view was taken, so that a refusal never comes from this order's own effect.
		if boundary, done, err := s.shards.Ordered(name, order); done || err != nil {
			return Outcome{boundOf(boundary), true}, err
		}
		if o.Group != 0 {
			group = slices.IndexFunc(v.groups, func(g Group) bool { return g.ID == o.Group })
			if group < 0 {
				return Outcome{}, wire.Refuse(wire.CodeImpossible, "%s has no live group %d: it may have been split or merged already", name, o.Group)
			}
		}
		if v.pinned(group) {
			return Outcome{}, wire.Refuse(wire.CodeImpossible, "group %d of %s is pinned: unpin it first", v.groups[group].ID, name)
		}
		cuts, joins, err := choose(v, group)
		if err == nil {
			err = s.shards.Regroup(ctx, s.shards.Of(o.Region), Change{name, cuts, joins, order})
		}
		if err != nil {
			return Outcome{}, err
		}
		if boundary, done, err := s.shards.Ordered(name, order); done || err != nil {
			v.reconsider()
			return Outcome{Boundary: boundOf(boundary)}, err
		}
	}
}

func (s *Service) serveSplit(ctx context.Context, _ replica.ShardID, o Order) (Outcome, error) {
	return s.once(ctx, "split", o, func(v *tableView, group int) (cuts, joins []record.Key, err error) {
		v.table[group].ByID, v.exact = true, true
		sample, _ := v.sample()
		survey, err := v.survey(ctx, sample, func(i int) bool { return i == group })
		if err != nil {
			return nil, nil, err
		}
		cut, found := survey.BestCut(group)
		if !found {
			return nil, nil, wire.Refuse(wire.CodeImpossible, "nothing to split: group %d of %s holds fewer than two records", v.groups[group].ID, v.name)
		}
		return []record.Key{cut}, nil, nil
	})
}

func (s *Service) serveMerge(ctx context.Context, _ replica.ShardID, o Order) (Outcome, error) {
	return s.once(ctx, "merge", o, func(v *tableView, group int) (cuts, joins []record.Key, err error) {
		if len(v.table) == 1 {
			return nil, nil, wire.Refuse(wire.CodeImpossible, "no neighbour: %s is one group, and a group never spans two regions or types", v.name)
		}
		partner := slices.IndexFunc(v.groups, func(g Group) bool { return g.ID == o.With })
		if o.With != 0 && (partner < 0 || partner != group-1 && partner != group+1) {
			return nil, nil, wire.Refuse(wire.CodeImpossible, "group %d of %s has no live neighbour %d", v.groups[group].ID, v.name, o.With)
		}
		for i := 1; i < len(v.table); i++ {
			v.table[i].KeepLow = v.pinned(i-1) || v.pinned(i) || o.With != 0 && i != max(group, partner)
		}
		sample, _ := v.sample()
		survey, err := v.survey(ctx, sample, func(int) bool { return false })
		if err != nil {
			return nil, nil, err
		}
		join, found := survey.BestJoin(group)
		if !found {
			return nil, nil, wire.Refuse(wire.CodeImpossible, "no neighbour: those of group %d of %s are pinned", v.groups[group].ID, v.name)
		}
		return nil, []record.Key{join}, nil
	})
}

// reconsider has the loops look at a table that the operator has touched.
func (v *tableView) reconsider() {
	v.state.activity.postpone(v.name)
	v.state.evidence.reopen(v.name)
}

// location is a group and its exact range.
type location struct {
	Group     GroupInfo
	Low, High []byte
}

func (s *Service) serveLocate(ctx context.Context, _ replica.ShardID, target Target) (location, error) {
	v, group, err := s.find(ctx, target)
	if err != nil {
		return location{}, err
	}
	v.reconsider()
	r := v.table[group].Range
	return location{v.info(group), []byte(r.Low), []byte(r.High)}, nil
}
