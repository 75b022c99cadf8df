package attach

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/grouplog/grouplog/internal/tablet/transfer"
)

// A small file takes a round trip and little else, so many of them travel side by side, each lane on a connection of its own.
const (
	smallFile = 32 << 10
	// filesPerLane is the least that pays for a lane's handshake.
	filesPerLane = 8
	mostLanes    = 6
)

var errLeftOver = errors.New("the file has to travel by itself")

// inLanes transfers so many small files side by side, and returns what became of each. It returns nil if they are too few.
// A fault that is not about one file ends all lanes, for the rest of the session. The caller then rides it out with one file at a time.
func (s *Session) inLanes(ctx context.Context, files int, largest int64, preempted func() bool, move func(ctx context.Context, lane *Session, file int) error) []error {
	lanes := min(files/filesPerLane, mostLanes)
	if lanes < 2 || s.token == "" || s.lanesFailed.Load() {
		return nil
	}
	results := slices.Repeat([]error{errLeftOver}, files)
	_ = s.cache.background(ctx, largest, preempted, func(ctx context.Context) error { // the next transfer meets the same obstacle
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		failed := func(err error) {
			if err != nil && !aboutTheFile(err) && ctx.Err() == nil {
				s.lanesFailed.Store(true)
				stop(errLeftOver)
			}
		}
		var taken atomic.Int64
		var running sync.WaitGroup
		for range lanes {
			running.Go(func() {
				lane := s.lane()
				defer lane.Close()
				lane.moves.Failed = failed
				for i := int(taken.Add(1)) - 1; i < files && ctx.Err() == nil; i = int(taken.Add(1)) - 1 {
					results[i] = move(ctx, lane, i)
					failed(results[i])
				}
			})
		}
		running.Wait()
		return nil
	})
	return results
}

// lane returns a session that has this one's token, and asks the app for no other.
func (s *Session) lane() *Session {
	nodes := s.cache.config.Connect(func(_ context.Context, expired bool) (string, error) {
		if expired {
			return "", errLeftOver
		}
		return s.token, nil
	})
	lane := &Session{cache: s.cache, nodes: nodes, moves: transfer.New(nodes)}
	lane.moves.Patience = s.moves.Patience
	return lane
}

// sendSmall uploads the small files at the head of a line in lanes, and reports whether it has tried to.
func (s *Session) sendSmall(ctx context.Context, line []owed, state queueState) bool {
	if s.lanesFailed.Load() {
		return false
	}
	files, largest := 0, int64(0)
	for ; files < len(line) && line[files].Size <= smallFile; files++ {
		largest = max(largest, line[files].Size)
	}
	results := s.inLanes(ctx, files, largest, func() bool { return s.cache.queueState() != state }, func(ctx context.Context, lane *Session, i int) error {
		return lane.upload(ctx, line[i], lane.uploader(line[i]))
	})
	if slices.ContainsFunc(results, func(err error) bool { return err != nil && aboutTheFile(err) }) {
		s.lanesFailed.Store(true) // such files stay in line until each has failed by itself
	}
	return results != nil
}

// fetchSmall downloads in lanes the small files that come next, if all of them fit. It returns how many of wanted it has looked at.
func (s *Session) fetchSmall(ctx context.Context, p *prefetch, wanted []Wanted, preempted func() bool, skip func(hash string) bool, ended func(Wanted, error)) (passed int) {
	const mostFiles = 1024
	var small []Wanted
	var bytes, largest int64
	for listed := map[string]bool{}; passed < len(wanted) && len(small) < mostFiles; passed++ {
		w := wanted[passed]
		if w.Size > w.MaxSize || s.cache.deferred(w.Size) || listed[w.Hash] || skip(w.Hash) {
			continue
		} else if w.Size > smallFile {
			break
		}
		listed[w.Hash], small, bytes, largest = true, append(small, w), bytes+w.Size, max(largest, w.Size)
	}
	if len(small) < 2*filesPerLane || !p.fits(bytes) {
		return passed
	}
	for i, err := range s.inLanes(ctx, len(small), largest, preempted, func(ctx context.Context, lane *Session, i int) error {
		content, err := lane.fetch(ctx, small[i].Source, func(size, _ int64) error {
			if size != small[i].Size {
				return errLeftOver
			}
			return nil
		})
		if err == nil {
			content.release()
		}
		return err
	}) {
		ended(small[i], err)
	}
	return passed
}

// fits makes room for so many bytes, if it may. After a failure, admit meets the same one.
func (p *prefetch) fits(bytes int64) bool {
	if p.partial {
		excess, _, err := p.cache.excess(bytes, forDownloads)
		return excess <= 0 && err == nil
	}
	if bytes > p.room {
		return false
	}
	fits, _ := p.cache.makeRoom(bytes, p.keep)
	return fits
}
