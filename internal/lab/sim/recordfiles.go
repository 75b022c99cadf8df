package sim

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/grouplog/grouplog/internal/lab/sim/report"
	"github.com/grouplog/grouplog/internal/lab/sim/workload"
)

const partExtension, serverExtension, networkExtension = ".simpart", ".simserver", ".simnetwork"

func (r *run) save(dir, name string, record any) error {
	path := filepath.Join(dir, name)
	if err := writeFile(path, record); err != nil {
		return err
	}
	r.logf("wrote %s", path)
	return nil
}

// Merge reads the records of a run on many machines from anywhere under these folders, checks the promises and makes the report.
// The check covers a share of the regions and tablets, so that machines can divide it; the zero share is all of them.
func Merge(checked workload.Part, dirs ...string) (*report.Report, error) {
	parts, err := readRecords[partRecord](dirs, partExtension)
	if err != nil {
		return nil, err
	}
	servers, err := readRecords[serverRecord](dirs, serverExtension)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(parts, func(a, b *partRecord) int { return cmp.Compare(a.Part.Index, b.Part.Index) })
	s := parts[0].Scenario
	if s == nil {
		return nil, errors.New("found 0 records of part 0")
	}
	var networks []*networkRecord
	if s.Sites.Zones != nil {
		networks, err = readRecords[networkRecord](dirs, networkExtension)
		if err == nil {
			err = checkComplete("network machine", networks, fingerprint(s), func(n *networkRecord) (uint64, int, int) { return n.Run, n.Number, n.Machines })
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(servers, func(a, b *serverRecord) int { return cmp.Compare(a.Number, b.Number) })
	err = errors.Join(
		checkComplete("part", parts, fingerprint(s), func(p *partRecord) (uint64, int, int) { return p.Run, p.Part.Index, p.Part.Count }),
		checkComplete("server", servers, fingerprint(s), func(s *serverRecord) (uint64, int, int) { return s.Run, s.Number, s.Servers }))
	if err != nil {
		return nil, err
	}
	all := runRecords{parts, servers, networks}
	r := all.merge(workload.New(s), checked, clockError)
	if !slices.ContainsFunc(servers, func(s *serverRecord) bool { return !s.DayMeasured }) {
		r.SetDay(all.dayCPU().Seconds())
	}
	return r, nil
}

func readRecords[R any](dirs []string, extension string) (records []*R, err error) {
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != extension {
				return err
			}
			record := new(R)
			records = append(records, record)
			readers.Go(func() error { return readFile(path, record) })
			return nil
		})
		if err := errors.Join(err, readers.Wait()); err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("found no file named *%s", extension)
	}
	return records, nil
}

// checkComplete requires exactly one record for each number, all of one run.
func checkComplete[R any](role string, records []R, run uint64, describe func(R) (run uint64, number, of int)) error {
	_, _, want := describe(records[0])
	found := make([]int, want)
	for _, record := range records {
		itsRun, number, of := describe(record)
		if itsRun != run || of != want || number >= want {
			return fmt.Errorf("the record of %s %d is of another run than the rest", role, number)
		}
		found[number]++
	}
	if number := slices.IndexFunc(found, func(n int) bool { return n != 1 }); number >= 0 {
		return fmt.Errorf("found %d records of %s %d, of %d", found[number], role, number, want)
	}
	return nil
}
