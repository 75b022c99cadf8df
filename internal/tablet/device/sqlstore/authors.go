package sqlstore

import (
	"cmp"
	"math"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// Undecided stands for an author whom the app has yet to name. No such edit is sent.
const Undecided = "\x01undecided"

// CodeAuthorUnknown is the code of a problem whose edit may be that of any of the store's users.
const CodeAuthorUnknown = "author_unknown"

// AwaitAuthor says that the app has been asked who makes the next edits, and that Decide will bring its answer.
func (s *Store) AwaitAuthor() error {
	return s.read(func(t *tx) { s.awaited = cmp.Or(s.awaited, t.lastEdit()+1) })
}

// Decide gives the awaited edits their author. An empty one means that the app could not say.
func (s *Store) Decide(user string) error {
	return s.write(durable, func(t *tx) {
		from := s.awaited
		s.awaited = 0
		if user == "" {
			return
		}
		if from > 0 {
			t.setAuthor(Undecided, user, from, math.MaxInt64)
		}
		t.signIn(user)
	})
}

// noteToken remembers whose subject is not their id, since edits may have either as their author.
func (t *tx) noteToken(user device.User) {
	t.checkLogin(user)
	var last device.User
	t.setting("token user", &last)
	if user != last && (user.ID != user.Subject || last.Is(user.ID)) {
		t.saveSetting("token user", user)
	}
}

// lastingIDs returns a function that gives an author's id, as far as the store knows it.
func (t *tx) lastingIDs() func(author string) string {
	var last device.User
	t.setting("token user", &last)
	return func(author string) string {
		if last.Is(author) {
			return last.ID
		}
		return author
	}
}

// settleUndecided deals with the edits whose author the app never named, once a user signs in. Even the store's only user may have
// handed the tablet to someone who never got a token, so the app is asked. Those whose answer is still to come wait for it.
func (t *tx) settleUndecided(user string) {
	var undecided, shared bool
	t.setting("shared", &shared)
	if t.user != "" && user != t.user && !shared {
		if idOf := t.lastingIDs(); idOf(user) != idOf(t.user) {
			shared = true
			t.saveSetting("shared", true)
		}
	}
	t.setting("undecided", &undecided)
	if !undecided {
		return
	}
	// Stores of format 2 did not note it.
	idOf := t.lastingIDs()
	for r := range t.rows("SELECT DISTINCT author FROM chains WHERE author NOT IN ('', ?)", Undecided) {
		shared = shared || idOf(r.ColumnText(0)) != idOf(user)
	}
	end := cmp.Or(t.awaited, math.MaxInt64)
	t.saveSetting("undecided", t.awaited > 0)
	if !shared { // earlier releases have promised theirs to the only user
		promised := min(t.lastUnnamed()+1, end)
		t.setAuthor(Undecided, user, 0, promised)
		t.exec("UPDATE problems SET author = ? WHERE author = ? AND call < ?", user, Undecided, promised)
	}
	t.parkAuthorless(Undecided, end, "the app did not say who was signed in")
	t.exec("UPDATE problems SET author = '' WHERE author = ?", Undecided)
}

// parkAuthorless makes problems of the unanswered edits that stand under a name, before the one with this number.
func (t *tx) parkAuthorless(name string, end int64, cause string) {
	var calls []int64
	for r := range t.rows("SELECT DISTINCT call FROM edits WHERE author = ? AND "+isUnanswered+" AND number < ? ORDER BY call", name, end) {
		calls = append(calls, r.ColumnInt64(0))
	}
	v := t.newVerdicts()
	for _, call := range calls {
		rows, why := t.callRows(call), &pb.Error{Code: CodeAuthorUnknown, Message: cause + ", so the edit was not sent: its author should make it again"}
		if len(rows) > 0 && t.mayBeHeld(rows[0]) {
			why = &pb.Error{Code: record.CodeOutcomeUnknown, Message: cause + ", so the edit was not sent again: it may have been saved"}
		}
		v.park(rows, why)
	}
	v.finish()
	t.adopted = t.adopted || len(calls) > 0
}

// reserveAwaited keeps the awaited edits of a store that has had no user from the first to sign in, who need not be their author.
func (t *tx) reserveAwaited() {
	if t.awaited > 0 {
		t.setAuthor("", Undecided, t.awaited, math.MaxInt64)
		t.saveSetting("undecided", true)
	}
}
