package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// loaded returns a site with this many records of about 500 bytes, in 16 groups.
func loaded(b *testing.B, records int) *devicetest.Site {
	site := devicetest.NewSite(b, 1)
	for start := 0; start < records; start += 1000 {
		var edits []*pb.Edit
		for i := start; i < start+1000; i++ {
			e := devicetest.Noise("order", fmt.Sprint(i), fmt.Sprintf("p%02d", i%16), 175)
			e.Fields = append(e.Fields, devicetest.Edit(0, "", "", "", "crew", fmt.Sprintf(`"crew %d"`, i%1000), "form", fmt.Sprintf(`"%300s"`, "")).Fields...)
			edits = append(edits, e)
		}
		site.Write("north", edits...)
	}
	for _, place := range []int{0, 0, 8, 0, 4, 8, 12, 0, 2, 4, 6, 8, 10, 12, 14} {
		site.Split(record.Table{Region: "north", Type: "order"}, fmt.Sprintf("p%02d", place))
	}
	site.Trim()
	return site
}

func BenchmarkTablet(b *testing.B) {
	for _, records := range []int{3000, 100_000} {
		site := loaded(b, records)
		run := func(name string, body func(*testing.B, *app)) {
			b.Run(fmt.Sprint(name, "/records=", records), func(b *testing.B) { body(b, newApp(b, configFor(site, "ana"), north).sync()) })
		}
		run("first sync", func(b *testing.B, _ *app) {
			for b.Loop() {
				must(b, newApp(b, configFor(site, "ben"), north).sync().Close())
			}
		})
		for _, changes := range []int{1, 1000} {
			run(fmt.Sprint("sync of ", changes, " changes"), func(b *testing.B, a *app) {
				for round := 0; b.Loop(); round++ {
					b.StopTimer()
					edits := make([]*pb.Edit, changes)
					for i := range edits {
						edits[i] = devicetest.Edit(pb.Edit_ADD, "order", fmt.Sprint((round*changes+i)*7%records), "", "n", "1")
					}
					site.Write("north", edits...)
					b.StartTimer()
					a.sync()
				}
			})
		}
		run("edit", func(b *testing.B, a *app) {
			for i := 0; b.Loop(); i++ {
				a.apply(client.Patch(client.Ref{Region: "north", Type: "order", ID: fmt.Sprint(i % records)}, client.Fields{"n": i}))
			}
		})
		run("drop of a need that was read", func(b *testing.B, a *app) {
			for b.Loop() {
				b.StopTimer()
				must(b, a.SetNeeds(north))
				a.sync().count("SELECT count(*) FROM records WHERE field(fields, 'crew') != ''")
				b.StartTimer()
				must(b, a.SetNeeds())
				a.sync()
			}
		})
		run("get", func(b *testing.B, a *app) {
			for i := 0; b.Loop(); i++ {
				a.sees(client.Ref{Region: "north", Type: "order", ID: fmt.Sprint(i % records)})
			}
		})
		for _, indexed := range []bool{false, true} {
			run(fmt.Sprint("query, indexed ", indexed), func(b *testing.B, a *app) {
				if indexed {
					must(b, a.Index("crew"))
				}
				for i := 0; b.Loop(); i++ {
					for _, err := range a.Select(b.Context(), "region = 'north' AND type = 'order' AND field(fields, 'crew') = ?", fmt.Sprint("crew ", i%1000)) {
						must(b, err)
					}
				}
			})
		}
	}
}

// BenchmarkPrefetch has an encrypted tablet of 300,000 records. A tenth of them name a file, which is too large for the policy.
func BenchmarkPrefetch(b *testing.B) {
	const records = 300_000
	site := loaded(b, records)
	config := configFor(site, "ana")
	config.Key = make([]byte, 32)
	photos := 0
	setPhoto := func(id int) *pb.Edit {
		photos++
		return devicetest.Edit(pb.Edit_PATCH, "order", fmt.Sprint(id), "", "photo", fmt.Sprintf(`{"$file":"%064x","size":300000}`, photos))
	}
	for start := 0; start < records; start += 10_000 {
		var edits []*pb.Edit
		for id := start; id < start+10_000; id += 10 {
			edits = append(edits, setPhoto(id))
		}
		site.Write("north", edits...)
	}
	a := newApp(b, config, north)
	must(b, a.SetPrefetch(client.Prefetch{Need: north, MaxBytes: 1000}))
	must(b, a.Sync(b.Context()))
	for name, change := range map[string]func(){
		"nothing new": func() {},
		"a new photo": func() { site.Write("north", setPhoto(0)) },
		"a start":     func() { must(b, errors.Join(a.Suspend(), a.Resume())) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				change()
				must(b, a.Sync(b.Context()))
			}
		})
	}
}
