//go:build !linux

package wakeups

import "time"

// BatchEvents returns at once.
func BatchEvents(time.Time, func() (begins, ends time.Duration)) {}
