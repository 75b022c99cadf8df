package replica

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/grouplog/grouplog/internal/replication/replica/wal"
)

func sampleEntries() []*pb.Entry {
	return []*pb.Entry{newEntry(2, 5, pb.EntryNormal, []byte("data")), newEntry(3, 6, pb.EntryConfChange, nil)}
}

// FuzzLogRecords checks that whatever passes recovery is a log whose entries lie where it says.
func FuzzLogRecords(f *testing.F) {
	s := state{id: 7, term: 3, commit: 6, scanned: 5, base: entryID{1, 4}, members: members{index: 2, voters: []replicaID{7, 8}, learners: []replicaID{9}}}
	entries, _ := logChange{shard: 1, first: 5, entries: sampleEntries(), slots: make([]*slot, 2)}.append(nil, nil)
	dropped, _ := logChange{shard: 1, drop: true}.append(bytes.Clone(entries), nil)
	id := identity{node: 1, boot: boot{2, 99}, history: []logPosition{{boot{1, 98}, 10}}}
	f.Add(appendStateRecord(entries, 1, &s))
	f.Add(appendStateRecord(dropped, 1, &s))
	f.Add(id.history[0].append(append(id.append([]byte{recordIdentity}), recordPeer, 2)))
	f.Fuzz(func(t *testing.T, records []byte) {
		batch, found := append(make([]byte, wal.HeaderSize), records...), newRecovered()
		if found.replay(wal.Location{}, batch) != nil || found.check() != nil {
			return
		}
		for shard, s := range found.states {
			g := &raftGroup{state: s, log: found.log(shard)}
			if _, ok := g.termAt(s.commit); !ok || g.last().index < s.commit {
				t.Errorf("shard %d lacks its committed entry %d", shard, s.commit)
			}
			for _, slot := range g.log.slots {
				if wal.Checksum(batch[slot.at.Offset:][:slot.size]) != slot.sum {
					t.Errorf("shard %d has a misplaced entry", shard)
				}
			}
		}
	})
}

func encodeFrame(f frame) (whole []byte) {
	f.encode(nil, func(b []byte) { whole = bytes.Clone(b) })
	return whole
}

// FuzzFrame checks that a frame that decodes survives a round trip.
func FuzzFrame(f *testing.F) {
	m := messageFields{kind: pb.MsgApp, from: 1, to: 2, term: 3, index: 4}.message()
	m.Entries = sampleEntries()
	f.Add([]byte{wireVersion + 1})
	f.Add(encodeFrame(frame{
		header:        header{position: logPosition{boot{1, 2}, 3}},
		messages:      []shardMessage{{shard: 9, Message: m}},
		notes:         []note{{noteAnswer, 9, 1, 77, entryID{3, 6}}},
		hasHeartbeats: true,
		heartbeats:    []heartbeat{{9, 1, 3, entryID{2, 5}}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := decodeFrame(data)
		if err != nil || len(data) > frameLimit {
			return
		}
		encoded := encodeFrame(first)
		if second, err := decodeFrame(encoded); err != nil || !bytes.Equal(encodeFrame(second), encoded) {
			t.Errorf("the frame changed: %v", err)
		}
	})
}
