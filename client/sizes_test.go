package client_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/grouplog/grouplog/client"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device/devicetest"
	"github.com/grouplog/grouplog/proto/pb"
)

// size is what a tablet holds. It has as many files queued as edits.
type size struct{ records, needs, queued int }

// BenchmarkEveryCall grows one size at a time. Each call has the same result at all of them, so it should take the same time,
// but for those that take or return all needs, edits or files, and the builds of indexes.
func BenchmarkEveryCall(b *testing.B) {
	for _, s := range []size{{10_000, 10, 10}, {1_000_000, 10, 10}, {10_000, 10_000, 10}, {10_000, 10, 10_000}} {
		b.Run(fmt.Sprintf("records=%d,needs=%d,queued=%d", s.records, s.needs, s.queued), func(b *testing.B) {
			site := s.load(b)
			config := configFor(site, "ana")
			config.Key = make([]byte, 32)
			a := sized{newApp(b, config, s.allNeeds()...).sync(), s, b}
			a.timeBuilds()
			a.timeSyncs(site)
			a.fillQueue()
			a.timeReads()
			a.timeWrites()
			start := time.Now()
			a.sync()
			b.Logf("the queue was sent in %v", time.Since(start))
		})
	}
}

func placeOf(i int) string { return fmt.Sprintf("p%07d", i) }

// load gives ten records each due date, asset, rare word and hectare, in groups of about 2,000.
func (s size) load(b *testing.B) *devicetest.Site {
	site, random := devicetest.NewSite(b, 1), rand.New(rand.NewPCG(1, 2))
	site.Ctx = b.Context() // without its time limit
	words, side := rand.NewZipf(random, 1.1, 1, 5000), math.Sqrt(float64(s.records)/10)/1112
	for start := 0; start < s.records; start += 2000 {
		var edits []*pb.Edit
		for i := start; i < start+2000; i++ {
			tenth := i * 7919 % (s.records / 10)
			note := fmt.Sprintf("tag%dx", tenth)
			for range 15 {
				note += fmt.Sprint(" word", words.Uint64())
			}
			edits = append(edits, devicetest.Edit(pb.Edit_PUT, "order", fmt.Sprint(i), placeOf(i), "note", `"`+note+`"`, "status", `"open"`,
				"due", fmt.Sprint(tenth), "asset", fmt.Sprintf(`"%d"`, tenth), "lat", fmt.Sprint(side*random.Float64()), "lon", fmt.Sprint(side*random.Float64())))
		}
		site.Write("north", edits...)
		site.Split(record.Table{Region: "north", Type: "order"}, placeOf(start))
	}
	site.Trim()
	return site
}

// allNeeds cover the records, and leave gaps between each other.
func (s size) allNeeds() (needs []client.Need) {
	for i := range s.needs {
		needs = append(needs, client.Need{Region: "north", Type: "order", From: placeOf(i * s.records / s.needs), To: placeOf((i+1)*s.records/s.needs - 1)})
	}
	return needs
}

type sized struct {
	*app
	size
	b *testing.B
}

func (a sized) time(name string, call func(i int) error) {
	a.b.Run(name, func(b *testing.B) {
		must(b, call(0))
		for i := 1; b.Loop(); i++ {
			must(b, call(i))
		}
	})
}

func failure[T any](_ T, err error) error { return err }

// timeBuilds also reports the longest that an edit took meanwhile.
func (a sized) timeBuilds() {
	for name, build := range map[string]func() error{
		"Index":         func() error { return a.Index("due") },
		"Index of two":  func() error { return a.Index("asset", "due") },
		"IndexText":     func() error { return a.IndexText("order", "note") },
		"IndexLocation": func() error { return a.IndexLocation("order", "lat", "lon") },
	} {
		built, start, longest := make(chan error, 1), time.Now(), time.Duration(0)
		go func() { built <- build() }()
		for i := 0; len(built) == 0; i++ {
			began := time.Now()
			a.apply(client.Patch(order("north", i), client.Fields{"n": i}))
			longest = max(longest, time.Since(began))
			time.Sleep(20 * time.Millisecond)
		}
		must(a.b, <-built)
		a.b.Logf("%s took %v, and an edit up to %v", name, time.Since(start), longest)
		a.time(name+" again", func(int) error { return build() })
	}
}

func (a sized) timeSyncs(site *devicetest.Site) {
	ctx, first := a.b.Context(), a.allNeeds()[0]
	a.sync()
	a.time("Sync of nothing", func(int) error { return a.Sync(ctx) })
	a.time("SyncFirst of nothing", func(int) error {
		rest, err := a.SyncFirst(ctx, first)
		return errors.Join(err, <-rest)
	})
	a.time("Sync of one each way", func(i int) error {
		site.Write("north", devicetest.Edit(pb.Edit_ADD, "order", "5000", "", "n", "1"))
		return errors.Join(a.Apply(client.Patch(seventeen, client.Fields{"n": i})), a.Sync(ctx))
	})
}

func (a sized) fillQueue() {
	for i := range a.queued {
		must(a.b, failure(a.Attach(order("north", i), "photo", "photo.jpg", strings.NewReader(fmt.Sprint(i)))))
	}
}

func (a sized) timeReads() {
	const table = "region = 'north' AND type = 'order' AND "
	ctx, need := a.b.Context(), client.Need{Region: "north", Type: "order", From: placeOf(7), To: placeOf(7)}
	a.time("Get", func(i int) error { return failure(a.Get(ctx, order("north", i*7919%a.records))) })
	for _, q := range [][2]string{
		{"a page", table + "1 ORDER BY key LIMIT 10"},
		{"an id", "type = 'order' AND id = '17'"},
		{"a value", table + "field(fields, 'due') = 7 ORDER BY key"},
		{"a range", table + "field(fields, 'due') BETWEEN 7 AND 8"},
		{"the first by a field", table + "1 ORDER BY field(fields, 'due') LIMIT 10"},
		{"two fields", table + "field(fields, 'asset') = '7' AND field(fields, 'due') > 0"},
		{"a join", table + "id = '17' AND (SELECT count(*) FROM records o WHERE " + table + "field(o.fields, 'asset') = records.id) > 0"},
		{"a place", table + "place = 'p0005000'"},
		{"places", table + "place LIKE 'p000500%'"},
		{"the first by place", table + "1 ORDER BY place LIMIT 10"},
		{"the pending", "state = 'pending' LIMIT 10"},
		{"the problems", table + "state = 'problem'"},
	} {
		a.time("Select "+q[0], func(int) (err error) {
			for _, err = range a.Select(ctx, q[1]) {
			}
			return err
		})
	}
	a.time("Search words", func(int) error { return failure(a.Search(ctx, client.Search{Text: "word0 tag7x"})) })
	a.time("Search a box", func(int) error {
		return failure(a.Search(ctx, client.Search{Box: &client.Box{North: 0.001, East: 0.001}}))
	})
	a.time("Search the nearest", func(int) error {
		return failure(a.Search(ctx, client.Search{Near: &client.Circle{Latitude: 0.01, Longitude: 0.01, Radius: 1e5}, Limit: 10}))
	})
	a.time("Needs", func(int) error { return failure(a.Needs(), nil) })
	a.time("Ready", func(int) error { return failure(a.Ready(need), nil) })
	a.time("Status", func(int) error { return failure(a.Status()) })
	a.time("Problems", func(int) error { return failure(a.Problems()) })
	a.time("Unsaved", func(int) error { return failure(a.Unsaved()) })
	a.time("UnsentFiles", func(int) error { return failure(a.UnsentFiles()) })
	a.time("Prefetches", func(int) error { return failure(a.Prefetches()) })
	r, err := a.Get(ctx, order("north", 0))
	must(a.b, err)
	photo := r.Fields.Files()[0]
	closed := func(content client.FileReader, err error) error {
		must(a.b, err)
		return content.Close()
	}
	a.time("FileStatus", func(int) error { return failure(a.FileStatus(photo)) })
	a.time("OpenFile", func(int) error { return closed(a.OpenFile(photo)) })
	a.time("Fetch", func(int) error { return closed(a.Fetch(ctx, r.Ref, photo)) })
}

// timeWrites takes each edit back, so that the queue keeps its size.
func (a sized) timeWrites() {
	calls, err := a.Unsaved()
	must(a.b, err)
	last, needs := calls[len(calls)-1].ID, a.allNeeds()
	withdrawn := func(err error) error {
		last++
		return errors.Join(err, a.Withdraw(last))
	}
	a.time("Apply and Withdraw", func(i int) error {
		return withdrawn(a.Apply(client.Patch(order("north", 9000+i%1000), client.Fields{"n": -i})))
	})
	a.time("Attach, Withdraw and RemoveFile", func(i int) error {
		file, err := a.Attach(seventeen, "scan", "", strings.NewReader(fmt.Sprint("scan", i)))
		return errors.Join(withdrawn(err), a.RemoveFile(file))
	})
	a.time("AddFile", func(int) error { return failure(a.AddFile("", strings.NewReader("the same"))) })
	a.time("SetNeeds", func(i int) error { return a.SetNeeds(needs[i%2:]...) })
	must(a.b, a.SetNeeds(needs...))
	a.time("SetPrefetch", func(int) error { return a.SetPrefetch(client.Prefetch{Need: north}) })
	a.time("SetMetered and LinkUp", func(i int) error {
		a.SetMetered(i%2 == 0)
		a.LinkUp()
		return nil
	})
	a.time("Suspend and Resume", func(int) error { return errors.Join(a.Suspend(), a.Resume()) }) // which is Close and Open
}
