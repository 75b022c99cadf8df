package devicetest

import "encoding/json"

// Revisions returns, by id, the revision that the feed gives the last change in a region.
func (s *Site) Revisions(region string) map[string]uint64 {
	s.t.Helper()
	var page struct {
		Changes []struct {
			ID       string
			Revision uint64
		}
	}
	Must(s.t, json.Unmarshal([]byte(s.Office("/v1/feed?cursor=oldest&limit=10000&region="+region)), &page))
	last := map[string]uint64{}
	for _, c := range page.Changes {
		last[c.ID] = c.Revision
	}
	return last
}

// Revision returns one of Revisions, which must be there.
func (s *Site) Revision(region, id string) uint64 {
	s.t.Helper()
	revision, ok := s.Revisions(region)[id]
	if !ok {
		s.t.Fatalf("the feed of %s has no change of %s", region, id)
	}
	return revision
}
