package usage

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/procfs"
	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/mem"
	"github.com/shirou/gopsutil/v4/net"
)

// machineColumns are totals since the machine started, but for the first and the last.
// The two stalls are the seconds in which some task waited for a core, or for a disk.
const machineColumns = "unix_s,user_s,system_s,interrupts_s,iowait_s,stolen_s,idle_s,cpu_stall_s,io_stall_s,sent_bytes,received_bytes,used_memory_bytes"

// LogMachine writes a row of CSV about the whole machine at every interval, until ctx ends. What a system does not count is 0.
func LogMachine(ctx context.Context, w io.Writer, interval time.Duration) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for row := machineColumns; ; row = machineRow() {
		if _, err := fmt.Fprintln(w, row); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func machineRow() string {
	var t cpu.TimesStat
	if all, _ := cpu.Times(false); len(all) > 0 {
		t = all[0]
	}
	var traffic net.IOCountersStat
	if all, _ := net.IOCounters(false); len(all) > 0 {
		traffic = all[0]
	}
	var used uint64
	if m, err := mem.VirtualMemory(); err == nil {
		used = m.Total - m.Available
	}
	return fmt.Sprintf("%.3f,%.2f,%.2f,%.2f,%.2f,%.2f,%.2f,%.3f,%.3f,%d,%d,%d", float64(time.Now().UnixMilli())/1e3,
		t.User+t.Nice, t.System, t.Irq+t.Softirq, t.Iowait, t.Steal, t.Idle, stalled("cpu"), stalled("io"), traffic.BytesSent, traffic.BytesRecv, used)
}

func stalled(resource string) (seconds float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	pressure, err := fs.PSIStatsForResource(resource)
	if err != nil || pressure.Some == nil {
		return 0
	}
	return float64(pressure.Some.Total) / 1e6
}
