package chaos

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/grouplog/grouplog/internal/lab/sim/usage"
)

// WorkersKilled is the report's count of socket workers that the fault kill-workers has found.
const WorkersKilled = "socket workers killed"

// killWorkers is played only if it is named. The nodes of such a run give every live reply to a socket worker, however few they have.
var killWorkers = fault{name: "kill-workers", inject: each(killSocketWorkers), exclusive: true, everyNode: true, needsProcess: true}

func (r *run) usesWorkers() bool { return slices.Contains(r.Faults, killWorkers.name) }

func killSocketWorkers(_ context.Context, b blow) (failure error) {
	b.hold()
	for _, pid := range usage.Children(b.run.cluster.PID(b.node)) {
		if err := syscall.Kill(pid, syscall.SIGKILL); !errors.Is(err, syscall.ESRCH) {
			failure = errors.Join(failure, err)
			b.run.work.Count(WorkersKilled)
		}
	}
	return failure
}
