package check

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/grouplog/grouplog/proto/pb"
)

// verdict is what an edit comes to.
type verdict struct {
	after   row
	outcome string // as describeOutcome puts it; empty if the edit simply applied
	failed  bool   // nothing of it applied, so its call is aborted
}

// describeOutcome puts an outcome as the model does.
func describeOutcome(o *pb.Outcome) string {
	text := o.Rejection.GetCode() + o.Conflict.GetCode() + o.Conflict.GetMovedTo() + describeFields(o.Conflict.GetLost())
	if o.Conflict != nil && o.Conflict.LostPlace != nil {
		text += " at " + *o.Conflict.LostPlace
	}
	return text
}

func describeFields(fields []*pb.Field) (text string) {
	for _, f := range slices.SortedFunc(slices.Values(fields), func(a, b *pb.Field) int { return cmp.Compare(a.Name, b.Name) }) {
		text += fmt.Sprintf(" %s=%s", f.Name, f.Value)
	}
	return text
}

// evaluate judges an edit other than a move. It covers the edits that the workload makes: numbers are whole, a value has one
// spelling, the later writer wins, and a put that merges has seen no record.
func evaluate(old row, movedTo string, edit *pb.Edit, inCall bool, earlier failedClaims) verdict {
	if outcome := obstacle(old, movedTo, edit, inCall); outcome != "" {
		return verdict{old, outcome, true}
	}
	if edit.Op == pb.Edit_DELETE {
		return verdict{}
	}
	merges := edit.Op == pb.Edit_PUT && edit.SeenHash != nil
	base := old
	if edit.Op == pb.Edit_PUT && !merges {
		base = row{}
	}
	changes := map[string]value{}
	var overwritten, removed []*pb.Field
	for _, f := range edit.Fields {
		was, held := base.fields[f.Name]
		now := value{f.Kind, string(f.Value)}
		switch {
		case f.Existed && !held:
			removed = append(removed, f)
			continue
		case edit.Op == pb.Edit_ADD:
			a, _ := strconv.Atoi(was.text)
			b, _ := strconv.Atoi(now.text)
			now.text = strconv.Itoa(a + b)
		case edit.Op == pb.Edit_APPEND:
			now.text = joinLists(cmp.Or(was.text, "[]"), "["+now.text+"]")
		case now != was && (merges && held || f.Seen != nil && *f.Seen != was.fingerprint() && *f.Seen != was.outlined()) && !earlier.sawValue(edit, f.Name, was):
			overwritten = append(overwritten, jsonField(f.Name, was.text))
		}
		changes[f.Name] = now
	}

	place, lostPlace := placeOf(old.key), ""
	if edit.Place != nil {
		unseen := merges || edit.SeenPlace != nil && *edit.SeenPlace != place
		if inCall && old.key != "" && unseen && *edit.Place != place && !earlier.sawPlace(edit, place) {
			lostPlace = " at " + place
		}
		place = *edit.Place
	}
	v := verdict{after: base.with(keyOf(place, edit.Id), changes)}
	if removed != nil {
		v.outcome = "removed" + describeFields(removed)
	} else if overwritten != nil || lostPlace != "" {
		v.outcome = "overwrote" + describeFields(overwritten) + lostPlace
	}
	return v
}

// obstacle returns the outcome of an edit that cannot apply at all.
func obstacle(old row, movedTo string, edit *pb.Edit, inCall bool) string {
	gone := old.key == ""
	switch {
	case gone && movedTo != "" && inCall: // the library sends it on, so nothing is lost
		return "moved" + movedTo
	case gone && movedTo != "":
		return "moved" + movedTo + describeLost(edit)
	case gone && edit.Op != pb.Edit_PUT && edit.Op != pb.Edit_DELETE:
		return "deleted" + describeLost(edit)
	case edit.RequireHash != nil && *edit.RequireHash != old.hash:
		return "precondition_failed"
	case slices.ContainsFunc(edit.Require, func(f *pb.Field) bool { return old.fields[f.Name] != value{f.Kind, string(f.Value)} }):
		return "precondition_failed"
	case edit.Op == pb.Edit_DELETE && !gone && edit.SeenHash != nil && *edit.SeenHash != old.hash && *edit.SeenHash != old.outlined():
		return "changed"
	}
	return ""
}

// describeLost describes all that an edit would have set.
func describeLost(edit *pb.Edit) string {
	if edit.Place != nil {
		return describeFields(edit.Fields) + " at " + *edit.Place
	}
	return describeFields(edit.Fields)
}

// joinLists joins two JSON lists that have no spaces.
func joinLists(first, second string) string {
	if first == "[]" {
		return second
	}
	return strings.TrimSuffix(first, "]") + "," + strings.TrimPrefix(second, "[")
}
