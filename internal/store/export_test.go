package store

// FlushRows makes the stored rows durable without a checkpoint, as the database does when its write buffer fills.
func (s *Store) FlushRows() error { return s.db.Flush() }

// CountLogRows returns how many pages and signposts the shard has.
func (s *Shard) CountLogRows() (count int) {
	for _, kind := range []byte{kindPage, kindSignpost} {
		_ = scan(s.store.db, s.key(kind), s.key(kind).end(), func(_, _ []byte) error { count++; return nil })
	}
	return count
}
