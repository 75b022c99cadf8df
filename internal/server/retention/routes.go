package retention

import (
	"context"
	"net/http"
	"time"

	"github.com/grouplog/grouplog/internal/control/admin"
	"github.com/grouplog/grouplog/internal/control/cluster"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// The operator routes.
const (
	TrimPath   = "/admin/v1/trim"
	PolicyPath = "/admin/v1/retention"
)

// AgeParameter of TrimPath replaces the request's moment with an age, so that the caller's clock plays no part. It is in the
// query because a node of an older release refuses a body with a field that it does not know.
const AgeParameter = "age"

// PurgeParameter of TrimPath has a trim up to a moment keep no removed value for downloads, as a trim by age does.
// Without it the trim is like the policy's.
const PurgeParameter = "purge"

// leastEraseWithin leaves time for the background loops, which look every two seconds.
const leastEraseWithin = 20 * time.Second

// TrimRequest asks for the log up to a moment to be dropped.
type TrimRequest struct {
	Before time.Time `json:"before"`
}

// Mount adds the operator routes.
func (s *Service) Mount(operator *http.ServeMux) {
	operator.HandleFunc("POST "+TrimPath, func(w http.ResponseWriter, r *http.Request) {
		admin.Action(func(ctx context.Context, in TrimRequest) error {
			if !r.URL.Query().Has(AgeParameter) {
				return s.Trim(ctx, in.Before, r.URL.Query().Has(PurgeParameter))
			}
			age, err := time.ParseDuration(r.URL.Query().Get(AgeParameter))
			if err != nil || age < 0 {
				return wire.Refuse(wire.CodeMalformed, "age must be a length of time, such as 48h")
			}
			return s.TrimOlder(ctx, age)
		}).ServeHTTP(w, r)
	})
	operator.Handle("GET "+PolicyPath, admin.JSON(func(ctx context.Context, _ struct{}) (Policy, error) {
		if err := s.cluster.Refresh(ctx); err != nil {
			return Policy{}, err
		}
		return s.Policy()
	}))
	operator.Handle("PUT "+PolicyPath, admin.Action(func(ctx context.Context, in Policy) error {
		if in.MaxAge <= 0 || in.ShardBytes == 0 {
			return wire.Refuse(wire.CodeMalformed, "max_age and shard_bytes must both be above zero")
		}
		if in.EraseWithin != 0 && in.EraseWithin < leastEraseWithin {
			return wire.Refuse(wire.CodeMalformed, "erase_within must be at least %v", leastEraseWithin)
		}
		return cluster.UpdateJSON(ctx, s.cluster, settingKey, func(p *Policy) error {
			*p = in
			return nil
		})
	}))
}
