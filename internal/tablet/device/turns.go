package device

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// A restored cluster gets the calls that touch one type and id in the order in which they were made, whatever their regions:
// others may have moved the record between two of them.
//
// Mostly that is the order of their uploads, so an upload stays behind the earlier ones that share a record with it.
// But a call may have to wait for another user, or for a call that is now in a later upload. It then vacates its own, which goes on
// without it, and is queued again under its old number. So does one that was never saved, and follows its record to another region.
//
// A later restore may bring back a history in which the call applied in the upload that it has vacated. So that upload keeps a
// Void in its place, and its receipt tells the two histories apart. The call waits for that receipt, and is sent only if it failed there.
//
// So does a retry of that call, which may be another user's. That user cannot send the first author's edits, but can take the number of
// the upload: all calls vacate it and the lost ones before it, which then go with nothing but Voids.

// Turn is a call that the cluster may lack.
type Turn struct {
	Call      int64 // its first edit
	Author    string
	Upload    record.Sequence // 0 if it is in none
	Records   []RecordName
	Origin    string          // the region that it was made for, if it has followed its records
	Displaced bool            // it has vacated an upload
	Awaits    record.Sequence // one of those that has had no answer since the latest restore, or 0
}

// Restoring is what a store has yet to settle with a restored cluster.
type Restoring struct {
	Turns []Turn // oldest first; none unless an upload has outlived its epoch, or a displaced call has no answer
	// Kept is the oldest upload that a call has vacated, or 0. Its receipt must stay, since a released one passes for a success.
	Kept record.Sequence
	// Expired are still to be probed for in this epoch; see expired.go.
	Expired []*Upload
	// StandIns have no numbers yet. The rest holds only if there are none.
	StandIns []*Upload
}

// Outlived reports whether the upload was sealed before the latest restore, so that a backup may hold it.
func (u *Upload) Outlived() bool { return u.Reoffered || u.Unanswered }

// Void returns an edit of no record. It is rejected as invalid, and so its call fails whole.
func Void() *pb.Edit { return &pb.Edit{Op: pb.Edit_PATCH} }

// FinalVoid is a Void for a call that has failed, and that the office may be handed. It is rejected as given up.
// So the receipt tells two copies of a store which was first: the one that has given the call up, or one that is to send it again.
func FinalVoid() *pb.Edit { return &pb.Edit{Op: pb.Edit_DELETE} }

// restoreOrder says what has to wait.
type restoreOrder struct {
	behind   map[record.Sequence]bool // uploads
	waiting  map[int64]bool           // calls that are in none
	origins  []string                 // whose tables wait, since a call that is offered again may be sent back there
	vacating []Turn
	emptied  map[ChainID][]*Upload // other users' uploads that the run sends without their calls
	kept     record.Sequence
	expired  []*Upload
}

// restoreOrder also takes out of their uploads the calls that cannot go with them.
func (r *run) restoreOrder() (restoreOrder, error) {
	q, outlived := &r.device.queue, false
	for _, pending := range q.pending {
		outlived = outlived || slices.ContainsFunc(pending, (*Upload).Outlived)
	}
	restoring, err := r.device.store.Restoring(outlived)
	if err == nil && len(restoring.StandIns) > 0 {
		if err := r.device.sealStandIns(restoring.StandIns); err != nil {
			return restoreOrder{}, err
		}
		return r.restoreOrder()
	}
	if err != nil || len(restoring.Turns) == 0 {
		return restoreOrder{kept: restoring.Kept, expired: restoring.Expired}, err
	}
	uploads := map[record.Sequence]*Upload{}
	for _, pending := range q.pending {
		for _, u := range pending {
			uploads[u.ID] = u
		}
	}
	order := r.orderTurns(restoring, uploads)
	if len(order.vacating) == 0 {
		return order, nil
	}
	for _, t := range order.vacating {
		uploads[t.Upload].frame = nil
		q.change.Vacated = append(q.change.Vacated, t.Call)
	}
	if err := r.device.saveQueue(); err != nil {
		return order, err
	}
	return r.restoreOrder()
}

// turn is a Turn that has been given its place.
type turn struct {
	Turn
	upload *Upload // nil if it is in none, or is about to vacate it
	waits  bool
}

func (t *turn) restoring() bool { return t.Displaced || t.upload != nil && t.upload.Outlived() }

// line is calls to one type and id of which the latest stands for all. One that the restore has not touched holds up no upload.
type line struct {
	region    string
	restoring bool
}

func (r *run) orderTurns(restoring Restoring, uploads map[record.Sequence]*Upload) restoreOrder {
	order := restoreOrder{behind: map[record.Sequence]bool{}, waiting: map[int64]bool{}, kept: restoring.Kept, expired: restoring.Expired}
	order.emptied = r.uploadsToEmpty(restoring.Turns, uploads)
	latest, probing := map[[2]string]map[line]*turn{}, r.sharesRestore() // by type and id
	for _, next := range restoring.Turns {
		t := &turn{Turn: next, upload: uploads[next.Upload], waits: next.Awaits != 0}
		if t.Origin != "" && t.upload != nil && t.upload.unprobed() {
			order.origins = append(order.origins, t.Origin)
		}
		blocked := false
		for _, name := range t.Records {
			for in, earlier := range latest[[2]string{name.Type, name.ID}] {
				if t.upload == nil {
					// Those that are queued for one region are left to readyCalls, which lets them share an upload.
					t.waits = t.waits || earlier.waits || earlier.restoring() && (earlier.upload != nil || in.region != name.Region)
				} else {
					waits, long := r.follows(t, earlier)
					t.waits, blocked = t.waits || waits, blocked || long
				}
			}
		}
		switch u := t.upload; {
		case u == nil:
			order.waiting[t.Call] = t.waits
		case slices.Contains(order.emptied[u.ChainID], u), blocked && u.Outlived() && r.sendsFor(u.Author) && !(probing && u.unprobed()):
			order.vacating, t.upload, t.Displaced = append(order.vacating, next), nil, true
		case t.waits:
			order.behind[u.ID] = true
		}
		for _, name := range t.Records {
			id := [2]string{name.Type, name.ID}
			if latest[id] == nil {
				latest[id] = map[line]*turn{}
			}
			latest[id][line{name.Region, t.restoring()}] = t
		}
	}
	return order
}

// uploadsToEmpty returns, by chain, the absent users' lost uploads and stand-ins that the user's calls wait for, and those before them.
func (r *run) uploadsToEmpty(turns []Turn, uploads map[record.Sequence]*Upload) map[ChainID][]*Upload {
	emptied := map[ChainID][]*Upload{}
	for _, t := range turns {
		awaited := uploads[t.Awaits]
		if awaited == nil || !r.sendsFor(t.Author) || r.sendsFor(awaited.Author) || r.barred[awaited.ChainID] {
			continue
		}
		chain := slices.DeleteFunc(slices.Clone(r.device.queue.pending[awaited.ChainID]), func(u *Upload) bool {
			if u.isGuard() {
				return awaited.Lost // a new stand-in must not go ahead of it
			}
			return u.ID > awaited.ID
		})
		// Without a predecessor, the cluster would not take an upload for its author's.
		if len(chain) > len(emptied[awaited.ChainID]) && !slices.ContainsFunc(chain, func(u *Upload) bool { return !u.Lost && !u.StandIn || u.After == nil }) {
			emptied[awaited.ChainID] = chain
		}
	}
	return emptied
}

// follows tells how a sealed call stands to an earlier one with the same type and id: whether its upload waits for that one's,
// or it is blocked by what its upload must not wait for. Uploads wait only for lower IDs, so they cannot deadlock.
func (r *run) follows(t, earlier *turn) (waits, blocked bool) {
	switch u := earlier.upload; {
	case u == t.upload || !t.restoring() && !earlier.restoring():
		return false, false
	case u == nil || u.ID > t.upload.ID: // it has never come first, but a restore may have made their records one
		return false, true
	case !r.sendsFor(u.Author) && !u.unprobed():
		return false, true
	default: // also in one chain: the earlier call may fail, or follow its record
		return true, false
	}
}
