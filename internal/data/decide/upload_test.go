package decide_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/store"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

var table = record.Table{Region: "north", Type: "meter"}

func edit(op pb.Edit_Op, id, value string) *pb.Edit {
	return &pb.Edit{Op: op, Type: table.Type, Id: id, Fields: []*pb.Field{{Name: "n", Value: []byte(value)}}}
}

func value(s *decidetest.Shard, id string) string {
	r, _, err := s.Replicas[len(s.Replicas)-1].Get(table, id)
	s.Check(err)
	return string(r.Body.Get("n").Value)
}

func TestEachNumberAppliesOnce(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	sums := map[string]uint64{}
	for _, step := range []struct {
		what             string
		add              string
		sequence, stored uint64
		after            uint64
		afterAdd         string
		code, total      string
	}{
		{"the first", "1", 1, 0, 0, "", "", "1"},
		{"its retry", "1", 1, 0, 0, "", "", "1"},
		{"a clone's first", "10", 1, 0, 0, "", wire.CodeSequenceReused, "1"},
		{"the clone's second", "20", 2, 1, 1, "10", wire.CodeSequenceReused, "1"},
		{"the retry again, its receipt not released by the clone", "1", 1, 0, 0, "", "", "1"},
		{"one that overtook", "4", 7, 0, 5, "2", wire.CodeOutOfOrder, "1"},
		{"the second", "2", 5, 1, 1, "1", "", "3"},
		{"the third", "4", 7, 1, 5, "2", "", "7"},
		{"a late duplicate", "1", 1, 0, 0, "", wire.CodeBelowWatermark, "7"},
		{"the second's retry", "2", 5, 1, 1, "1", "", "7"},
	} {
		upload, sum := s.Seal(table.Region, edit(pb.Edit_ADD, "a", step.add))
		sums[step.add] = sum
		upload.Sequence, upload.StoredThrough = step.sequence, step.stored
		upload.After = &pb.Upload_Predecessor{Sequence: step.after, Sum: sums[step.afterAdd]}
		receipt := s.Submit(&pb.Submission{Device: "tablet", Upload: upload})[0]
		if receipt.Error.GetCode() != step.code || value(s, "a") != step.total {
			t.Fatalf("%s: got %v and a total of %s", step.what, receipt, value(s, "a"))
		}
		// Receipts outlive the log and the leader.
		s.SetHorizon(s.Replicas[0].Counters().Position)
		s.Check(s.Replicas[1].Store.Maintain(context.Background()))
		s.Elect(1)
	}
}

func TestConcurrentRetriesApplyOnce(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	var senders sync.WaitGroup
	for i := range 300 {
		senders.Go(func() {
			upload, _ := s.Seal(table.Region, edit(pb.Edit_ADD, "a", "1"))
			upload.Sequence = uint64(1 + i/3)
			twice := &pb.Submission{Device: "tablet", Upload: upload}
			if receipts := s.Submit(twice, twice); receipts[0].Position == 0 || receipts[0].Position != receipts[1].Position {
				t.Errorf("got %v", receipts)
			}
		})
	}
	senders.Wait()
	if value(s, "a") != "100" {
		t.Errorf("100 uploads added %s", value(s, "a"))
	}
}

func TestBadEditsAreNamedAndTheRestApply(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	s.Edit(table.Region, edit(pb.Edit_PUT, "text", `"x"`))
	redirect(t, s, "gone", "south")
	upload, _ := s.Seal(table.Region,
		edit(pb.Edit_ADD, "text", "1"), edit(pb.Edit_PUT, "huge", strings.Repeat("1", record.MaxSize)), &pb.Edit{Type: "secret", Id: "a"},
		edit(pb.Edit_PATCH, "gone", "2"), edit(pb.Edit_PATCH, "never", "2"), edit(pb.Edit_PUT, "fine", "5"))
	var got []string
	for _, o := range s.Submit(&pb.Submission{Upload: upload, Unwritable: []string{"secret"}})[0].Outcomes {
		got = append(got, fmt.Sprint(o.Edit, " ", o.Rejection.GetCode(), o.Conflict.GetCode(), o.Conflict.GetMovedTo()))
	}
	if want := "0 wrong_kind, 1 too_large, 2 forbidden, 3 movedsouth, 4 deleted"; strings.Join(got, ", ") != want || value(s, "fine") != "5" {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestAnEntryAppliesOnlyToTheStateItWasDecidedOn(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	stale := s.Replicas[0].NewEntry()
	stale.Horizon = 1
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
	entry, err := stale.Encode()
	s.Check(err)
	if accepted, err := s.Apply(entry); accepted || err != nil || s.Replicas[0].Counters().Horizon != 0 {
		t.Errorf("accepted: %v, %v", accepted, err)
	}
	if _, err := s.Apply([]byte{99, 0}); err == nil || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("an entry of an unknown format gave %v", err)
	}
}

// Numbers come in any order, near each other and far apart, and each comes several times.
func TestShuffledNumbersApplyOnce(t *testing.T) {
	for _, spread := range []uint64{1, 7, 300, 50_000, 1 << 54} {
		s, random := decidetest.New(t, 1, 32<<20), rand.New(rand.NewPCG(spread, 1))
		s.Edit(table.Region, edit(pb.Edit_PUT, "a", "0"))
		positions, released := map[uint64]uint64{}, uint64(0)
		for round := range uint64(60) {
			var submissions []*pb.Submission
			for range 1 + random.IntN(40) {
				upload, _ := s.Seal(table.Region, edit(pb.Edit_ADD, "a", "1"))
				upload.Sequence = math.MaxUint64 - spread*(1000-10*round-random.Uint64N(400))
				if spread < 1000 {
					upload.Sequence = 1 + spread*(10*round+random.Uint64N(400))
					upload.StoredThrough = spread * 12 * round
				}
				submissions = append(submissions, &pb.Submission{Device: "office", Upload: upload})
			}
			for i, receipt := range s.Submit(submissions...) {
				upload := submissions[i].Upload
				first, repeated := positions[upload.Sequence]
				switch {
				case receipt.Error.GetCode() == wire.CodeBelowWatermark && upload.Sequence <= released:
				case receipt.Error != nil || repeated && receipt.Position != first:
					t.Fatalf("upload %d got %v, and at first position %d", upload.Sequence, receipt, first)
				default:
					positions[upload.Sequence], released = receipt.Position, max(released, upload.StoredThrough)
				}
			}
		}
		if got := value(s, "a"); got != fmt.Sprint(len(positions)) {
			t.Errorf("%d uploads, %d apart, added %s", len(positions), spread, got)
		}
	}
}

func TestOnlyReleasedReceiptsAreDeleted(t *testing.T) {
	s := decidetest.New(t, 1, 32<<20)
	submit := func(stored uint64, sequences ...uint64) {
		var submissions []*pb.Submission
		for i, sequence := range sequences {
			upload, _ := s.Seal(table.Region, edit(pb.Edit_PUT, "a", fmt.Sprint(sequence)))
			upload.Sequence, upload.StoredThrough = sequence, stored*uint64(i+1)/uint64(len(sequences))
			submissions = append(submissions, &pb.Submission{Device: "office", Upload: upload})
		}
		s.Submit(submissions...)
	}
	submit(0, 100, 400, 700, 1000, 1300)
	submit(900, 1600, 1900, 2200)
	for sequence := record.Sequence(100); sequence < 2200; sequence += 300 {
		receipt, err := s.Replicas[0].Receipt(store.Writer{Region: table.Region, Device: "office"}, sequence)
		s.Check(err)
		if (receipt != nil) != (sequence > 900) {
			t.Errorf("upload %d has the receipt %v", sequence, receipt)
		}
	}
}

func TestAnIDThatWasSeenFreeIsFoundOnceItIsTaken(t *testing.T) {
	s := decidetest.New(t, 2, 32<<20)
	for _, r := range s.Replicas {
		found, err := r.Locations(table, []string{"a"})
		if len(found) > 0 || err != nil {
			t.Fatal(found, err)
		}
	}
	s.Edit(table.Region, edit(pb.Edit_PUT, "a", "1"))
	if got := outcomes(s.Edit(table.Region, create("a", "2"))) + " " + value(s, "a"); got != "0 precondition_failed 1" {
		t.Error(got)
	}
}
