package sqlstore

import (
	"errors"
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// erasedWork returns the failed calls that only their problems may hold, which a device hands in before it is erased.
func (t *tx) erasedWork() (handIns []device.HandIn) {
	epoch := t.epoch()
	lacked := func(p Problem) bool { return p.Edit.Op != opLost && (p.epoch != epoch || !knownToOffice(p.Outcome)) }
	for _, call := range failedCalls(t.problems()) {
		const elsewhere = "SELECT 1 FROM hand_ins WHERE call = ?1 UNION ALL " + vacatedByCall + "?1 AND applied AND u.retained"
		if slices.ContainsFunc(call, lacked) && !t.hasVerdict(call[0].Call) && t.number(elsewhere, call[0].Call) == 0 {
			handIns = append(handIns, t.handInsOf(call)...)
		}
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

var takenForErase = &pb.Outcome{Rejection: &pb.Error{Code: record.CodeErased, Message: "the device was to be erased, so the office has the edit for review"}, Listed: true}

// handedIn makes problems of the edits that the office has taken for review, which the app sees if the order to erase is withdrawn.
// Those that depend on them stay in the queue, to follow them. The office may apply them, so they leave as parked edits do:
// the later ones go on expecting their values, and still correct them.
func (v *verdicts) handedIn(a *device.Answer) {
	if len(a.HandedIn) == 0 {
		return
	}
	rows := v.edits("upload = ? AND number >= ?", a.Upload.ID, a.HandedIn[0])
	v.retainListed(rows, func(*editRow) *pb.Outcome { return takenForErase })
	for _, e := range rows {
		e.decides = false
		v.remove(e, true)
		v.addProblem(e, takenForErase, true)
	}
	v.handInEscrowed(rows)
}

// StopIfHandedIn reports whether the server has all of the device's work. If so, the store takes no more.
func (s *Store) StopIfHandedIn() (bool, error) {
	stopped := false
	err := s.read(func(t *tx) {
		unsent := t.number("SELECT 1 FROM edits INDEXED BY edits_unanswered WHERE position IS NULL UNION ALL SELECT 1 FROM hand_ins WHERE retained = 0") == 1
		t.setting("cluster", &s.learned)
		stopped = !unsent && len(t.erasedWork()) == 0 && t.err == nil
		s.erasing = stopped
	})
	return stopped, err
}

// Erase closes a store that has stopped, and deletes its files. The next at its path starts with the CAs and addresses that it had learned.
func (s *Store) Erase() error {
	_ = s.closeFile() // whatever could not be written is to go anyway
	unsaved := s.saveReach()
	err := s.file.Remove(checkedSuffix, spareSuffix, withdrawnSuffix)
	if unsaved != nil { // a full disk has room now
		unsaved = s.saveReach()
	}
	return errors.Join(err, unsaved, s.lock.Close())
}
