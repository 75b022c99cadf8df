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

// erasedWork returns each failed call that the office has no record of, as a device that is to be erased hands it in.
func (t *tx) erasedWork() (handIns []device.HandIn) {
	for _, call := range failedCalls(t.problems()) {
		if !slices.ContainsFunc(call, Problem.unknownToOffice) {
			continue
		}
		var size callSize
		for i, p := range call {
			if size.add(p.Edit) != nil || i == 0 { // its puts were first sent as patches, and may be too large whole
				size = callSize{}
				_ = size.add(p.Edit) // one edit always fits
				chain := device.ChainID{Author: p.Author, Region: p.Edit.Region}
				handIns = append(handIns, device.HandIn{ChainID: chain, Call: p.Call, TimeMS: p.Time.UnixMilli(), List: &pb.EditList{Nonce: uint64(p.Number)}})
			}
			h := &handIns[len(handIns)-1]
			h.List.Edits, h.Problems = append(h.List.Edits, p.Edit.Edit), append(h.Problems, p.Number)
		}
	}
	for i, h := range handIns {
		handIns[i].Region = regionFor(h.List.Edits, h.Region)
	}
	return handIns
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

var takenForErase = &pb.Outcome{Rejection: &pb.Error{Code: record.CodeErased, Message: "the device was to be erased, so the office has the edit for review"}}

// handedIn makes problems of the edits that the office has taken for review, which the app sees if the order to erase is withdrawn.
// Those that depend on them stay in the queue, to follow them.
func (v *verdicts) handedIn(a *device.Answer) {
	if len(a.HandedIn) == 0 {
		return
	}
	for _, e := range v.edits("upload = ? AND number >= ?", a.Upload.ID, a.HandedIn[0]) {
		e.decides = false
		v.remove(e, false)
		v.addProblem(e, takenForErase, true)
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
