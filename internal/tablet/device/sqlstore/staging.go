package sqlstore

import (
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
)

// On a fast link a group's bytes are committed moments after they arrive, and staging them would write them to disk three times for
// nothing. So they wait in memory for a moment, which is the most that a killed app downloads again.
const (
	bufferTime  = 200 * time.Millisecond
	bufferBytes = 8 << 20
)

// buffer is staged bytes that are not in the file yet.
type buffer struct {
	table  record.Table
	stage  device.Stage // as it is with them; only the length of its Partial counts
	offset uint64
	data   []byte
	timer  *time.Timer
}

func (b *buffer) is(table record.Table, group record.GroupID) bool {
	return b != nil && b.table == table && b.stage.Goal.ID == group
}

// Stage implements device.Store.
func (s *Store) Stage(table record.Table, stage *device.Stage, offset uint64, data []byte) error {
	s.staging.Lock()
	defer s.staging.Unlock()
	b := s.buffer
	if b != nil && (b.timer == nil || !b.is(table, stage.Goal.ID) || b.offset+uint64(len(b.data)) != offset || len(b.data) > bufferBytes) {
		if err := s.flush(); err != nil {
			return err
		}
	}
	if s.buffer == nil {
		b = &buffer{table: table, offset: offset}
		b.timer = time.AfterFunc(bufferTime, func() { s.flushLate(b) })
		s.buffer = b
	}
	b.stage, b.data = *stage, append(b.data, data...)
	return nil
}

// KeepStaged implements device.Store.
func (s *Store) KeepStaged() {
	s.staging.Lock()
	b := s.buffer
	s.staging.Unlock()
	s.flushLate(b)
}

// flushLate leaves a failure for the engine's next call to meet.
func (s *Store) flushLate(b *buffer) {
	s.staging.Lock()
	defer s.staging.Unlock()
	if s.buffer == b && s.flush() != nil {
		b.timer = nil
	}
}

// flush writes the buffer to the file, and keeps it if that fails. The caller holds s.staging.
func (s *Store) flush() error {
	b := s.buffer
	if b == nil {
		return nil
	}
	err := s.write(download, func(t *tx) {
		// A piece that reaches past the offset stays, and is cut short when it is read.
		t.exec("DELETE FROM staged WHERE "+ofStage+" AND start >= ?", b.table, b.stage.Goal.ID, b.offset)
		for at := 0; at < len(b.data); at += batchBytes {
			t.exec("INSERT INTO staged VALUES (?, ?, ?, ?, ?)", b.table, b.stage.Goal.ID, b.offset+uint64(at), b.data[at:min(at+batchBytes, len(b.data))])
		}
		t.exec("REPLACE INTO stages VALUES (?, ?, ?, ?, ?, ?, ?)", b.table, b.stage.Goal.ID, b.stage.Goal.Range, asJSON{b.stage}, len(b.stage.Partial))
	})
	if err == nil {
		s.dropBuffer()
	}
	return err
}

func (s *Store) dropBuffer() {
	if s.buffer != nil && s.buffer.timer != nil {
		s.buffer.timer.Stop()
	}
	s.buffer = nil
}

// Staged returns a stage's bytes, and the models to read them with.
func (s *Store) Staged(table *device.Table, stage *device.Stage) (data []byte, _ wire.Models, err error) {
	s.staging.Lock()
	defer s.staging.Unlock()
	err = s.read(func(t *tx) { data = t.stagedBytes(table.Name, stage, s.buffer) })
	return data, new(openModels).of(table.Models), err
}

// stagedBytes returns what the file has of a stage, and a buffer if that is the stage's.
func (t *tx) stagedBytes(table record.Table, stage *device.Stage, b *buffer) []byte {
	buffered := b.is(table, stage.Goal.ID)
	if buffered && b.offset == 0 && uint64(len(b.data)) == stage.Size {
		return b.data
	}
	data := make([]byte, stage.Size)
	for r := range t.rows("SELECT start, content FROM staged WHERE "+ofStage+" AND start < ? ORDER BY start", table, stage.Goal.ID, stage.Size) {
		copy(data[r.unsigned(0):], r.ColumnRawBlob(1))
	}
	if buffered && b.offset < stage.Size {
		copy(data[b.offset:], b.data)
	}
	return data
}
