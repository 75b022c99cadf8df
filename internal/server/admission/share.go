package admission

// A share is the memory of one kind of transfer. One device may have a quarter of it, and one table three quarters.
//
// Only what the others hold counts against a request, so that the largest always fits a small node, and never starves behind smaller ones.
// A share is so exceeded by one request at most.
type share struct {
	size, used int64
	devices    map[*device]int64
	tables     map[string]int64
}

func newShare(size int64) *share {
	return &share{size: size, devices: map[*device]int64{}, tables: map[string]int64{}}
}

func (s *share) add(t *Ticket, bytes int64) {
	s.used += bytes
	addTo(s.devices, t.device, bytes)
	if t.table != "" {
		addTo(s.tables, t.table, bytes)
	}
}

func addTo[K comparable](sums map[K]int64, key K, bytes int64) {
	sums[key] += bytes
	if sums[key] == 0 {
		delete(sums, key)
	}
}

// own is what a request holds of the share.
func (s *share) own(t *Ticket) int64 {
	if t.share != s {
		return 0
	}
	return t.buffers
}

func (s *share) fullForDevice(t *Ticket) bool { return s.devices[t.device]-s.own(t) >= s.size/4 }

func (s *share) fullForTable(t *Ticket) bool {
	return s.used-s.own(t) >= s.size || s.tables[t.table]-s.own(t) >= s.tableSize()
}

func (s *share) tableSize() int64 { return s.size / 4 * 3 }
