package replica

// LogFiles returns the numbers of the first and the last file of the Raft log. Entries leave the disk with their files.
func (h *Host) LogFiles() (first, last uint64) { return h.wal.Numbers() }
