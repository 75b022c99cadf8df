package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// swap is Raft's joint consensus, for one voter that takes another's place. Until either is removed, a decision needs a majority of
// both the old and the new voters. So the two have one vote between them, and their site has no more than before or after.
type swap struct{ joining, leaving replicaID }

// undoSwap is the context of an entry that ends a swap with the old voters.
const undoSwap = "undo"

func (m members) swapping() bool { return m.swap != swap{} }

func (s swap) has(id replicaID) bool { return id == s.joining || id == s.leaving }

// promote makes a learner a voter, in the place of the one that it is to replace.
func (g *raftGroup) promote(id replicaID) {
	replaced := g.h.cfg.Replaced(g.shard, id.node())
	at := slices.IndexFunc(g.members.voters, func(voter replicaID) bool { return voter.node() == replaced })
	if at < 0 {
		g.proposeChange(pb.ConfChangeAddNode, id)
		return
	}
	g.proposeConfChange(jointChange(swap{id, g.members.voters[at]}))
}

func jointChange(s swap) *pb.ConfChangeV2 {
	return &pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*pb.ConfChangeSingle{
		{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(s.joining))},
		{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(s.leaving))},
	}}
}

// proposeRemoval removes a member. During a swap, it must be one of the two.
func (g *raftGroup) proposeRemoval(id replicaID) {
	switch id {
	case g.members.swap.leaving:
		g.proposeConfChange(new(pb.ConfChangeV2))
	case g.members.swap.joining:
		g.proposeConfChange(&pb.ConfChangeV2{Context: []byte(undoSwap)})
	default:
		g.proposeChange(pb.ConfChangeRemoveNode, id)
	}
}

// endSwap takes the next step in making way for another change. The new voter stays, unless only the old one works.
func (g *raftGroup) endSwap() error {
	s := g.members.swap
	if !g.alive(s.joining) && g.alive(s.leaving) {
		return g.removeMember(s.joining)
	}
	return g.removeMember(s.leaving)
}

func changesMembers(kind pb.EntryType) bool {
	return kind == pb.EntryConfChange || kind == pb.EntryConfChangeV2
}

// applyChange gives Raft a committed change of members, and returns whom that removes.
func (g *raftGroup) applyChange(e *pb.Entry) (_ *pb.ConfState, removed replicaID, _ error) {
	if e.GetType() == pb.EntryConfChange {
		change := new(pb.ConfChange)
		if err := proto.Unmarshal(e.GetData(), change); err != nil {
			return nil, 0, err
		}
		if change.GetType() == pb.ConfChangeRemoveNode {
			removed = replicaID(change.GetNodeId())
		}
		return g.raft.ApplyConfChange(change), removed, nil
	}
	change := new(pb.ConfChangeV2)
	if err := proto.Unmarshal(e.GetData(), change); err != nil {
		return nil, 0, err
	}
	s, state := g.members.swap, g.raft.ApplyConfChange(change)
	if string(change.GetContext()) != undoSwap {
		return state, s.leaving, nil
	}
	// The library leaves a joint configuration only forwards, so it is led back at once. The configurations on the way commit nothing:
	// all that a leader's log can hold after a change is its term's first entry, which is what committed the change.
	g.raft.ApplyConfChange(jointChange(swap{joining: s.leaving, leaving: s.joining}))
	return g.raft.ApplyConfChange(new(pb.ConfChangeV2)), s.joining, nil
}
