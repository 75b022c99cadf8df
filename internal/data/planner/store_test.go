package planner_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/lab/longtest"
	"github.com/grouplog/grouplog/proto/pb"
)

// trimAll does on every replica what the operator's trim does.
func trimAll(s *decidetest.Shard) {
	s.SetHorizon(s.Replicas[0].Counters().Position)
	for range 2 {
		for _, r := range s.Replicas {
			s.Check(r.Store.Maintain(context.Background()))
		}
		s.Check(s.ReviewModels(context.Background(), nil))
	}
}

func synced(t *testing.T, s *decidetest.Shard, replica int) *device {
	d := newDevice(t)
	if !d.read(reply(s, replica, d)) {
		t.Fatal("the reply was not whole")
	}
	return d
}

// The power is cut before each write, sync, rename and removal that a follower makes, and some or none of what was not synced survives.
// From every such disk, the entries after its checkpoint must lead to the leader's records.
func TestACrashAtAnyWriteLosesNothing(t *testing.T) {
	longtest.Only(t)
	s, rng := decidetest.New(t, 2, 1<<20), rand.New(rand.NewPCG(1, 1))
	crashes := s.RecordCrashes(1)
	follower := s.Replicas[1]
	for round := range 3 {
		fill(s, rng, 300)
		s.Check(follower.Flush())
		for range 60 {
			s.Edit(table.Region, closing(rng, 300))
		}
		s.Check(s.ReviewModels(t.Context(), nil))
		s.Regroup(table, []record.Key{record.Key(place(2 + 2*round))}, nil)
		s.Check(follower.Store.Maintain(t.Context()))
		trimAll(s)
		s.Edit(table.Region, closing(rng, 300))
		if round == 1 {
			copyReplica(s, 0, 1)
		} else {
			s.Check(follower.Store.Erase(t.Context()))
		}
	}
	want, disks := synced(t, s, 0).records, crashes()
	if len(disks) < 200 {
		t.Fatalf("only %d writes were seen", len(disks))
	}
	for n, disk := range disks {
		s.Recover(1, disk)
		if n%4 == 0 {
			s.Check(s.Replicas[1].Store.Erase(t.Context()))
		}
		if got := synced(t, s, 1).records; !maps.EqualFunc(got, want, func(a, b record.Body) bool { return bytes.Equal(a, b) }) {
			t.Fatalf("after crash %d the replica has other records", n)
		}
	}
}

func TestAppendsCostOnlyTheirOwnBytes(t *testing.T) {
	longtest.Only(t)
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "r"})
	add := func(count int) {
		for range count {
			s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "r", Op: pb.Edit_APPEND, Fields: []*pb.Field{{Name: "visits", Value: text(rng, 80)}}})
		}
	}
	add(1990)
	d, released := synced(t, s, 0), newDevice(t)
	released.encoding, d.received = nil, 0
	released.read(reply(s, 0, released))
	add(10)
	d.read(reply(s, 0, d))
	if d.received > 1500 {
		t.Errorf("ten appends of 100 bytes were %d bytes to download", d.received)
	}
	if logged := s.Replicas[0].Counters().LogBytes; logged > 2000*130 {
		t.Errorf("2,000 appends of 100 bytes made %d bytes of log", logged)
	}
	released.read(reply(s, 0, released))
	if key := record.MakeKey("", "r"); len(d.records[key]) < 2000*100 || !bytes.Equal(d.records[key], released.records[key]) {
		t.Errorf("the list is %d bytes, and %d in protocol 1", len(d.records[key]), len(released.records[key]))
	}
}

func TestDownloadsDoNotKeepAShardPastItsSizeLimit(t *testing.T) {
	longtest.Only(t)
	const limit = 1 << 20
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	s.Replicas[0].Store.SetLimits(store.Limits{ShardLogBytes: limit})
	for range 30 {
		fill(s, rng, 2000) // 400 kB
		synced(t, s, 0)
		trimAll(s)
	}
	s.Check(s.Replicas[0].Store.Erase(t.Context()))
	size := 0
	for _, content := range s.Replicas[0].Files(t) {
		size += len(content)
	}
	if size > 3*limit {
		t.Errorf("the store takes %d bytes", size)
	}
}

func TestOldLineageIsForgottenAndItsDevicesCarryOn(t *testing.T) {
	s, rng := decidetest.New(t, 2, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 100)
	s.Regroup(table, []record.Key{"03"}, nil)
	early := synced(t, s, 0)
	for round := range 400 {
		s.Regroup(table, []record.Key{"06"}, nil)
		s.Edit(table.Region, closing(rng, 100))
		s.Regroup(table, nil, [][]record.Key{{"06"}, {"03", "06"}}[round/399])
		if round == 100 {
			s.Regroup(table, []record.Key{"01"}, nil)
		}
	}
	before, _, err := s.Replicas[1].Table(table)
	s.Check(err)
	trimAll(s)
	s.Check(s.Replicas[1].Flush())
	s.Crash(1)
	after, _, err := s.Replicas[1].Table(table)
	s.Check(err)
	if held := len(slices.Collect(after.Groups())); held > 6*64 || after.VersionSum() != before.VersionSum() {
		t.Errorf("%d of %d groups are held, and their versions add up to %d, not %d", held, after.LastGroup(), after.VersionSum(), before.VersionSum())
	}
	early.read(reply(s, 1, early))
	if fresh := synced(t, s, 0); !maps.Equal(early.groups, fresh.groups) || len(early.records) != 100 {
		t.Errorf("the device has groups %v and %d records, and a new one %v", early.groups, len(early.records), fresh.groups)
	}
}

func TestAModelFollowsItsTablesDrift(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 500)
	cost := func(edit func() *pb.Edit) uint64 {
		before := s.Replicas[0].Counters().LogBytes
		for range 300 {
			s.Edit(table.Region, edit())
		}
		_, err := s.ReviewBusiest(t.Context())
		s.Check(err)
		return s.Replicas[0].Counters().LogBytes - before
	}
	for _, prefix := range []string{"", "inspection_", "другое_"} {
		edit := func() *pb.Edit {
			e := closing(rng, 500)
			for _, f := range e.Fields {
				f.Name = prefix + f.Name
			}
			return e
		}
		first, second := cost(edit), cost(edit)
		stored, _, err := s.Replicas[0].Table(table)
		s.Check(err)
		cost(edit)
		settled, _, err := s.Replicas[0].Table(table)
		s.Check(err)
		if second > first/2 || settled.NewestModel() != stored.NewestModel() {
			t.Errorf("fields %q: %d bytes, then %d; model %d, then %d", prefix, first, second, stored.NewestModel(), settled.NewestModel())
		}
	}
}

func TestAModelWithDeletedTextIsReplacedAndErased(t *testing.T) {
	const secret = "Quillfeather"
	s, rng := decidetest.New(t, 2, 32<<20), rand.New(rand.NewPCG(1, 1))
	var puts, deletes []*pb.Edit
	for i := range 200 {
		owner := []string{secret, "Northgate"}[i%2]
		puts = append(puts, &pb.Edit{Type: table.Type, Id: fmt.Sprint(i), Fields: []*pb.Field{{Name: "owner", Value: fmt.Appendf(nil, "%q", owner)}, {Name: "note", Value: text(rng, 9)}}})
		if owner == secret {
			deletes = append(deletes, &pb.Edit{Type: table.Type, Id: fmt.Sprint(i), Op: pb.Edit_DELETE})
		}
	}
	s.Edit(table.Region, puts...)
	trimAll(s)
	held := synced(t, s, 1)
	s.Edit(table.Region, deletes...)
	s.Replicas[1].Store.SetLimits(store.Limits{}) // keeps no snapshot for that device
	trimAll(s)
	stored, _, err := s.Replicas[1].Table(table)
	s.Check(err)
	held.read(reply(s, 1, held))
	if stored.NewestModel() != 2 || stored.StoredModel(1) != nil || held.models[1] != nil {
		t.Errorf("the newest model is %d, and the first is still on the server (%v) or the device (%v)", stored.NewestModel(), stored.StoredModel(1) != nil, held.models[1] != nil)
	}
	if d := synced(t, s, 1); len(d.records) != 100 || len(d.models) != 1 || strings.Contains(fmt.Sprint(d.records), secret) {
		t.Errorf("a new device has %d records and %d models", len(d.records), len(d.models))
	}
}

// A few bytes of code can stand for megabytes, and a reader refuses a chunk that decodes to more than wire.MaxBlockSize.
func TestASnapshotOfRecordsThatCodeToAlmostNothingCanBeRead(t *testing.T) {
	const records = 20
	s, blank := decidetest.New(t, 1, 32<<20), fmt.Appendf(nil, `"%s"`, strings.Repeat("0", 3<<20))
	for i := range records {
		s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: fmt.Sprint(i), Fields: []*pb.Field{{Name: "mask", Value: blank}}})
		if i == 1 || i == records-2 { // the next snapshot could copy this one's records
			trimAll(s)
		}
	}
	trimAll(s)
	released := newDevice(t)
	released.encoding = nil
	released.read(reply(s, 0, released))
	if d := synced(t, s, 0); len(d.records) != records || len(released.records) != records {
		t.Errorf("a new device has %d records, and one of protocol 1 has %d", len(d.records), len(released.records))
	}
}

func TestAFullDiskServesAStaleSnapshotAndItsLog(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	fill(s, rng, 100)
	trimAll(s)
	fill(s, rng, 200)
	s.DisksFull.Store(true)
	if d := synced(t, s, 0); len(d.records) != 200 {
		t.Errorf("a new device has %d records", len(d.records))
	}
}
