package gateway

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The readers of a table need different parts of it, so most are an audience of their own. But the last pass has left them all at
// the same version of each group. So a pass plans for one device that stands for many, and cuts each one's update from that reply.

// unionsTried bounds the search for a union that an audience fits. There are several only while devices join a table that is changing.
const unionsTried = 4

// A union is audiences of one table that differ only in which groups they need.
type union struct {
	members  []*audience
	versions map[uint64]uint64 // by group; nil while it has one member
	needs    []byte            // enough of the members' to cover those groups
	whole    bool              // a member needs the whole table
}

// unite sorts audiences into few unions.
func unite(audiences []*audience) (all []*union) {
	alike := map[standpoint][]*union{}
	for _, a := range audiences {
		key := standpoint{dialect: a.at.dialect, rest: a.at.rest}
		latest := alike[key][max(len(alike[key])-unionsTried, 0):]
		if !slices.ContainsFunc(latest, func(u *union) bool { return u.take(a) }) {
			u := alone(a)
			all = append(all, u)
			if a.at.held != "" {
				alike[key] = append(alike[key], u)
			}
		}
	}
	return all
}

func alone(a *audience) *union { return &union{members: []*audience{a}} }

// take adds an audience, unless it holds a group at another version, or would make the request too large.
func (u *union) take(a *audience) bool {
	if u.versions == nil {
		u.versions = map[uint64]uint64{}
		u.cover(u.members[0].at)
	}
	adds := false
	for group, version := range a.at.held.all() {
		theirs, held := u.versions[group]
		if held && theirs != version {
			return false
		}
		adds = adds || !held
	}
	if a.at.held == "" || adds && len(u.needs)+len(u.versions)*heldBytes+a.at.size() > largestStandpoints {
		return false
	}
	if adds {
		u.cover(a.at)
	}
	u.members = append(u.members, a)
	return true
}

func (u *union) cover(at standpoint) {
	maps.Insert(u.versions, at.held.all())
	u.needs, u.whole = append(u.needs, at.needs...), u.whole || at.needs == ""
}

// standpoint is that of a device which holds all that the members do.
func (u *union) standpoint() standpoint {
	at := u.members[0].at
	if len(u.members) == 1 {
		return at
	}
	var held []byte
	for _, group := range slices.Sorted(maps.Keys(u.versions)) {
		held = appendHeld(held, group, u.versions[group])
	}
	at.held, at.needs = holding(held), string(u.needs)
	if u.whole {
		at.needs = ""
	}
	return at
}

// cut returns the update that the planner would make for one member of the union that this reply is for.
// It returns nil if that takes the planner: if one of the member's groups has split or merged.
func (r *tableReply) cut(from standpoint) *update {
	var digest, estimate uint64
	unsent, size := false, 0
	held, changed := make([]byte, 0, 16*heldBytes), make([]*head, 0, 16)
	for group, version := range from.held.all() {
		h := r.head(group)
		switch {
		case h == nil || h.version != version && h.part == nil:
			return nil
		case h.version == version:
			unsent = true
		default:
			changed, size, estimate = append(changed, h), size+len(h.part), estimate+h.bytes
		}
		held, digest = appendHeld(held, group, h.version), digest+h.digest
	}
	u := &update{from: from, next: from}
	if len(changed) == 0 {
		return u
	}
	u.next.held, u.next.rest = holding(held), r.next.rest
	u.payload = append(make([]byte, 0, len(r.start)+16+size), r.start...)
	u.finishStart(estimate, uint32(digest), unsent)
	slices.SortFunc(changed, func(a, b *head) int { return a.offset - b.offset })
	for _, h := range changed {
		u.payload = append(u.payload, h.part...)
	}
	return u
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
