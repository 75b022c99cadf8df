package admin

import (
	"cmp"
	"context"
	"net/http"
)

// Position is a place in the history of a cluster's settings, across restores. It orders changes of access without a clock.
// The zero value is unknown.
type Position struct {
	Epoch uint64 `json:"epoch"`
	Index uint64 `json:"index"` // of the meta shard
}

// Known reports whether p is a place at all. Earlier releases gave none.
func (p Position) Known() bool { return p != Position{} }

// Compare orders two positions.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Index, q.Index))
}

// At returns p. A type that embeds a Position can so be the result of Ordered.
func (p Position) At() Position { return p }

// Ordered is JSON for a change of access, whose position goes both to the caller and into the audit log.
func Ordered[In any, Out interface{ At() Position }](act func(ctx context.Context, in In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		JSON(func(ctx context.Context, in In) (Out, error) {
			out, err := act(ctx, in)
			if recorder, ok := w.(*recorder); ok && err == nil {
				recorder.position = out.At()
			}
			return out, err
		}).ServeHTTP(w, r)
	})
}
