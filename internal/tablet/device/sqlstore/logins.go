package sqlstore

import (
	"math"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// checkLogin parks the edits under a token's login that may be an earlier holder's, since a provider can give a login to someone else.
// Releases up to 0.4.0 queued edits under the login, and so does an app that names its user by it.
func (t *tx) checkLogin(user device.User) {
	if user.ID == user.Subject {
		return
	}
	var holder string
	setting := "holder of " + user.Subject
	t.setting(setting, &holder)
	if holder == user.ID {
		return
	}
	t.saveSetting(setting, user.ID)
	if last := t.lastingIDs()(user.Subject); holder == "" && last != user.Subject { // all that a store of format 4 has kept
		holder = last
	}
	switch holder {
	case user.ID:
	case "": // no token has had the login since the store was converted
		t.disinherit(user.Subject, user.Subject, t.lastUnnamed()+1)
		t.parkAuthorless(user.Subject, t.lastUnnamed()+1, "the author's login may have passed to someone else")
	default:
		t.disinherit(user.Subject, holder, math.MaxInt64)
		t.parkAuthorless(user.Subject, math.MaxInt64, "the author's login has passed to someone else")
	}
}

// disinherit keeps a login's next holder from sending again, after a restore, what its last one has sent before the edit with this number.
// Those uploads are only probed for.
func (t *tx) disinherit(login, holder string, end int64) {
	for _, u := range t.uploads("retained OR description ->> '$.Reoffered'") {
		if u.Author == login && len(u.Edits) > 0 && u.Edits[0] < end && !u.StandIn && !u.Lost && !u.Refused {
			u.FormerHolder, u.Refused, t.adopted = holder, true, true
			t.saveUpload(u)
		}
	}
	t.exec("UPDATE hand_ins SET author = ? WHERE author = ?", holder, login)
	t.exec("UPDATE problems SET author = ? WHERE author = ? AND NOT parked", holder, login)
	t.exec("UPDATE requests SET author = ? WHERE author = ? AND saved", holder, login)
}

// parkDisinherited is for such an upload that a restored cluster lacks.
func (v *verdicts) parkDisinherited(u *device.Upload) {
	rows := v.lostWith(u.ID)
	for _, e := range rows {
		if u.FormerHolder != unoffered {
			e.author = u.FormerHolder
		}
	}
	why := &pb.Error{Code: CodeAuthorUnknown, Message: "a restore has lost this edit, and its author's login may have passed to someone else: its author should make it again"}
	if u.FormerHolder == unoffered {
		why = &pb.Error{Code: record.CodeLostByRestore, Message: "a restore has lost this edit, of which an earlier release has kept too little to send it again"}
	}
	v.park(rows, why)
	v.handInEscrowed(rows)
}
