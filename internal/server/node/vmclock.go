package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The layout of a VMClock device's page, as in Linux 7.0's include/uapi/linux/vmclock-abi.h.
const (
	vmClockMagic         = "VCLK"
	vmClockVersionAt     = 8
	vmClockFlagsAt       = 24
	vmClockGenerationAt  = 104
	vmClockHasGeneration = 1 << 8
)

// DefaultVMClock is where Linux shows the device.
const DefaultVMClock = "/dev/vmclock0"

// openGeneration returns replica.Config.Generation. The hypervisor changes that counter before a restored machine runs again.
func (n *Node) openGeneration() (func() uint64, error) {
	if n.VMClock == "" {
		return nil, nil
	}
	generation, err := n.mapGeneration()
	if err == nil || n.VMClockRequired {
		return generation, err
	}
	// Many machines have a device that only tells the time, and it must not keep a node from starting.
	if !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("this node will not notice if its machine is restored with its memory", "cause", err)
	}
	return nil, nil
}

// mapGeneration maps the counter, since replication reads it too often for a system call.
func (n *Node) mapGeneration() (func() uint64, error) {
	device, err := os.Open(n.VMClock)
	if err != nil {
		return nil, fmt.Errorf("--vmclock: %w", err)
	}
	defer func() { _ = device.Close() }() // it was only read, and the mapping outlives it
	head := make([]byte, vmClockGenerationAt+8)
	if _, err := io.ReadFull(device, head); err != nil {
		return nil, fmt.Errorf("--vmclock: read %s: %w", n.VMClock, err)
	}
	if string(head[:len(vmClockMagic)]) != vmClockMagic || binary.LittleEndian.Uint16(head[vmClockVersionAt:]) != 1 ||
		binary.LittleEndian.Uint64(head[vmClockFlagsAt:])&vmClockHasGeneration == 0 {
		return nil, fmt.Errorf("--vmclock: %s is not a VMClock device that counts restores", n.VMClock)
	}
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("--vmclock: map %s: %w", n.VMClock, err)
	}
	n.OnClose(func() error { return unix.Munmap(page) })
	return (*atomic.Uint64)(unsafe.Pointer(&page[vmClockGenerationAt])).Load, nil
}
