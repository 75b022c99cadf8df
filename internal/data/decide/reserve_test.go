package decide_test

import (
	"context"
	"errors"
	"testing"

	"github.com/grouplog/grouplog/internal/data/decide"
	"github.com/grouplog/grouplog/internal/data/decide/decidetest"
	"github.com/grouplog/grouplog/proto/pb"
)

func TestAnUploadThatDeletesWhatItHasCreatedIsDecidedOnce(t *testing.T) {
	s := decidetest.New(t, 1, 16<<20)
	reserve, reservations, failure := s.Leader.Reserve, 0, error(nil)
	s.Leader.Reserve = func(ctx context.Context, above, count uint64) (uint64, error) {
		reservations++
		if failure != nil {
			return 0, failure
		}
		return reserve(ctx, above, count)
	}
	remove := func(id string) []*pb.Edit { return call(&pb.Edit{Op: pb.Edit_DELETE, Type: table.Type, Id: id}) }
	expect := func(wantReservations int, calls ...[]*pb.Edit) {
		t.Helper()
		decided := 0
		reservations = 0
		receipts, err := s.Decider.Commit(t.Context(), []*decide.Upload{decide.Decode(called(t, table.Region, calls...))}, func(b *decide.Batch, u *decide.Upload) (*pb.Receipt, error) {
			decided++
			return b.Upload(u)
		})
		s.Check(err)
		if got := outcomes(receipts[0]); got != "" || decided != 1 || reservations != wantReservations {
			t.Errorf("got %q after deciding %d times, with %d reservations", got, decided, reservations)
		}
	}
	expect(1, call(create("brief", "1")), call(create("old", "1")), call(create("other", "1")), remove("brief"))
	expect(0, remove("old"), call(create("old", "2")))

	failure = errors.New("the meta shard has no leader")
	expect(1, call(edit(pb.Edit_PUT, "other", "2")), remove("other")) // it only seems to create
}
