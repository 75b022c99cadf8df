package files

import (
	"context"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/control/auth"
)

// HasRead reports whether a subject has ever been served with a token that could read in a region.
func (s *Service) HasRead(ctx context.Context, subject, region string) (bool, error) {
	reader, err := s.reader(ctx, subject)
	return auth.ScopesReach(slices.Collect(maps.Keys(reader.GetSinceMs())), region), err
}
