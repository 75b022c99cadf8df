package route

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A version 1 client moves a record back to an earlier region with the same put as it creates one with. No delete follows a create,
// which would so leave two records. A put therefore replaces a redirect only if its device can have copied the record that the redirect
// leads to. Any other meets the conflict "moved", and its values are kept.

// admitMovesBack marks the copies that may replace redirects.
func (r *Router) admitMovesBack(ctx context.Context, local *Local, uploads []*decide.Upload) error {
	r.leader.NoteHeldBack(uploads)
	var checks errgroup.Group
	checks.SetLimit(departuresAtOnce)
	left := map[recordName]bool{} // by these uploads themselves, so that there is no redirect to follow yet
	for _, u := range uploads {
		for _, d := range u.Departures() {
			left[recordName{u.Upload.Region, d.Type, d.ID}] = true
		}
		for _, c := range u.Copies() {
			if left[recordName{u.Upload.Region, c.Type, c.ID}] || !r.cluster.Latest() {
				u.BringBack(c)
			} else {
				checks.Go(func() error { return r.admitMoveBack(ctx, local, u, c) })
			}
		}
	}
	return checks.Wait()
}

func (r *Router) admitMoveBack(ctx context.Context, local *Local, u *decide.Upload, c decide.Copy) error {
	table := record.Table{Region: u.Upload.Region, Type: c.Type}
	where, err := local.Locate(table, c.ID)
	if err != nil || where.MovedTo == "" {
		return err
	}
	holder, original, err := r.follow(ctx, &pb.LocateCall{From: table.Region, Region: where.MovedTo, Type: c.Type, Id: c.ID}, table.Region)
	admitted := false
	switch {
	case err != nil:
	case holder == "":
		admitted = true
	case !auth.ScopesCover(u.ReadScopes, holder, c.Type): // the outcome must not confirm a guess at the record
	case original.BodyHash == c.BodyHash:
		admitted = true
	case c.HeldBack || slices.Contains(u.Holdings.GetRegions(), holder):
		// A true copy may differ: the client holds its edits of the original back behind an earlier move, and carries a rival's over later.
		admitted, err = u.KnowsAllOf(local.Shard, c.Type, c.ID)
	}
	if admitted {
		u.BringBack(c)
	}
	return err
}
