package store

import "github.com/grouplog/grouplog/internal/format/record"

// Unchanged reports whether no version of g after this one has an update of the record. Unlike Changed, it is exact.
// It fails as Log does.
func (s *Shard) Unchanged(t *Table, g *Group, since record.Version, id string, limit uint64) (bool, error) {
	if since > g.Version {
		return false, ErrGone
	}
	log, err := s.Log(t, g, since, g.Version, limit)
	if err != nil || since == g.Version {
		return err == nil, err
	}
	f, wanted := finders.Get().(*finder), tagOf(id)
	defer f.release()
	f.hits = log.spans[1].search(log.spans[0].search(f.hits, wanted), wanted)
	_, replaced, err := f.replay(s, t, id)
	return err == nil && !replaced && len(f.patches) == 0, err
}
