package sqlstore

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/tablet/device"
	"github.com/grouplog/grouplog/proto/pb"
)

// A draft counts on the earlier edits of its record, and is final once it is sealed. So it shares an upload with them only if it is right
// whether they apply or not. That holds behind a premise, with which it fails, and behind patches: the server takes a failed patch's
// claims for the next one's, and a put carries their fields too. Any other call waits for the receipt.

// mostCarried bounds the bytes that an upload's puts carry.
const mostCarried = 1 << 20

// unsure is what an upload's earlier calls do to a record, and may fail to do.
type unsure struct {
	premise  bool // one that is sent as a patch or overwrites, so that only the store knows of it
	replaced bool // by an overwriting put whose author saw the record
	deleted  bool
	placed   bool
	frozen   bool            // an overwriting put has replaced it, of which nothing else is known
	computed map[string]bool // the fields that they add or append to
	made     map[string]bool // those that they set where their writer saw none
	removed  map[string]bool
	patched  map[string]*pb.Field     // each field as its last patch has it
	carried  map[string][]*pb.Carried // the failed adds that this value has in it
}

// share fits the edits of a new upload to each other. It returns those that it has changed, and the numbers of those that have to wait.
func share(upload []*editRow) (changed []*editRow, early map[int64]bool) {
	records, noted, carried := map[device.RecordName]*unsure{}, 0, 0
	early = map[int64]bool{}
	origins := map[device.RecordName]string{}
	for _, e := range upload {
		// The server may send an edit back to the region that it was made for. Only those from the same region go with it.
		if origin := origins[e.name()]; origin != "" && origin != e.Followed.GetOrigin() {
			early[e.number] = true
		} else if e.Followed != nil {
			origins[e.name()] = e.Followed.Origin
		}
		for ; upload[noted].call != e.call; noted++ {
			if earlier := upload[noted]; !record.IsPremise(earlier.Edit.Edit) || records[earlier.name()] != nil {
				if records[earlier.name()] == nil {
					records[earlier.name()] = &unsure{
						computed: map[string]bool{}, made: map[string]bool{}, removed: map[string]bool{}, patched: map[string]*pb.Field{}, carried: map[string][]*pb.Carried{},
					}
				}
				records[earlier.name()].note(earlier)
			}
		}
		u := records[e.name()]
		if u == nil {
			continue
		}
		waits := u.holdsUp(e)
		size, fitted := u.fit(e)
		carried += size
		if waits || size > 0 && carried > mostCarried || len(e.Fields) > record.MaxFields {
			early[e.number] = true
		}
		if fitted {
			changed = append(changed, e)
		}
		u.noteComputed(e) // the rest of its call may claim a sum that starts from an earlier call's value
		u.supersede(e)
	}
	return changed, early
}

func (u *unsure) note(e *editRow) {
	premise := record.IsPremise(e.Edit.Edit)
	u.supersede(e)
	for _, f := range e.Fields {
		if e.Op == pb.Edit_PATCH && !premise {
			u.patched[f.Name] = f
			u.carried[f.Name] = slices.DeleteFunc(slices.Clone(e.Carries), func(sum *pb.Carried) bool { return sum.Field != f.Name })
		}
		u.removed[f.Name] = u.removed[f.Name] || !premise && f.Kind == pb.Field_ABSENT
		u.made[f.Name] = u.made[f.Name] || !premise && e.Op != pb.Edit_PUT && record.SawNoField(e.Edit.Edit, f)
	}
	if !premise {
		u.premise = u.premise || e.decides
		u.replaced, u.deleted = u.replaced || e.overwrites() && !e.decides && e.outline != nil, u.deleted || e.Op == pb.Edit_DELETE
		u.frozen, u.placed = u.frozen || e.overwrites() && (e.outline == nil || e.decides), u.placed || e.Place != nil && *e.Place != e.GetSeenPlace()
		u.noteComputed(e)
	}
}

func (u *unsure) supersede(e *editRow) {
	if e.Op == pb.Edit_PUT || e.Op == pb.Edit_DELETE {
		clear(u.patched)
	}
	for _, f := range e.Fields {
		delete(u.patched, f.Name)
	}
}

func (u *unsure) noteComputed(e *editRow) {
	for _, f := range e.Fields {
		if e.accumulates() {
			u.computed[f.Name] = true
		}
	}
}

func (u *unsure) holdsUp(e *editRow) bool {
	switch {
	case u.premise:
		return true
	case e.createsByMerging() && (e.base != 0 || e.heldIn != 0) && (len(u.patched) > 0 || u.placed): // the server would take it to have seen what those have
		return true
	case e.asked != nil, e.Op == pb.Edit_PUT && e.decides:
		return u.replaced || u.frozen && e.asked != nil || u.deleted || len(u.computed) > 0
	case e.Op == pb.Edit_PUT: // whether it creates its record is not known yet, nor where, nor whether it carries a failed add
		return len(u.computed) > 0 || u.deleted && e.base != 0 || u.placed && e.Place == nil && e.outline != nil
	case e.Op == pb.Edit_DELETE:
		return e.GetSeenHash() != 0
	}
	claims := func(f *pb.Field) bool {
		return f.Existed && (u.replaced || u.removed[f.Name]) || e.Op == pb.Edit_PATCH && f.Seen != nil && u.computed[f.Name]
	}
	return u.replaced && (e.Op == pb.Edit_PATCH || e.Place != nil) || slices.ContainsFunc(e.Fields, claims)
}

// fit makes an edit right whether or not the patches before it apply. It returns the bytes added.
func (u *unsure) fit(e *editRow) (size int, changed bool) {
	for _, f := range e.Fields {
		if f.Existed && u.made[f.Name] { // if it is absent, nobody has removed it
			f.Existed, changed = false, true
		}
	}
	if e.asked == nil {
		return 0, changed
	}
	u.supersede(e)
	for _, name := range slices.Sorted(maps.Keys(u.patched)) {
		// Setting it again changes nothing if the patch has applied. A put that asks for another value never saw the patch.
		if f := e.askedFor(name); f != nil && fingerprintOf(f) == fingerprintOf(u.patched[name]) {
			f.Seen = new(fingerprintOf(f))
			e.Fields, size, changed = append(e.Fields, f), size+len(name)+len(f.Value), true
			for _, sum := range u.carried[name] {
				e.Carries, size = append(e.Carries, sum), size+proto.Size(sum)
			}
		}
	}
	return size, changed
}

// keepShared stores the edits of an upload that has just been sealed as they are sent.
func (t *tx) keepShared(upload record.Sequence) {
	if t.number("SELECT 1 FROM edits WHERE upload = ? GROUP BY type, id HAVING min(call) < max(call)", upload) == 1 {
		changed, _ := share(t.edits("upload = ?", upload))
		for _, e := range changed {
			t.rewrite(e)
		}
	}
}
