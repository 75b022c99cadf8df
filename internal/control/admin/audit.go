package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grouplog/grouplog/internal/base/clock"
	"github.com/grouplog/grouplog/internal/base/jsonfile"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// AuditFile is the audit log's name in a data folder.
const AuditFile = "audit.log"

// auditFileBytes is the size at which the file is set aside. One older file is kept.
const auditFileBytes = 16 << 20

// auditWait is how long an answer waits for this node's file. It may be the refusal that sends the operator to a sound node.
const auditWait = 3 * time.Second

// auditReadWait is how long a reader waits for it, with time to spare for two full files.
const auditReadWait = 10 * time.Second

// AuditEntry is one operator action.
type AuditEntry struct {
	Time    time.Time `json:"time"`
	Node    string    `json:"node"`
	Who     string    `json:"who,omitempty"` // empty for the shared credential
	From    string    `json:"from"`
	Action  string    `json:"action"`
	Request string    `json:"request,omitempty"`
	Status  int       `json:"status"`
	// Position is that of a change of access which has succeeded.
	Position Position `json:"position,omitzero"`
}

// Unplaced returns the entry as a node of a release up to 0.3.0 keeps it, which is the same for all its copies.
func (e AuditEntry) Unplaced() AuditEntry {
	e.Position = Position{}
	return e
}

// Placed returns the position of each entry that has one in any of its copies, by its Unplaced form.
func Placed(entries []AuditEntry) map[AuditEntry]Position {
	positions := map[AuditEntry]Position{}
	for _, e := range entries {
		if e.Position.Known() {
			positions[e.Unplaced()] = e.Position
		}
	}
	return positions
}

// MergeAudits returns each entry of several nodes' logs once, oldest first.
func MergeAudits(entries []AuditEntry) []AuditEntry {
	positions, seen, merged := Placed(entries), map[AuditEntry]bool{}, []AuditEntry{}
	for _, e := range entries {
		e.Position = positions[e.Unplaced()]
		if e := e.redacted(); !seen[e] {
			seen[e], merged = true, append(merged, e)
		}
	}
	slices.SortStableFunc(merged, func(a, b AuditEntry) int { return a.Time.Compare(b.Time) })
	return merged
}

// Audit keeps operator actions, as JSON lines. It stays off the Raft path, so that it also records what
// is done while there is no quorum.
type Audit struct {
	Path string
	Node string

	mu    sync.Mutex
	now   atomic.Pointer[func() time.Time]
	share atomic.Pointer[func(AuditEntry)]
}

// DateBy has now date the entries from here on. A starting node records actions before it has that clock.
func (a *Audit) DateBy(now func() time.Time) { a.now.Store(&now) }

// ShareWith has share pass each action served here to other nodes' Append, so that it outlives this disk.
func (a *Audit) ShareWith(share func(AuditEntry)) { a.share.Store(&share) }

// Record dates an action that this node has served, and keeps it here and on other nodes.
func (a *Audit) Record(entry AuditEntry) {
	now := clock.Now
	if agreed := a.now.Load(); agreed != nil {
		now = *agreed
	}
	entry.Time, entry.Node = now().UTC(), a.Node
	slog.Info("operator action", "who", entry.Who, "from", entry.From, "action", entry.Action, "request", entry.Request, "status", entry.Status)
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		if err := a.Append(entry); err != nil {
			slog.Error("cannot write the audit log", "error", err)
		}
	}()
	select {
	case <-saved:
	case <-time.After(auditWait):
		slog.Warn("answering before the audit log is on this node's disk, which is slow")
	}
	if share := a.share.Load(); share != nil {
		(*share)(entry)
	}
}

// Append durably adds an entry to this node's file.
func (a *Audit) Append(entry AuditEntry) error {
	file, err := a.write(entry.redacted())
	if file == nil {
		return err
	}
	// Outside the lock, so that a disk which hangs holds up no reader. The file may be new, by this call or one beside it.
	return errors.Join(err, file.Sync(), file.Close(), jsonfile.SyncDir(filepath.Dir(a.Path)))
}

// write returns the file if it could be opened, also with an error.
func (a *Audit) write(entry AuditEntry) (*os.File, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if info, err := os.Stat(a.Path); err == nil && info.Size() > auditFileBytes {
		if err := os.Rename(a.Path, a.Path+".1"); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(a.Path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return file, errors.Join(endTornLine(file), json.NewEncoder(file).Encode(entry))
}

// endTornLine keeps a line that a power loss cut short from swallowing the next.
func endTornLine(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil || size == 0 {
		return err
	}
	last := make([]byte, 1)
	if _, err := file.ReadAt(last, size-1); err != nil || last[0] == '\n' {
		return err
	}
	_, err = file.WriteString("\n")
	return err
}

// LastInTime is Last for a node's answer, which a disk that hangs must not hold up.
func (a *Audit) LastInTime(n int) ([]AuditEntry, error) {
	var entries []AuditEntry
	read := make(chan error, 1)
	go func() {
		var err error
		entries, err = a.Last(n)
		read <- err
	}()
	select {
	case err := <-read:
		return entries, err
	case <-time.After(auditReadWait):
		return nil, wire.Refuse(wire.CodeUnavailable, "this node's disk has not given its audit log in %v", auditReadWait)
	}
}

// Last returns the newest n entries, oldest first.
func (a *Audit) Last(n int) ([]AuditEntry, error) {
	if n <= 0 {
		return []AuditEntry{}, nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	var lines [][]byte
	for _, path := range []string{a.Path + ".1", a.Path} {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for line := range bytes.Lines(data) {
			lines = append(lines, line)
		}
	}
	entries := []AuditEntry{}
	for _, line := range lines[len(lines)-min(n, len(lines)):] {
		var entry AuditEntry
		if json.Unmarshal(line, &entry) == nil { // power loss can tear a line
			entries = append(entries, entry.redacted())
		}
	}
	return entries, nil
}
