package usage

import (
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// listInterval is how long one listing of the machine's processes serves all meters. What a new child uses meanwhile is counted late.
const listInterval = 2 * time.Second

var families struct {
	sync.Mutex
	listed   time.Time
	children map[int][]int
}

// Children lists a process's children as they are now.
func Children(pid int) []int { return childrenWithin(0, pid) }

// childrenWithin may go by a listing of that age. A new one reads the state of every process, since not every kernel lists children.
func childrenWithin(age time.Duration, pid int) []int {
	if pid == 0 {
		return nil
	}
	families.Lock()
	defer families.Unlock()
	if time.Since(families.listed) >= age {
		families.children = map[int][]int{}
		all, _ := process.Pids() // then none is found
		for _, child := range all {
			if parent, err := (&process.Process{Pid: child}).Ppid(); err == nil {
				families.children[int(parent)] = append(families.children[int(parent)], int(child))
			}
		}
		families.listed = time.Now()
	}
	return families.children[pid]
}
