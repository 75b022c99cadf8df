package store

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"grouplog/internal/record"
)

// A checkpoint gives each table a page, however little it has gained, and reading a small page costs about as much as 15 KiB more
// of a large one. So between storms, each replica rewrites its tables' newest pages as fewer.

const (
	mergedBytes = 32 << 10 // more, and a tablet that synced lately would read mostly what it has
	// mostMerged bounds one table's work. Older pages are seldom read.
	mostMerged = 48
	// leastSaved is how many pages a merge must save. With fewer, each checkpoint would rewrite the one before.
	leastSaved = 2
	// A store is quiet while its logs grow by less than quietBytes in a quietPeriod.
	quietBytes, quietPeriod = 64 << 10, time.Second / 4
)

// mergeWhenQuiet merges pages until ctx ends, and gives way whenever uploads come fast.
func (s *Store) mergeWhenQuiet(ctx context.Context) {
	ticker := time.NewTicker(quietPeriod)
	defer ticker.Stop()
	for before := s.logBytes.Load(); ; before = s.logBytes.Load() {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		until := time.Now().Add(quietPeriod)
		err := s.MergePages(func() bool { return s.logBytes.Load()-before < quietBytes && time.Now().Before(until) })
		if err != nil {
			slog.Error("merging pages of log failed", "cause", err)
		}
	}
}

// MergePages merges the small pages of the tables that have been checkpointed, for as long as proceed says.
func (s *Store) MergePages(proceed func() bool) error {
	for _, shard := range s.allShards() {
		for proceed() {
			name, ok := shard.takeNewlyPaged()
			if !ok {
				break
			}
			if err := shard.mergePages(name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Shard) takeNewlyPaged() (name record.Table, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name = range s.newlyPaged {
		delete(s.newlyPaged, name)
		return name, true
	}
	return name, false
}

// mergePages rewrites a table's last small pages under new numbers. Only heads and signposts point to the last ones, and they change with them.
func (s *Shard) mergePages(name record.Table) error {
	s.tidying.Lock() // a sweep must not delete some of them meanwhile
	defer s.tidying.Unlock()
	t, _, err := s.Table(name)
	if err != nil {
		return err
	}
	small, err := s.smallTail(t)
	if err != nil {
		return err
	}
	batches := batchPages(small)
	if len(small)-len(batches) < leastSaved {
		return nil
	}
	var rows writes
	freed := 0
	for _, p := range small {
		s.deletePage(&rows, t, p)
		freed += p.stored
	}
	rows = slices.Grow(rows, freed+freed/8)
	writer, lastPages := pageWriter{shard: s, table: new(*t), rows: &rows}, map[uint64]uint64{}
	for _, batch := range batches {
		writer.addMerged(batch, lastPages)
	}
	if replaced, err := s.replacePages(t, rows, lastPages); !replaced {
		return err
	}
	for _, p := range small {
		s.store.pages.Invalidate(t.pageKey(p.number))
	}
	s.store.freedBytes.Add(int64(freed))
	return nil
}

// smallTail returns the table's last pages that are under half full, oldest first. It leaves out those that a trim has reached,
// or a quiet table's oldest log would be carried along for ever.
func (s *Shard) smallTail(t *Table) (small []*page, _ error) {
	for number := t.lastPage; number > 0 && len(small) < mostMerged; number-- {
		p, err := s.storedPage(t, number)
		if errors.Is(err, ErrGone) {
			break
		}
		if err != nil {
			return nil, err
		}
		if p.stored > mergedBytes/2 || slices.ContainsFunc(p.runs, func(r run) bool { return t.Group(r.group) == nil || r.from < t.Group(r.group).swept }) {
			break
		}
		small = append(small, p)
	}
	slices.Reverse(small)
	return small, nil
}

// batchPages cuts pages into stretches that each fit one.
func batchPages(pages []*page) (batches [][]*page) {
	for len(pages) > 0 {
		n, size := 0, 0
		for ; n < len(pages) && size+pages[n].stored <= mergedBytes; n++ {
			size += pages[n].stored
		}
		batches, pages = append(batches, pages[:n]), pages[n:]
	}
	return batches
}

// addMerged writes consecutive pages as one. lastPages has the new page of each group that has been moved so far.
func (w *pageWriter) addMerged(pages []*page, lastPages map[uint64]uint64) {
	runs := map[uint64][]run{}
	for _, p := range pages {
		for _, r := range p.runs {
			runs[r.group] = append(runs[r.group], r)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(runs)) {
		whole, blocks := runs[group][0], Blocks{}
		for _, r := range runs[group] {
			whole.to, blocks = r.to, append(blocks, r.blocks)
		}
		if moved, ok := lastPages[group]; ok {
			whole.previous = moved
		}
		lastPages[group] = w.addRun(whole, blocks)
	}
	w.end()
}

// replacePages stores rows and points groups to their new last pages, unless the table's pages have changed since t.
func (s *Shard) replacePages(t *Table, rows writes, lastPages map[uint64]uint64) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	resident, err := s.loadLocked(t.Name)
	if err != nil || resident.current.incarnation != t.incarnation || resident.current.lastPage != t.lastPage {
		return false, err
	}
	editor, shelves := editTable(resident.current), map[uint64]bool{}
	for _, id := range slices.Sorted(maps.Keys(lastPages)) {
		editor.editGroup(id).page, editor.lastPage = lastPages[id], max(editor.lastPage, lastPages[id])
		shelves[(id-1)/shelfSize] = true
	}
	// The stored heads are those of the last checkpoint, and must stay so: replay starts from there.
	for shelf := range shelves {
		var heads []byte
		row := s.groupKey(kindHeads, t.Name, shelf)
		_, err := s.store.get(row, func(value []byte) error {
			return eachHead(shelf, value, func(id uint64, head Head, _ uint64) { heads = appendHead(heads, head, editor.Group(id).page) })
		})
		if err != nil {
			return false, err
		}
		rows.set(row, heads)
	}
	if err := s.store.write(rows); err != nil {
		return false, err
	}
	resident.current = editor.Table
	return true, nil
}
