package sqlstore

import (
	"errors"
	"maps"
	"slices"

	"github.com/grouplog/grouplog/internal/tablet/device"
)

// One receipt may answer the edits of thousands of records, and to redraw one rewrites a page of each index, or of each of its words.
// That need not fit a disk that is nearly full. There a transaction changes only the queue, and the records follow in smaller ones.
// Until then they show as they did before it.

// undrawnSetting is set while any record has been put off, so that the next opening makes up for a kill.
const undrawnSetting = "undrawn"

// writeSparing is write for a transaction that must succeed on a full disk.
func (s *Store) writeSparing(mode mode, work func(*tx)) error {
	if !s.isShort() {
		return s.write(mode, work)
	}
	spared := map[device.RecordName]bool{}
	err := s.write(mode, func(t *tx) {
		t.spared = spared
		work(t)
	})
	if err == nil {
		_ = s.drawInBatches(slices.Collect(maps.Keys(spared))) // the transaction has succeeded, and the end of the sync tries again
	}
	return err
}

// putOff reports whether a record is left to a later transaction. Its drafts are not, since they may be sent first.
func (t *tx) putOff(name device.RecordName) bool {
	if t.spared == nil || t.number("SELECT 1 FROM late WHERE type = ? AND id = ?", name.Type, name.ID) == 1 {
		return false
	}
	t.history(name).redraft()
	t.exec("INSERT OR IGNORE INTO settings VALUES (?, 'true')", undrawnSetting)
	t.undrawn[name], t.spared[name] = true, true
	return true
}

// drawNamesakes is for an edit, which must be made on what the queue and the copy now say.
func (t *tx) drawNamesakes(name device.RecordName) {
	for other := range t.undrawn {
		if in(other, name.Region) == name {
			t.recompute(other)
		}
	}
}

// resumeDrawing is for an opening, which does not know which records the last one has put off.
func (s *Store) resumeDrawing() error {
	var some bool
	err := s.read(func(t *tx) { t.setting(undrawnSetting, &some) })
	if some && err == nil {
		err = s.writeSparing(lazy, func(t *tx) {
			t.exec("DELETE FROM settings WHERE name = ?", undrawnSetting)
			t.recomputeAll()
		})
	}
	return err
}

func (s *Store) drawUndrawn() error {
	s.mu.Lock()
	names := slices.Collect(maps.Keys(s.undrawn))
	s.mu.Unlock()
	return s.drawInBatches(names)
}

// drawInBatches passes over a record that does not fit even alone. That one waits for room, and holds up no upload.
func (s *Store) drawInBatches(names []device.RecordName) error {
	const most = 64
	for n := most; len(names) > 0; {
		batch := names[:min(n, len(names))]
		err := s.write(grows, func(t *tx) { t.draw(batch) })
		switch full := errors.Is(err, device.ErrDiskFull); {
		case full && len(batch) > 1:
			n = len(batch) / 2
		case full || err == nil:
			names, n = names[len(batch):], min(n+1, most)
		default:
			return err
		}
	}
	return nil
}

func (t *tx) draw(names []device.RecordName) {
	left := len(t.undrawn)
	for _, name := range names {
		if t.undrawn[name] {
			t.recompute(name)
			left--
		}
	}
	if left == 0 {
		t.exec("DELETE FROM settings WHERE name = ?", undrawnSetting)
	}
	t.committed = func() {
		for _, name := range names {
			delete(t.undrawn, name)
		}
	}
}
