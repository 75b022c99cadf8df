package office

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	requests "github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/scopes"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// The feed passes what a token may not read. This file tells a reader whose next token may read more.

// gainedTable returns a table within the filter that the token may read and these scopes do not cover, or nil.
func (s *Server) gainedTable(ctx context.Context, r *request, f Filter, before []string) (*Table, error) {
	tables, err := onEach(ctx, s.shardsOf(f), s.tables, tableScope{Filter: f, Token: r.token})
	covered, scopesErr := scopes.Parse(before)
	if err := cmp.Or(err, scopesErr); err != nil {
		return nil, err
	}
	for _, t := range slices.Concat(tables...) {
		if !covered.Covers(t.Region, t.Type) {
			return &t, nil
		}
	}
	return nil, nil
}

// maxCursorScopes keeps a cursor short enough for a URL.
const maxCursorScopes = 1 << 10

// hashedScopes begins the scope that stands for a longer list.
const hashedScopes = "%00/"

// unknownScopes stands for those of a cursor of format 1. It covers no table.
const unknownScopes = hashedScopes + "unknown"

func (f Filter) isOneTable() bool { return f.Region != "" && f.Type != "" }

// scopesForCursor returns what a token may read, for a cursor to carry. It is nil if the token hides nothing within the filter.
// A long list is replaced by a scope that stands for its hash and covers no table, so any change of it counts as a gain.
func scopesForCursor(grant *auth.Grant, f Filter) []string {
	if readsAll(grant) || f.isOneTable() {
		return nil
	}
	reads := slices.Clone(grant.ReadScopes)
	for _, scope := range grant.WriteScopes { // whoever may send requests may read their verdicts
		if region, typ, _ := strings.Cut(scope, "/"); auth.ScopesCover([]string{"*/" + typ}, "any", requests.Type) {
			reads = append(reads, region+"/"+scopes.Escape(requests.VerdictType))
		}
	}
	slices.Sort(reads)
	reads = slices.Compact(reads)
	if all := strings.Join(reads, "/"); len(all) > maxCursorScopes {
		reads = []string{fmt.Sprintf("%s%x", hashedScopes, xxhash.Sum64String(all))}
	}
	return append(reads, auth.RegionScope(record.FleetRegion))
}

// handOver gives a cursor the scopes of the token that reads on from it. It refuses a token that gains a table, unless forced.
func (s *Server) handOver(ctx context.Context, r *request, c *cursor, f Filter, force bool) error {
	before := c.reads
	c.reads = scopesForCursor(r.grant, f)
	if force || before == nil || slices.Equal(before, c.reads) {
		return nil
	}
	t, err := s.gainedTable(ctx, r, f, before)
	if t == nil {
		return err
	}
	if slices.Contains(before, unknownScopes) {
		return wire.Refuse(wire.CodeImpossible, "the cursor is from before 0.6.0, and does not say what its token could read: "+
			"export any table that the token has gained since, and read on by force")
	}
	if slices.ContainsFunc(before, func(scope string) bool { return strings.HasPrefix(scope, hashedScopes) }) {
		return wire.Refuse(wire.CodeImpossible, "the token's scopes have changed, and were too long for the cursor to tell whether it has gained a table: "+
			"export any that are new, and read on by force")
	}
	return wire.Refuse(wire.CodeImpossible, "the cursor may have skipped changes that its last token could not read, such as those of %q in %q: "+
		"start afresh, or export the tables that are new and read on by force", t.Type, t.Region)
}
