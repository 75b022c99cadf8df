package conformance

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/grouplog/grouplog/internal/lab/localcluster"
)

// perCrew is how many records the indexed query returns, at either size.
const perCrew = 100

// BenchmarkBindings prints the median CPU time and memory of each language's app, and their ratio to Go's.
// Each iteration starts new processes with new stores, and the languages take turns at every step.
func BenchmarkBindings(b *testing.B) {
	drivers := map[string][]string{"go": {filepath.Join(b.TempDir(), "goapp")}}
	languages := []string{"go"}
	for _, language := range bindings(b) {
		if drivers[language] = driverOf(language); drivers[language] != nil {
			languages = append(languages, language)
		}
	}
	output(b, exec.Command("go", "build", "-o", drivers["go"][0], "./goapp"))
	for _, records := range []int{3000, 200_000} {
		b.Run(fmt.Sprint("records=", records), func(b *testing.B) {
			t := &trial{site: newSite(b, localcluster.Options{Nodes: 1, Memory: "2GiB"}), records: records, languages: languages, samples: map[[2]string][]float64{}}
			t.operator(workOrders(records), "import", "-", "--region", "north", "--type", "order", "--place-column", "pole")
			writer := startApp(b, drivers["go"])
			t.open(writer, "office", b.TempDir())
			succeed(writer, object{"do": "sync"})
			for round := 0; b.Loop(); round++ {
				t.round(drivers, writer, round)
			}
			t.print()
		})
	}
}

func workOrders(records int) []byte {
	var rows bytes.Buffer
	random := rand.New(rand.NewPCG(1, 1))
	for i := range records {
		fmt.Fprintf(&rows, `{"id": "%d", "pole": "feeder-%03d/pole-%d", "crew": "crew %d", "status": %q, "hours": %d, "cost": %d.%02d, "urgent": %t, `+
			`"opened": "2026-%02d-%02dT08:%02d:00Z", "address": "%d Harbour Road", "parts": ["fuse", "clamp %d"], "notes": "Caller reports a %s near the meter. Reference %x."}`+"\n",
			i, random.IntN(500), i, i%(records/perCrew), []string{"open", "claimed", "done"}[i%3], 1+i%8, random.IntN(900), random.IntN(100), i%7 == 0,
			1+i%12, 1+i%28, i%60, random.IntN(9000), i%40, []string{"loose cable", "humming transformer", "fallen branch"}[random.IntN(3)], random.Uint64())
	}
	return rows.Bytes()
}

type trial struct {
	site
	records   int
	languages []string
	measures  []string
	samples   map[[2]string][]float64 // by measure and language
}

func succeed(a *app, command object) any {
	answer := a.ask(command)
	if answer["error"] != nil {
		a.t.Fatal(answer)
	}
	return answer["ok"]
}

func (t *trial) open(a *app, device, dir string) {
	config := object{"servers": t.Addrs(), "ca": t.ca(), "token": t.token(device)}
	succeed(a, object{"do": "open", "path": filepath.Join(dir, device), "config": config})
	succeed(a, object{"do": "setNeeds", "needs": []object{{"region": "north", "type": "order"}}})
}

func (t *trial) round(drivers map[string][]string, writer *app, round int) {
	dir := t.t.TempDir()
	defer os.RemoveAll(dir)
	apps, idle := map[string]*app{}, map[string]float64{}
	for _, language := range t.languages {
		a := startApp(t.t, drivers[language])
		defer a.kill()
		succeed(a, object{"do": "userOf", "token": "none"})
		apps[language], idle[language] = a, peakMiB(a)
		t.note("idle process, MiB", language, idle[language])
		t.open(a, language, dir)
	}
	// timed takes CPU time in units of this many nanoseconds. Every language must give the same answer.
	timed := func(measure string, unit float64, command object) {
		answers := map[any]bool{}
		for _, language := range t.languages {
			before := cpu(apps[language])
			if answer := succeed(apps[language], command); answer != nil && command["do"] != "repeatEdit" {
				answers[answer] = true
			}
			t.note(measure, language, float64(cpu(apps[language])-before)/unit)
		}
		if len(answers) > 1 {
			t.t.Fatalf("%s: the answers differ: %v", measure, answers)
		}
	}
	everyone := func(command object) {
		var all sync.WaitGroup
		for _, a := range apps {
			all.Go(func() { succeed(a, command) })
		}
		all.Wait()
	}
	// warmed leaves a just-in-time compiler's work out. Short turns keep a busy machine from favouring one language.
	warmed := func(measure string, times, warmUps int, command object) {
		command["times"], command["first"] = warmUps, 0
		everyone(command)
		for turn := range 20 {
			command["times"], command["first"] = times, warmUps+turn*times
			timed(measure, 1e3*float64(times), command)
		}
	}
	grown := func(measure string) {
		for language, a := range apps {
			t.note(measure, language, peakMiB(a)-idle[language])
		}
	}
	timed("first sync, ms", 1e6, object{"do": "sync"})
	for i := range 5 {
		succeed(writer, object{"do": "repeatEdit", "times": 1000, "among": 1000, "first": (round*5 + i) * 1000})
		succeed(writer, object{"do": "sync"})
		timed("sync of 1,000 changes, ms", 1e6, object{"do": "sync"})
	}
	grown("peak memory over idle after those, MiB")
	everyone(object{"do": "index", "fields": []string{"crew"}})
	warmed("indexed query of 100 records, µs", 30, 300, object{"do": "repeatSelect", "sql": "field(fields, 'crew') = ?", "among": t.records / perCrew})
	warmed("get, µs", 300, 15_000, object{"do": "repeatGet", "among": t.records})
	warmed("edit, µs", 50, 3000, object{"do": "repeatEdit", "among": t.records})
	grown("peak memory over idle after all, MiB")
}

func (t *trial) note(measure, language string, value float64) {
	if !slices.Contains(t.measures, measure) {
		t.measures = append(t.measures, measure)
	}
	key := [2]string{measure, language}
	t.samples[key] = append(t.samples[key], value)
}

func (t *trial) print() {
	median := func(measure, language string) float64 {
		samples := slices.Sorted(slices.Values(t.samples[[2]string{measure, language}]))
		return samples[len(samples)/2]
	}
	for _, measure := range t.measures {
		fmt.Printf("%7d %-40s", t.records, measure)
		for _, language := range t.languages {
			fmt.Printf("  %s %6.1f (%.2f)", language, median(measure, language), median(measure, language)/median(measure, "go"))
		}
		fmt.Println()
	}
}

// cpu is the nanoseconds that all threads of an app have run.
func cpu(a *app) int64 {
	var spent unix.Timespec
	must(a.t, unix.ClockGettime(int32(^a.process.Process.Pid<<3|2), &spent)) // the clock that clock_getcpuclockid(3) gives
	return spent.Nano()
}

func peakMiB(a *app) float64 {
	process, err := procfs.NewProc(a.process.Process.Pid)
	must(a.t, err)
	status, err := process.NewStatus()
	must(a.t, err)
	return float64(status.VmHWM) / (1 << 20)
}
