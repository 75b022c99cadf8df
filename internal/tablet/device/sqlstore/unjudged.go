package sqlstore

import (
	"encoding/json"
	"slices"

	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit that is parked for want of an author has met no server, so nobody has been told what others changed since it was made.
// When the app makes it again, it still claims to have seen only what the first one had.

// unjudged is such an edit, among the problems that the app resolves.
type unjudged struct {
	made, draft *pb.Edit
	described   *request.Edit // if it was part of a request
}

// unjudgedEdits has them by their records' type and id, oldest first.
type unjudgedEdits map[[2]string][]unjudged

func (t *tx) unjudgedAmong(resolved []int64) unjudgedEdits {
	if len(resolved) == 0 {
		return nil
	}
	all, described := unjudgedEdits{}, map[int64][]request.Edit{}
	for _, p := range t.problemsWhere("parked AND number IN (SELECT value FROM json_each(?))", asJSON{resolved}) {
		if p.Outcome.Rejection.GetCode() != CodeAuthorUnknown {
			continue
		}
		left, read := described[p.Call]
		if !read {
			left = t.describedIn(p.Call)
		}
		draft, _ := t.keptDraft(p)
		first, id := unjudged{made: p.Edit.Edit, draft: draft.Edit}, [2]string{p.Edit.Type, p.Edit.Id}
		if at := slices.IndexFunc(left, func(e request.Edit) bool { return [2]string{e.Type, e.ID} == id }); at >= 0 {
			first.described = new(left[at])
			left = slices.Delete(left, at, at+1)
		}
		all[id], described[p.Call] = append(all[id], first), left
	}
	return all
}

func (t *tx) describedIn(call int64) (edits []request.Edit) {
	for r := range t.rows("SELECT put, tail FROM requests WHERE call = ?", call) {
		t.fail(json.Unmarshal(request.Of(r.put(0)).Edits, &edits))
	}
	return edits
}

// take returns the one that an edit makes again, or nil. It refuses to create a record that the first was only to change.
func (u unjudgedEdits) take(e Edit, exists bool) (*unjudged, error) {
	id := [2]string{e.Type, e.Id}
	at := slices.IndexFunc(u[id], func(first unjudged) bool { return first.made.Op == e.Op })
	if at < 0 {
		return nil, nil
	}
	first := u[id][at]
	u[id] = slices.Delete(u[id], at, at+1)
	if !exists && merges(e.Edit) && first.draft.Op == pb.Edit_PATCH {
		return nil, ErrNotFound
	}
	return &first, nil
}

// outdated reports whether an edit that is made on this record would claim to have seen something else than the first had.
func (u *unjudged) outdated(e Edit, now *editing) bool {
	if u == nil || !now.exists() {
		return false
	}
	trial := editRow{Edit: e}
	trial.draft(now)
	return u.lend(trial.Edit.Edit)
}

// lend gives a draft the first one's claims, and reports whether any has changed.
func (u *unjudged) lend(draft *pb.Edit) (changed bool) {
	claim := func(own **uint64, seen uint64) {
		changed, *own = changed || **own != seen, &seen
	}
	switch {
	case draft.Op == pb.Edit_DELETE && draft.SeenHash != nil && u.draft.SeenHash != nil:
		claim(&draft.SeenHash, *u.draft.SeenHash)
	case draft.Op == pb.Edit_PATCH:
		seen := map[string]uint64{}
		for _, f := range u.draft.Fields {
			seen[f.Name] = 0 // no value, as for a create
			if f.Seen != nil {
				seen[f.Name] = *f.Seen
			}
		}
		for _, f := range draft.Fields {
			if first, set := seen[f.Name]; set {
				claim(&f.Seen, first)
			}
		}
	default:
		return false
	}
	if seen := u.draft.SeenPlace; seen != nil && *seen != draft.GetSeenPlace() && draft.Place != nil {
		draft.SeenPlace, changed = seen, true
	}
	return changed
}

// lendTo is lend for a request's edit.
func (u *unjudged) lendTo(e *request.Edit) {
	if u == nil || u.described == nil || e.Seen == nil {
		return
	}
	for name := range e.Seen {
		if _, set := u.described.Fields[name]; set || e.Op == "delete" {
			delete(e.Seen, name)
		}
	}
	for name, value := range u.described.Seen {
		if _, set := e.Fields[name]; set || e.Op == "delete" {
			e.Seen[name] = value
		}
	}
}
