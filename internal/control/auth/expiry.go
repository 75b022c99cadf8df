package auth

import (
	"fmt"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
)

// Bounds returns two times between which the present lies. earliest is zero if nothing is known.
type Bounds func() (earliest, latest time.Time)

func ownClock() (earliest, latest time.Time) {
	now := clock.Now()
	return now, now
}

var errTimeUnknown = fmt.Errorf("%w: the nodes' clocks disagree, or are not known yet", ErrUnavailable)

// checkExpiry gives a verdict only if it holds at both bounds.
func (b Bounds) checkExpiry(expires time.Time) error {
	switch earliest, latest := b(); {
	case !earliest.Before(expires):
		return ErrExpired
	case earliest.IsZero() || !latest.Before(expires):
		return errTimeUnknown
	}
	return nil
}
