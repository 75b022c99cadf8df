package sqlstore

import (
	"slices"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/request"
	"github.com/grouplog/grouplog/internal/format/wire"
)

// failedPart is a part of a request whose problem the app is resolving. See request.Origin.
type failedPart struct {
	request.Origin
	made    Edit
	version string // of the app that made it
}

// failedParts has them by their records' type and id.
type failedParts map[[2]string][]failedPart

// failedRequests returns the parts of those of these problems that are of requests.
func (t *tx) failedRequests(resolved []int64) failedParts {
	if len(resolved) == 0 {
		return nil
	}
	const ofTheirRequests = "call IN (SELECT call FROM problems JOIN requests USING (call) WHERE problems.number IN (SELECT value FROM json_each(?)))"
	problems := t.problemsWhere(ofTheirRequests, asJSON{resolved})
	parts, left := failedParts{}, map[int64]failedParts{}
	// Of a request's equal edits, the problems that stay open stand for the last. So each is retried once, in whatever order they are resolved.
	for _, resolving := range []bool{false, true} {
		for _, p := range problems {
			if slices.Contains(resolved, p.Number) != resolving {
				continue
			}
			if left[p.Call] == nil {
				left[p.Call] = t.partsOfRequest(p.Call)
			}
			if id, own := [2]string{p.Edit.Type, p.Edit.Id}, left[p.Call].takeLast(p.Edit); resolving {
				parts[id] = append(parts[id], own...)
			}
		}
	}
	return parts
}

func (t *tx) partsOfRequest(call int64) failedParts {
	parts := failedParts{}
	for r := range t.rows("SELECT put, tail FROM requests WHERE call = ?", call) {
		put := r.put(0)
		edits := t.requestedEdits(&editRow{Edit: Edit{Edit: put}})
		failed := request.Of(put)
		for _, o := range failed.Origins(put.Id) {
			if o.Edit < len(edits) { // a repair may have dropped some
				id := [2]string{edits[o.Edit].Type, edits[o.Edit].Id}
				parts[id] = append(parts[id], failedPart{o, edits[o.Edit].made(), failed.AppVersion})
			}
		}
	}
	return parts
}

// takeLast takes out the parts of the last edit that is like this one.
func (f failedParts) takeLast(e Edit) (taken []failedPart) {
	id := [2]string{e.Type, e.Id}
	for _, p := range slices.Backward(f[id]) {
		if p.made.sameEffect(e) && (taken == nil || p.Edit == taken[0].Edit) {
			taken = append(taken, p)
		}
	}
	f[id] = slices.DeleteFunc(f[id], func(p failedPart) bool { return taken != nil && p.Edit == taken[0].Edit })
	return taken
}

// versionOf returns the app's version for a request of these edits. If they all repeat failed ones unchanged, they are still in
// the terms of the version that made those. Otherwise the running app has written the request.
func (f failedParts) versionOf(edits []Edit, running string) (string, error) {
	var versions []string
	for _, e := range edits {
		parts := f[[2]string{e.Type, e.Id}]
		at := slices.IndexFunc(parts, func(p failedPart) bool { return p.made.sameEffect(e) })
		if at < 0 {
			return running, nil
		}
		versions = append(versions, parts[at].version)
	}
	if slices.Min(versions) != slices.Max(versions) {
		return "", wire.Refuse(record.CodeInvalid, "the edits were made by different versions of the app: resolve each call by itself")
	}
	return versions[0], nil
}

// takeRepeated takes out the parts that a new request's edit makes again, and returns them as its origins.
func (f failedParts) takeRepeated(index int, e Edit) (origins []request.Origin) {
	id := [2]string{e.Type, e.Id}
	if len(f[id]) == 0 {
		return nil
	}
	f[id] = slices.DeleteFunc(f[id], func(p failedPart) bool {
		repeated := p.isIn(e) && !slices.ContainsFunc(origins, func(o request.Origin) bool { return o.Field == p.Field })
		if repeated {
			p.Edit, p.Again = index, !e.accumulates()
			origins = append(origins, p.Origin)
		}
		return repeated
	})
	return origins
}

func (p failedPart) isIn(e Edit) bool {
	if p.Field == "" {
		return p.made.sameEffect(e)
	}
	failed, own := fieldOf(p.made.Edit, p.Field), fieldOf(e.Edit, p.Field)
	return p.made.Op == e.Op && own != nil && record.SameValue(record.Field{Value: failed.GetValue()}, record.Field{Value: own.Value})
}
