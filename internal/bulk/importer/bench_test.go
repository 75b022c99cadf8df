package importer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/internal/bulk/sender"
	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/lab/sim/usage"
	"github.com/grouplog/grouplog/internal/server/backup"
)

// workOrders returns a CSV file of made-up orders: 21 columns and about 300 bytes a row, at random places.
func workOrders(rows int, region func(row int) int) []byte {
	random := rand.New(rand.NewPCG(1, 2))
	word := func(of int) string { return fmt.Sprintf("%x", rand.NewPCG(random.Uint64N(uint64(of)), 0).Uint64()>>36) }
	date := func() string {
		return fmt.Sprintf("2026-%02d-%02d %02d:%02d:%02d", 1+random.IntN(12), 1+random.IntN(28), random.IntN(24), random.IntN(60), random.IntN(60))
	}
	file := []byte("id,area,lat,lon,opened,due,closed,status,department,reason,queue,address,ward,precinct,zip,property,source,crew,priority,hours,note\n")
	for i := range rows {
		file = fmt.Appendf(file, "%d,r%d,%.5f,%.5f,%s,%s,%s,%s,Public Works Department,Street lights %s,Outages %s,%d %s Street,%d,%d,0%d,%d,%s,%s,%d,%.1f,%s %s %s %s\n",
			100_000_000_000+i, region(i), 42+random.Float64(), -71-random.Float64(), date(), date(), date(), word(3), word(5), word(9), random.IntN(900), word(3000),
			random.IntN(22), random.IntN(250), 2100+random.IntN(60), random.IntN(200_000), word(5), word(300), random.IntN(4), 8*random.Float64(), word(500), word(500), word(500), word(500))
	}
	return file
}

// BenchmarkImport loads a million records into five new server processes on this machine, with five copies.
func BenchmarkImport(b *testing.B) {
	const rows, regions = 1_000_000, 1000
	for _, layout := range []struct {
		name   string
		region func(row int) int
	}{
		{"sorted", func(row int) int { return row * regions / rows }},
		{"shuffled", func(int) int { return rand.IntN(regions) }},
		{"one-region", func(int) int { return 0 }},
	} {
		b.Run(layout.name, func(b *testing.B) {
			file := workOrders(rows, layout.region)
			cluster := localcluster.ForTest(b, localcluster.Options{Nodes: 5, Shards: 64, Memory: "2GiB"})
			token, err := cluster.IssueToken(auth.Claims{Device: "import", Read: []string{auth.Everything}, Write: []string{auth.Everything}})
			if err != nil {
				b.Fatal(err)
			}
			mapping := poles
			for b.Loop() {
				mapping.Type += "s" // a new table each time
				to := sender.New(b.Context(), sender.For(cluster.Profile().ForDevice(token)))
				if report, err := Run(b.Context(), bytes.NewReader(file), Options{Mapping: mapping, Sender: newCluster{to}}); err != nil || report.Changed != rows {
					b.Fatalf("%d records written: %v", report.Changed, err)
				}
			}
			b.ReportMetric(float64(b.N*rows)/b.Elapsed().Seconds(), "records/s")
		})
	}
}

type newCluster struct{ *sender.Sender }

func (newCluster) Tables() ([]record.Table, error) { return nil, nil }

func (newCluster) Find(string, map[string][]string) ([]Holder, error) { return nil, nil }

// BenchmarkCommands takes 200,000 rows through the command line and five server processes, and reports what each step costs a row.
func BenchmarkCommands(b *testing.B) {
	const rows = 200_000
	cluster, dir := localcluster.ForTest(b, localcluster.Options{Nodes: 5, Shards: 64, Memory: "1GiB"}), b.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "in.csv"), workOrders(rows, func(row int) int { return row % 5 }), 0o600); err != nil {
		b.Fatal(err)
	}
	servers := func() (spent time.Duration) {
		for i := range cluster.Size() {
			spent += usage.ServerCPU(cluster.PID(i))
		}
		return spent
	}
	run := func(step, line string, values ...any) {
		command := exec.CommandContext(b.Context(), localcluster.Binary(b), append(strings.Fields(fmt.Sprintf(line, values...)), "--profile", cluster.ProfilePath())...)
		var complaints strings.Builder
		command.Dir, command.Stderr = dir, &complaints
		start, before := time.Now(), servers()
		if err := command.Run(); err != nil {
			b.Fatal(step, err, complaints.String())
		}
		own := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		for unit, spent := range map[string]time.Duration{"wall": time.Since(start), "command": own, "servers": servers() - before} {
			b.ReportMetric(float64(spent.Microseconds())/rows, step+"-"+unit+"-µs")
		}
	}
	for n := 1; b.Loop(); n++ {
		run("import", "import in.csv --type t%d --id id --region-column area --lat lat --lon lon", n)
		run("export", "export out.csv --type t%d", n)
		run("feed", "office feed --json --type t%d", n)
		run("backup", "backup backup%d", n)
		taken, err := backup.Open(filepath.Join(dir, fmt.Sprint("backup", n)))
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(taken.Size())/float64(n*rows), "backup-bytes")
	}
}
