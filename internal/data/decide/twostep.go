package decide

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// mayCopy reports whether an edit may be the first step of a move as version 1 clients make it. A store of theirs that has been
// migrated sends the uploads that it had sealed by version 2.
func (u *Upload) mayCopy(e *pb.Edit) bool {
	return !u.Office && len(u.calls) == 0 && e.Op == pb.Edit_PUT && e.RequireHash != nil && *e.RequireHash == 0 && e.Place != nil
}

// Copy is a put that may be the first step of a version 1 client's move.
type Copy struct {
	Edit     int
	Type, ID string
	BodyHash uint64
	HeldBack bool // its request need not list all that the device holds
}

// Copies lists the upload's copies, if it was sealed for version 1.
func (u *Upload) Copies() (list []Copy) {
	for i, e := range u.edits {
		if (!u.SecondVersion || u.Upload.FirstVersion) && u.mayCopy(e) && u.rejections[i] == nil {
			list = append(list, Copy{i, e.Type, e.Id, xxhash.Sum64(u.prepared[i].body), u.prepared[i].heldBack})
		}
	}
	return list
}

// BringBack lets a copy replace the redirect under its id.
func (u *Upload) BringBack(c Copy) { u.prepared[c.Edit].bringsBack = true }

// maker stands for the upload's device in rows that stay for good.
func (u *Upload) maker() uint64 { return xxhash.Sum64String(u.machine()) }

func (r *run) noteCopy(t *touch) {
	r.Entry.SetCopy(t.table.Name, t.now.ID, &pb.Copy{
		Maker: r.u.maker(), Position: uint64(r.Entry.Position), Displaced: t.before.movedTo,
		BodyHash: xxhash.Sum64(t.now.Body), PutHash: xxhash.Sum64(r.u.prepared[t.edit].body),
	})
}

// Made reports whether the upload's device has made a copy, which may be nil.
func (u *Upload) Made(c *pb.Copy) bool { return c != nil && c.Maker == u.maker() }

func isDeparture(e *pb.Edit) bool { return e.Op == pb.Edit_DELETE && e.MovedTo != "" }

// Departure is the second step of a move as version 1 clients make it: a delete of a record that the writer has put in another region.
type Departure struct {
	Edit             int
	Type, ID, Target string
	// The record as the writer saw it, if it says so.
	SeenPlace *string
	SeenHash  *uint64
	// Rejected says that the edit cannot apply, whatever the shard holds.
	Rejected bool
	// Blind says that the token may not read the table that the record leaves.
	Blind bool
}

// Departures lists the upload's departures.
func (u *Upload) Departures() (list []Departure) {
	for i, e := range u.edits {
		if !isDeparture(e) {
			continue
		}
		d := Departure{Edit: i, Type: e.Type, ID: e.Id, Target: e.MovedTo, SeenHash: e.RequireHash, Rejected: u.rejections[i] != nil}
		d.Blind = u.blind(e.Type) || !slices.Contains(u.Upload.Types, e.Type)
		if hint := u.prepared[i].hint; hint != "" {
			d.SeenPlace = new(hint.Place())
		}
		list = append(list, d)
	}
	return list
}

// Reject has an edit rejected, unless the upload has been applied before.
func (u *Upload) Reject(edit int, rejection *pb.Error) { u.rejections[edit] = rejection }

// arrival is where a departure's record is.
type arrival struct{ region, place string }

// Arrived has rules take a departure for a move to this place. They take it for a delete as well, unless the record there is unchanged.
func (u *Upload) Arrived(edit int, region, place string, unchanged bool) {
	put(&u.arrivals, edit, arrival{region, place})
	u.prepared[edit].livesOn = unchanged
}

// Locate says whether a record is in a region, or where it went.
func (b *Batch) Locate(call *pb.LocateCall) (*pb.Location, error) {
	t, err := b.table(record.Table{Region: call.Region, Type: call.Type})
	if err == nil {
		err = b.loadMoves()
	}
	if err != nil {
		return nil, err
	}
	at := &pb.Location{Position: uint64(b.Entry.Position)}
	if call.From != "" {
		at.Deleted, err = b.Shard.EndedSinceArrival(t.Name, call.Id, call.From)
		if at.Deleted || err != nil {
			return at, err
		}
	}
	at.Copy, err = b.Shard.Copy(t.Name, call.Id)
	if err != nil {
		return nil, err
	}
	current, err := b.readByID(t, call.Id)
	if err != nil || current.movedTo != "" {
		at.MovedTo = current.movedTo
		return at, err
	}
	if !current.Exists() {
		at.Discarded, err = b.Shard.DiscardedCopy(t.Name, call.Id)
		if err != nil {
			return nil, err
		}
		deleted, err := b.tombstonesOf(t.Name, call.Id)
		at.Deleted = deleted[call.Id] != nil
		return at, err
	}
	leaving := b.moveOf(call.Region, recordName{call.Type, call.Id})
	at.Here, at.Leaving, at.Move = true, leaving != nil, leaving.GetPosition()
	at.Place, at.Hash, at.BodyHash = current.Key.Place(), current.Hash, xxhash.Sum64(current.Body)
	at.HashAtSeenPlace = record.Hash(record.MakeKey(call.SeenPlace, call.Id), current.Body)
	return at, nil
}

func (b *Batch) readByID(t *tableDraft, id string) (recordState, error) {
	r := run{Batch: b, u: newUpload(nil, []*pb.Edit{{Op: pb.Edit_PATCH, Type: t.Name.Type, Id: id}}, nil)}
	current, _, err := r.read(t, t.records[id], 0)
	return current, err
}

// Retract applies an upload that deletes the copy of a failed move, unless that has been done before: the id may be in use again.
// It must run alone.
func (b *Batch) Retract(u *Upload, call *pb.Retraction) (*pb.Receipt, error) {
	e, row := u.edits[0], fmt.Sprintf("retracted/%016x", call.Departure)
	t, err := b.table(record.Table{Region: u.Upload.Region, Type: e.Type})
	if err != nil {
		return nil, err
	}
	earlier := new(pb.Receipt)
	if done, err := b.Shard.Row(row, earlier); done || err != nil {
		return earlier, err
	}
	made, err := b.Shard.Copy(t.Name, e.Id)
	if err != nil {
		return nil, err
	}
	original := e.MovedTo
	if u.Made(made) { // the redirect that it has replaced may be another record's
		e.MovedTo = cmp.Or(made.Displaced, original)
	}
	u.prepared[0].livesOn = call.Harmless
	u.Reviewed = true // nobody has asked for this delete, so the office is not offered it if a rule refuses it
	copied, err := b.readByID(t, e.Id)
	if err != nil {
		return nil, err
	}
	receipt, err := b.Upload(u)
	if err != nil || receipt.Changed == 0 {
		return receipt, err
	}
	b.Entry.SetRow(row, &pb.Receipt{Position: receipt.Position})
	if call.KeepsValues {
		id := store.ConflictID{Position: b.Entry.Position}
		c := &pb.Conflict{
			Id: id.String(), Type: e.Type, Record: e.Id, Op: pb.Edit_PUT, Device: u.machine(), User: u.user(), TimeMs: b.Now.UnixMilli(),
			Code: record.ConflictDeleted, MovedTo: cmp.Or(original, e.MovedTo), Lost: fieldsOf(e, copied.Body), LostPlace: new(copied.Key.Place()),
		}
		if c.MovedTo != "" {
			c.Code = record.ConflictMoved
		}
		b.Entry.SetConflict(u.Upload.Region, id, c)
	}
	return receipt, nil
}

// HandOver logs a record again, with a revision above that of the delete that has left it the only one. The put that made it came
// before that delete, so a reader that goes by revisions would drop the record. It returns the region that the record has gone on to, if any.
// The record gets the arrival's imprint. The move has the delete's position. It must run alone.
func (b *Batch) HandOver(a *pb.Arrival) (movedTo string, _ error) {
	return b.handOver(a.Move, func(t record.Table, here bool) error {
		b.Entry.DeleteCopy(t, a.Move.Id)
		if !here {
			return nil
		}
		b.noteArrival(a.Move)
		imprint, err := b.arrivingImprint(a)
		if err == nil {
			b.carryImprint(a.Move, imprint)
		}
		return err
	})
}

// HandBack is HandOver for an original whose copy has been taken back, which keeps its imprint, and may itself be an earlier move's copy.
func (b *Batch) HandBack(a *pb.Arrival) (movedTo string, _ error) {
	return b.handOver(a.Move, func(record.Table, bool) error { return nil })
}

func (b *Batch) handOver(m *pb.Move, arrived func(t record.Table, here bool) error) (movedTo string, err error) {
	from := m.Submission.Upload.Region
	t, err := b.table(record.Table{Region: m.Target, Type: m.Type})
	if err == nil {
		err = b.loadMoves()
	}
	if err != nil {
		return "", err
	}
	current, err := b.readByID(t, m.Id)
	if err != nil {
		return "", err
	}
	last, err := b.Shard.Handover(t.Name, m.Id, from)
	switch {
	case err != nil || last.Move >= m.Position || !current.Exists() && current.movedTo == "":
		return current.movedTo, err
	case b.moveOf(m.Target, recordName{m.Type, m.Id}) != nil:
		return "", errMoving // its revisions are settled already
	}
	b.Entry.Position = max(b.Entry.Position, record.Position(m.Position))
	if err := arrived(t.Name, current.Exists()); err != nil {
		return "", err
	}
	if current.Exists() {
		b.logAgain(t, stepOf(m, m.Target, &pb.Edit{Op: pb.Edit_PUT}, moveStep{from: from}), current)
	} else {
		b.Entry.Position++
	}
	b.Entry.SetHandover(t.Name, m.Id, from, &pb.Verdict{Move: m.Position, Position: uint64(b.Entry.Position)})
	return current.movedTo, nil
}

// logAgain commits a call that puts a record as it is.
func (b *Batch) logAgain(t *tableDraft, u *Upload, current recordState) {
	r := run{Batch: b, u: u, outcomes: newOutcomes(nil, true)}
	b.applied = store.Applied{Position: b.Entry.Position + 1, Region: t.Name.Region, Device: u.machine(), User: u.user(), Made: []int64{0}}
	start := r.begin()
	current.ID = u.edits[0].Id
	current.group.head.Remove(current.Current)
	r.touched = append(r.touched, touch{table: t, now: &recordDraft{current, b.Entry.Position}})
	r.commit(start, 0)
	b.history.Add(&b.applied)
}
