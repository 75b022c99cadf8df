package cluster

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/base/loops"
	"github.com/grouplog/grouplog/internal/control/placement"
	"github.com/grouplog/grouplog/internal/replication/peer"
)

const (
	serviceFormat, keptPeriods = 1, 1000
	// longestSilence is how long a node may stand still, as on a busy machine, and count as in service.
	longestSilence = 10 * time.Second
	// longestElection is the same for a majority that is linked, but commits nothing.
	longestElection = 30 * time.Second
)

// serviceLog is when this node has been in service, by its own clock: in touch with a quorum, whose backups were not late.
// In its file, the last period ends at the time of modification.
type serviceLog struct {
	path  string
	saved time.Time // the start of the file's last period

	mu      sync.Mutex // guards the fields below
	periods []period
	ongoing bool // the last period may be extended
}

type serviceFile struct {
	Periods []period `json:"periods"`
}

type period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (l *serviceLog) open(dir string) {
	l.path = filepath.Join(dir, "runs.json")
	var saved serviceFile
	info, err := os.Stat(l.path)
	if err == nil {
		err = jsonfile.Read(l.path, serviceFormat, &saved)
	}
	if n := len(saved.Periods); err == nil && n > 0 {
		saved.Periods[n-1].To, l.periods = info.ModTime(), saved.Periods
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read when this node has run, so it takes any earlier restore for a rehearsal", "error", err)
	}
}

// note takes a moment at which the node had a quorum.
func (l *serviceLog) note(at time.Time, backups *BackupStatus) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at = at.Round(0) // the monotonic clock may stand still while a machine is suspended
	switch last := len(l.periods) - 1; {
	case backups != nil && backups.Late:
		if due := clock.Now().Add(backups.Every - backups.Age).Round(0); l.ongoing && due.Before(l.periods[last].To) {
			l.periods[last].To = due
		}
		l.ongoing = false
	case l.ongoing && at.Sub(l.periods[last].To).Abs() <= longestSilence:
		l.periods[last].To = at
	default:
		l.periods, l.ongoing = append(l.periods[max(last-keptPeriods, 0):], period{at, at}), true
	}
}

// interrupt ends the last period.
func (l *serviceLog) interrupt() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ongoing = false
}

// wasOut reports whether the node is known not to have been in service at a moment, which may be still to come.
func (l *serviceLog) wasOut(at time.Time) (out bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, p := range l.periods {
		if l.ongoing && i == len(l.periods)-1 {
			p.To = p.To.Add(longestSilence)
		}
		if !p.From.After(at) && !p.To.Before(at) {
			return false
		}
		out = out || p.To.Before(at)
	}
	return out
}

// save belongs to the goroutine that calls note, so it keeps no reader waiting for the disk.
func (l *serviceLog) save() {
	periods := l.periods
	if len(periods) == 0 {
		return
	}
	last := periods[len(periods)-1]
	// Until this works, the period before seems to go on, which stops no cluster.
	if !last.From.Equal(l.saved) && jsonfile.Write(l.path, serviceFormat, serviceFile{periods}) == nil {
		l.saved = last.From
	}
	_ = os.Chtimes(l.path, time.Time{}, last.To) // a node whose disk fails serves nothing
}

func (c *Cluster) keepServiceLog(ctx context.Context) {
	for live := c.Refresh(ctx) == nil; live; live = loops.Rest(ctx, time.Second) {
		voters := c.Holders(placement.MetaShard)
		linked := placement.Count(voters, func(id peer.NodeID) bool { return id == c.self || c.transport.Alive(id) })
		if 2*linked <= len(voters) || clock.Since(*c.pulled.Load()) > longestElection {
			c.service.interrupt()
			continue
		}
		c.service.note(clock.Now(), c.backupStatus())
		c.service.save()
	}
}
