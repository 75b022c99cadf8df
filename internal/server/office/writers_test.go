package office

import (
	"strconv"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/format/record"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestWritersAreFoundAcrossAGapInThePositions(t *testing.T) {
	shard := decidetest.New(t, 1, 32<<20)
	table := record.Table{Region: "north", Type: "order"}
	shard.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "1", Fields: []*pb.Field{{Name: "status", Value: []byte("1")}}})
	shard.Check(shard.Do(t.Context(), decide.Job{Region: table.Region, Decide: func(b *decide.Batch) error {
		b.Entry.Position += 10 * searchedCommits // as a move in from a busier shard does
		upload, _ := shard.Seal(table.Region, &pb.Edit{Type: table.Type, Id: "2"})
		_, err := b.Upload(decide.Decode(&pb.Submission{Device: "mover", Upload: upload}))
		return err
	}}))
	sides, err := currentSideOn(shard.Replicas[0].Shard, sideQuery{table, "1", []string{"status"}})
	if writer := sides.CurrentWriters["status"]; err != nil || writer.Device == "" || writer.Device == "mover" {
		t.Errorf("got %+v, %v", sides.CurrentWriters, err)
	}
}

// In a quiet shard, each create may start far above the last entry.
func TestWritersAreFoundAcrossManyGaps(t *testing.T) {
	shard := decidetest.New(t, 1, 32<<20)
	table := record.Table{Region: "north", Type: "order"}
	shard.Edit(table.Region, &pb.Edit{Type: table.Type, Id: "first", Fields: []*pb.Field{{Name: "status", Value: []byte("1")}}})
	for i := range 2 * searchedCommits / searchWindow {
		shard.Check(shard.Do(t.Context(), decide.Job{After: record.Position(i * 2 * searchWindow), Decide: func(b *decide.Batch) error {
			upload, _ := shard.Seal(table.Region, &pb.Edit{Type: table.Type, Id: strconv.Itoa(i)})
			_, err := b.Upload(decide.Decode(&pb.Submission{Device: "creator", Upload: upload}))
			return err
		}}))
	}
	sides, err := currentSideOn(shard.Replicas[0].Shard, sideQuery{table, "first", []string{"status"}})
	if writer := sides.CurrentWriters["status"]; err != nil || writer.Device != "test" {
		t.Errorf("got %+v, %v", sides.CurrentWriters, err)
	}
}
