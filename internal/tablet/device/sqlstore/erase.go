package sqlstore

import (
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// unknownToOffice reports whether a problem holds work that only this device has.
func (p Problem) unknownToOffice() bool {
	return device.Failed(p.Outcome) && !knownToOffice(p.Outcome) && p.Outcome.Rejection.GetCode() != record.CodeErased && p.Edit.Region != "" && p.Edit.Op != opLost
}

// RequeueProblems queues again each failed call that the office has no record of, so that a device that is to be erased hands it in.
// The table "handing_in" keeps their outcomes, in case the order is withdrawn.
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
				t.exec("INSERT INTO handing_in VALUES (?, ?, ?)", w.next, p.Parked, p.Outcome)
				w.queue(&editRow{Edit: p.Edit})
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

// HandingIn implements device.Store.
func (s *Store) HandingIn() (handingIn bool, err error) {
	err = s.read(func(t *tx) { handingIn = t.number("SELECT 1 FROM handing_in") == 1 })
	return handingIn, err
}

// Reinstate implements device.Store.
func (s *Store) Reinstate() error {
	return s.write(durable, func(t *tx) {
		v := t.newVerdicts()
		for _, e := range t.edits("number IN (SELECT number FROM handing_in)") {
			outcome, parked := new(pb.Outcome), false
			for r := range t.rows("SELECT parked, outcome FROM handing_in WHERE number = ?", e.number) {
				parked = r.ColumnBool(0)
				r.message(1, outcome)
			}
			e.decides = false // the calls that depended on it failed when it first did
			v.remove(e, parked)
			v.addProblem(e, outcome, parked)
		}
		t.exec("DELETE FROM handing_in")
		v.finish()
	})
}

// handedIn makes problems of the edits that the office has taken for review, which the app sees if the order to erase is withdrawn.
// Those that depend on them stay in the queue, to follow them.
func (v *verdicts) handedIn(a *device.Answer) {
	if len(a.HandedIn) == 0 {
		return
	}
	why := &pb.Outcome{Rejection: &pb.Error{Code: record.CodeErased, Message: "the device was to be erased, so the office has the edit for review"}}
	for _, e := range v.edits("upload = ? AND number >= ?", a.Upload.ID, a.HandedIn[0]) {
		e.decides = false
		v.remove(e, false)
		v.addProblem(e, why, true)
	}
}

// StopIfHandedIn reports whether the server has all of the device's work. If so, the store takes no more.
func (s *Store) StopIfHandedIn() (bool, error) {
	stopped := false
	err := s.read(func(t *tx) {
		unsent := t.number("SELECT 1 FROM edits INDEXED BY edits_unanswered WHERE position IS NULL UNION ALL SELECT 1 FROM hand_ins") == 1
		t.setting("cluster", &s.learned)
		stopped = !unsent && !slices.ContainsFunc(t.problems(), Problem.unknownToOffice) && t.err == nil
		s.erasing = stopped
	})
	return stopped, err
}

// Erase closes a store that has stopped, and deletes its files. The next at its path starts with the CAs and addresses that it had learned.
func (s *Store) Erase() error {
	_ = s.closeFile() // whatever could not be written is to go anyway
	unsaved := s.saveReach()
	err := s.file.Remove(checkedSuffix, spareSuffix)
	if unsaved != nil { // a full disk has room now
		unsaved = s.saveReach()
	}
	return errors.Join(err, unsaved, s.lock.Close())
}
