package attach

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/exchange"
)

// The cluster says "unavailable" both when it is in trouble itself and when one file's copies are out of reach.
// So such a file is not given up, but takes turns with the others.

const firstTurn, mostDoublings = time.Second, 8

var errGaveWay = errors.New("other files go first")

// takeTurn runs a transfer, and returns errGaveWay if the file stays unavailable for its turn and othersWait says so.
// Each turn of a file is twice as long as its last. The session's patience runs on through turns that achieve nothing.
func (s *Session) takeTurn(ctx context.Context, hash string, othersWait func() bool, transfer func(context.Context) error) error {
	turn, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var since time.Time
	var refused error
	s.moves.Failed = func(err error) {
		if refusal, ok := errors.AsType[*wire.Refusal](err); !ok || refusal.Code != wire.CodeUnavailable {
			return
		}
		if since.IsZero() {
			since = time.Now()
		}
		if time.Since(since) >= firstTurn<<min(s.turns[hash], mostDoublings) && othersWait() {
			refused = err
			cancel(errGaveWay)
		}
	}
	defer func() { s.moves.Failed = nil }()
	err := transfer(turn)
	if !errors.Is(err, errGaveWay) {
		if err == nil {
			s.stalled = 0
		}
		return err
	}
	s.turns[hash]++
	s.stalled += time.Since(since)
	s.cache.flow.update(func() { s.cache.flow.failures[hash] = refused })
	s.cache.report(hash)
	if patience := s.moves.Patience; patience > 0 && s.stalled >= patience {
		return fmt.Errorf("%w after %v without progress: %w", exchange.ErrGaveUp, patience, refused)
	}
	return err
}
