package planner_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

// If the link dropped after such a snapshot, the device's version would have gone back.
func TestNoSnapshotIsOlderThanTheDevicesCopy(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	put := func() {
		s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "r", Fields: []*pb.Field{{Name: "note", Value: text(rng, 20), Kind: pb.Field_BYTES}}})
	}
	put()
	s.SetHorizon(s.Replicas[0].Counters().Position)
	s.Check(s.Replicas[0].Store.Maintain(t.Context()))
	d := synced(t, s, 0)
	put()
	d.read(reply(s, 0, d))
	for range 3 {
		put()
	}
	plan, err := planner.New(t.Context(), s.Replicas[0].Shard, d.request(), planner.Options{
		Encoding: d.encoding, Build: func(_ context.Context, compact func() error) error { return compact() },
	})
	s.Check(err)
	if snapshots, log := plan.Size(); snapshots > 0 && log > 0 {
		t.Errorf("%d bytes of an old snapshot came before %d of log", snapshots, log)
	}
}

// Each connection carries only 190 bytes after its first frame. Odd seeds take the table's model, and even ones zstd.
func TestALogWithPhotosCrossesALinkThatDrops(t *testing.T) {
	for seed := range uint64(6) {
		s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(seed, 1))
		fill(s, rng, 2000)
		devices := make([]*device, 5)
		for i := range 250 {
			if i%50 == 0 {
				d := newDevice(t)
				if seed%2 == 0 {
					d.encoding = nil
				}
				d.read(reply(s, 0, d))
				devices[i/50] = d
			}
			if i == 13 {
				trimAll(s)
			}
			edit := closing(rng, 2000)
			if rng.IntN(60) == 0 {
				photo := make([]byte, 1500)
				_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(photo)
				edit.Fields = []*pb.Field{{Name: "photo", Value: photo, Kind: pb.Field_BYTES}}
			}
			s.Edit(table.Region, edit)
		}
		for _, d := range devices[1:] {
			whole := len(reply(s, 0, d))
			// The device checks each group's digest as it commits.
			for tries, done := 0, false; !done; tries++ {
				next := reply(s, 0, d)
				// A frame is sent again whole, and the first may hold a model.
				_, start, err := wire.ReadFrame(bufio.NewReader(bytes.NewReader(next)))
				s.Check(err)
				done = d.read(next[:min(len(next), len(start)+190)])
				if tries > whole/50 {
					t.Fatalf("seed %d: %d bytes have not arrived after %d tries", seed, whole, tries)
				}
			}
		}
	}
}

func note(id string, value []byte) *pb.Edit {
	return &pb.Edit{Type: table.Type, Id: id, Fields: []*pb.Field{{Name: "note", Value: value}}}
}

// wantLog checks that a device catches up for under half of what a new one is sent.
func wantLog(t *testing.T, s *decidetest.Shard, d *device) {
	t.Helper()
	fresh := newDevice(t)
	fresh.encoding, d.received = d.encoding, 0
	d.read(reply(s, 0, d))
	fresh.read(reply(s, 0, fresh))
	if 2*d.received > fresh.received {
		t.Errorf("it took %d bytes, and a new device %d", d.received, fresh.received)
	}
}

// The log is longer than the group now is, but the snapshot at hand dates from before the delete.
func TestAShortLogIsSentAfterItsGroupHasShrunk(t *testing.T) {
	s, rng := decidetest.New(t, 2, 32<<20), rand.New(rand.NewPCG(1, 1))
	s.Edit(table.Region, note("large", text(rng, 2000))) // so that a new device is sent a snapshot
	s.Edit(table.Region, note("r", []byte("0")), note("large", text(rng, 170)))
	d := synced(t, s, 1)
	for version := range 3 {
		s.Edit(table.Region, note("r", fmt.Append(nil, 1+version)))
	}
	synced(t, s, 0)
	s.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "large", Op: pb.Edit_DELETE})
	wantLog(t, s, d)
}

// Such a log goes plain, and is longer than the snapshot until the gateway compresses the reply.
func TestALogThatShrinksWithItsReplyIsSent(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	s.Edit(table.Region, note("other", text(rng, 900)))
	d, item := newDevice(t), text(rng, 400)
	d.encoding = &pb.Encoding{Plain: true, Appends: true}
	d.read(reply(s, 0, d))
	for version := range 5 {
		s.Edit(table.Region, note("r", fmt.Appendf(nil, "[%s,%d]", item, version)))
	}
	fresh := newDevice(t)
	fresh.encoding = d.encoding
	onTheLink := func(d *device) int {
		plain := reply(s, 0, d)
		d.read(plain)
		return len(wire.ZstdBlock(1, plain).Payload)
	}
	if own, whole := onTheLink(d), onTheLink(fresh); 2*own > whole {
		t.Errorf("it took %d bytes, and a new device %d", own, whole)
	}
}

// As stored, the log is longer than the snapshot.
func TestALogThatShrinksInZstdIsSent(t *testing.T) {
	s, rng := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(1, 1))
	s.Edit(table.Region, note("other", text(rng, 900)))
	d, item := newDevice(t), text(rng, 400)
	d.encoding = nil
	d.read(reply(s, 0, d))
	for version := range 5 {
		s.Edit(table.Region, note("r", fmt.Appendf(nil, "[%s,%d]", item, version)))
	}
	wantLog(t, s, d)
}
