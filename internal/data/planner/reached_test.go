package planner_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/internal/format/wire"
	"github.com/grouplog/grouplog/proto/pb"
)

const tabletWriter = 1<<40 + 7

// startOf returns the start of a reply that asks about these writers.
func startOf(s *decidetest.Shard, region string, writers ...uint64) *pb.TableStart {
	request := &pb.TableRequest{Region: region, Type: table.Type, Writers: writers}
	plan, err := planner.New(context.Background(), s.Replicas[0].Shard, request, planner.Options{HeadsOnly: true})
	s.Check(err)
	var out bytes.Buffer
	w := bufio.NewWriter(&out)
	s.Check(plan.Write(w, 0))
	s.Check(w.Flush())
	_, payload, err := wire.ReadFrame(bufio.NewReader(&out))
	s.Check(err)
	start := new(pb.TableStart)
	s.Check(proto.Unmarshal(payload, start))
	return start
}

func TestATableSaysHowFarAWriterHadGotAtItsPosition(t *testing.T) {
	s := decidetest.New(t, 1, 1<<20)
	var starts []*pb.TableStart
	ctx, stop := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ctx.Err() == nil && len(starts) < 1<<18 {
			starts = append(starts, startOf(s, table.Region, tabletWriter))
		}
	})
	positions, sums := []uint64{0}, []uint64{0} // by sequence
	for sequence := uint64(1); sequence <= 500; sequence++ {
		upload, sum := s.Seal(table.Region, &pb.Edit{Type: table.Type, Id: fmt.Sprint(sequence)})
		upload.Writer, upload.Sequence, upload.StoredThrough = tabletWriter, sequence, sequence-1
		upload.After = &pb.Upload_Predecessor{Sequence: sequence - 1, Sum: sums[sequence-1]}
		// Whoever signs in continues the history.
		receipt := s.Commit(&pb.Submission{Device: []string{"ana", "ben"}[sequence%2], Upload: upload})
		positions, sums = append(positions, receipt.Position), append(sums, sum)
	}
	stop()
	reader.Wait()
	for _, start := range append(starts, startOf(s, table.Region, tabletWriter)) {
		if got := start.Reached[0]; positions[got.Sequence] != start.Position || got.Sum != uint32(sums[got.Sequence]) {
			t.Fatalf("a table at position %d is said to end with upload %v, which is at %d", start.Position, got, positions[got.Sequence])
		}
	}
}

func TestATableTellsOnlyOfTabletsWritersInItsRegion(t *testing.T) {
	s := decidetest.New(t, 1, 1<<20)
	for _, writer := range []uint64{1, tabletWriter} {
		upload, _ := s.Seal(table.Region, &pb.Edit{Type: table.Type, Id: "a"})
		upload.Writer, upload.Sequence = writer, 5
		s.Commit(&pb.Submission{Device: "ana", Upload: upload})
	}
	for region, want := range map[string]string{table.Region: "[0 5 0]", "south": "[0 0 0]"} {
		var got []uint64
		for _, reached := range startOf(s, region, 1, tabletWriter, tabletWriter+1).Reached {
			got = append(got, reached.Sequence)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("in %s got %v, want %s", region, got, want)
		}
	}
}

func TestATableSaysHowMuchOfAnUnfinishedUploadItHolds(t *testing.T) {
	s := decidetest.New(t, 1, 64<<20)
	var edits []*pb.Edit
	var calls []*pb.Call
	for i := range 20_000 {
		edits, calls = append(edits, &pb.Edit{Type: table.Type, Id: fmt.Sprint(i)}), append(calls, &pb.Call{Edits: 1})
	}
	upload, _, err := wire.SealUpload(table.Region, 0, edits, calls...)
	s.Check(err)
	upload.Writer, upload.Sequence = tabletWriter, 3
	s.Submit(&pb.Submission{Device: "ana", Upload: upload})
	start := startOf(s, table.Region, tabletWriter)
	if got := start.Reached[0]; got.Sequence != 0 || got.Begun != 3 || uint64(got.BegunEdits) != start.Position {
		t.Fatalf("after %d calls got %v", start.Position, got)
	}
}
