package node

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/shirou/gopsutil/v4/mem"

	"github.com/grouplog/grouplog/internal/server/admission"
)

// The bounds of a node's memory budget.
const (
	MinMemory     = 64 << 20
	DefaultMemory = 3584 << 20
)

// FitMemory returns the budget to run with: the one asked for, or if that is 0, the default as far as the container and the machine allow.
func FitMemory(asked int64) (int64, error) {
	machine, err := mem.VirtualMemory()
	if err != nil {
		return 0, fmt.Errorf("read the machine's memory: %w", err)
	}
	return fitMemory(asked, cgroupLimit(os.DirFS("/")), int64(machine.Total))
}

// cgroupLimit returns the lowest memory limit from this process's control group up to the root, in version 1 or 2. Going up
// also finds a container's limit, whose group is mounted as the root under whatever name.
func cgroupLimit(root fs.FS) int64 {
	limit := int64(math.MaxInt64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // only Linux has them
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		mount, file := "sys/fs/cgroup", "memory.max"
		if controllers != "" {
			mount, file = path.Join(mount, controllers), "memory.limit_in_bytes"
		}
		for dir := path.Join(mount, path.Join("/", group)); strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
			text, _ := fs.ReadFile(root, path.Join(dir, file)) // a group without a limit has no file, or "max"
			if bytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limit = min(limit, bytes)
			}
		}
	}
	return limit
}

// fitMemory leaves a quarter of a container to the kernel's buffers, which it counts, and half of a machine to the page cache.
func fitMemory(asked, container, machine int64) (int64, error) {
	budget := asked
	if asked == 0 {
		budget = max(min(DefaultMemory, container/4*3, machine/2), MinMemory)
	}
	if budget > container {
		return 0, fmt.Errorf("a memory budget of %s is over this container's limit of %s, so the node would be killed under load: raise the limit, or lower --memory",
			humanize.IBytes(uint64(budget)), humanize.IBytes(uint64(container)))
	}
	return budget, nil
}

const minOpenFiles = 1024

// storeFiles returns how many files the store may keep open.
func storeFiles() (int, error) {
	limit := admission.OpenFiles()
	if limit < minOpenFiles {
		return 0, fmt.Errorf("this process's limit of open files is %d, and a node needs %d, or 20,000 for a storm: raise it with `ulimit -n` or LimitNOFILE", limit, minOpenFiles)
	}
	return int(admission.StoreFiles(limit)), nil
}
