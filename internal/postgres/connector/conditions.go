package connector

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/request"
)

// A verdict tells whether a condition holds, so a condition on a hidden column would let its author guess the value.
// The nodes have checked that the author reads the region which the edit names, and have added the author's scopes.
// The connector checks that the column is published in that region, or in another that those cover.

// conditions returns those that are yet to be judged.
func (s *submission) conditions() []request.Condition {
	if s.Code != "" || s.Applied {
		return nil
	}
	return request.Conditions([]byte(s.Edits))
}

// mayRequire reports whether a request's conditions are only on what its author can read now.
func (d *decider) mayRequire(ctx context.Context, s submission) (bool, error) {
	for _, c := range s.conditions() {
		reads := func(region string) bool { return region == c.Region || auth.ScopesCover(s.Reads, region, c.Type) }
		var shown bool
		err := d.lookout.use(func(conn *pgx.Conn) (err error) {
			shown, err = d.plan.Shows(ctx, conn, c, reads)
			return err
		})
		if err != nil || !shown {
			return false, err
		}
	}
	return true, nil
}
