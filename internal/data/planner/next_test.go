package planner_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/internal/data/planner"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestLaterRoundsAskAboutTheSameWritersAndGuards(t *testing.T) {
	t.Parallel()
	s := decidetest.New(t, 1, 32<<20)
	first := &pb.TableRequest{Region: table.Region, Type: table.Type, Writers: []uint64{1}, GuardWriter: 2, Guards: []uint64{3}}
	p, err := planner.New(t.Context(), s.Replicas[0].Shard, first, planner.Options{Encoding: new(pb.Encoding)})
	s.Check(err)
	next := p.Next()
	if next.Cursors = nil; !proto.Equal(next, first) {
		t.Errorf("the next round asks %v", next)
	}
}
