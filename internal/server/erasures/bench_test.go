package erasures_test

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/localcluster"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// BenchmarkAThousandErasures erases a hundredth of a table whose whole past is in the log, on three nodes. Run it with -benchtime 1x.
// One tablet has synced since the records' last changes, and another has missed a change of every tenth record.
func BenchmarkAThousandErasures(b *testing.B) {
	const records, groups, erased = 100_000, 100, 1000
	for _, perCommand := range []int{erased, 1} {
		b.Run(fmt.Sprint(perCommand, "-at-once"), func(b *testing.B) {
			site := devicetest.SiteOf(b, localcluster.ForTest(b, localcluster.Options{Nodes: 3}))
			random, table := rand.New(rand.NewPCG(1, 2)), record.Table{Region: "north", Type: "customer"}
			write := func(op pb.Edit_Op, every int) {
				var edits []*pb.Edit
				for i := 0; i < records; i += every {
					edits = append(edits, devicetest.Edit(op, table.Type, fmt.Sprint(i), fmt.Sprintf("%03d", i*groups/records),
						"name", fmt.Sprintf(`"%x"`, random.Uint64()), "phone", fmt.Sprintf(`"555-%07d"`, random.IntN(1e7)), "tariff", `"standard"`))
				}
				for some := range slices.Chunk(edits, 1000) {
					site.Write(table.Region, some...)
				}
			}
			for i := 1; i < groups; i++ {
				site.Split(table, fmt.Sprintf("%03d", i))
			}
			write(pb.Edit_PUT, 1)
			tablet := func(name string) (sync func() float64) {
				c, err := client.Open(filepath.Join(b.TempDir(), name), client.Config{Servers: site.Addrs(), TLS: site.TLS(), Token: client.FixedToken(site.Token(name))})
				must(b, err)
				b.Cleanup(func() { must(b, c.Close()) })
				must(b, c.SetNeeds(client.Need{Region: table.Region, Type: table.Type}))
				return func() float64 {
					must(b, c.Sync(b.Context()))
					status, err := c.Status()
					must(b, err)
					return float64(status.Downloaded) / 1000
				}
			}
			current, behind := tablet("current"), tablet("behind")
			whole := behind()
			write(pb.Edit_PATCH, 10)
			current()

			var ids []string
			for _, id := range random.Perm(records)[:erased] {
				ids = append(ids, fmt.Sprint(id))
			}
			b.ResetTimer()
			for some := range slices.Chunk(ids, perCommand) {
				args := append([]string{"office", "--profile", site.ProfilePath(), "erase", table.Region, table.Type}, some...)
				if said, err := exec.CommandContext(b.Context(), localcluster.Binary(b), args...).CombinedOutput(); err != nil {
					b.Fatalf("%v: %s", err, said)
				}
			}
			b.StopTimer()
			b.ReportMetric(whole, "whole-kB")
			b.ReportMetric(current(), "current-kB")
			b.ReportMetric(behind(), "behind-kB")
		})
	}
}
