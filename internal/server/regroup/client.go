package regroup

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/grouplog/grouplog/internal/control/admin"
)

const routes = "/admin/v1/groups"

// Client calls the operator's routes for groups. Every call is safe to repeat.
type Client struct{ Admin *admin.Client }

func call[Out any](ctx context.Context, c Client, method, path string, in any) (out Out, err error) {
	err = c.Admin.Call(ctx, method, routes+path, in, &out)
	return out, err
}

// List describes live groups.
func (c Client) List(ctx context.Context, r ListRequest) (Listing, error) {
	query := url.Values{"region": {r.Region}, "type": {r.Type}, "sort": {r.Sort}, "limit": {strconv.Itoa(r.Limit)}}
	return call[Listing](ctx, c, http.MethodGet, "?"+query.Encode(), nil)
}

// Split cuts a group in two, at a boundary that the server picks.
func (c Client) Split(ctx context.Context, o Order) (Outcome, error) {
	return call[Outcome](ctx, c, http.MethodPost, "/split", o)
}

// Merge joins a group to the neighbour that the server picks.
func (c Client) Merge(ctx context.Context, o Order) (Outcome, error) {
	return call[Outcome](ctx, c, http.MethodPost, "/merge", o)
}

// Advise gathers every node's sample, and returns or applies the layout that the model would choose.
func (c Client) Advise(ctx context.Context, r AdviceRequest) (Advice, error) {
	return call[Advice](ctx, c, http.MethodPost, "/advise", r)
}

// Totals counts splits and merges.
func (c Client) Totals(ctx context.Context) (Totals, error) {
	return call[Totals](ctx, c, http.MethodGet, "/totals", nil)
}

// Pin keeps a group as it is, and returns it.
func (c Client) Pin(ctx context.Context, t Target) (GroupInfo, error) {
	return call[GroupInfo](ctx, c, http.MethodPost, "/pin", t)
}

// Unpin undoes Pin.
func (c Client) Unpin(ctx context.Context, t Target) (GroupInfo, error) {
	return call[GroupInfo](ctx, c, http.MethodPost, "/unpin", t)
}

// SetPolicy changes the loop's settings, and returns all of them.
func (c Client) SetPolicy(ctx context.Context, change PolicyChange) (Policy, error) {
	if change == (PolicyChange{}) { // which a viewer may ask
		return call[Policy](ctx, c, http.MethodGet, "/policy", nil)
	}
	return call[Policy](ctx, c, http.MethodPost, "/policy", change)
}
