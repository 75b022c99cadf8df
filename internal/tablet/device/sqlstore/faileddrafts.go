package sqlstore

import (
	"cmp"
	"slices"
	"strings"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// This file makes hand-ins of calls that have been problems for some time.

// keepDraft is for the edit of the problem that has just been added.
func (v *verdicts) keepDraft(e *editRow) {
	var draft any
	if e.made().Edit != e.Edit.Edit || e.createsByMerging() && len(v.removed[e.name()]) > 1 {
		draft = v.withInherited(e)
	}
	v.exec("INSERT INTO failed_drafts VALUES (last_insert_rowid(), ?, ?, ?)", e.nonce-uint64(e.number-e.call), e.time.UnixMilli(), draft)
}

// listed reports whether a server that notes calls' ids has put the edit on the list of refused calls.
func (p Problem) listed() bool {
	return p.Outcome.Listed || p.Outcome.Rejection.GetListed() || strings.HasPrefix(p.Outcome.Conflict.GetId(), "refused-")
}

// sentTo returns the region whose list may have the edit. A conflict that names no record is the store's own, for a call that has followed
// its record to where it was forbidden.
func (p Problem) sentTo() string {
	if c := p.Outcome.Conflict; c.GetRecord() == "" && c.GetMovedTo() != "" {
		return c.MovedTo
	}
	return p.Edit.Region
}

// handInsOf returns a failed call as one hand-in. Only the whole puts of an earlier format can need more.
func (t *tx) handInsOf(problems []Problem) (handIns []device.HandIn) {
	if h, found := t.requestHandIn(problems); found {
		return []device.HandIn{h}
	}
	var size callSize
	for i, p := range problems {
		edit, call := t.failedDraft(p)
		if edit.Op == opLost { // the rest of its call must not apply without it, and no record meets this patch
			edit.Edit = &pb.Edit{Op: pb.Edit_PATCH, Type: edit.Type, Id: edit.Id, RequireHash: new(uint64(0)), Escrow: edit.Escrow, Followed: edit.Followed, SeenIn: edit.SeenIn, SeenAt: edit.SeenAt}
		}
		if size.add(edit) != nil || i == 0 {
			size = callSize{}
			_ = size.add(edit) // one edit always fits
			call.Id += uint64(i)
			handIns = append(handIns, device.HandIn{ChainID: device.ChainID{Author: p.Author, Region: p.sentTo()}, Call: p.Call, List: &pb.EditList{Calls: []*pb.Call{call}}})
		}
		h := &handIns[len(handIns)-1]
		h.List.Edits, h.Problems, call = append(h.List.Edits, edit.Edit), append(h.Problems, p.Number), h.List.Calls[0]
		call.Edits, call.Reason = call.Edits+1, cmp.Or(call.Reason, reasonOf(p.Outcome))
	}
	for i, h := range handIns {
		handIns[i].Region = regionFor(h.List.Edits, h.Region)
	}
	return handIns
}

// requestHandIn returns the put of a failed request, whose problems show its edits. Only PostgreSQL can apply those.
func (t *tx) requestHandIn(problems []Problem) (h device.HandIn, found bool) {
	if len(problems) == 0 {
		return h, false
	}
	first := problems[0]
	for r := range t.rows("SELECT sender, put, tail FROM requests WHERE call = ?", first.Call) {
		h.ChainID, h.Call = device.ChainID{Author: first.Author, Region: request.Region(r.ColumnText(0))}, first.Call
		h.List = &pb.EditList{Edits: []*pb.Edit{r.put(1)}}
	}
	if h.List == nil {
		return h, false
	}
	_, call := t.failedDraft(first)
	for _, p := range problems {
		h.Problems, call.Reason = append(h.Problems, p.Number), cmp.Or(call.Reason, reasonOf(p.Outcome))
	}
	call.Edits, h.List.Calls = 1, []*pb.Call{call}
	return h, true
}

// failedDraft returns a problem's edit as it was to be sent, and its call.
func (t *tx) failedDraft(p Problem) (Edit, *pb.Call) {
	draft, call := t.keptDraft(p)
	if draft.Op != p.Edit.Op {
		draft.Fields = slices.DeleteFunc(draft.Fields, func(f *pb.Field) bool { return f.Seen == nil })
	} else {
		draft.Fields = p.Edit.Fields
	}
	return draft, call
}

// keptDraft is failedDraft with what withInherited has added.
func (t *tx) keptDraft(p Problem) (Edit, *pb.Call) {
	// Formats before 4 kept a put's patch only in its conflict.
	if e, lost := p.Edit, p.Outcome.Conflict.GetLost(); e.Op == pb.Edit_PUT && len(lost) > 0 && lost[0].Seen != nil {
		p.Edit.Edit = &pb.Edit{Op: pb.Edit_PATCH, Type: e.Type, Id: e.Id, Place: e.Place, Fields: lost, Require: e.Require, Followed: e.Followed}
	}
	for r := range t.rows("SELECT call_id, made_ms, draft FROM failed_drafts WHERE number = ?", p.Number) {
		if draft := new(pb.Edit); !r.null(2) && decode(r.ColumnRawBlob(2), draft) == nil {
			draft.Followed, draft.Repeats = cmp.Or(p.Edit.Followed, draft.Followed), p.Edit.Repeats
			p.Edit.Edit = draft
		}
		return p.Edit, &pb.Call{HandedIn: true, Id: r.unsigned(0), TimeMs: r.ColumnInt64(1)}
	}
	var q device.Queue
	t.setting("queue", &q)
	return p.Edit, &pb.Call{HandedIn: true, Id: wire.CallID(q.Writer, uint64(p.Number), uint64(p.Time.UnixMilli()), 0)}
}

// handInProblems has the next sync hand in the chosen calls. It asks in the order in which they failed.
func (t *tx) handInProblems(chosen func(call []Problem) bool) {
	for _, call := range failedCalls(t.problems()) {
		if !chosen(call) {
			continue
		}
		if whole := t.handInsOf(call); len(whole) == 1 {
			t.keepHandIn(whole[0], false)
		}
	}
}

// convertProblems is for a store of a format before 4. Its failed calls get the ids of the uploads that it still retains. Those that
// could not follow their records are handed in, and so are those that depend on a call which the office is to have.
func (t *tx) convertProblems() {
	sentIn := map[int64]*device.Upload{}
	for _, u := range t.uploads("1") {
		for _, number := range u.Edits {
			sentIn[number] = u
		}
	}
	for _, p := range t.problems() {
		if u := sentIn[p.Call]; u != nil {
			t.exec("INSERT OR IGNORE INTO failed_drafts VALUES (?, ?, 0, NULL)", p.Number, callIDIn(u, p.Call))
		}
	}
	premises := map[[2]string]bool{}
	t.handInProblems(func(call []Problem) bool {
		wanted := slices.ContainsFunc(call, func(p Problem) bool { return p.Outcome.Conflict.GetCode() == record.ConflictMoved })
		if !slices.ContainsFunc(call, func(p Problem) bool { return reasonOf(p.Outcome) != "" }) {
			wanted = slices.ContainsFunc(call, func(p Problem) bool { return premises[[2]string{p.Edit.Type, p.Edit.Id}] })
		}
		known := slices.ContainsFunc(call, func(p Problem) bool { return knownToOffice(p.Outcome) })
		for _, p := range call {
			if record.IsPremise(p.Edit.Edit) {
				premises[[2]string{p.Edit.Type, p.Edit.Id}] = wanted || known
			}
		}
		return wanted && !known
	})
}
