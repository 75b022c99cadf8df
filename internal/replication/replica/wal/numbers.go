package wal

// Numbers returns those of the first and the last segment, or zeros.
func (l *Log) Numbers() (first, last uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return 0, 0
	}
	return l.segments[0].number, l.segments[len(l.segments)-1].number
}
