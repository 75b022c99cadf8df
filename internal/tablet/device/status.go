package device

import (
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
)

// Phase is what a device is doing, or waiting for.
type Phase string

// The phases.
const (
	Idle        Phase = ""
	Connecting  Phase = "connecting"
	Uploading   Phase = "waiting for receipts"
	Downloading Phase = "downloading"
	Waiting     Phase = "waiting for the server"
	NoLink      Phase = "waiting for a link"
	BackingOff  Phase = "backing off"
	NeedsToken  Phase = "waiting for a token"
	UpToDate    Phase = "live"
)

// Status describes the running sync, or the last one.
type Status struct {
	Phase   Phase
	Address string    // of the node in use
	Until   time.Time // the end of a back-off
	Cause   error     // the latest failure, until a sync completes
	Result
}

// Result counts what one sync did.
type Result struct {
	Requests     int
	Uploads      int // acknowledged
	Parked       int // uploads handed to the app, because another copy of the store may have sent their edits
	Snapshots    int // parts that began with one
	Commits      int // groups
	Repairs      int
	Tables       int // complete
	UploadBytes  int64
	UploadTotal  int64 // UploadBytes, and what is still to be acknowledged
	PartBytes    int64 // of snapshots and logs
	PartEstimate int64 // PartBytes, and what the tables begun so far still have to bring
}

// Download is the progress of a table's snapshots and logs. Total is an estimate until they have all come.
type Download struct{ Bytes, Total int64 }

func (p Download) left() int64 { return p.Total - p.Bytes }

// begin goes on with a download that was cut short, and otherwise starts another.
func (p *Download) begin(estimate int64) {
	if estimate > 0 && p.left() == 0 {
		p.Bytes = 0
	}
	p.Total = p.Bytes + estimate
}

func (p *Download) add(bytes, leftOfPart int64) {
	p.Bytes += bytes
	p.Total = max(p.Total, p.Bytes+leftOfPart)
}

// Download returns the progress of a table's latest download since the store was opened.
func (d *Device) Download(table record.Table) Download {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t := d.tables[table]; t != nil {
		return t.download
	}
	return Download{}
}

// TableError says why a sync went without a table.
type TableError struct {
	Table record.Table
	Err   error
}

func (e *TableError) Error() string { return e.Table.String() + ": " + e.Err.Error() }
func (e *TableError) Unwrap() error { return e.Err }

// Status returns what the device is doing.
func (d *Device) Status() Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.status
}

// report changes the status. Only the running sync calls it.
func (d *Device) report(change func(*Status)) {
	d.mu.Lock()
	before := d.status
	change(&d.status)
	if d.movesUnseen(before) {
		d.status.Phase = UpToDate
	} else {
		d.movedAt = time.Time{}
	}
	d.mu.Unlock()
	if observe := d.config.Observer.Status; observe != nil {
		observe(d.status)
	}
}

// unseenMove is how long a device that a node has referred to another still counts as up to date. It has its connection already,
// so a change comes a round trip later at most.
const unseenMove = 2 * time.Second

func (d *Device) beginMove() {
	if d.status.Phase == UpToDate {
		d.movedAt = time.Now()
	}
}

// movesUnseen reports whether the status has only changed by a step of such a move: one that is quick, and has nothing to send or fetch.
func (d *Device) movesUnseen(before Status) bool {
	s := d.status
	return !d.movedAt.IsZero() && time.Since(d.movedAt) < unseenMove && s.PartEstimate <= before.PartBytes &&
		(s.Phase == Connecting || s.Phase == Waiting || s.Phase == Downloading || s.Phase == UpToDate)
}

func (d *Device) enter(phase Phase) {
	if d.status.Phase != phase {
		d.report(func(s *Status) { s.Phase, s.Until = phase, time.Time{} })
	}
}

func (d *Device) failed(address string, cause error) {
	d.movedAt = time.Time{}
	d.report(func(s *Status) { s.Cause = cause })
	if observe := d.config.Observer.Failure; observe != nil {
		observe(address, cause)
	}
}
