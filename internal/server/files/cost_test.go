package files_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// usage returns the servers' CPU seconds so far, and the most that one has resident now.
func (s site) usage() (seconds float64, resident uint64) {
	for i := range s.Size() {
		p, err := process.NewProcess(int32(s.PID(i)))
		must(s.t, err)
		times, err := p.Times()
		must(s.t, err)
		memory, err := p.MemoryInfo()
		must(s.t, err)
		seconds, resident = seconds+times.User+times.System, max(resident, memory.RSS)
	}
	return seconds, resident
}

// paced is read at so many bytes a second, or at once if that is 0.
type paced struct {
	io.ReaderAt
	began time.Time
	rate  int64
}

func (p paced) ReadAt(buffer []byte, offset int64) (int, error) {
	if p.rate > 0 {
		time.Sleep(time.Until(p.began.Add(time.Duration(offset) * time.Second / time.Duration(p.rate))))
	}
	return p.ReaderAt.ReadAt(buffer, offset)
}

// BenchmarkUploads gives the CPU of five servers for each megabyte that is acknowledged, with their idle work and net of it.
func BenchmarkUploads(b *testing.B) {
	for _, c := range []struct{ tablets, size, rate int }{{1, 1 << 30, 0}, {100, 5_000_000, 1_000_000}, {200, 3_000_000, 100_000}, {2000, 10_000, 0}} {
		b.Run(fmt.Sprintf("%dx%dB@%dB/s", c.tablets, c.size, c.rate), func(b *testing.B) {
			s := newSite(b, localcluster.Options{Nodes: 5})
			time.Sleep(3 * time.Second) // for the start's work to end
			idleFrom, _ := s.usage()
			time.Sleep(5 * time.Second)
			idleTo, _ := s.usage()
			var spent float64
			for b.Loop() {
				b.StopTimer()
				photos := make([]photo, c.tablets)
				for i := range photos {
					photos[i] = newPhoto(c.size)
				}
				before, _ := s.usage()
				b.StartTimer()
				var uploads errgroup.Group
				uploads.SetLimit(200)
				for i, p := range photos {
					moves := s.user(fmt.Sprint("tablet", i)).at(i % s.Size()).client().Files()
					uploads.Go(func() error {
						return moves.UploadNew(s.Ctx, p.File, paced{bytes.NewReader(p.content), time.Now(), int64(c.rate)}, nil)
					})
				}
				must(b, uploads.Wait())
				after, resident := s.usage()
				spent += after - before
				b.ReportMetric(float64(resident)/1e6, "MB-resident")
			}
			b.ReportMetric(spent*1e9/float64(b.N*c.tablets*c.size), "CPU-ms/MB")
			b.ReportMetric((spent-(idleTo-idleFrom)/5*b.Elapsed().Seconds())*1e9/float64(b.N*c.tablets*c.size), "net-CPU-ms/MB")
			b.ReportMetric(spent*1e3/float64(b.N*c.tablets), "CPU-ms/file")
		})
	}
}
