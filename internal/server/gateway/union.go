package gateway

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/grouplog/grouplog/proto/pb"
)

// The readers of a table need different parts of it, so most are an audience of their own. But the last pass has left them all at
// the same version of each group. So a pass asks once what their groups have gained, and cuts each one's update from the answer.

// unionsTried bounds the search for a union that an audience fits. There are several only while devices join a table that is changing.
const unionsTried = 4

// A union is audiences of one table that differ only in which groups they need.
type union struct {
	members          []*audience
	groups, versions []uint64 // in the order of the groups
}

// unite sorts audiences into few unions. Each must hold a group.
func unite(audiences []*audience) (all []*union) {
	alike := map[standpoint][]*union{}
	var latest *union // a table's audiences mostly come together
	for _, a := range audiences {
		if latest != nil && latest.take(a) {
			continue
		}
		key := standpoint{dialect: a.at.dialect, rest: a.at.rest}
		others := alike[key][max(len(alike[key])-unionsTried, 0):]
		if !slices.ContainsFunc(others, func(u *union) bool { return u != latest && u.take(a) }) {
			room := 2 * len(a.at.held) / heldBytes
			latest = &union{members: append(make([]*audience, 0, 8), a), groups: make([]uint64, 0, room), versions: make([]uint64, 0, room)}
			latest.cover(a.at.held)
			all, alike[key] = append(all, latest), append(alike[key], latest)
		}
	}
	return all
}

// take adds an audience, unless it differs in more than its needs, or would make the request too large.
func (u *union) take(a *audience) bool {
	if first := u.members[0].at; a.at.dialect != first.dialect || a.at.rest != first.rest {
		return false
	}
	adds := 0
	for group, version := range a.at.held.all() {
		if i, held := slices.BinarySearch(u.groups, group); !held {
			adds++
		} else if u.versions[i] != version {
			return false
		}
	}
	if adds > 0 {
		if u.size()+adds*heldBytes > largestStandpoints {
			return false
		}
		u.cover(a.at.held)
	}
	u.members = append(u.members, a)
	return true
}

func (u *union) cover(h holding) {
	for group, version := range h.all() {
		if i, held := slices.BinarySearch(u.groups, group); !held {
			u.groups, u.versions = slices.Insert(u.groups, i, group), slices.Insert(u.versions, i, version)
		}
	}
}

func (u *union) size() int { return len(u.members[0].at.rest) + len(u.groups)*heldBytes }

func (u *union) held() *pb.HeldGroups {
	return &pb.HeldGroups{Request: []byte(u.members[0].at.rest), Groups: u.groups, Versions: u.versions}
}

// A unionUpdate is what a union's groups have gained.
type unionUpdate struct {
	groups []uint64
	heads  []head // of each
	start  []byte
	rest   string // of the members that get an update
}

// A head is where a group stands after an update.
type head struct {
	closed  bool
	order   int32 // of its part
	digest  uint64
	changed *pb.GroupUpdate // nil if it has no part
}

func (u *union) updateOf(t *pb.TableUpdate) *unionUpdate {
	update := &unionUpdate{groups: u.groups, heads: make([]head, len(u.groups)), start: t.Start, rest: cmp.Or(string(t.Next), u.members[0].at.rest)}
	for i, digest := range t.Digests {
		update.heads[i].digest = digest
	}
	for _, i := range t.Closed {
		update.heads[i].closed = true
	}
	for order, c := range t.Changed {
		update.heads[c.Index].order, update.heads[c.Index].changed = int32(order), c
	}
	return update
}

// cut returns the update that the planner would make for one member of the union, or nil if none of its groups has changed.
// It fails if one of them has split or merged.
func (r *unionUpdate) cut(from standpoint) (u *update, ok bool) {
	var digest, estimate uint64
	size := 0
	held, changed := make([]byte, 0, 16*heldBytes), make([]*head, 0, 16)
	for group, version := range from.held.all() {
		i, _ := slices.BinarySearch(r.groups, group)
		h := &r.heads[i]
		if h.closed {
			return nil, false
		}
		if c := h.changed; c != nil {
			changed, version, size, estimate = append(changed, h), c.Version, size+len(c.Part), estimate+c.Size
		}
		held, digest = appendHeld(held, group, version), digest+h.digest
	}
	if len(changed) == 0 {
		return nil, true
	}
	u = &update{from: from, next: standpoint{from.dialect, from.needs, holding(held), r.rest}}
	u.payload = append(make([]byte, 0, len(r.start)+16+size), r.start...)
	u.finishStart(estimate, uint32(digest), len(changed) < len(held)/heldBytes)
	slices.SortFunc(changed, func(a, b *head) int { return cmp.Compare(a.order, b.order) })
	for _, h := range changed {
		u.payload = append(u.payload, h.changed.Part...)
	}
	return u, true
}

// finishStart adds the fields of TableStart that depend on which groups the device needs.
func (u *update) finishStart(estimate uint64, digest uint32, hasDigest bool) {
	if estimate > 0 {
		u.payload = protowire.AppendVarint(protowire.AppendTag(u.payload, 5, protowire.VarintType), estimate) // estimated_bytes
	}
	if hasDigest {
		u.payload = protowire.AppendFixed32(protowire.AppendTag(u.payload, 9, protowire.Fixed32Type), digest) // digest
	}
	u.start = len(u.payload)
}
