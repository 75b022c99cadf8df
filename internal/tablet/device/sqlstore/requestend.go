package sqlstore

import (
	"slices"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A refused request becomes problems at once. An applied one is in every row that a later sync brings, since verdicts are published
// after rows. Its marks may have expired by then, so that sync begins by noting the rows that lack it, and shows it on no others.
// When the sync has finished, the request is no longer shown. It is kept for a while, since a restored PostgreSQL may decide otherwise.

// BeginSync implements device.Store.
func (s *Store) BeginSync(now time.Time) ([]device.Need, error) {
	own, err := s.OwnNeeds()
	if len(own) == 0 {
		return nil, err
	}
	return own, s.write(lazy, func(t *tx) {
		t.endRevivals(now)
		t.noteStale("verdict IS NOT NULL AND NOT unconfirmed OR "+olderThan, now.UnixMilli(), request.Patience.Milliseconds())
		t.askAgain(now)
	})
}

// OwnNeeds implements device.Store.
func (s *Store) OwnNeeds() ([]device.Need, error) {
	var sender string
	err := s.read(func(t *tx) {
		for r := range t.rows("SELECT sender FROM requests ORDER BY number DESC LIMIT 1") {
			sender = r.ColumnText(0)
		}
	})
	if sender == "" || err != nil {
		return nil, err
	}
	verdicts := device.Need{Table: record.Table{Region: request.Region(sender), Type: request.VerdictType}, Ranges: []record.Range{record.Places(sender, sender)}}
	return []device.Need{verdicts}, nil
}

// olderThan is true of a request whose since_ms is ?2 or further from ?1. A clock that was wrong may have put it ahead.
const olderThan = "(since_ms <= ?1 - ?2 OR since_ms >= ?1 + ?2)"

// noteStale has the requests that match a condition shown from now on only on the rows that lack them now.
func (t *tx) noteStale(condition string, args ...any) {
	stale, names := map[int64][]uint64{}, map[device.RecordName]bool{}
	for r := range t.rows("SELECT region, type, requested.id, requested.number FROM "+shownRequests+" AND stale IS NULL AND ("+condition+")", args...) {
		stale[r.ColumnInt64(3)] = []uint64{}
		for _, name := range t.namesakes(r.name(0)) {
			names[name] = true
		}
	}
	for name := range names {
		held := t.inCopy(name).record()
		for _, e := range t.lackedBy(name, held) {
			if stale[e.number] != nil {
				stale[e.number] = append(stale[e.number], held.Hash())
			}
		}
	}
	for number, hashes := range stale {
		t.exec("UPDATE requested SET stale = ? WHERE number = ?", asJSON{hashes}, number)
	}
}

// askAgain queues the requests whose verdicts may have expired unread. PostgreSQL gives each its first verdict.
// None may pass for new work, which `tablets review` would let in: each keeps its time, and one that a restored cluster is being offered waits for that.
func (t *tx) askAgain(now time.Time) {
	const overdue = " WHERE verdict IS NULL AND NOT failed AND " + olderThan +
		" AND id NOT IN (SELECT id FROM edits WHERE number IN (SELECT number FROM sendings) AND " + isUndecided + ")"
	w := t.newWriter("")
	for r := range t.rows("SELECT author, sender, put, tail FROM requests"+overdue+" ORDER BY +number", now.UnixMilli(), request.Patience.Milliseconds()) {
		put := r.put(2)
		w.author, w.now = r.ColumnText(0), request.Of(put).Made
		w.queuePut(r.ColumnText(1), put)
	}
	t.exec("UPDATE requests SET since_ms = NULL"+overdue, now.UnixMilli(), request.Patience.Milliseconds())
}

// takeVerdicts acts on those that are new in the copy.
func (t *tx) takeVerdicts(table record.Table) {
	const query = `SELECT requests.number FROM requests CROSS JOIN stored ON (region, type, stored.id) = (?, ?, verdict_id)
		WHERE layer = 0 AND verdict IS NOT body ORDER BY requests.number`
	var numbers []int64
	for r := range t.rows(query, table) {
		numbers = append(numbers, r.ColumnInt64(0))
	}
	for _, number := range numbers {
		put, name := new(editRow), device.RecordName{Table: table}
		for r := range t.rows("SELECT verdict_id, call, author, put, tail FROM requests WHERE number = ?", number) {
			name.ID, put.call, put.author, put.Edit.Edit = r.ColumnText(0), r.ColumnInt64(1), r.ColumnText(2), r.put(3)
		}
		if t.err == nil {
			t.takeVerdict(number, put, t.inCopy(name).record().Body)
		}
	}
}

func (t *tx) takeVerdict(number int64, put *editRow, sealed record.Body) {
	asked := request.Of(put.Edit.Edit)
	verdict, err := request.OpenVerdict(asked.Key, sealed.Get(request.SealedField).Value)
	if err != nil { // it is not PostgreSQL's, which alone has the key
		return
	}
	// The verdict replaces a doubt about the put, or one from before a restore.
	for r := range t.rows("DELETE FROM problems WHERE call = ? AND (SELECT failed OR verdict IS NOT NULL FROM requests WHERE number = ?) RETURNING region, type", put.call, number) {
		t.touch(r.table(0))
	}
	t.exec("UPDATE requests SET verdict = ?, since_ms = ? WHERE number = ?", sealed, time.Now().UnixMilli(), number)
	if verdict.Code == "" && t.number("SELECT failed FROM requests WHERE number = ?", number) != failedByWithdrawal {
		return
	}
	v := t.newVerdicts()
	v.answered.Epoch, put.time = t.epoch(), asked.Made
	repeated := verdict.Repeated()
	for i, e := range t.requestedEdits(put) {
		code := verdict.Code
		if code == "" {
			v.addProblem(e, withdrawnTooLate, true)
			continue
		}
		if code == record.CodeRepeated && !slices.Contains(repeated, i) {
			code = record.CodeAborted
		}
		v.addProblem(e, &pb.Outcome{Rejection: &pb.Error{Code: code, Message: verdict.Message}, Listed: true}, false)
	}
	t.hideRequest(put)
}

// hasVerdict reports whether a call is a request that PostgreSQL has decided. The database has it then, and the office has no use for it.
func (t *tx) hasVerdict(call int64) bool {
	return t.number("SELECT 1 FROM requests WHERE call = ? AND verdict IS NOT NULL", call) == 1
}

// refusedByPostgres reports whether that verdict is a refusal. It stands whatever a backup or another copy of the store has made of the request's put.
func (t *tx) refusedByPostgres(call int64) bool {
	for r := range t.rows("SELECT verdict FROM requests WHERE call = ? AND verdict IS NOT NULL", call) {
		return request.Refuses(r.body(0).Get(request.SealedField).Value)
	}
	return false
}

func (t *tx) hideRequest(put *editRow) {
	t.redraftPutsBehind(put)
	t.redrawAll("UPDATE requested SET shown = 0 WHERE request = (SELECT number FROM requests WHERE id = ?) RETURNING region, type, id", put.Id)
}

// failRequest makes problems of a request's edits in place of its put. It reports false for any other edit.
func (v *verdicts) failRequest(put *editRow, outcome *pb.Outcome, parked bool) bool {
	edits := v.requestedEdits(put)
	// A request that a restored cluster gives to the office gets no new verdict, and its old one may be of a lost history.
	const decided = "SELECT 1 FROM requests WHERE id = ? AND (failed OR verdict IS NOT NULL AND NOT (unconfirmed AND ?))"
	if len(edits) == 0 || v.number(decided, put.Id, outcome.Rejection.GetCode() == record.CodeRule) == 1 {
		return len(edits) > 0
	}
	if outcome.Rejection.GetCode() == record.CodeForbidden {
		why := &pb.Error{Code: record.CodeForbidden, Message: "PostgreSQL owns this type, and the token may not write */" + request.Type}
		outcome = &pb.Outcome{Rejection: why, Listed: knownToOffice(outcome)}
	}
	const fail = "UPDATE requests SET failed = 1, since_ms = ? WHERE id = ? RETURNING saved OR call != ?"
	mayHaveApplied := v.number(fail, time.Now().UnixMilli(), put.Id, put.call) == 1
	for _, e := range edits {
		e.call = v.number("SELECT call FROM requests WHERE id = ?", put.Id)
		v.addProblem(e, outcome, parked || mayHaveApplied)
	}
	v.hideRequest(put)
	return true
}

// failedByWithdrawal is a value of the column "failed". Only another copy of the store can get such a request a verdict.
const failedByWithdrawal = 2

func (t *tx) withdrawRequest(put *editRow) {
	if put.Type == request.Type {
		t.hideRequest(put)
		// It stays, so that the next request has a higher number.
		t.exec("UPDATE requests SET failed = ?, since_ms = ? WHERE id = ?", failedByWithdrawal, time.Now().UnixMilli(), put.Id)
	}
}

// AwaitsRecords reports whether PostgreSQL has created a record that has not come. Only another sync can tell that it never will.
func (s *Store) AwaitsRecords() (awaits bool, err error) {
	err = s.read(func(t *tx) {
		awaits = t.number("SELECT 1 FROM "+shownRequests+" AND creates AND NOT marked AND stale IS NULL AND verdict IS NOT NULL AND NOT unconfirmed") == 1
	})
	return awaits, err
}

// liveLag is far more than a live reply's tables can be behind each other. One may stay open until marks expire, with no new sync.
const liveLag = time.Hour

// EndRequests implements device.Store. A request's row may be in any region, so a table that is behind keeps all those of its type.
func (s *Store) EndRequests(behind []record.Table, now time.Time) error {
	types := []string{}
	for _, table := range behind {
		types = append(types, table.Type)
	}
	const isBehind = " (type IN (SELECT value FROM json_each(?3)) OR requested.number IN (SELECT value FROM json_each(?4)))"
	return s.write(lazy, func(t *tx) {
		lacked := t.lackedByOldRows(now)
		update := func(change, condition string, age time.Duration) {
			t.redrawAll("UPDATE requested SET "+change+" WHERE number IN (SELECT requested.number FROM "+shownRequests+" AND "+condition+") RETURNING region, type, id",
				now.UnixMilli(), age.Milliseconds(), asJSON{types}, asJSON{lacked})
		}
		// Such a table may have got a row that is newer than the stale ones, and still lacks the request. Its marks tell, while they last.
		update("stale = NULL", "stale IS NOT NULL AND abs(sent_ms - ?1) < ?2 AND"+isBehind, request.Patience)
		update("marked = 1", "revived_until IS NOT NULL AND stale IS NOT NULL AND NOT marked AND NOT"+isBehind, 0)
		update("shown = 0", "revived_until IS NULL AND (stale IS NOT NULL OR verdict IS NOT NULL AND "+olderThan+") AND NOT"+isBehind, liveLag)
	})
}

// lackedByOldRows returns the decided edits whose marks cannot have expired, and that a row in view lacks all the same.
// No sync has refreshed that row, as when it is kept for a waiting edit after its need was dropped.
func (t *tx) lackedByOldRows(now time.Time) []int64 {
	decided, lacked := map[device.RecordName][]int64{}, []int64{}
	const query = "SELECT region, type, requested.id, requested.number FROM " + shownRequests + " AND verdict IS NOT NULL AND abs(sent_ms - ?) < ? AND type IN (SELECT value FROM json_each(?))"
	for r := range t.rows(query, now.UnixMilli(), request.Patience.Milliseconds(), asJSON{t.requestedTypes()}) {
		for _, name := range t.namesakes(r.name(0)) {
			decided[name] = append(decided[name], r.ColumnInt64(3))
		}
	}
	for name, numbers := range decided {
		held := t.inCopy(name).record()
		for _, e := range t.lackedBy(name, held) {
			if held.Exists() && slices.Contains(numbers, e.number) {
				lacked = append(lacked, e.number)
			}
		}
	}
	return lacked
}

// expireRequests deletes those that have ended, once they are old. One with open problems stays, for hasVerdict.
func (t *tx) expireRequests(retain time.Duration, now time.Time) {
	const old = " FROM requests WHERE " + olderThan + ` AND (failed OR verdict IS NOT NULL)
		AND NOT EXISTS (SELECT 1 FROM requested WHERE request = requests.number AND shown) AND call NOT IN (SELECT call FROM problems)`
	if t.number("SELECT 1"+old+" LIMIT 1", now.UnixMilli(), retain.Milliseconds()) == 1 {
		last := t.lastRequest()
		t.saveSetting(streamSetting, request.Request{Stream: last.Stream, Number: last.Number})
		t.exec("DELETE"+old, now.UnixMilli(), retain.Milliseconds())
	}
}

// endCreations is for a table whose scope is lost. The records that saved requests have created there leave with its rows.
func (t *tx) endCreations(table record.Table) {
	const created = "SELECT requested.number FROM " + shownRequests + " AND saved AND NOT marked AND region = ? AND type = ?"
	t.redrawAll("UPDATE requested SET marked = 1 WHERE number IN ("+created+") RETURNING region, type, id", table)
}

// recheckRequests is for a repair, and returns the tables that have lost rows. A request that has lost its own row is still sent.
func (t *tx) recheckRequests() (lost []string) {
	lost = append(t.dropUndecodable("requests", "put"), t.dropUndecodable("requested", "edit", "asked")...)
	t.exec("DELETE FROM requested WHERE request NOT IN (SELECT number FROM requests)")
	return lost
}
