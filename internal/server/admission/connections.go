package admission

import "syscall"

// reservedFiles are kept from connections, for the store, the Raft log and the peers. A store that cannot open a file stops the node.
const reservedFiles = 6000

// connectionBudget allows as many connections as the process has files to spare.
func connectionBudget() Budget {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only on bad arguments
	return connectionsFor(int64(min(limit.Cur, 1<<30)))
}

func connectionsFor(files int64) Budget { return newBudget(files - min(files/2, reservedFiles)) }

// Crowded reports whether a device that is shed should lose its connection too. Keeping it saves a handshake, but a
// whole fleet that is waiting would not fit.
func (c *Control) Crowded() bool {
	return c.Connections.used.Load() > min(c.Connections.size/2, c.maxBuffers/requestBytes/4)
}
