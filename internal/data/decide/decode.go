package decide

import (
	"cmp"
	"slices"

	"github.com/grouplog/grouplog/internal/data/merge"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// Upload is a submission that has been decoded and checked, which needs no state and so is done outside the decider.
type Upload struct {
	*pb.Submission
	// Expires says that the writer stands for an idempotency key, whose watermark its caller will delete.
	Expires bool
	// Reviewed says that the edits come from the list of refused ones, and must not be listed again.
	Reviewed bool
	// Reviews is the number of the refused call that the upload applies or dismisses.
	Reviews uint64
	// Attempt is set in its place if another region lists the call.
	Attempt uint64
	// Credit is set if the history is to name another than the token's user as the call's author.
	Credit *Credit
	// Request is the hash for NoteAnswer, if the upload is a move that Reviews one.
	Request string
	// Office says that the upload came by the office interface.
	Office bool
	// Familiar says that the token's subject has been able to read the region, so it is no stranger to the list of refused calls.
	Familiar bool
	// Alone is the Job's, for Decider.Commit.
	Alone bool
	// Awaits is set by Batch.Upload if the upload has no receipt until this move ends: its own, or one that holds up its edits.
	Awaits *pb.Move
	// Locked is set likewise if it has none until a review's lock ends.
	Locked bool
	// Promised says that the edits have passed a trial, as under such a lock. They must apply though the rules have changed since,
	// or the disk has reached its reserve.
	Promised bool

	decoded    *wire.DecodedUpload
	edits      []*pb.Edit // perhaps only outlines; see whole
	calls      []*pb.Call
	rejections []*pb.Error // by edit
	prepared   []preparedEdit
	sum        uint64 // that names the upload
	contentSum uint64
	refusal    error
	totals     map[recordName]record.Totals   // see totals.go
	noting     map[recordName][]byte          // likewise: the records whose totals it may set, with their stored imprints
	onlyAdded  map[recordName]map[string]bool // likewise: see findOnlyAdded
	margin     int                            // see blindMargin
	arena      *record.Arena                  // of a small upload

	records      *reservation // for the records that deciding holds; nil if there is no limit
	heldBefore   int          // of that, by the caller's earlier uploads in this batch
	reached      *pb.Progress // set by Batch.Upload if the upload needs another entry
	committed    *pb.Progress // how far earlier entries have got, for an upload that has no watermark to say so
	hasWatermark bool         // its writer has had an upload applied
	ownsMove     bool         // Awaits is the upload's own move
	step         *moveStep    // set if the upload is the server's own, and carries out part of a move

	astray map[follower]bool       // see SendBack
	trails map[recordName][]string // see NoteTrail
	unmet  map[int]bool            // see findUnmet
	erased map[int]bool            // the edits that have lost erased values, and so are no longer as decoded

	listedMarks map[uint64]bool // see listedByCopy

	failedPatches map[recordName]*record.FailedPatches // while its calls are being decided; see corrections.go
}

type preparedEdit struct {
	hint        record.Key  // where the record probably is, if the edit says
	body        record.Body // of a put that replaces whatever is there
	speculation *speculation
	follows     *preparedEdit  // the upload's first edit of the same record, if Prefetch has noticed one
	lastImport  *merge.Imprint // of an imported row's record, if there is one
	tombstone   []byte         // likewise
	sawRecord   bool           // its writer has given a seen place
}

// An arena frees nothing before its upload ends, and what it holds beyond the records is not counted. So only a small upload has one.
const mostArenaEdits, arenaBytesEach = 256, 1 << 10

// Decode prepares a submission for Batch.Upload.
func Decode(s *pb.Submission) *Upload { return decode(s, func(int) bool { return true }) }

func decode(s *pb.Submission, fits func(bytes int) bool) *Upload {
	list, err := wire.DecodeUploadWithin(s.Upload, fits)
	if err != nil {
		return &Upload{Submission: s, refusal: err}
	}
	if !namesEdits(s.Upload.Behind, list) {
		return &Upload{Submission: s, refusal: wire.Refuse(wire.CodeMalformed, "behind must list edits of the upload's calls, in order")}
	}
	if err := checkDependencies(s.Upload.Dependencies, list); err != nil {
		return &Upload{Submission: s, refusal: err}
	}
	if len(s.Upload.GetAuthor()) > wire.MaxAuthor {
		return &Upload{Submission: s, refusal: wire.Refuse(wire.CodeMalformed, "an author may have at most %d bytes", wire.MaxAuthor)}
	}
	if len(s.Upload.ReviewAfter) > wire.MaxReviewAfter || len(s.Upload.ReviewAfter) > 0 && len(list.Calls) != 1 {
		return &Upload{Submission: s, refusal: wire.Refuse(wire.CodeMalformed, "review_after is for one call, and may name %d others", wire.MaxReviewAfter)}
	}
	if len(s.Upload.MadeSince) > wire.MaxMadeSince {
		return &Upload{Submission: s, refusal: wire.Refuse(wire.CodeMalformed, "made_since may name %d epochs", wire.MaxMadeSince)}
	}
	u := newUpload(s, list.Edits, list.Calls)
	u.decoded, u.sum, u.contentSum = list, cmp.Or(s.Upload.OriginalSum, list.Sum), list.Sum
	if s.RetryFor != "" {
		u.Credit = &Credit{User: s.RetryFor}
	}
	if len(s.Unreadable) > 0 {
		u.margin = blindMargin()
	}
	if len(u.edits) > 1 && len(u.edits) <= mostArenaEdits {
		u.arena = record.NewArena(len(u.edits) * arenaBytesEach)
	}
	for i, e := range u.edits {
		whole := list.Whole(i)
		u.rejections[i] = u.check(whole)
		if u.rejections[i] == nil && replaces(e) {
			u.prepared[i].body, e.Fields = u.signed(e, u.arena.MakeBody(whole.Fields)), nil
		}
		if place := placeHint(e); place != nil {
			u.prepared[i].hint = record.MakeKey(*place, e.Id)
		}
		u.prepared[i].sawRecord = e.SeenPlace != nil
		if len(u.calls) == 0 {
			e.SeenPlace = nil // outside a call it is only a hint
		}
	}
	return u
}

func newUpload(s *pb.Submission, edits []*pb.Edit, calls []*pb.Call) *Upload {
	return &Upload{Submission: s, edits: edits, calls: calls, rejections: make([]*pb.Error, len(edits)), prepared: make([]preparedEdit, len(edits))}
}

// whole returns an edit with its fields and preconditions, which u.edits may lack. A prepared put's fields are in its body.
func (u *Upload) whole(i int) *pb.Edit {
	e := u.edits[i]
	if u.decoded == nil || u.erased[i] || len(u.prepared[i].body) > 0 && len(e.Require) == 0 {
		return e
	}
	whole := u.decoded.Whole(i)
	whole.SeenPlace = e.SeenPlace
	if len(u.prepared[i].body) > 0 {
		whole.Fields = nil
	}
	return whole
}

func replaces(e *pb.Edit) bool { return e.Op == pb.Edit_PUT && e.SeenHash == nil }

// skipped stands in for a rejection, so that nothing is read for such an edit. It fails no call and has no outcome.
var skipped = new(pb.Error)

var errUnwritable = &pb.Error{Code: record.CodeForbidden, Message: "the token may not write this region and type"}

// check returns the rejection of an edit that could not apply whatever the shard holds.
func (u *Upload) check(e *pb.Edit) *pb.Error {
	if e.Op == pb.Edit_SKIP {
		return skipped
	}
	if u.Upload.Surrender && e.Id != "" { // an edit of no record stands for one that has left the upload
		return surrendered
	}
	if e.Op == pb.Edit_DELETE && e.Type == "" && e.Id == "" && u.Upload.OriginalSum != 0 {
		return &pb.Error{Code: record.CodeGivenUp}
	}
	if rejection := record.Validate(e); rejection != nil {
		return rejection
	}
	switch {
	case !slices.Contains(u.Upload.Types, e.Type) || slices.Contains(u.Unwritable, e.Type):
		return errUnwritable
	case e.Type == request.Type && u.forges(e):
		return &pb.Error{Code: record.CodeRule, Message: "a request may not name its own scopes, or who has retried it"}
	case e.Import != nil:
		return u.checkImport(e)
	case e.Op == pb.Edit_MOVE:
		return u.checkMove(e)
	case e.Type == request.Type && !u.readsConditions(e): // a tablet takes "forbidden" for a lack of the scope */_request
		return &pb.Error{Code: record.CodeRule, Message: "a condition needs a token that may read its region and type"}
	case e.Op == pb.Edit_DELETE && e.MovedTo != "":
		return errHalfMove
	case (record.HasPrecondition(e) || e.GetSeenHash() != 0) && u.blind(e.Type):
		return &pb.Error{Code: record.CodeForbidden, Message: "a precondition needs a token that may read this region and type"}
	}
	return nil
}

func (u *Upload) policy(e *pb.Edit, keep record.KeepServer) record.Policy {
	p := record.Policy{Keep: keep, Failed: u.failedPatches[nameOf(e)], Totals: u.totals[nameOf(e)], Arena: u.arena}
	if u.blind(e.Type) {
		p.Blind, p.Margin = true, u.margin
	}
	return p
}

// evaluate is record.Evaluate of edit i.
func (u *Upload) evaluate(i int, current record.Record, keep record.KeepServer) record.Result {
	e := u.whole(i)
	if replaces(e) {
		return record.EvaluatePut(current, e, u.prepared[i].body)
	}
	return u.policy(e, keep).Evaluate(current, e)
}

// machine names the device that sent the upload.
func (u *Upload) machine() string { return cmp.Or(u.Machine, u.Device) }

// user names the upload's author, or is empty if the device's name does.
func (u *Upload) user() string {
	user := cmp.Or(u.User, u.Device)
	if u.Credit != nil {
		user = u.Credit.User
	}
	if user != u.machine() {
		return user
	}
	return ""
}
