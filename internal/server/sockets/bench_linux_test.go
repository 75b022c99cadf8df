package sockets

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

// cpu is the time for which a process's threads have run.
func cpu(pid int) (total time.Duration) {
	tasks, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, task := range tasks {
		var ran time.Duration
		text, _ := os.ReadFile(task)
		_, _ = fmt.Sscan(string(text), &ran)
		total += ran
	}
	return total
}

// BenchmarkDelivery sends 150 bytes to some connections every 5 ms, from an otherwise idle process on one core, as a calm node does.
func BenchmarkDelivery(b *testing.B) {
	for _, readers := range []int{1, 16, 256} {
		for _, moved := range []bool{false, true} {
			b.Run(fmt.Sprintf("readers=%d/moved=%v", readers, moved), func(b *testing.B) {
				defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
				f, update := newFixture(b, 1000), make([]byte, 150)
				conns := make([]*Conn, 512)
				for i := range conns {
					conns[i], _ = f.connect()
					if moved {
						f.move(conns[i])
					}
				}
				own, device := f.moved()
				must(b, passes(own, device, 1))
				worker := f.workers[0].process.Process.Pid
				sent, node, child := 0, cpu(os.Getpid()), cpu(worker)
				for b.Loop() {
					for range readers {
						conns[sent%len(conns)].Offer(update)
						sent++
					}
					time.Sleep(5 * time.Millisecond)
				}
				b.ReportMetric(float64(cpu(os.Getpid())-node)/1e3/float64(sent), "node-µs/delivery")
				b.ReportMetric(float64(cpu(worker)-child)/1e3/float64(sent), "worker-µs/delivery")
			})
		}
	}
}
