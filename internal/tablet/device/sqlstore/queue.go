package sqlstore

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// LastEdit implements device.Store.
func (s *Store) LastEdit() (last int64, err error) {
	err = s.read(func(t *tx) { last = t.lastEdit() })
	return last, err
}

func (t *tx) lastEdit() int64 {
	return t.number("SELECT seq FROM sqlite_sequence WHERE name = 'edits'")
}

// Calls implements device.Store. It includes the calls that the store itself has made to finish earlier ones.
func (s *Store) Calls(last int64) (calls []device.Call, err error) {
	err = s.read(func(t *tx) { calls = t.calls(last) })
	return calls, err
}

func (t *tx) calls(last int64) (calls []device.Call) {
	const unanswered = "SELECT number, call, region, type, id, op, size, decides, nullif(goes_to, region), author, upload, hops > 0, contested" +
		" FROM edits INDEXED BY edits_unanswered WHERE " +
		isUnanswered + " AND " + isMade + " AND (call <= ? OR hops > 0) ORDER BY number"
	var open int64
	for r := range t.rows(unanswered, last) {
		if call := r.ColumnInt64(1); call != open {
			open = call
			calls = append(calls, device.Call{
				ChainID: device.ChainID{Author: r.ColumnText(9), Region: r.ColumnText(2)}, Upload: record.Sequence(r.unsigned(10)), Requeued: r.ColumnBool(11),
				Late: r.ColumnBool(12) && pb.Edit_Op(r.ColumnInt(5)) == pb.Edit_PATCH,
			})
		}
		calls[len(calls)-1].Add(r.ColumnInt64(0), device.Summary{
			Type: r.ColumnText(3), ID: r.ColumnText(4), Op: pb.Edit_Op(r.ColumnInt(5)), Size: r.ColumnInt(6), Decides: r.ColumnBool(7), GoesTo: r.ColumnText(8),
		})
	}
	for i := range calls {
		t.orderRequest(&calls[i])
	}
	return calls
}

// Edits implements device.Store.
func (s *Store) Edits(u *device.Upload) (queued []device.Queued, err error) {
	err = s.read(func(t *tx) {
		var rows []*editRow
		var early map[int64]bool
		if u.ID == 0 {
			for _, number := range u.Edits {
				rows = append(rows, t.edits("number = ? AND upload IS NULL", number)...)
			}
			_, early = share(rows)
		} else {
			rows = t.sealedEdits(u)
		}
		for _, e := range rows {
			if e.Op == opLost { // also in a new upload, or the server would list it in place of what is in escrow
				e.Edit.Edit = device.Void()
			}
		}
		unnamed, sights := t.lastUnnamed(), t.sightsIn(t.epoch())
		t.tellSendings(rows)
		for _, e := range rows {
			t.tellSeenTotals(e, u)
			sights.tell(e.Edit)
			if e.Alternative.GetAfter() == 0 { // no review could use it
				e.Alternative = nil
			}
			queued = append(queued, device.Queued{ID: e.number, Call: e.call, Nonce: e.nonce, Time: e.time, Edit: e.Edit.Edit, Early: early[e.number], Unnamed: e.number <= unnamed})
		}
	})
	return queued, err
}

// Adds implements device.Store.
func (s *Store) Adds() (adds []device.Add, err error) {
	const query = "SELECT DISTINCT region, type, iif(author = ?, ?, author), upload IS NULL FROM edits WHERE " + amongUndecided + " AND op IN (?, ?)"
	err = s.read(func(t *tx) {
		for r := range t.rows(query, Undecided, t.user, int(pb.Edit_ADD), int(pb.Edit_APPEND)) {
			adds = append(adds, device.Add{Table: r.table(0), Author: r.ColumnText(2), Unsent: r.ColumnBool(3)})
		}
	})
	return adds, err
}

func (t *tx) loadQueue() (q device.Queue) {
	t.setting("queue", &q)
	for r := range t.rows("SELECT author, description FROM chains") {
		var chain device.Chain
		r.json(1, &chain)
		chain.Author = r.ColumnText(0)
		q.Chains = append(q.Chains, chain)
	}
	q.Pending = t.uploads("NOT retained AND NOT " + isUnnumbered)
	return q
}

func (t *tx) uploads(where string) (uploads []*device.Upload) {
	for r := range t.rows("SELECT description FROM uploads WHERE " + where + " ORDER BY number") {
		u := new(device.Upload)
		r.json(0, u)
		uploads = append(uploads, u)
	}
	return uploads
}

// SaveQueue implements device.Store. A receipt that a power cut loses is asked for again, so only the next upload needs it on disk.
func (s *Store) SaveQueue(change *device.QueueChange) error {
	mode := lazy
	if change.Sending {
		mode = durable
	}
	return s.writeSparing(mode, func(t *tx) { t.saveQueue(change) })
}

func (t *tx) saveQueue(change *device.QueueChange) {
	if change.Sending || len(change.Renumbered) > 0 {
		// Writing even an equal value makes the commit wait for the disk.
		var q device.Queue
		t.setting("queue", &q)
		q.Sequence = change.Sequence
		t.saveSetting("queue", q)
	}
	for _, c := range change.Chains {
		t.exec("REPLACE INTO chains VALUES (?, ?, ?, ?)", c.Author, c.Region, c.Moves, asJSON{c})
	}
	for _, u := range change.Sealed {
		t.exec("INSERT INTO uploads (number, description) VALUES (?, ?)", u.ID, asJSON{u})
		if u.StandIn {
			t.renameStandIn(u)
			continue
		}
		t.seal(u)
		t.noteRequestsSent(u)
		if len(u.Edits) > 1 {
			t.keepShared(u.ID)
		}
	}
	for _, u := range change.Renumbered {
		t.saveUpload(u)
	}
	v := t.newVerdicts()
	for _, u := range change.Lost {
		v.lose(t.lostWith(u.ID))
	}
	for _, call := range change.Vacated {
		v.vacateCall(call)
	}
	for _, call := range change.Recalled {
		v.putBack(t.callRows(call.Edits[0]))
	}
	for _, a := range change.Answered {
		v.answer(a)
	}
	for _, call := range change.Parked {
		v.park(t.callRows(call.Edits[0]), device.SentByCopy(wire.CodeSequenceReused))
	}
	for _, e := range change.Expired {
		v.settleExpired(e)
	}
	for _, c := range change.Contested {
		v.contest(c)
	}
	v.finish()
}

func (t *tx) saveUpload(u *device.Upload) {
	delete(t.outlived, u.ID)
	t.exec("UPDATE uploads SET description = ? WHERE number = ?", asJSON{u}, u.ID)
}

// SignIn implements device.Store.
func (s *Store) SignIn(user device.User) (adopted bool, err error) {
	if user.ID == "" {
		return false, nil
	}
	signIn := func(t *tx) {
		t.noteToken(user)
		t.signIn(user.ID)
		adopted, s.adopted = adopted || s.adopted, false
	}
	err = s.write(lazy, signIn)
	if errors.Is(err, device.ErrDiskFull) { // that has given up the spare file
		err = s.write(lazy, signIn)
	}
	return adopted, err
}

// Attribute is SignIn for the app's side, and returns the user. An empty one stands for whoever was last signed in.
func (s *Store) Attribute(user string) (string, error) {
	err := s.write(lazy, func(t *tx) {
		if user != "" {
			t.signIn(user)
		}
		user = t.user
	})
	return user, err
}

// signIn remembers who uses the store. The first user to be known is the author of all that was done before.
func (t *tx) signIn(user string) {
	t.settleUndecided(user)
	if user == t.user {
		return
	}
	if t.user == "" {
		// Another copy of the store may give these edits to another user, and must still send them under the same writers.
		q, calls := t.loadQueue(), t.calls(math.MaxInt64)
		for _, u := range t.uploads(isUnnumbered) {
			calls = append(calls, device.Call{ChainID: u.ChainID})
		}
		for _, call := range calls {
			t.exec("INSERT OR IGNORE INTO chains VALUES (?, ?, ?, ?)", call.Author, call.Region, call.Moves, asJSON{q.NewChain(call.ChainID)})
		}
		t.reserveAwaited()
		t.setAuthor("", user, 0, math.MaxInt64)
		t.exec("UPDATE problems SET author = ? WHERE author = ''", user)
		t.exec("UPDATE OR IGNORE chains SET author = ? WHERE author = ''", user)
		t.exec("UPDATE uploads SET description = json_set(description, '$.Author', ?) WHERE description ->> '$.Author' = ''", user)
		t.adopted = true
	}
	t.user = user
	t.saveSetting("user", user)
	t.saveSetting(readerSetting, user)
}

// Expire implements device.Store. It ends every sync, so it also makes the sync's commits durable, and gives back free space.
// Either clock may be wrong, now or when an upload was acknowledged, so both must agree that it is old.
func (s *Store) Expire(retain time.Duration, deviceTime, serverTime time.Time) error {
	var expired []record.Sequence
	var undated []int64
	err := s.writeSparing(durable, func(t *tx) {
		t.saveSetting("synced", deviceTime)
		t.release("1")
		t.filling = nil
		t.expireRequests(retain, deviceTime)
		t.dropSendings()
		t.clearShelf()
		t.dropCounted()
		if serverTime.IsZero() {
			return
		}
		now, serverNow := deviceTime.UnixMilli(), serverTime.UnixMilli()
		t.exec("UPDATE uploads SET device_ms = ?, server_ms = ? WHERE retained = 1 AND server_ms IS NULL", now, serverNow)
		for r := range t.rows("SELECT call FROM hand_ins WHERE retained = 1 AND server_ms IS NULL") {
			undated = append(undated, r.ColumnInt64(0))
		}
		for _, table := range []string{"uploads", "hand_ins"} {
			// A clock that ran far ahead at the time must not keep a row for ever. A time in the future is reset to now once the other clock (the device's or the server's) shows that the retention has passed.
			t.exec("UPDATE "+table+` SET device_ms = min(device_ms, ?1), server_ms = min(server_ms, ?2)
				WHERE retained = 1 AND (device_ms > ?1 AND server_ms <= ?2 - ?3 OR server_ms > ?2 AND device_ms <= ?1 - ?3)`, now, serverNow, retain.Milliseconds())
		}
		const old = " WHERE retained = 1 AND device_ms <= ?1 - ?3 AND server_ms <= ?2 - ?3"
		t.exec("DELETE FROM hand_ins"+old, now, serverNow, retain.Milliseconds())
		for r := range t.rows("SELECT number FROM uploads"+old, now, serverNow, retain.Milliseconds()) {
			expired = append(expired, record.Sequence(r.unsigned(0)))
		}
	})
	for ; err == nil && len(undated) > 0; undated = undated[1:] { // one at a time, since that rewrites its edits
		err = s.write(lazy, func(t *tx) {
			t.exec("UPDATE hand_ins SET device_ms = ?, server_ms = ? WHERE call = ?", deviceTime.UnixMilli(), serverTime.UnixMilli(), undated[0])
		})
	}
	for ; err == nil && len(expired) > 0; expired = expired[1:] {
		err = s.write(lazy, func(t *tx) { t.expire(expired[0]) })
	}
	if err != nil {
		return err
	}
	defer func() { _ = s.read((*tx).countQueued) }() // the next sync counts again
	defer s.forgetDeleted()
	return cmp.Or(s.shrink(), s.drawUndrawn())
}

// Summary counts what is outstanding.
type Summary struct {
	Unsaved  map[string]int // edits without a receipt, by author
	HandIns  map[string]int // failed calls that the office is still to be given, or that another user's retry waits for, likewise
	Problems int
	User     string    // who was signed in last
	Synced   time.Time // when a sync last ran to its end
}

// Summary returns what is outstanding.
func (s *Store) Summary() (summary Summary, err error) {
	summary.Unsaved, summary.HandIns = map[string]int{}, map[string]int{}
	err = s.read(func(t *tx) {
		idOf := t.lastingIDs()
		for r := range t.rows("SELECT author, count(*) FROM edits INDEXED BY edits_unanswered WHERE " + isUnanswered + " AND " + isMade + " GROUP BY author") {
			summary.Unsaved[idOf(r.ColumnText(0))] += r.ColumnInt(1)
		}
		for r := range t.rows("SELECT author, count(*) FROM (SELECT author, call FROM hand_ins WHERE retained = 0 UNION " + retriedStandIns + ") GROUP BY author") {
			summary.HandIns[idOf(r.ColumnText(0))] += r.ColumnInt(1)
		}
		summary.Problems, summary.User = int(t.number("SELECT count(*) FROM problems")), idOf(t.user)
		t.setting("synced", &summary.Synced)
	})
	return summary, err
}
