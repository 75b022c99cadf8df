package decide

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/grouplog/grouplog/internal/control/auth"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file decides what becomes of a call that has failed. Its writer sends it on to where its records have gone, or else the office
// is given it, and never both. Only a call that its own conditions or values have failed stays with its writer alone.

var (
	abortedByCall    = &pb.Error{Code: record.CodeAborted, Message: "another edit of the same call failed"}
	abortedByEarlier = &pb.Error{Code: record.CodeAborted, Message: "an earlier create or precondition of one of the call's records failed"}
	givenUp          = &pb.Error{Code: record.CodeAborted, Message: "it depends on a call that did not apply, or its record kept moving"}

	// These are reasons on the office's list. A call that depends on a listed one has the same.
	couldNotFollow = &pb.Error{
		Code: record.ConflictMoved, Message: "a record has moved to another region, where its tablet could not send this call or the one that it depends on",
	}
	besideConflict = &pb.Error{Code: record.CodeAborted, Message: "these edits go with one that is kept as a conflict, since its record was gone or had changed"}

	// claimedReasons are for a call that is handed in, by the code that it says it failed with.
	claimedReasons = map[string]*pb.Error{
		record.ConflictMoved:      couldNotFollow,
		record.CodeLostByRestore:  {Code: record.CodeAborted, Message: "its tablet says that a restore lost it, after its author had been without its table"},
		record.CodeOutcomeUnknown: {Code: record.CodeAborted, Message: "its tablet has parked it, as after a restore, since it cannot tell whether it has applied or still fits its record"},
		record.CodeRule:           {Code: record.CodeRule, Message: "its tablet says that a rule refused it before a restore"},
		record.CodeForbidden:      {Code: record.CodeForbidden, Message: "its tablet says that its token could not make it before a restore"},
	}
)

// keepsWork reports whether the office is given an upload's calls that fail on a record that has moved or is gone.
// Its own programs hear of that at once, and an import has its file of rejected rows.
func (b *Batch) keepsWork(u *Upload) bool {
	return len(u.calls) > 0 && !u.Office && !u.Reviewed && !u.edits[0].ByImport
}

// abort gives a failed call's edits their outcomes, and lists the call if the office is to have it.
func (r *run) abort(call refusedCall, guilty int, failure record.Result) error {
	if hasMoved(failure) {
		if at, err := r.findStranger(guilty+1, call.end); err != nil {
			return err
		} else if at >= 0 {
			guilty, failure = at, r.withoutRecord(at)
		}
	}
	results, err := r.resultsOf(call, guilty, failure)
	if err != nil {
		return err
	}
	follows := hasMoved(failure) && (!r.keepsWork(r.u) || r.canFollow(call, results) && !r.onList)
	if !follows {
		call.reason = r.reasonFor(call, guilty, failure)
	}
	var number uint64
	if call.reason != nil {
		if len(failure.Conflicts) > 0 && r.keeps(failure.Conflicts[0]) {
			call.inConflict = r.u.edits[guilty]
		}
		size := r.Entry.Size()
		number, err = r.keepRefused(r.u, call)
		r.held += r.Entry.Size() - size
	}
	r.listed = number != 0 && r.keepsWork(r.u)
	for n, result := range results {
		i, e := call.first+n, r.u.edits[call.first+n]
		if r.u.rejections[i] == skipped {
			continue
		}
		if hasMoved(result) && r.listed {
			result.Conflicts[0].Id = fmt.Sprint("refused-", number) // no tablet follows a conflict that has an id
		}
		if hasMoved(result) {
			r.noteSentBack(e, result.Conflicts[0])
		}
		r.fail(i, result)
		// Later calls depend on this one only if it has failed for good.
		sentAgain := hasMoved(result) && follows || failure.Rejection == outOfTurn
		if !sentAgain && record.IsPremise(e) && !r.isBlocked(e) {
			r.failed = append(r.failed, uint32(i))
			put(&r.blocked, nameOf(e), call.reason)
		}
	}
	r.listed = false
	return err
}

// resultsOf returns the failure of each edit of a call. If the call has met a record that has moved, its writer is told of every such record.
func (r *run) resultsOf(call refusedCall, guilty int, failure record.Result) ([]record.Result, error) {
	others := record.Result{Rejection: abortedByCall}
	if why := failure.Rejection; why == abortedByEarlier || why == givenUp || why == outOfTurn || why.GetCode() == record.CodeOutcomeUnknown {
		others = failure
	}
	results := slices.Repeat([]record.Result{others}, call.end-call.first)
	if failure.Rejection == errRepeated {
		for i := range r.repeated {
			results[i-call.first] = failure
		}
		return results, nil
	}
	results[guilty-call.first] = failure
	for i := call.first; i < call.end && hasMoved(failure); i++ {
		if i == guilty || r.u.rejections[i] != nil {
			continue
		}
		movedTo, err := r.movedTo(r.u.edits[i])
		if err != nil {
			return nil, err
		}
		if origin := r.u.edits[i].Followed.GetOrigin(); origin == failure.Conflicts[0].MovedTo {
			movedTo = origin // the call goes back whole
		}
		if movedTo != "" {
			results[i-call.first] = r.movedAway(r.u.edits[i], movedTo, nil)
		}
	}
	return results, nil
}

// canFollow reports whether a call's records have all moved to one region, and its token could make the call there.
// A move does not follow a rival's move to somewhere else: it would undo what its writer never saw.
func (r *run) canFollow(call refusedCall, results []record.Result) bool {
	target := ""
	for n, result := range results {
		e := r.u.edits[call.first+n]
		if e.Op == pb.Edit_SKIP {
			continue
		}
		if !hasMoved(result) || r.u.blind(e.Type) { // a token that cannot read here is not told where
			return false
		}
		target = cmp.Or(target, result.Conflicts[0].MovedTo)
		whole := r.u.whole(call.first + n)
		reads := record.HasPrecondition(whole) || e.GetSeenHash() != 0
		if result.Conflicts[0].MovedTo != target || e.Op == pb.Edit_MOVE && e.MovedTo != target ||
			!auth.ScopesCover(r.u.WriteScopes, target, e.Type) || reads && !auth.ScopesCover(r.u.ReadScopes, target, e.Type) {
			return false
		}
	}
	return true
}

// reasonFor returns why the office is shown a call that has failed for good, or nil if it is not.
func (r *run) reasonFor(call refusedCall, guilty int, failure record.Result) *pb.Error {
	var reason *pb.Error
	switch {
	case slices.ContainsFunc(r.u.edits[call.first:call.end], isVoid):
	case failure.Rejection == abortedByEarlier:
		reason = r.blocked[nameOf(r.u.edits[guilty])]
		if reason == nil && call.HandedIn && r.keepsWork(r.u) {
			reason = givenUp
		}
	case reviewed(failure.Rejection):
		return failure.Rejection
	case !r.keepsWork(r.u):
	case call.HandedIn:
		reason = cmp.Or(claimedReasons[call.Reason], givenUp)
	case failure.Rejection.GetCode() == record.CodeOutcomeUnknown:
		reason = failure.Rejection
	case hasMoved(failure):
		reason = couldNotFollow
	case len(failure.Conflicts) > 0:
		reason = besideConflict
	}
	// The office must not take a call for one that its author was allowed to make.
	if at := slices.IndexFunc(r.u.rejections[call.first:call.end], reviewed); at >= 0 && reason != nil && !reviewed(reason) {
		return r.u.rejections[call.first+at]
	}
	return reason
}

// recallBlocked blocks the records whose premises have failed in earlier entries, for the reasons that abort gave then.
func (r *run) recallBlocked() {
	calls, outcomes := r.u.calls, r.receipt.Outcomes
	var call refusedCall
	for _, premise := range r.failed {
		if int(premise) >= call.end {
			for ; int(premise) >= call.end; calls = calls[1:] {
				call = refusedCall{first: call.end, end: call.end + int(calls[0].Edits), Call: calls[0]}
			}
			for len(outcomes) > 0 && int(outcomes[0].Edit+outcomes[0].More) < call.first {
				outcomes = outcomes[1:]
			}
			guilty, failure := r.recallFailure(call, outcomes)
			call.reason = r.reasonFor(call, guilty, failure)
		}
		if r.u.edits[premise].Id != "" { // otherwise its writer has taken it out, with all that depends on it
			put(&r.blocked, nameOf(r.u.edits[premise]), call.reason)
		}
	}
}

// recallFailure returns what a call has failed for in an earlier entry. The outcomes start with the call's.
func (r *run) recallFailure(call refusedCall, outcomes []*pb.Outcome) (guilty int, _ record.Result) {
	if at := slices.IndexFunc(r.u.edits[call.first:call.end], r.isBlocked); at >= 0 {
		return call.first + at, record.Result{Rejection: abortedByEarlier}
	}
	for i := 0; i < len(outcomes) && int(outcomes[i].Edit) < call.end; i++ {
		if o := outcomes[i]; o.Conflict != nil {
			return int(o.Edit), record.Result{Conflicts: []*pb.Conflict{o.Conflict}}
		} else if o.Rejection.Code != record.CodeAborted {
			return int(o.Edit), record.Result{Rejection: o.Rejection}
		}
	}
	return call.first, record.Result{Rejection: abortedByCall}
}

func (r *run) isBlocked(e *pb.Edit) bool {
	_, blocked := r.blocked[nameOf(e)]
	return blocked
}

func hasMoved(r record.Result) bool {
	return len(r.Conflicts) > 0 && r.Conflicts[0].Code == record.ConflictMoved
}

func (r *run) movedTo(e *pb.Edit) (string, error) {
	name := record.Table{Region: r.u.Upload.Region, Type: e.Type}
	if t := r.tables[name]; t != nil && t.records[e.Id] != nil {
		return t.records[e.Id].movedTo, nil
	}
	where, err := r.Shard.Locate(name, e.Id)
	return where.MovedTo, err
}
