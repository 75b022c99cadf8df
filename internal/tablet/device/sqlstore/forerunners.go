package sqlstore

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// An edit is drafted again without the earlier ones that have failed. But those may yet be made again, by their user or by the office.
// So a put names the failed adds whose sums it now sets, which then count no second time. And an edit keeps the draft that it had on
// top of listed ones, for a review that comes to it after them.

// follower is an heir, and its draft from before some edits were removed.
type follower struct {
	heir
	before *pb.Edit
	effect
}

// asMade is for heirs that are about to change.
func (v *verdicts) asMade(removed []removal, heirs []*heir) (followers []follower) {
	if !slices.ContainsFunc(removed, func(r removal) bool { return !r.parked }) {
		return nil
	}
	for _, e := range heirs {
		if !e.open {
			continue
		}
		followers = append(followers, follower{heir: *e, before: proto.CloneOf(e.Edit.Edit), effect: v.effectOf(e.editRow)})
	}
	return followers
}

// firstDraft returns the earliest draft that an edit has kept, without what this file adds.
func firstDraft(e *pb.Edit) *pb.Edit {
	first := new(pb.Edit)
	if e.Alternative == nil || decode(e.Alternative.Edit, first) != nil {
		return bare(e)
	}
	return first
}

func bare(e *pb.Edit) *pb.Edit {
	return &pb.Edit{Op: e.Op, Fields: e.Fields, SeenPlace: e.SeenPlace, SeenHash: e.SeenHash}
}

// noteForerunners is for those heirs once they have their new drafts.
func (v *verdicts) noteForerunners(removed []removal, followers []follower) {
	var failed, unlisted []removal // before the follower
	sums := failedSums{}
	for _, f := range followers {
		for ; len(removed) > 0 && removed[0].number < f.number; removed = removed[1:] {
			r := removed[0]
			sums.pass(v.effectOf(r.editRow))
			if r.parked {
				continue
			}
			sums.add(r)
			failed = append(failed, r)
			if v.number("SELECT 1 FROM hand_ins WHERE call = ?", r.call) == 0 {
				unlisted = append(unlisted, r)
			}
		}
		sums.pass(f.effect)
		for _, last := range slices.Backward(failed) {
			if !f.saw(last) {
				continue
			}
			var after uint64
			if !slices.ContainsFunc(unlisted, f.saw) {
				after = cmp.Or(wire.RepeatMarks(last.Edit.Edit, last.firstID())...)
			}
			v.keepForerunners(f, sums.carriedBy(f), after)
			break
		}
	}
}

// saw reports whether a removed edit may have lain beneath the heir as that was made.
func (e *heir) saw(r removal) bool {
	return e.seen == nil || e.seen.includes(r.editRow) || e.sawFrozen(r)
}

// firstID is the id of the edit, or of the one that it makes again.
func (e *editRow) firstID() uint64 { return cmp.Or(e.Repeats, e.nonce) }

// keepForerunners stores what an edit carries, and its earlier draft. after is 0 if that lay on an edit which the office lacks.
func (v *verdicts) keepForerunners(f follower, carried []*pb.Carried, after uint64) {
	for _, e := range v.edits("number = ?", f.number) {
		stored, earlier := proto.CloneOf(e.Edit.Edit), firstDraft(f.before)
		if after != 0 && f.before.Alternative.GetAfter() == 0 {
			earlier = bare(f.before)
		}
		carried = slices.DeleteFunc(carried, func(sum *pb.Carried) bool { return fieldOf(e.Edit.Edit, sum.Field) == nil })
		e.Carries, e.Alternative = append(f.before.Carries, carried...), nil
		if !proto.Equal(earlier, bare(e.Edit.Edit)) {
			encoded, err := proto.Marshal(earlier)
			v.fail(err)
			e.Alternative = &pb.Alternative{After: after, Edit: encoded}
		}
		if proto.Equal(stored, e.Edit.Edit) {
			continue
		}
		others := v.number("SELECT sum(size + 8) FROM edits WHERE number >= ?1 AND number < ?1 + ?2 AND number != ?3", e.call, e.span, e.number)
		if int(others)+proto.Size(e.Edit.Edit) <= maxCallBytes {
			v.rewrite(e)
		}
	}
}
