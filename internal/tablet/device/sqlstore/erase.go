package sqlstore

import (
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/tablet/device"
)

// unknownToOffice reports whether a problem holds work that only this device has.
func (p Problem) unknownToOffice() bool {
	return device.Failed(p.Outcome) && p.Outcome.Conflict.GetId() == "" && p.Edit.Region != "" && p.Edit.Op != opLost
}

// RequeueProblems queues again each failed call that the office has no record of, so that a device that is to be erased hands it in.
func (s *Store) RequeueProblems() error {
	return s.write(durable, func(t *tx) {
		w := t.newWriter("")
		for _, call := range failedCalls(t.problems()) {
			if !slices.ContainsFunc(call, Problem.unknownToOffice) {
				continue
			}
			w.author = call[0].Author
			w.beginCall()
			var size callSize
			for _, p := range call {
				if size.add(p.Edit) != nil { // its puts were first sent as patches, and are too large whole
					w.endCall()
					w.beginCall()
					size = callSize{}
					_ = size.add(p.Edit) // one edit always fits
				}
				t.dismiss(p.Number)
				w.queue(p.Edit, nil)
			}
			w.endCall()
		}
		w.flush()
	})
}

// failedCalls returns the problems whose edits did not apply, by call.
func failedCalls(problems []Problem) (calls [][]Problem) {
	type name struct {
		region string
		call   int64
	}
	index := map[name]int{}
	for _, p := range problems {
		if !device.Failed(p.Outcome) || p.Edit.Region == "" {
			continue
		}
		at, found := index[name{p.Edit.Region, p.Call}]
		if !found {
			at, calls = len(calls), append(calls, nil)
			index[name{p.Edit.Region, p.Call}] = at
		}
		calls[at] = append(calls[at], p)
	}
	return calls
}

// StopIfHandedIn reports whether the server has all of the device's work. If so, the store takes no more.
func (s *Store) StopIfHandedIn() (bool, error) {
	stopped := false
	err := s.read(func(t *tx) {
		unsent := t.number("SELECT 1 FROM edits INDEXED BY edits_unanswered WHERE position IS NULL") == 1
		stopped = !unsent && !slices.ContainsFunc(t.problems(), Problem.unknownToOffice) && t.err == nil
		s.erasing = stopped
	})
	return stopped, err
}

// Erase closes the store and deletes its files.
func (s *Store) Erase() error {
	_ = s.closeFile() // whatever could not be written is to go anyway
	return errors.Join(s.file.Remove(checkedSuffix, spareSuffix), s.lock.Close())
}
