package decide

import (
	"cmp"

	"github.com/grouplog/grouplog/internal/data/rules"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// checkRules returns the rejection of a change that breaks one of its table's rules, or nil.
// A move is checked once, by its target, with the record as it was in the source.
func (r *run) checkRules(t *tableDraft, before, after record.Record) *pb.Error {
	step := r.u.step
	if t.rules == nil || r.u.Promised || step != nil && !after.Exists() {
		return nil
	}
	change := rules.Change{Old: before, New: after, Region: t.Name.Region, OldRegion: t.Name.Region}
	if step != nil {
		change.Old, change.OldRegion = step.original, step.from
	}
	if r.writer == nil {
		r.writer = &rules.Writer{User: cmp.Or(r.u.User, r.u.Device), Device: r.u.machine(), Claims: r.u.Claims, Number: r.u.Upload.Writer}
	}
	change.Writer = r.writer
	if r.u.Credit != nil && t.Name.Type == request.Type { // the reviewer vouches for its author
		change.Writer = &rules.Writer{User: r.u.Credit.User, Device: r.u.machine(), Claims: r.u.Claims}
	}
	refusal, work := t.rules.Check(change)
	r.work += int64(work)
	if refusal == "" {
		return nil
	}
	return &pb.Error{Code: record.CodeRule, Message: refusal}
}

// checkCall checks the net effect of the call under way, so that its edits may pass through states that a rule forbids.
func (r *run) checkCall() (guilty int, failure record.Result, _ error) {
	for i := range r.touched {
		t := &r.touched[i]
		if t.table.rules == nil || t.before.Hash == t.now.Hash {
			continue
		}
		if r.work > maxWorkBytes {
			return t.edit, failure, errOverLimit
		}
		failure.Rejection = r.checkRules(t.table, t.before.Record, t.now.Record)
		if failure.Rejection != nil {
			return t.edit, failure, nil
		}
	}
	return 0, failure, nil
}
