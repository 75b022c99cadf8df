package chaos

import (
	"slices"

	"github.com/grouplog/grouplog/internal/lab/check"
	"github.com/grouplog/grouplog/internal/lab/check/hooks"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// Machines run the nodes and the clients in place of real processes. Package memcluster has such.
type Machines interface {
	localcluster.Machines
	check.Platform
	// Impose is hooks.Conditions.Impose.
	Impose(dataDir string, c hooks.Conditions) error
	// SaveDisk copies what a running node has stored, and RestoreDisk puts it back once the node has stopped.
	SaveDisk(dataDir string) error
	RestoreDisk(dataDir string) error
}

// faultsOnMachines leaves out those that need a real process.
func faultsOnMachines() []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.needsProcess })
}
