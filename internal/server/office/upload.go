package office

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"

	"github.com/cespare/xxhash/v2"

	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/server/admission"
	"github.com/grouplog/grouplog/internal/server/route"
	"github.com/grouplog/grouplog/proto/pb"
)

type upload struct {
	Region        string          `json:"region"`
	Writer        uint64          `json:"writer"`
	Sequence      record.Sequence `json:"sequence"`
	StoredThrough record.Sequence `json:"stored_through"`
	Atomic        bool            `json:"atomic"`
	Edits         edits           `json:"edits"`
}

// Receipt acknowledges an upload.
type Receipt struct {
	Position record.Position `json:"position"`
	// Region is set if a resolution or a review has followed a record that has moved. Position then counts in that region.
	Region         string          `json:"region,omitzero"`
	TargetPosition record.Position `json:"target_position,omitzero"` // after a move
	Changed        uint32          `json:"changed"`
	Outcomes       []Outcome       `json:"outcomes"`
}

// Outcome tells of an edit that did not simply apply.
type Outcome struct {
	Edit      uint32        `json:"edit"`
	Rejection *wire.Refusal `json:"rejection,omitzero"`
	Conflict  *Conflict     `json:"conflict,omitzero"`
}

func (s *Server) upload(ctx context.Context, r *request) (any, error) {
	var u upload
	if err := r.decode(&u); err != nil {
		return nil, err
	}
	return s.submit(ctx, r, u)
}

func (s *Server) editRecord(ctx context.Context, r *request) (any, error) {
	e := Edit{Op: r.Method}
	if err := r.decode(&e.Change); err != nil {
		return nil, err
	}
	return s.submitOne(ctx, r, e)
}

// Move takes a record to another region.
type Move struct {
	To          string   `json:"to"`
	Place       *string  `json:"place,omitzero"` // there; by default it keeps its own
	Require     *Content `json:"require,omitzero"`
	RequireHash *Hash    `json:"require_hash,omitzero"`
}

func (s *Server) moveRecord(ctx context.Context, r *request) (any, error) {
	var m Move
	if err := r.decode(&m); err != nil {
		return nil, err
	}
	if err := checkName(`region in "to"`, m.To); err != nil {
		return nil, err
	}
	return s.submitOne(ctx, r, Edit{Op: "move", Change: Change{MovedTo: m.To, Place: m.Place, Require: m.Require, RequireHash: m.RequireHash}})
}

// submitOne makes an upload of an edit to the record in the path. The edit's failure is the request's.
func (s *Server) submitOne(ctx context.Context, r *request, e Edit) (*Receipt, error) {
	t, err := r.table("write", r.grant.CanWrite)
	err = cmp.Or(err, e.readConditions(r.Header))
	if err != nil {
		return nil, err
	}
	e.Type, e.ID = t.Type, r.pathName("id")
	u := upload{Region: t.Region, Atomic: r.Method == http.MethodPut}
	edit, err := e.proto()
	if err == nil {
		err = u.Edits.add(edit)
	}
	if err != nil {
		return nil, err
	}
	receipt, err := s.submit(ctx, r, u)
	if u.Atomic && err == errKeyReused {
		u.Atomic = false // as it was if release 0.3.0 took it first
		receipt, err = s.submit(ctx, r, u)
	}
	if err != nil {
		return nil, err
	}
	return receipt, receipt.failure()
}

// failure says why the only edit of an upload had no effect.
func (r *Receipt) failure() error {
	for _, o := range r.Outcomes {
		c := o.Conflict
		switch {
		case o.Rejection != nil:
			return o.Rejection
		case c.Code != record.ConflictDeleted && c.Code != record.ConflictMoved:
		case c.ID == "":
			return wire.Refuse(wire.CodeNotFound, "%s", missing(c.Record, c.MovedTo))
		default:
			return wire.Refuse(wire.CodeNotFound, "%s; the edit is kept as conflict %s", missing(c.Record, c.MovedTo), c.ID)
		}
	}
	return nil
}

// write is what the leader is asked to commit.
type write struct {
	Submission  *pb.Submission
	Keyed       bool              // the upload's writer stands for an idempotency key
	Reviews     uint64            `json:",omitzero"` // the number of a refused call to drop in the same commit
	Left        int               `json:",omitzero"` // how many of its edits must still be listed, if it is applied
	Edits       []uint32          `json:",omitzero"` // and which of them these are
	Alone       bool              `json:",omitzero"` // it only uses up a verdict's key, which a disk at its reserve allows
	Resolves    *store.ConflictID // a conflict to drop in the same commit
	Shown       *Hash             // the hash that its record must have
	NeedsRecord bool              // and whether that must exist
	Distant     *distantEdit      `json:",omitzero"` // the edits, if their records have moved
	Bound       []boundPart       `json:",omitzero"` // and those for further regions
	Verdict     string            `json:",omitzero"` // the hash under which a resolution or review is noted
	Answer      *pb.Receipt       `json:",omitzero"` // what to note there, if not this write's own receipt
	Requester   string            `json:",omitzero"` // the author, if the refused call is a request to PostgreSQL. It then stays listed
	Most        int64             `json:",omitzero"` // the largest receipt that the request has been charged for; see withheld.go

	receipt *admission.Reservation // on the node that took the request; nil for a review or a resolution
}

const maxKeyBytes = 255

// prepare turns an upload into what the leader takes. A key becomes a writer of its own, whose first upload this is.
func (r *request) prepare(u upload, key string) (write, error) {
	if err := checkName("region", u.Region); err != nil {
		return write{}, err
	}
	if key != "" {
		if len(key) > maxKeyBytes || u.Sequence != 0 || u.Writer != 0 || u.StoredThrough != 0 {
			return write{}, wire.Refuse(wire.CodeMalformed, "an Idempotency-Key is at most %d bytes, and replaces writer, sequence and stored_through", maxKeyBytes)
		}
		u.Writer, u.Sequence = xxhash.Sum64String(key), 1
	}
	sealed, err := u.Edits.pack(u.Region, u.Atomic)
	if err != nil {
		return write{}, err
	}
	sealed.Writer, sealed.Sequence, sealed.StoredThrough = u.Writer, uint64(u.Sequence), uint64(u.StoredThrough)
	return write{Submission: route.Submit(r.grant, sealed), Keyed: key != ""}, nil
}

func (s *Server) submit(ctx context.Context, r *request, u upload) (*Receipt, error) {
	key := r.Header.Get("Idempotency-Key")
	if key == "" && r.Header.Values("Idempotency-Key") != nil {
		return nil, emptyCondition("Idempotency-Key")
	}
	if u.Edits.moves && u.Edits.count > 1 {
		return nil, wire.Refuse(wire.CodeMalformed, "a move must be its upload's only edit")
	}
	if u.Edits.moves && key == "" && u.Sequence == 0 {
		key = rand.Text() // its receipt comes later, and must be found again
	}
	u.Atomic = u.Atomic || u.Edits.moves
	w, err := r.prepare(u, key)
	if err != nil {
		return nil, err
	}
	w.receipt = r.receipt
	return s.commit(ctx, r, w)
}

var errKeyReused error = wire.Refuse(wire.CodeSequenceReused, "this Idempotency-Key was used before, for another request")

func (s *Server) commit(ctx context.Context, r *request, w write) (*Receipt, error) {
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	if r.verdict != "" && !r.writing && !w.Keyed {
		if err := s.useKey(ctx, r); err != nil {
			return nil, err
		}
	}
	r.writing, w.Verdict = true, r.verdict
	region := w.Submission.Upload.Region
	run := s.writeOnce
	if w.Submission.Upload.Sequence != 0 {
		run = s.writeRepeatably
	}
	if s.cluster.AtLeast(7) { // an earlier replica could not give the values back
		w.Most = r.weight / valueCopies
	}
	answer, err := run(ctx, s.router.ShardOf(region), w)
	if err != nil {
		return nil, err
	}
	// A write without a number must not be sent again, so it is answered without the values.
	if err := s.fillWithheld(ctx, r, region, answer); err != nil && w.Submission.Upload.Sequence != 0 {
		return nil, err
	}
	stored := cmp.Or(answer.Receipt, new(pb.Receipt)) // an empty one has no members to decode
	if w.Keyed && stored.Error.GetCode() == wire.CodeSequenceReused {
		return nil, errKeyReused
	}
	if stored.Error != nil {
		return nil, wire.ErrorOf(stored.Error)
	}
	if w.receipt != nil {
		receipts := []*pb.Receipt{stored}
		if err := route.ReserveReceipts(w.receipt, receipts, []*pb.Submission{w.Submission}); err != nil {
			return nil, err
		}
		stored = receipts[0]
	}
	return receiptOf(region, stored), nil
}

func receiptOf(region string, stored *pb.Receipt) *Receipt {
	receipt := &Receipt{Position: record.Position(stored.Position), Region: stored.Region, TargetPosition: record.Position(stored.TargetPosition), Changed: stored.Changed, Outcomes: []Outcome{}}
	for o := range wire.EachOutcome(stored.Outcomes) {
		outcome := Outcome{Edit: o.Edit}
		if o.Rejection != nil {
			outcome.Rejection = wire.RefusalFor(wire.ErrorOf(o.Rejection))
		} else {
			outcome.Conflict = new(conflictOf(cmp.Or(stored.Region, region), o.Conflict))
		}
		receipt.Outcomes = append(receipt.Outcomes, outcome)
	}
	return receipt
}
